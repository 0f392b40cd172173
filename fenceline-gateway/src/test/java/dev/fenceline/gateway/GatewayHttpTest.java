package dev.fenceline.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.ledger.NoExternalServiceException;
import dev.fenceline.gateway.credentials.Credentials;
import dev.fenceline.gateway.http.HttpServer;
import dev.fenceline.gateway.http.Problem;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.json.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The behaviour that needs no replica. Every member's port is a socket that never answers. */
class GatewayHttpTest {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final String decision =
      "\"home\":\"T01/quay-1\",\"date\":\""
          + Instant.now().toString().substring(0, 10)
          + "\",\"name\":\"call\"";
  private static final String BRANCHES =
      "\"branches\":[{\"effects\":[{\"op\":\"post_ledger_line\",\"resource\":\"T01/finance/a\",\"amount\":1}]}]";

  private static final Principal COORDINATOR = Principal.ofCoordinator(0);
  private static final List<ServerSocket> SILENT_MEMBERS = new ArrayList<>();
  private static Gateway gateway;
  private static String token;

  @BeforeAll
  static void startGateway(@TempDir Path root) throws IOException {
    ClusterDirectory directory =
        createCluster(
            root,
            ClusterLayout.createLocal(1, 2, 1, 1, 7000).withGrants(COORDINATOR, List.of("T01")));
    token = Files.readString(directory.getGatewayTokenFile(COORDINATOR)).strip();
    gateway = createGateway(directory);
  }

  private static Gateway createGateway(ClusterDirectory directory) throws IOException {
    return new Gateway(
        directory,
        COORDINATOR,
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        Credentials.Options.DEFAULTS);
  }

  private static ClusterDirectory createCluster(Path root, ClusterLayout layout)
      throws IOException {
    for (var entry : layout.members().entrySet()) {
      var socket = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
      SILENT_MEMBERS.add(socket);
      ClusterConfig.Member member = entry.getValue();
      entry.setValue(
          new ClusterConfig.Member(
              member.publicKey(),
              member.host(),
              member.port() == 0 ? 0 : socket.getLocalPort(),
              0,
              member.grantedTerminals(),
              member.consumedGroups()));
    }
    return new ClusterGenerator(layout, Map.of()).writeTo(root);
  }

