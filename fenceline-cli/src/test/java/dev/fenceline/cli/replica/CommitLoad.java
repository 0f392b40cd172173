package dev.fenceline.cli.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.fenceline.client.Branch;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.HistoryPage;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.effect.Effect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Posts one ledger line per decision, at up to 50 decisions a second, and records every result. Its
 * timeout outlasts a restart of the whole group, so every decision must commit.
 */
final class CommitLoad implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  private static final String ZONE = "T01/finance";
  private static final String ACCOUNT = ZONE + "/account";
  private static final List<Branch> BRANCHES =
      List.of(Branch.of(new Effect.PostLedgerLine(ACCOUNT, 1, 0, "m".repeat(500))));

  private final FencelineClient client;
  private final List<CompletableFuture<Outcome>> calls = new CopyOnWriteArrayList<>();
  private final Semaphore permits = new Semaphore(16);
  private volatile boolean isRunning;
  private Thread thread;

  CommitLoad(Path clusterRoot) {
    client =
        FencelineClient.open(
            clusterRoot, Principal.ofCoordinator(0), ClientOptions.DEFAULTS.withTimeout(TIMEOUT));
  }

  void startLoad() {
    isRunning = true;
    thread = Thread.ofPlatform().daemon().start(this::submitDecisions);
  }

  void stopLoad() throws InterruptedException {
    isRunning = false;
    thread.join();
    calls.forEach(CompletableFuture::join);
  }

  /** Waits until {@code count} decisions that start after this call have ended. */
  void awaitDecisions(int count) {
    int expectedCount = calls.size() + count;
    await().atMost(TIMEOUT).until(() -> calls.size() >= expectedCount);
    calls.get(expectedCount - 1).join();
  }

  /** Checks that every decision committed, and that the history holds each once, in order. */
  void verifyCommits() {
    List<Outcome> outcomes = calls.stream().map(CompletableFuture::join).toList();
    assertThat(outcomes).hasOnlyElementsOfType(Outcome.Committed.class);
    List<DecisionId> expected =
        outcomes.stream()
            .map(Outcome.Committed.class::cast)
            .sorted(Comparator.comparingLong(Outcome.Committed::commitTimestamp))
            .map(Outcome::decision)
            .toList();
    assertThat(client.readResource(ACCOUNT).join().balance()).isEqualTo(expected.size());
    List<DecisionId> history = new ArrayList<>();
    while (history.size() < expected.size()) {
      HistoryPage page = client.readHistory(ACCOUNT, history.size() + 1L, 100).join();
      assertThat(page.entries()).isNotEmpty();
      page.entries().forEach(entry -> history.add(entry.decision()));
    }
    assertThat(history).isEqualTo(expected);
  }

  @Override
  public void close() {
    isRunning = false;
    client.close();
  }

  /** Repeats the call only while a restore suspends the group. */
  private CompletableFuture<Outcome> commitDecision(DecisionId id) {
    CompletableFuture<Outcome> call = client.commit(id, BRANCHES);
    return call.handle((outcome, failure) -> String.valueOf(failure == null ? outcome : failure))
        .thenCompose(
            result ->
                result.contains("RESTORE_PENDING")
                    ? CompletableFuture.supplyAsync(
                            () -> id, CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS))
                        .thenCompose(this::commitDecision)
                    : call);
  }

  private void submitDecisions() {
    try {
      while (isRunning) {
        Thread.sleep(20);
        if (permits.tryAcquire()) {
          DecisionId id = client.createDecisionId(ZONE, "decision-" + calls.size());
          calls.add(commitDecision(id).whenComplete((_, _) -> permits.release()));
        }
      }
    } catch (InterruptedException | RuntimeException exception) {
      calls.add(CompletableFuture.failedFuture(exception));
    }
  }
}
