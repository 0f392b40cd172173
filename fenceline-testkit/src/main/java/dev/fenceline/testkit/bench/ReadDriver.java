package dev.fenceline.testkit.bench;

import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.HistoryQuery;
import dev.fenceline.protocol.wire.ResourceQuery;
import dev.fenceline.testkit.bench.Figures.Counter;
import dev.fenceline.testkit.bench.Figures.Series;
import dev.fenceline.testkit.history.Call;
import dev.fenceline.testkit.workload.PlannedDecision;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's reads. They target a decision's own resources, either while its effects are
 * provisional (promise P3) or just after its certificate (promise P4).
 */
final class ReadDriver {
  private static final int LEASE_LIMIT = 16;
  private static final int HISTORY_LIMIT = 4;

  private final FencelineClient client;
  private final RunContext run;
  private long readCount;
  private String lastResource = "";
  private long lastVersion;

  ReadDriver(FencelineClient client, RunContext run) {
    this.client = client;
    this.run = run;
  }

  /** Of every 10 reads, 8 are of a resource, 1 of a history and 1 of the decision's outcome. */
  CompletableFuture<?> startRead(PlannedDecision decision, DecisionId id, List<Effect> effects) {
    long index = readCount++;
    if (index % 20 == 4 || index % 20 == 15 || effects.isEmpty()) {
      return readOutcome(decision, id);
    }
    if ((index % 20 == 9 || index % 20 == 18) && !lastResource.isEmpty()) {
      return readHistory(decision);
    }
    Effect target = effects.get((int) (index % effects.size()));
    for (Effect effect : effects) {
      if (run.measurements().hotResources.contains(effect.resource())) {
        target = effect;
        break;
      }
    }
    return readResource(decision, target);
  }

  private CompletableFuture<?> readResource(PlannedDecision decision, Effect effect) {
    long from =
        switch (effect) {
          case Effect.AcquireLease lease -> lease.start();
          case Effect.ReleaseLease lease -> lease.start();
          default -> Long.MIN_VALUE;
        };
    ResourceQuery query =
        ResourceQuery.newBuilder()
            .setResource(effect.resource())
            .setFrom(from)
            .setTo(Long.MAX_VALUE)
            .setLeaseLimit(LEASE_LIMIT)
            .build();
    TimeWindow window = new TimeWindow(from, Long.MAX_VALUE);
    long startNanos = run.clock().getNanos();
    return Calls.startCall(() -> client.readResource(effect.resource(), window, LEASE_LIMIT))
        .handle(
            (state, failure) -> {
              Call.Span span = endRead(decision, effect.resource(), startNanos, failure);
              if (state != null) {
                lastResource = effect.resource();
                lastVersion = state.version();
                if (state.isOrdered()) {
                  run.measurements().recordEvent(decision, Counter.ORDERED_READS, span.endNanos());
                }
              }
              run.writeCall(
                  () ->
                      new Call.ReadResource(
                          span,
                          query,
                          state == null ? null : Calls.convertState(state),
                          Calls.formatError(failure)));
              return span;
            });
  }

  private CompletableFuture<?> readHistory(PlannedDecision decision) {
    HistoryQuery query =
        HistoryQuery.newBuilder()
            .setResource(lastResource)
            .setFromVersion(Math.max(1, lastVersion - HISTORY_LIMIT + 1))
            .setLimit(HISTORY_LIMIT)
            .build();
    long startNanos = run.clock().getNanos();
    return Calls.startCall(
            () -> client.readHistory(query.getResource(), query.getFromVersion(), HISTORY_LIMIT))
        .handle(
            (page, failure) -> {
              Call.Span span = endRead(decision, query.getResource(), startNanos, failure);
              run.writeCall(
                  () ->
                      new Call.ReadHistory(
                          span,
                          query,
                          page == null ? null : Calls.convertPage(page),
                          Calls.formatError(failure)));
              return span;
            });
  }

  private CompletableFuture<?> readOutcome(PlannedDecision decision, DecisionId id) {
    long startNanos = run.clock().getNanos();
    return Calls.startCall(() -> client.readOutcome(id))
        .handle(
            (outcome, failure) -> {
              Call.Span span = endRead(decision, "", startNanos, failure);
              Call.Outcome result =
                  outcome == null
                      ? Call.Outcome.createFailure(Call.Status.UNKNOWN, Calls.formatError(failure))
                      : outcome
                          .map(Calls::convertOutcome)
                          .orElse(Call.Outcome.createFailure(Call.Status.UNDECIDED, ""));
              run.writeCall(() -> new Call.ReadOutcome(span, id.toKey(), result));
              return span;
            });
  }

  private Call.Span endRead(
      PlannedDecision decision, String resource, long startNanos, @Nullable Throwable failure) {
    long endNanos = run.clock().getNanos();
    long nanos = failure == null ? endNanos - startNanos : LatencyHistogram.INFINITE;
    Measurements measurements = run.measurements();
    measurements.recordLatency(decision, Series.READ, nanos);
    if (measurements.hotResources.contains(resource)) {
      measurements.recordLatency(decision, Series.HOT_READ, nanos);
    }
    if (failure != null) {
      measurements.recordError(decision, "read " + Calls.unwrapFailure(failure).getCode());
    }
    return new Call.Span(decision.coordinator(), startNanos, endNanos);
  }
}