  @AfterAll
  static void stopGateway() throws IOException {
    gateway.close();
    for (ServerSocket socket : SILENT_MEMBERS) {
      socket.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "Bearer", "Bearer wrong", "Basic TOKEN", "Bearer TOKENx"})
  void refusesARequestWithoutTheToken(String authorization) throws Exception {
    var response =
        sendRequest(
            "/v1/decisions/abort", "{" + decision + "}", authorization.replace("TOKEN", token));

    assertProblem(response, 401, "Authorization");
    assertThat(response.headers().firstValue("WWW-Authenticate")).contains("Bearer");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      /v1/decisions/launch | {                                                  | 400 | malformed JSON
      /v1/decisions/launch | []                                                 | 400 | expected a JSON object
      /v1/decisions/launch | {ID}                                               | 400 | branches is missing
      /v1/decisions/launch | {ID,"branches":[]}                                 | 400 | branch count=0
      /v1/decisions/launch | {ID,BRANCHES,"priority":1}                         | 400 | unknown field "priority"
      /v1/decisions/launch | {ID,"branches":[{"effects":[{"op":"fly"}]}]}       | 400 | branches[0]: effects[0]: unknown op
      /v1/decisions/commit | {ID}                                               | 400 | exactly one of
      /v1/decisions/commit | {ID,"branch_ids":["12"]}                           | 400 | 64 hexadecimal digits
      /v1/decisions/commit | {ID,BRANCHES,"timeout_ms":0}                       | 400 | timeout_ms=0
      /v1/decisions/abort  | {"home":"T01/a","date":"01/02/2030","name":"n"}    | 400 | field date
      /v1/decisions/abort  | {"home":"T09/a","date":"2030-01-02","name":"n"}    | 400 | unknown terminal
      /v1/decisions/abort  | {"home":"T02/a","date":"2030-01-02","name":"n"}    | 403 | T02
      /v1/decisions/add-branch | {ID,"launch_id":"1","branch":{"effects":[{"op":"expect_version","resource":"T01/a/b","version":0}]}} | 409 | no live launch
      /v1/decisions/add-branch | {ID,"branch":{"effects":[{"op":"expect_version","resource":"T01/a/b","version":0}]}} | 400 | missing field launch_id
      /v1/decisions/launch |                                                    | 405 | POST
      /v1/nothing          |                                                    | 404 | /v1/nothing
      /v1/decisions?home=T01/a&home=T01/b               |                       | 400 | repeats
      /v1/resources/T01/a/b?limit=1001                  |                       | 400 | limit=1001
      /v1/resources/T01/a/b?from=20300131               |                       | 400 | field from must be
      /v1/resources/T01/a/b/free-windows?from=0&to=203001310800 |               | 400 | field to must be
      /v1/decisions?home=T01/a&name=n&date=20300131     |                       | 400 | field date must be
      /v1/decisions/abort  | {"home":"T02/a","date":"1893542400","name":"n"}    | 403 | T02
      /v1/resources/T01/a/b%2Fc                         |                       | 400 | terminal/zone/name
      /v1/resources/T01/a/b/free-windows?from=5&to=5    |                       | 400 | window is empty
      /v1/resources/T01/a/fee-%C4                       |                       | 400 | not valid UTF-8
      /v1/effects?terminal=T01&cursor=3:1               |                       | 400 | the selection has the groups [0]
      /v1/effects                                       |                       | 400 | terminal or prefix
      /v1/effects?prefix=T09/                           |                       | 503 | may therefore lack
      /v1/effects?terminal=T01&prefix=T02/              |                       | 400 | matches no resource
      /v1/effects?prefix=T01/&cursor=3:1@5              |                       | 503 | may therefore lack a zone move
      """)
  void reportsBadInputAsAProblem(
      String path, String body, int expectedStatus, String expectedDetail) throws Exception {
    String content =
        body == null ? null : body.replace("ID", decision).replace("BRANCHES", BRANCHES);

    assertProblem(sendRequest(path, content, "Bearer " + token), expectedStatus, expectedDetail);
  }

  @Test
  void refusesAnOversizedBodyAndKeepsServing() throws Exception {
    assertProblem(
        sendRequest(
            "/v1/decisions/launch", " ".repeat(HttpServer.MAX_BODY_BYTES + 1), "Bearer " + token),
        413,
        "exceeds the limit");
    assertThat(sendRequest("/livez", null, "").statusCode()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        BRANCHES,
        "\"branch_ids\":[\"0000000000000000000000000000000000000000000000000000000000000000\"]"
      })
  void reportsATimeoutAsUnknown(String candidates) throws Exception {
    var response =
        sendRequest(
            "/v1/decisions/commit",
            "{" + decision + "," + candidates + ",\"timeout_ms\":50}",
            "Bearer " + token);

    assertThat(response.statusCode()).isEqualTo(504);
    assertThat(Json.parseValue(response.body()).get("outcome").asText()).isEqualTo("UNKNOWN");
  }

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    String body = "{" + decision + "," + BRANCHES + ",\"timeout_ms\":100}";
    String responses =
        exchangeText(
            "POST /v1/decisions/commit HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%sGET /livez HTTP/1.1\r\nConnection: close\r\n\r\n"
                .formatted(token, body.length(), body));

    assertThat(responses).containsSubsequence("HTTP/1.1 504", "HTTP/1.1 200");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "not http\r\n\r\n",
        "GET /é HTTP/1.1\r\n\r\n",
        "POST /livez HTTP/1.1\r\nContent-Length: x\r\n\r\n"
      })
  void closesTheConnectionAfterMalformedHttp(String request) throws IOException {
    assertThat(exchangeText(request))
        .startsWith("HTTP/1.1 400")
        .contains("application/problem+json");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "T01/a/b "      | 1896076800    | U+0020 at index 7 is a trailing space
      "T01/a/b\\u00a01" | 1896076800    | U+00A0 at index 7 is a non-ASCII space
      "T01/a/b"       | 1896076800000 | end=1896076800000 is past the year 9999; times are Unix seconds, not milliseconds
      "T01/a/b"       | "20300131"    | field end must be Unix seconds, or ISO 8601
      """)
  void refusesAnAmbiguousLease(String resource, String end, String expectedDetail)
      throws Exception {
    String body =
        """
        {%s,"branches":[{"effects":[{"op":"acquire_lease","resource":%s,"start":0,"end":%s,"holder":"h"}]}]}
        """
            .formatted(decision, resource, end);

    assertProblem(
        sendRequest("/v1/decisions/commit", body, "Bearer " + token), 400, expectedDetail);
    assertProblem(
        sendRequest("/v1/decisions/launch", body, "Bearer " + token), 400, expectedDetail);
  }

  @Test
  void isNotReadyWithoutAQuorum() throws Exception {
    assertThat(sendRequest("/readyz", null, "").statusCode()).isEqualTo(503);
  }

  @Test
  void servesMetricsByRouteTemplateOnlyWithTheToken() throws Exception {
    assertProblem(sendRequest("/metrics", null, ""), 401, "Authorization");
    sendRequest("/v1/secret-path", null, "Bearer " + token);
    var response = sendRequest("/metrics", null, "Bearer " + token);
    assertThat(new String(response.body(), StandardCharsets.UTF_8))
        .contains(
            "fenceline_gateway_request_duration_seconds_count{route=\"/metrics\",status=\"401\"} 1",
            "{route=\"unmatched\",status=\"404\"}",
            "_count{route=\"/v1/decisions/commit\",status=\"507\"} 0",
            "fenceline_gateway_active_replicas{group=\"0\"} 0")
        .doesNotContain("secret-path");
  }

  @Test
  void openApiDocumentListsExactlyTheApiRoutes() throws Exception {
    List<String> documented = new ArrayList<>();
    for (var path :
        Json.parseValue(sendRequest("/openapi.json", null, "").body()).get("paths").properties()) {
      path.getValue()
          .fieldNames()
          .forEachRemaining(
              method -> documented.add(method.toUpperCase(Locale.ROOT) + " " + path.getKey()));
    }

    assertThat(gateway.listRoutes())
        .containsAll(documented)
        .filteredOn(route -> route.contains(" /v1/"))
        .isSubsetOf(documented);
  }

  @Test
  void connectsFurtherTerminalsWhileNoGroupHasAQuorum(@TempDir Path root) throws Exception {
    ClusterDirectory directory = createCluster(root, ClusterLayout.createLocal(17, 17, 1, 1, 7000));
    String authorization =
        "Bearer " + Files.readString(directory.getGatewayTokenFile(COORDINATOR)).strip();
    Map<String, ClusterConfig.Terminal> terminals = directory.getConfig().terminals();
    int laterGroup =
        terminals.get("T03").groups().stream()
            .filter(group -> !terminals.get("T01").groups().contains(group))
            .findFirst()
            .orElseThrow();

    try (Gateway large = createGateway(directory)) {
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () ->
                  assertThat(sendRequest(large, "/metrics", null, authorization).body())
                      .asString()
                      .contains("active_replicas{group=\"" + laterGroup + "\"}"));
    }
  }

