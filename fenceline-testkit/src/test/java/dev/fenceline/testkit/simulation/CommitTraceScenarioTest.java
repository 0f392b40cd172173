package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.CommitTrace;
import dev.fenceline.client.CommitTrace.Stage;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionListener;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Frame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A commit's trace attributes a delay to the stage in which it occurred. */
final class CommitTraceScenarioTest implements DecisionListener {
  private static final Duration DELAY = Duration.ofMillis(40);

  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(1));
  private final List<CommitTrace> traces = new ArrayList<>();
  private long traceNanos;

  @ParameterizedTest
  @EnumSource(names = {"LAUNCH_WAIT", "PREPARE_PHASE", "COMMIT_PHASE", "NETWORK"})
  void attributesDelayedFramesToTheirStage(Stage delayedStage) {
    scenario.measureCommit(0);
    List<Scenario.HeldFrame> held = new ArrayList<>();
    Runnable stopHolding =
        scenario.holdFrames(held, (_, _, frame) -> isPartOfStage(frame, delayedStage));
    long startNanos = scenario.cluster.getQueue().getNowNanos();
    var outcome =
        scenario
            .cluster
            .getCoordinator(0)
            .getClient()
            .launch(Scenario.createId("traced"), List.of(Scenario.createLease("a", 0)), this)
            .commit();
    scenario.cluster.runFor(DELAY);
    stopHolding.run();
    scenario.awaitCommit(outcome);

    CommitTrace trace = traces.getFirst();
    assertThat(held).isNotEmpty();
    assertThat(Arrays.stream(Stage.values()).mapToLong(trace::getNanos).sum())
        .isEqualTo(traceNanos - startNanos);
    assertThat(Stage.values())
        .allMatch(stage -> trace.getNanos(stage) >= 0)
        .filteredOn(stage -> trace.getNanos(stage) > DELAY.toNanos() / 2)
        .containsExactly(delayedStage);
  }

  @ParameterizedTest
  @CsvSource({"1, CLIENT_QUEUE, LEADER_QUEUE", "2, LEADER_QUEUE, CLIENT_QUEUE"})
  void batchesAtOnePlace(int choiceIntervalMs, Stage batchingStage, Stage otherStage) {
    List<Decision> decisions = new ArrayList<>();
    for (int index = 0; index < 400; index++) {
      var branch = Branch.of(new Effect.ExternalCommand(Scenario.getBerth(0), "command"));
      decisions.add(
          scenario
              .cluster
              .getCoordinator(0)
              .getClient()
              .launch(Scenario.createId("call-" + index), List.of(branch), this));
    }
    scenario.awaitResult(decisions.getLast().awaitSpeculations());
    for (Decision decision : decisions) {
      assertThat(decision.commit()).isNotDone();
      scenario.cluster.runFor(Duration.ofMillis(choiceIntervalMs));
    }
    assertThat(computeMeanMillis(batchingStage)).isGreaterThan(3);
    assertThat(computeMeanMillis(otherStage)).isLessThan(0.5);
  }

  /** Omits the first commits, during which the client and the leader detect the load. */
  private double computeMeanMillis(Stage stage) {
    return traces.stream()
            .skip(200)
            .mapToLong(trace -> trace.getNanos(stage))
            .average()
            .orElseThrow()
        / 1e6;
  }

  @Override
  public void onRerun(Rerun rerun) {}

  @Override
  public void onCommitTraced(CommitTrace trace) {
    traces.add(trace);
    traceNanos = scenario.cluster.getQueue().getNowNanos();
  }

  private static boolean isPartOfStage(Frame frame, Stage stage) {
    return switch (stage) {
      case LAUNCH_WAIT -> frame.hasLaunchReply();
      case PREPARE_PHASE -> frame.getConsensus().getPrepareVotesCount() > 0;
      case COMMIT_PHASE -> frame.getConsensus().getCommitVotesCount() > 0;
      default -> frame.hasSubmitReply();
    };
  }
}
