package dev.fenceline.client.ledger;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.LedgerReply;
import dev.fenceline.protocol.wire.LedgerRequest;
import dev.fenceline.protocol.wire.Refusal;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Matches the external service's replies to requests, and resends until a deadline. */
final class LedgerChannel implements Endpoint {
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private record PendingRequest(
      Connection connection, Frame frame, CompletableFuture<LedgerReply> reply) {}

  private final Environment environment;
  private final Map<Long, PendingRequest> requests = new LinkedHashMap<>();

  /** The last retryable refusal of each pending request, which its timeout reports. */
  private final Map<Long, String> refusalMessages = new HashMap<>();

  /** The outage changes that the shard may have applied. A repetition could undo a later one. */
  private final Set<PendingRequest> unansweredChanges = new LinkedHashSet<>();

  private long lastRequestId;

  LedgerChannel(Environment environment) {
    this.environment = environment;
  }

  void sendRequest(
      Principal shard,
      LedgerRequest.Builder message,
      Duration timeout,
      CompletableFuture<LedgerReply> reply) {
    long requestId = ++lastRequestId;
    Frame frame = Frame.newBuilder().setLedger(message.setRequestId(requestId)).build();
    Connection connection = environment.network().getConnection(shard);
    var request = new PendingRequest(connection, frame, reply);
    requests.put(requestId, request);
    sendFrame(request);
    Scheduler.Timer timer =
        environment
            .scheduler()
            .schedule(
                timeout.toNanos(),
                () ->
                    reply.completeExceptionally(
                        new IOException(
                            "the external service %s did not answer within timeout_ms=%d%s"
                                .formatted(
                                    shard,
                                    timeout.toMillis(),
                                    describeDelay(connection, requestId)))));
    var unused =
        reply.whenComplete(
            (result, failure) -> {
              timer.cancel();
              requests.remove(requestId);
              unansweredChanges.remove(request);
              refusalMessages.remove(requestId);
            });
  }

  private String describeDelay(Connection connection, long requestId) {
    String cause = connection.getFailureCause();
    return cause == null ? refusalMessages.getOrDefault(requestId, "") : ": " + cause;
  }

  void failRequests() {
    for (PendingRequest request : List.copyOf(requests.values())) {
      request.reply().completeExceptionally(createClosedFailure());
    }
  }

  static IOException createClosedFailure() {
    return new IOException("the ledger client is closed");
  }

  @Override
  public void onConnected(Connection connection) {
    for (PendingRequest request : requests.values()) {
      if (request.connection().equals(connection)) {
        sendFrame(request);
      }
    }
  }

  @Override
  public void onFrame(Connection connection, Frame frame) {
    LedgerReply reply = frame.getLedgerReply();
    PendingRequest request = requests.get(reply.getRequestId());
    if (request == null || !request.connection().equals(connection)) {
      return;
    }
    unansweredChanges.remove(request);
    Refusal refusal = reply.getRefusal();
    if (!reply.hasRefusal()) {
      request.reply().complete(reply);
    } else if (refusal.getCode() == ErrorCode.UNAVAILABLE
        || refusal.getCode() == ErrorCode.RESOURCE_EXHAUSTED) {
      refusalMessages.put(reply.getRequestId(), ": " + refusal.getMessage());
      environment.scheduler().schedule(RETRY_NANOS, () -> sendFrame(request));
    } else {
      request
          .reply()
          .completeExceptionally(new RefusalException(refusal.getCode(), refusal.getMessage()));
    }
  }

  /** Ends each unanswered change with an empty reply. Its caller then reads the outages. */
  @Override
  public void onDisconnected(Connection connection) {
    for (PendingRequest request : List.copyOf(unansweredChanges)) {
      if (request.connection().equals(connection)) {
        request.reply().complete(LedgerReply.getDefaultInstance());
      }
    }
  }

  private void sendFrame(PendingRequest request) {
    if (!request.reply().isDone()
        && request.connection().send(request.frame())
        && request.frame().getLedger().hasSetOutage()) {
      unansweredChanges.add(request);
    }
  }
}
