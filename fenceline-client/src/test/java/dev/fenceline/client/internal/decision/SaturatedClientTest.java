package dev.fenceline.client.internal.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.client.Branch;
import dev.fenceline.client.ClientEndpoint;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.DecisionListener;
import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client whose thread needs CPU time for each decision. Its decisions send nothing. */
final class SaturatedClientTest {
  private static final int CAPACITY_PER_SECOND = 2000;
  private static final List<Branch> BRANCHES = List.of(ScriptedCluster.createBranch("berth", 0));

  private final ScriptedCluster cluster = new ScriptedCluster(ClientOptions.DEFAULTS);
  private final BusyThread thread = new BusyThread();
  private final ClientEndpoint client =
      ClientEndpoint.create(
          new Environment(
              ScriptedCluster.CONFIG,
              cluster.environment.keyring(),
              thread,
              cluster.environment.network(),
              cluster.environment.random()),
          ClientOptions.DEFAULTS.withSpeculationEnabled(false));

  private final List<Long> latenciesMs = new ArrayList<>();
  private final List<FencelineException> refusals = new ArrayList<>();

  @Test
  void servesItsCapacityPromptlyAndRefusesTheExcess() {
    offerLoad(1000, 6000);
    offerLoad(3 * CAPACITY_PER_SECOND, 5000);

    offerLoad(3 * CAPACITY_PER_SECOND, 5000);

    assertThat(latenciesMs).hasSizeGreaterThan(5 * CAPACITY_PER_SECOND * 95 / 100);
    assertThat(latenciesMs.stream().mapToLong(latency -> latency).max().orElseThrow())
        .isLessThan(150);
    assertThat(refusals.get(0).getCode()).isEqualTo(FencelineException.Code.RESOURCE_EXHAUSTED);
    assertThat(refusals.get(0)).hasMessageContaining("this coordinator is overloaded");
  }

  @Test
  @ExpectedToFail(
      value = "The limit starts at a second of work",
      withExceptions = AssertionError.class)
  void servesPromptlyAtTheOnsetOfAnOverload() {
    offerLoad(1000, 6000);
    offerLoad(3 * CAPACITY_PER_SECOND, 5000);
    assertThat(latenciesMs.stream().mapToLong(latency -> latency).max().orElseThrow())
        .isLessThan(1000);
  }

  @Test
  void refusesReadsButNotTheCommitOfALaunchedDecision() {
    Decision launched = client.launch(ScriptedCluster.ID, BRANCHES, DecisionListener.NONE);
    offerLoad(1000, 6000);
    offerLoad(3 * CAPACITY_PER_SECOND, 8000);
    launchDecisions(1000);

    assertThatThrownBy(() -> client.readResource("T01/g0/berth").isDone())
        .hasMessageContaining("this coordinator is overloaded");
    assertThatThrownBy(() -> client.abort(new DecisionId("T01/g0", 0, "other")).isDone())
        .hasMessageContaining("this coordinator is overloaded");
    assertThat(launched.commit()).isNotDone();
  }

  @Test
  void acceptsABurstSoonAfterAnOverload() {
    offerLoad(1000, 6000);
    offerLoad(3 * CAPACITY_PER_SECOND, 8000);
    assertThat(refusals).isNotEmpty();

    offerLoad(1000, 2000);
    launchDecisions(CAPACITY_PER_SECOND);

    assertThat(refusals).hasSizeLessThan(10);
  }

  @Test
  void stopsRefusingTheBurstsOfALightLoadAfterAnOverload() {
    offerLoad(1000, 6000);
    offerLoad(3 * CAPACITY_PER_SECOND, 8000);

    for (int burstCount = 0; burstCount < 10; burstCount++) {
      refusals.clear();
      launchDecisions(200);
      cluster.scheduler.advance(500);
    }

    assertThat(refusals).isEmpty();
  }

  @Test
  void refusesNothingOfABurstThatItDrainsInASecond() {
    offerLoad(1000, 6000);

    offerLoad(2 * CAPACITY_PER_SECOND, 1000);
    assertThat(refusals).isEmpty();
    offerLoad(1000, 4000);

    assertThat(refusals).isEmpty();
  }

  @Test
  void refusesNothingWhileTheCallsOfAPauseArrive() {
    offerLoad(1000, 6000);

    offerLoad(1000, 1);
    thread.chargeTime(TimeUnit.SECONDS.toNanos(4));
    cluster.scheduler.advance(4000);
    offerLoad(5000, 1000);
    assertThat(refusals).isEmpty();
    offerLoad(1000, 6000);

    assertThat(refusals).isEmpty();
  }

  @Test
  void refusesNothingDuringAColdStart() {
    thread.decisionNanos *= 5;
    offerLoad(1000, 2500);
    assertThat(refusals).isEmpty();
    thread.decisionNanos /= 5;
    offerLoad(1000, 6000);

    assertThat(refusals).isEmpty();
  }

  @Test
  void endsEveryQueuedCallInOneTurnWhenItCloses() {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int count = 0; count < 3000; count++) {
      calls.add(client.readResource("T01/g0/berth"));
    }

    client.close();
    List<Boolean> doneFlags = new ArrayList<>();
    thread.execute(() -> calls.forEach(call -> doneFlags.add(call.isDone())));
    cluster.scheduler.advance(1);

    assertThat(doneFlags).hasSize(3000).doesNotContain(false);
  }

  /** Afterwards, {@code latenciesMs} and {@code refusals} describe only this period. */
  private void offerLoad(int decisionsPerSecond, int durationMs) {
    latenciesMs.clear();
    refusals.clear();
    for (int millis = 0; millis < durationMs; millis++) {
      launchDecisions(decisionsPerSecond / 1000);
      cluster.scheduler.advance(1);
    }
  }

  private void launchDecisions(int count) {
    long startMs = thread.getWallClockMillis();
    for (int index = 0; index < count; index++) {
      try (Decision decision = client.launch(ScriptedCluster.ID, BRANCHES, DecisionListener.NONE)) {
        var unused =
            decision
                .awaitSpeculations()
                .thenRun(
                    () -> {
                      thread.chargeTime(thread.decisionNanos);
                      latenciesMs.add(thread.getWallClockMillis() - startMs);
                    });
      } catch (FencelineException refusal) {
        refusals.add(refusal);
      }
    }
  }

  /** Runs each task once the CPU time of the earlier ones has passed. */
  private final class BusyThread implements Scheduler {
    long decisionNanos = TimeUnit.SECONDS.toNanos(1) / CAPACITY_PER_SECOND;
    private final List<Runnable> readyTasks = new ArrayList<>();
    private long busyEndNanos;

    void chargeTime(long nanos) {
      busyEndNanos = Math.max(busyEndNanos, getMonotonicNanos()) + nanos;
    }

    @Override
    public long getMonotonicNanos() {
      return cluster.scheduler.getMonotonicNanos();
    }

    @Override
    public long getWallClockMillis() {
      return cluster.scheduler.getWallClockMillis();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      return cluster.scheduler.schedule(delayNanos, () -> execute(task));
    }

    @Override
    public void execute(Runnable task) {
      readyTasks.add(task);
      if (readyTasks.size() == 1) {
        scheduleFirstTask();
      }
    }

    private void scheduleFirstTask() {
      cluster.scheduler.schedule(
          Math.max(0, busyEndNanos - getMonotonicNanos()),
          () -> {
            readyTasks.get(0).run();
            readyTasks.remove(0);
            if (!readyTasks.isEmpty()) {
              scheduleFirstTask();
            }
          });
    }
  }
}