  @Test
  void acceptsTheLongestCursorOfATerminalWithManyGroups(@TempDir Path root) throws Exception {
    int groupCount = 100;
    long maxNumber = Long.parseLong("9".repeat(18));
    ClusterDirectory directory =
        createCluster(root, ClusterLayout.createLocal(groupCount, 1, 1, 1, 7000));
    String authorization =
        "Bearer " + Files.readString(directory.getGatewayTokenFile(COORDINATOR)).strip();
    String cursor =
        IntStream.range(0, groupCount)
            .mapToObj(group -> new Position(group, maxNumber, maxNumber, "a".repeat(64)))
            .map(Position::toString)
            .collect(Collectors.joining(","));
    try (Gateway wideGateway = createGateway(directory)) {
      String target =
          "http://localhost:%d/v1/effects?terminal=T01&cursor=%s"
              .formatted(
                  wideGateway.getAddress().getPort(),
                  URLEncoder.encode(cursor, StandardCharsets.UTF_8));
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(target))
              .header("Authorization", authorization)
              .header("Last-Event-ID", cursor)
              .build();
      var response = HTTP.send(request, HttpResponse.BodyHandlers.ofLines());
      try (var lines = response.body()) {
        assertThat(response.statusCode()).isEqualTo(200);
        assertThat(lines.filter(line -> line.startsWith("id: ")).findFirst())
            .contains("id: " + cursor);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/status", "/status/main.js"})
  void linksTheStatusPageWithRelativePaths(String path) throws Exception {
    URI target = URI.create("http://localhost:" + gateway.getAddress().getPort() + path);
    assertThat(
            HTTP.send(HttpRequest.newBuilder(target).build(), HttpResponse.BodyHandlers.ofString())
                .body())
        .containsPattern("\"(status|v1)/")
        .doesNotContainPattern("[\"`]/(status|v1)/");
  }

  @Test
  void reportsAMissingExternalServiceAsPermanent() {
    JsonNode problem = Problem.fromFailure(new NoExternalServiceException()).formatJson();
    assertThat(problem.path("status").asInt()).isEqualTo(409);
    assertThat(problem.path("retryable").asBoolean()).isFalse();
  }

  @Test
  void reportsATaskThatAStoppedExecutorRejectsAsRetryable() {
    var failure = new CompletionException(new RejectedExecutionException("terminated"));
    assertThat(Problem.fromFailure(failure).formatJson().path("status").asInt()).isEqualTo(503);
  }

  @ParameterizedTest
  @CsvSource({"GET /v1/resources/T01/a/b, 503", "POST /v1/decisions/commit, 504"})
  void answersNoFinalRefusalWhenItStops(String route, int expectedStatus, @TempDir Path root)
      throws Exception {
    ClusterDirectory directory = createCluster(root, ClusterLayout.createLocal(1, 1, 1, 1, 7000));
    String body = "{%s,\"branch_ids\":[\"%s\"]}".formatted(decision, "0".repeat(64));
    String request =
        "%s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(
                route,
                Files.readString(directory.getGatewayTokenFile(COORDINATOR)).strip(),
                body.length(),
                body);
    Gateway stopping = createGateway(directory);
    try (var socket =
        new Socket(InetAddress.getLoopbackAddress(), stopping.getAddress().getPort())) {
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      // One thread serves both connections, so the first request is running after this response.
      sendRequest(stopping, "/livez", null, "");

      stopping.close();

      assertThat(socket.getInputStream().readAllBytes())
          .asString()
          .startsWith("HTTP/1.1 " + expectedStatus);
    }
  }

  private static void assertProblem(
      HttpResponse<byte[]> response, int expectedStatus, String expectedDetail) {
    JsonNode problem = Json.parseValue(response.body());
    assertThat(problem.path("detail").asText()).contains(expectedDetail);
    assertThat(response.statusCode())
        .isEqualTo(expectedStatus)
        .isEqualTo(problem.get("status").asInt());
    assertThat(response.headers().firstValue("Content-Type")).contains("application/problem+json");
  }

  private static HttpResponse<byte[]> sendRequest(String path, String body, String authorization)
      throws Exception {
    return sendRequest(gateway, path, body, authorization);
  }

  private static HttpResponse<byte[]> sendRequest(
      Gateway target, String path, String body, String authorization) throws Exception {
    var request =
        HttpRequest.newBuilder(
            URI.create("http://127.0.0.1:" + target.getAddress().getPort() + path));
    if (!authorization.isEmpty()) {
      request.header("Authorization", authorization);
    }
    if (body != null) {
      request.POST(HttpRequest.BodyPublishers.ofString(body));
    }
    return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
  }

  private static String exchangeText(String request) throws IOException {
    try (var socket =
        new Socket(InetAddress.getLoopbackAddress(), gateway.getAddress().getPort())) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
