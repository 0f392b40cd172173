package dev.fenceline.cli.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.fenceline.client.Branch;
import dev.fenceline.client.DecisionId;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.json.EffectJson;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.CharBuffer;
import java.nio.file.Files;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;

/**
 * A planner that calls the gateway on its own host. It shares one core with that gateway, so it
 * uses plain sockets and no general HTTP client.
 */
final class HttpPlanner implements PlannerBenchmark.Planner {
  private static final int MAX_CONNECTION_COUNT = 512;
  private static final String LENGTH_HEADER = "content-length:";

  /** The default pool of buffers is thread-local, and each decision has its own thread. */
  private static final JsonMapper MAPPER =
      new JsonMapper(
          JsonFactory.builder()
              .recyclerPool(JsonRecyclerPools.sharedConcurrentDequePool())
              .build());

  private record HttpConnection(BufferedReader input, OutputStream output) {}

  private interface FieldWriter {
    void writeFields(JsonGenerator output) throws IOException;
  }

  private final Deque<HttpConnection> idleConnections = new ConcurrentLinkedDeque<>();
  private final Semaphore connectionPermits = new Semaphore(MAX_CONNECTION_COUNT, true);
  private final int port;
  private final String token;

  HttpPlanner(ClusterDirectory directory, int coordinator) throws IOException {
    Principal principal = Principal.ofCoordinator(coordinator);
    port = directory.getConfig().getMember(principal).port();
    token = Files.readString(directory.getGatewayTokenFile(principal)).strip();
  }

  @Override
  public Callable<Boolean> launchDecision(DecisionId id, List<Branch> branches) throws IOException {
    if (connectionPermits.hasQueuedThreads()) {
      throw new IOException("all connections are busy");
    }
    JsonNode reply =
        MAPPER.readTree(postRequest("launch", id, output -> writeBranches(output, branches)));
    String[] branchIds =
        reply
            .get("branches")
            .valueStream()
            .map(branch -> branch.get("branch_id").asText())
            .toArray(String[]::new);
    return () ->
        postCommit(
            id,
            output -> {
              output.writeFieldName("branch_ids");
              output.writeArray(branchIds, 0, branchIds.length);
            });
  }

  @Override
  public boolean commitDecision(DecisionId id, List<Branch> branches) throws IOException {
    return postCommit(id, output -> writeBranches(output, branches));
  }

  private boolean postCommit(DecisionId id, FieldWriter ranking) throws IOException {
    FieldWriter fields =
        output -> {
          output.writeNumberField("certificate_format", 2);
          ranking.writeFields(output);
        };
    return postRequest("commit", id, fields).contains("\"format_version\"");
  }

  private static void writeBranches(JsonGenerator output, List<Branch> branches)
      throws IOException {
    output.writeArrayFieldStart("branches");
    for (Branch branch : branches) {
      output.writeStartObject();
      output.writeFieldName("effects");
      EffectJson.writeEffects(output, branch.effects());
      output.writeEndObject();
    }
    output.writeEndArray();
  }

  private String postRequest(String verb, DecisionId id, FieldWriter fields) throws IOException {
    var body = new ByteArrayOutputStream();
    try (JsonGenerator output = MAPPER.createGenerator(body)) {
      output.writeStartObject();
      output.writeStringField("home", id.home());
      output.writeNumberField("date", id.date());
      output.writeStringField("name", id.name());
      fields.writeFields(output);
      output.writeEndObject();
    }
    String head =
        "POST /v1/decisions/"
            + verb
            + " HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nAuthorization: Bearer "
            + token
            + "\r\nContent-Length: "
            + body.size()
            + "\r\n\r\n";
    connectionPermits.acquireUninterruptibly();
    try {
      HttpConnection connection = takeConnection();
      connection.output().write(head.getBytes(ISO_8859_1));
      body.writeTo(connection.output());
      connection.output().flush();
      String reply = readBody(connection.input());
      idleConnections.addFirst(connection);
      return reply;
    } finally {
      connectionPermits.release();
    }
  }

  private HttpConnection takeConnection() throws IOException {
    // The least recently used one goes first, so that the gateway closes none as idle.
    HttpConnection idle = idleConnections.pollLast();
    if (idle != null) {
      return idle;
    }
    var socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setTcpNoDelay(true);
    return new HttpConnection(
        new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1)),
        new BufferedOutputStream(socket.getOutputStream(), 16 << 10));
  }

  private static String readBody(BufferedReader input) throws IOException {
    int length = 0;
    for (String line = input.readLine(); !line.isEmpty(); line = input.readLine()) {
      if (line.regionMatches(true, 0, LENGTH_HEADER, 0, LENGTH_HEADER.length())) {
        length = Integer.parseInt(line.substring(LENGTH_HEADER.length()).strip());
      }
    }
    CharBuffer body = CharBuffer.allocate(length);
    while (body.hasRemaining()) {
      if (input.read(body) < 0) {
        throw new EOFException("the response lacks " + body.remaining() + " bytes");
      }
    }
    return body.flip().toString();
  }
}
