package dev.fenceline.client.internal.query;

import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.HistoryPage;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.effect.Effect;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Follows the leases that a commit of rules version 1 acquired through their resources' histories.
 * All such leases have the origin 0, so only the history tells them apart. No later commit creates
 * that origin, so the group still detects a lease that is replaced after the history is read.
 */
final class LeaseTracer {
  /** No commit has this timestamp, so the group finds the release infeasible. */
  private static final long RELEASED_ORIGIN = -1;

  private static final class TracedLease {
    final int stepIndex;
    @Nullable DecisionId releasedBy;
    @Nullable DecisionId restoredBy;

    TracedLease(int stepIndex) {
      this.stepIndex = stepIndex;
    }
  }

  private final Queries queries;
  private final Reversal reversal;
  private final Function<DecisionId, CompletableFuture<Reversal>> reversalReader;
  private final List<Reversal.Step> steps;
  private final Map<Effect, TracedLease> leasesByRelease = new LinkedHashMap<>();

  /** {@code reversalReader} reads the reversal of another decision in the same group. */
  LeaseTracer(
      Queries queries,
      Reversal reversal,
      Function<DecisionId, CompletableFuture<Reversal>> reversalReader) {
    this.queries = queries;
    this.reversal = reversal;
    this.reversalReader = reversalReader;
    this.steps = new ArrayList<>(reversal.steps());
  }

  /** Returns the reversal with the current origins. Its reads run one after another. */
  CompletableFuture<Reversal> traceLeases() {
    Map<String, Long> versions = new LinkedHashMap<>();
    for (int index = 0; index < steps.size(); index++) {
      Reversal.Step step = steps.get(index);
      if (step.effect() instanceof Effect.ReleaseLease release && step.leaseOrigin() == 0) {
        leasesByRelease.put(release, new TracedLease(index));
        versions.put(release.resource(), step.version());
      }
    }
    CompletableFuture<Void> reads = CompletableFuture.allOf();
    for (Map.Entry<String, Long> entry : versions.entrySet()) {
      reads = reads.thenCompose(unused -> scanHistory(entry.getKey(), entry.getValue() + 1));
    }
    for (TracedLease lease : leasesByRelease.values()) {
      reads =
          reads
              .thenCompose(unused -> readOrigin(lease))
              .thenAccept(origin -> setOrigin(lease, origin));
    }
    return reads.thenApply(unused -> new Reversal(reversal.group(), steps, reversal.commands()));
  }

  private CompletableFuture<Void> scanHistory(String resource, long fromVersion) {
    return queries
        .readHistory(resource, fromVersion, Limits.MAX_PAGE_SIZE)
        .thenCompose(
            page -> {
              if (page.isPruned()) {
                throw new FencelineException(
                    FencelineException.Code.DATE_OUT_OF_RETENTION,
                    "version=%d of %s is past retention"
                        .formatted(fromVersion, Names.quote(resource)));
              }
              List<HistoryPage.Entry> entries = page.entries();
              entries.forEach(this::observeEntry);
              return page.hasMore()
                  ? scanHistory(resource, fromVersion + entries.size())
                  : CompletableFuture.allOf();
            });
  }

  private void observeEntry(HistoryPage.Entry entry) {
    for (Effect effect : entry.effects()) {
      if (effect instanceof Effect.AcquireLease acquire) {
        TracedLease lease =
            leasesByRelease.get(
                new Effect.ReleaseLease(acquire.resource(), acquire.start(), acquire.holder()));
        if (lease != null
            && lease.releasedBy != null
            && !lease.releasedBy.isCompensation()
            && lease.releasedBy.toCompensationId().equals(entry.decision())) {
          lease.releasedBy = null;
          lease.restoredBy = entry.decision();
        }
      } else if (effect instanceof Effect.ReleaseLease release) {
        TracedLease lease = leasesByRelease.get(release.withoutEnd());
        if (lease != null
            && lease.releasedBy == null
            && !entry.decision().equals(lease.restoredBy)) {
          lease.releasedBy = entry.decision();
        }
      }
    }
  }

  private CompletableFuture<Long> readOrigin(TracedLease lease) {
    if (lease.releasedBy != null || lease.restoredBy == null) {
      return CompletableFuture.completedFuture(lease.releasedBy == null ? 0 : RELEASED_ORIGIN);
    }
    Effect release = steps.get(lease.stepIndex).effect();
    return reversalReader
        .apply(lease.restoredBy)
        .thenApply(
            restoration ->
                restoration.steps().stream()
                    .filter(step -> step.effect().equals(release))
                    .map(Reversal.Step::leaseOrigin)
                    .findFirst()
                    .orElse(RELEASED_ORIGIN));
  }

  private void setOrigin(TracedLease lease, long origin) {
    Reversal.Step step = steps.get(lease.stepIndex);
    steps.set(lease.stepIndex, new Reversal.Step(step.effect(), step.version(), origin));
  }
}
