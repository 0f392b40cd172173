package dev.fenceline.cli.train;

import dev.fenceline.client.Branch;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/** Launches, commits and reads through the Java client, in a closed loop. */
final class ClientWorkload {
  private static final int DECISION_COUNT = 1_200;
  private static final int DECISIONS_PER_HANDOVER = 400;
  private static final int MAX_LIVE_DECISIONS = 120;
  private static final int MAX_THINK_MILLIS = 500;

  private final FencelineClient client;
  private final String namePrefix;
  private final SampleBranches samples = new SampleBranches();
  private final AtomicInteger commitCount = new AtomicInteger();

  ClientWorkload(FencelineClient client, String namePrefix) {
    this.client = client;
    this.namePrefix = namePrefix;
  }

  /** Returns when all have ended. On a slow host some are refused, which is harmless. */
  void runDecisions(IntFunction<CompletableFuture<?>> startHandover) throws InterruptedException {
    var permits = new Semaphore(0);
    for (int index = 0; index < DECISION_COUNT; index++) {
      // The concurrency grows gradually, so that the paths of a light load run too.
      if (index % 2 == 0 && index / 2 < MAX_LIVE_DECISIONS) {
        permits.release();
      }
      if (index % DECISIONS_PER_HANDOVER == DECISIONS_PER_HANDOVER / 8) {
        var _ = startHandover.apply(index / DECISIONS_PER_HANDOVER);
      }
      permits.acquire();
      var _ =
          CompletableFuture.completedFuture(index)
              .thenCompose(this::runDecision)
              .whenComplete((_, _) -> permits.release());
    }
    permits.acquire(MAX_LIVE_DECISIONS);
    if (commitCount.get() < DECISION_COUNT / 10) {
      throw new IllegalStateException(
          "only %d of %d decisions committed".formatted(commitCount.get(), DECISION_COUNT));
    }
  }

  private CompletableFuture<?> runDecision(int index) {
    DecisionId implicitId =
        client.createDecisionId(SampleBranches.sampleZone(), namePrefix + index);
    DecisionId id = index % 2 == 0 ? implicitId : implicitId.withDate(implicitId.date());
    List<Branch> branches = samples.createBranches(id.home(), id.name());
    Decision decision = client.launch(id, branches);
    var speculations = decision.awaitSpeculations();
    return switch (index % 100) {
      case 0 -> speculations.whenComplete((_, _) -> decision.abandon());
      case 1 -> speculations.whenComplete((_, _) -> decision.close());
      case 2 -> speculations.thenCompose(_ -> decision.abort());
      default ->
          new CompletableFuture<Decision>()
              .completeOnTimeout(
                  decision,
                  ThreadLocalRandom.current().nextInt(MAX_THINK_MILLIS),
                  TimeUnit.MILLISECONDS)
              .thenCompose(Decision::commit)
              .thenCompose(outcome -> readWinner(index, decision, outcome));
    };
  }

  private CompletableFuture<?> readWinner(int index, Decision decision, Outcome outcome) {
    if (!(outcome instanceof Outcome.Committed committed)) {
      decision.close();
      return client.readOutcome(decision.getId());
    }
    commitCount.incrementAndGet();
    Branch winner = decision.getBranch(committed.branchId());
    samples.recordCommit(winner);
    String resource = winner.effects().getFirst().resource();
    if (index % 10 == 3) {
      return client.readResource(resource);
    }
    return index % 50 == 4
        ? client.readHistory(resource, 1, 10)
        : CompletableFuture.completedFuture(outcome);
  }
}
