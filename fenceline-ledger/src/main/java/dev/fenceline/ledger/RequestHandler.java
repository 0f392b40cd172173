package dev.fenceline.ledger;

import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.ledger.storage.JournalView;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.LedgerRecordPage;
import dev.fenceline.protocol.wire.LedgerRecordQuery;
import dev.fenceline.protocol.wire.LedgerReply;
import dev.fenceline.protocol.wire.LedgerRequest;
import dev.fenceline.protocol.wire.Refusal;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves {@link LedgerRequest}s. Its methods run on the network thread. */
final class RequestHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequestHandler.class);
  private static final int MAX_REQUESTS_PER_PRINCIPAL = 256;

  private final Environment environment;
  private final Map<Integer, GroupWorker> workers;
  private final Executor recordReader;
  private final Map<Principal, Integer> pendingRequestCounts = new HashMap<>();

  RequestHandler(
      Environment environment, Map<Integer, GroupWorker> workers, Executor recordReader) {
    this.environment = environment;
    this.workers = workers;
    this.recordReader = recordReader;
  }

  void handleRequest(Connection connection, LedgerRequest request) {
    Consumer<LedgerReply.Builder> sendReply =
        reply -> {
          pendingRequestCounts.merge(connection.getPeer(), -1, Integer::sum);
          reply.setRequestId(request.getRequestId()).setTimeUs(GroupLedger.getTimeMicros());
          connection.send(Frame.newBuilder().setLedgerReply(reply).build());
        };
    try {
      GroupWorker worker = admitRequest(connection.getPeer(), request);
      if (request.hasClock() && !request.getClock().getIncludesRole()) {
        sendReply.accept(LedgerReply.newBuilder());
      } else {
        Consumer<LedgerReply.Builder> onReply =
            reply -> environment.scheduler().execute(() -> sendReply.accept(reply));
        worker.submitTask(ledger -> executeRequest(worker, ledger, request, onReply));
      }
    } catch (RefusalException exception) {
      sendReply.accept(LedgerReply.newBuilder().setRefusal(exception.getRefusal()));
    }
  }

  private GroupWorker admitRequest(Principal sender, LedgerRequest request)
      throws RefusalException {
    if (pendingRequestCounts.merge(sender, 1, Integer::sum) > MAX_REQUESTS_PER_PRINCIPAL) {
      throw new RefusalException(
          ErrorCode.RESOURCE_EXHAUSTED,
          "%s has %d requests pending".formatted(sender, MAX_REQUESTS_PER_PRINCIPAL));
    }
    GroupWorker worker = workers.get(request.getGroup());
    if (worker == null) {
      // A shard that gains a group serves it only after a restart.
      throw new RefusalException(
          request.hasCommand() ? ErrorCode.UNAVAILABLE : ErrorCode.INVALID_ARGUMENT,
          "this shard does not consume group=" + request.getGroup());
    }
    RequestAuthorizer.checkRequest(environment.config(), sender, request);
    return worker;
  }

  /** Runs on the worker thread. */
  private void executeRequest(
      GroupWorker worker,
      GroupLedger ledger,
      LedgerRequest request,
      Consumer<LedgerReply.Builder> onReply)
      throws IOException {
    LedgerReply.Builder reply = LedgerReply.newBuilder();
    switch (request.getKindCase()) {
      case RECORD -> {
        JournalView view = ledger.createRecordView(request.getRecord().getFromSequence());
        long unconfirmedSequence = ledger.getDurableState().getFirstUnconfirmedSequence();
        recordReader.execute(
            () -> {
              LedgerReply.Builder page = readRecord(view, request.getRecord());
              if (showsCommandsFrom(request.getRecord(), page.getRecord(), unconfirmedSequence)) {
                worker.submitTask(_ -> sendAfterConfirmation(worker, page, onReply));
              } else {
                onReply.accept(page);
              }
            });
      }
      case RESOURCE -> onReply.accept(readResource(ledger.getDurableState(), request));
      case RESULTS -> worker.answerQuery(request.getResults(), onReply);
      case COMMAND -> worker.answerQuery(request.getCommand(), onReply);
      case SET_OUTAGE ->
          worker.setOutage(
              request.getSetOutage(),
              request.hasObservedRole() ? request.getObservedRole() : null,
              onReply);
      case CLOCK -> onReply.accept(reply.setRole(worker.readRole()));
      case CONFIRM_OUTAGES -> worker.startOutageConfirmation(onReply);
      default -> onReply.accept(reply.setStatus(worker.readStatus()));
    }
  }

  /** The pages of a moving zone are consistent only from its activation on. */
  private LedgerReply.Builder readResource(GroupState state, LedgerRequest request) {
    ShardMap shardMap = environment.config().getShardMap();
    ZoneMove move = shardMap.findOpenMove();
    if (move != null
        && move.target() == request.getGroup()
        && shardMap.isMovedBy(request.getResource().getResource(), move)
        && state.getActivatedMoveId() < move.id()) {
      return GroupWorker.createRefusal(
          ErrorCode.ZONE_MOVING,
          "group=%d has not activated the zone of move=%d".formatted(move.target(), move.id()));
    }
    return LedgerReply.newBuilder().setResource(state.answerQuery(request.getResource()));
  }

  /** A page of blocks or of times reports no execution, and a restore must not wait for it. */
  private static boolean showsCommandsFrom(
      LedgerRecordQuery query, LedgerRecordPage page, long sequence) {
    return sequence > 0
        && page.getNextSequence() > sequence
        && !query.getOmitResults()
        && !query.getIncludeBlocks();
  }

  private static void sendAfterConfirmation(
      GroupWorker worker, LedgerReply.Builder reply, Consumer<LedgerReply.Builder> onReply)
      throws IOException {
    worker.confirmCommands(
        sequence -> {
          reply.getRecordBuilder().setFirstUnconfirmedSequence(sequence);
          onReply.accept(reply);
        });
  }

  private static LedgerReply.Builder readRecord(JournalView view, LedgerRecordQuery query) {
    try {
      return LedgerReply.newBuilder().setRecord(view.readPage(query));
    } catch (IOException exception) {
      LOGGER.warn("Cannot read the record: {}", exception.toString());
      return LedgerReply.newBuilder()
          .setRefusal(
              Refusal.newBuilder()
                  .setCode(ErrorCode.UNAVAILABLE)
                  .setMessage("cannot read the record: " + exception));
    }
  }
}
