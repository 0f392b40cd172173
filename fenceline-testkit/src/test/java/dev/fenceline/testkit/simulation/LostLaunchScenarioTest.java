package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.client.ClientEndpoint;
import dev.fenceline.doubles.RecordingConnection;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.LaunchAnswer;
import dev.fenceline.protocol.wire.LaunchReply;
import dev.fenceline.testkit.byzantine.Behavior;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import dev.fenceline.testkit.simulation.world.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Two replicas lie, so a launch that one honest follower has lost lacks its quorum. */
final class LostLaunchScenarioTest {
  private static final Principal FOLLOWER = Principal.ofReplica(0, 4);
  private static final List<Principal> LIARS =
      List.of(Principal.ofReplica(0, 5), Principal.ofReplica(0, 6));

  private final List<Scenario.HeldFrame> lostFrames = new ArrayList<>();
  private Scenario scenario;

  @Test
  void repeatsDirectLaunchThatLiarsRefuseAtItsFirstTimeout() {
    startCluster(/* isRelayed= */ false);
    CompletableFuture<?> launch = startLostLaunch();
    scenario.cluster.runUntil(Duration.ofMillis(400), "the launch has a quorum", launch::isDone);
    assertThat(launch).isCompleted();
  }

  @Test
  void saturatedClientRepeatsRelayedLaunchThatLiarsRefuseAtItsFirstTimeout() {
    startCluster(/* isRelayed= */ true);
    runSaturated(Duration.ofSeconds(2));
    CompletableFuture<?> launch = startLostLaunch();
    runSaturated(Duration.ofSeconds(1));
    assertThat(launch).isCompleted();
  }

  @Test
  void saturatedClientRepeatsRelayedLaunchThatLiarsReportAtTheBarrier() throws Exception {
    startCluster(/* isRelayed= */ true);
    runSaturated(Duration.ofSeconds(2));
    CompletableFuture<?> launch = startLostLaunch();
    reportBarrierFromLiars();
    runSaturated(Duration.ofSeconds(1));
    assertThat(launch).as("a relayed launch below the maximum timeout").isNotDone();
    runSaturated(Duration.ofSeconds(2));
    assertThat(launch).isCompleted();
  }

  /** The first launch sends the relay's keys. */
  private void startCluster(boolean isRelayed) {
    ClusterPlan plan =
        ClusterPlan.createDefault(1)
            .withSetting(Setting.RELAY_THRESHOLD_DECISIONS, isRelayed ? 0 : 1000);
    for (Principal liar : LIARS) {
      plan = plan.withLiar(liar, FaultyBehavior.of(Behavior.HIDE_EFFECTS));
    }
    scenario = new Scenario(plan);
    scenario.awaitCommit(scenario.startCommand(0));
    scenario.awaitResult(startLaunch("keys"));
  }

  private CompletableFuture<?> startLaunch(String name) {
    return scenario
        .cluster
        .getCoordinator(0)
        .getClient()
        .launch(Scenario.createId(name), List.of(Scenario.createLease(name, 0)))
        .awaitSpeculations();
  }

  /** Drops the follower's first copy, as it does itself with one from another epoch's leader. */
  private CompletableFuture<?> startLostLaunch() {
    Runnable stopDropping =
        scenario.holdFrames(
            lostFrames,
            (_, receiver, frame) ->
                receiver.equals(FOLLOWER) && (frame.hasLaunch() || frame.hasRelayRequest()));
    CompletableFuture<?> launch = startLaunch("lost");
    scenario.cluster.runUntil(Scenario.TIMEOUT, "a copy is lost", () -> !lostFrames.isEmpty());
    stopDropping.run();
    return launch;
  }

  private void reportBarrierFromLiars() throws InvalidProtocolBufferException {
    Frame relayed = Frame.parseFrom(lostFrames.getFirst().frame().getRelayRequest().getFrame());
    LaunchAnswer.Builder answer =
        LaunchAnswer.newBuilder()
            .setLaunchId(relayed.getLaunch().getLaunches(0).getLaunchId())
            .setIsBarrierPending(true);
    Frame reply =
        Frame.newBuilder().setLaunchReply(LaunchReply.newBuilder().addAnswers(answer)).build();
    ClientNode coordinator = scenario.cluster.getCoordinator(0);
    var client = (ClientEndpoint) coordinator.getClient();
    for (Principal liar : LIARS) {
      coordinator.getProcess().execute(() -> client.onFrame(new RecordingConnection(liar), reply));
    }
  }

  /** Makes the client's ticks about 5 ms late. */
  private void runSaturated(Duration duration) {
    SimulatedProcess process = scenario.cluster.getCoordinator(0).getProcess();
    for (long elapsedMs = 0; elapsedMs < duration.toMillis(); elapsedMs += 25) {
      process.pause();
      scenario.cluster.runFor(Duration.ofMillis(24));
      process.resume();
      scenario.cluster.runFor(Duration.ofMillis(1));
    }
  }
}
