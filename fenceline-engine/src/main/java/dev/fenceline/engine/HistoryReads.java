package dev.fenceline.engine;

import dev.fenceline.engine.retention.StoredHistory;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.WinnerPart;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Lists the requests whose execution reads earlier blocks, which a rebuilding replica may lack. */
public final class HistoryReads {
  private HistoryReads() {}

  /**
   * Returns false if {@code batch} may read results below a {@linkplain StoredHistory backfill
   * boundary}. It calls the sources only for such requests, since they can be slow.
   */
  public static boolean canExecute(
      ParsedBatch batch, LongSupplier boundarySource, Supplier<StateMachine> engineSource) {
    for (ParsedBatch.ParsedRequest parsed : batch.requests()) {
      Request.KindCase kind = parsed.getKind();
      long boundary =
          switch (kind) {
            case READ, RESTORE, MIGRATE_DECISIONS -> boundarySource.getAsLong();
            default -> StoredHistory.COMPLETE;
          };
      if (boundary != StoredHistory.COMPLETE
          && lacksResults(parsed.request(), boundary, engineSource.get())) {
        return false;
      }
    }
    return true;
  }

  private static boolean lacksResults(Request request, long boundary, StateMachine engine) {
    return switch (request.getKindCase()) {
      case READ -> engine.lacksResults(request.getRead().getQuery(), boundary);
      case MIGRATE_DECISIONS -> !engine.isDecisionMigrationStored();
      default ->
          listReadDecisions(request.getRestore()).stream()
              .map(decision -> Query.newBuilder().setAppliedEffects(decision).build())
              .anyMatch(query -> engine.lacksResults(query, boundary));
    };
  }

  /** Lists the decisions whose applied effects a step of a restore reads. */
  private static List<DecisionKey> listReadDecisions(RestoreRequest step) {
    return step.hasCompleteCommit()
        ? List.of(step.getCompleteCommit().getDecision())
        : step.getInspect().getPartsList().stream().map(WinnerPart::getDecision).toList();
  }
}
