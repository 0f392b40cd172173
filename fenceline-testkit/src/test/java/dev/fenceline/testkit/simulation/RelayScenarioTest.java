package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.Decision;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.testkit.byzantine.Behavior;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Launches and reads through the leader, replica 0. */
final class RelayScenarioTest {
  private static final Principal LEADER = Principal.ofReplica(0, 0);

  private final List<Scenario.HeldFrame> frames = new ArrayList<>();
  private Scenario scenario;

  /** Starts a cluster, and sends the keys with a first launch. */
  private void startCluster(Map<Principal, FaultyBehavior> liars) {
    ClusterPlan plan =
        ClusterPlan.createDefault(1).withSetting(Setting.RELAY_THRESHOLD_DECISIONS, 0);
    for (var liar : liars.entrySet()) {
      plan = plan.withLiar(liar.getKey(), liar.getValue());
    }
    scenario = new Scenario(plan);
    scenario.awaitCommit(scenario.startCommit(0, "lease", Scenario.createLease("a", 0)));
    scenario.awaitResult(launchDecision("keys").awaitSpeculations());
  }

  private Decision launchDecision(String name) {
    return scenario
        .cluster
        .getCoordinator(0)
        .getClient()
        .launch(Scenario.createId(name), List.of(Scenario.createLease(name, 0)));
  }

  private void recordFrames(Predicate<Frame> condition) {
    scenario.dropFrames(
        (sender, receiver, frame) ->
            condition.test(frame) && !frames.add(new Scenario.HeldFrame(sender, receiver, frame)));
  }

  private Duration measureCall(Supplier<CompletableFuture<?>> call) {
    long startNanos = scenario.cluster.getQueue().getNowNanos();
    scenario.awaitResult(call.get());
    return Duration.ofNanos(scenario.cluster.getQueue().getNowNanos() - startNanos);
  }

  @Test
  void sendsNoDirectLaunchOrReadWhileTheLeaderRelays() {
    startCluster(Map.of());
    recordFrames(frame -> frame.hasLaunch() || frame.hasRead() || frame.hasLaunchReply());
    scenario.awaitResult(launchDecision("relayed").awaitSpeculations());
    assertThat(scenario.readHolders(0, 0)).containsExactly("a");
    assertThat(frames).isEmpty();
  }

  /** The leader's burst has room for 128 reads, of two frames each. */
  @Test
  void repeatsOnlyTheReadsThatTheLeaderHasRefusedToRelay() {
    startCluster(Map.of());
    recordFrames(Frame::hasRead);
    FencelineClient client = scenario.cluster.getCoordinator(0).getClient();
    IntStream.range(0, 160)
        .mapToObj(_ -> client.readResource(Scenario.getBerth(0)))
        .toList()
        .forEach(scenario::awaitResult);
    assertThat(frames).filteredOn(frame -> frame.receiver().equals(LEADER)).hasSizeBetween(1, 40);
  }

  @Test
  void bypassesLeaderThatDropsRequestsAndThenSuspendsTheRelay() {
    startCluster(Map.of());
    scenario.dropFrames((sender, _, frame) -> sender.equals(LEADER) && frame.hasRelayRequest());
    assertThat(measureCall(() -> launchDecision("first").awaitSpeculations()))
        .isBetween(Duration.ofMillis(300), Duration.ofMillis(400));
    assertThat(measureCall(() -> launchDecision("second").awaitSpeculations()))
        .isLessThan(Duration.ofMillis(20));
  }

  @Test
  void keepsTheRelayWhileTheClientItselfIsLate() {
    startCluster(Map.of());
    for (int count = 0; count < 30; count++) {
      pauseClient(Duration.ofMillis(50));
    }
    recordFrames(Frame::hasLaunch);
    List<Scenario.HeldFrame> held = new ArrayList<>();
    Runnable stopHolding =
        scenario.holdFrames(
            held,
            (_, receiver, frame) ->
                frame.hasRelayReply() && receiver.equals(Principal.ofCoordinator(0)));
    CompletableFuture<?> launch = launchDecision("late").awaitSpeculations();
    scenario.cluster.runFor(Duration.ofMillis(1));
    pauseClient(Duration.ofMillis(350));
    assertThat(frames).as("direct launches after the late timer").isEmpty();
    stopHolding.run();
    scenario.awaitResult(launch);
  }

  /** The counts give one frame of every size up to the largest, and then several frames. */
  @Test
  void relaysABurstOfAnySizeWithoutADirectLaunch() {
    startCluster(Map.of());
    recordFrames(Frame::hasLaunch);
    for (int count = 40; count <= 140; count += 10) {
      scenario.awaitResult(launchDecisions("burst-" + count, count).getLast().awaitSpeculations());
      scenario.cluster.runFor(Duration.ofMillis(100));
    }
    assertThat(frames).isEmpty();
  }

  @Test
  void repeatsOnlyTheAwaitedLaunchesOfASlowRelayAndLimitsTheirRate() {
    startCluster(Map.of(LEADER, FaultyBehavior.of(Behavior.DELAY_RELAYED)));
    List<Decision> decisions = launchDecisions("slow", 40);
    scenario.cluster.runFor(Duration.ofMillis(100));
    recordFrames(Frame::hasLaunch);
    decisions.stream().map(Decision::commit).toList().forEach(scenario::awaitResult);
    assertThat(frames)
        .hasSizeBetween(7, 7 * 24)
        .first()
        .matches(held -> held.frame().getLaunch().getLaunchesCount() == 1);
  }

  @Test
  void relaysABurstOfChoicesThatHadNoThinkTime() {
    startCluster(Map.of());
    recordFrames(Frame::hasLaunch);
    launchDecisions("late", 40).stream()
        .map(Decision::commit)
        .toList()
        .forEach(scenario::awaitResult);
    assertThat(frames).isEmpty();
  }

  @Test
  void relaysTheLaunchesOfAFastPlannerWithoutDeferringThem() {
    scenario =
        new Scenario(
            ClusterPlan.createDefault(1).withSetting(Setting.RELAY_THRESHOLD_DECISIONS, 10));
    for (int index = 0; index < 20; index++) {
      scenario.awaitResult(launchDecision("earlier-" + index).commit());
    }
    recordFrames(Frame::hasLaunch);
    assertThat(measureCall(() -> launchDecision("next").awaitSpeculations()))
        .isLessThan(Duration.ofMillis(10));
    assertThat(frames).isEmpty();
  }

  @Test
  void keepsADeferredLaunchAheadOfAnUrgentRead() {
    startCluster(Map.of());
    recordFrames(Frame::hasLaunch);
    CompletableFuture<?> launch = launchDecision("deferred").awaitSpeculations();
    scenario.cluster.runFor(Duration.ofMillis(2));
    assertThat(scenario.readHolders(0, 0)).containsExactly("a");
    scenario.awaitResult(launch);
    assertThat(frames).isEmpty();
  }

  /** Each launch has about 1 kB. */
  private List<Decision> launchDecisions(String prefix, int count) {
    FencelineClient client = scenario.cluster.getCoordinator(0).getClient();
    String resource = Scenario.createLease(prefix, 0).effects().getFirst().resource();
    List<Branch> branches =
        List.of(Branch.of(new Effect.ExternalCommand(resource, "x".repeat(900))));
    return IntStream.range(0, count)
        .mapToObj(index -> client.launch(Scenario.createId(prefix + "-" + index), branches))
        .toList();
  }

  private void pauseClient(Duration duration) {
    scenario.cluster.getCoordinator(0).getProcess().pause();
    scenario.cluster.runFor(duration);
    scenario.cluster.getCoordinator(0).getProcess().resume();
    scenario.cluster.runFor(Duration.ofMillis(1));
  }

  @Test
  void ignoresRequestThatAFollowerForwards() {
    startCluster(Map.of());
    List<Scenario.HeldFrame> held = new ArrayList<>();
    Runnable release =
        scenario.holdFrames(
            held, (sender, _, frame) -> sender.equals(LEADER) && frame.hasRelayRequest());
    CompletableFuture<?> launch = launchDecision("raced").awaitSpeculations();
    scenario.cluster.runUntil(Scenario.TIMEOUT, "the leader forwards", () -> !held.isEmpty());
    release.run();
    List<ReplicaNode> replicas = scenario.cluster.listReplicas(0);
    scenario.dropFrames(
        (_, receiver, frame) ->
            receiver.equals(replicas.get(1).getPrincipal()) && frame.hasRelayReply());
    scenario.sendFrame(replicas.get(1), replicas.subList(2, 7), held.getFirst().frame());
    scenario.cluster.runFor(Duration.ofMillis(10));
    scenario.sendFrame(replicas.get(0), replicas.subList(2, 7), held.getFirst().frame());
    // The followers and then the leader defer the replies.
    assertThat(measureCall(() -> launch))
        .isLessThan(Duration.ofMillis(20).plusNanos(2 * Connection.MAX_DEFERRAL_NANOS));
  }

  @Test
  void addsOneRoundTripToAChoiceBehindASlowRelay() {
    startCluster(Map.of(LEADER, FaultyBehavior.of(Behavior.DELAY_RELAYED)));
    for (int thinkMs = 60; thinkMs < 80; thinkMs += 3) {
      Decision decision = launchDecision("slow-" + thinkMs);
      scenario.cluster.runFor(Duration.ofMillis(thinkMs));
      assertThat(measureCall(decision::commit)).isLessThan(scenario.measureCommit(1).plusMillis(2));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"TAMPER_RELAYED", "DELAY_RELAYED", "FORGE_RELAYED", "STALE_READS"})
  void readsTheLatestCommitThroughLyingRelay(Behavior behavior) {
    FaultyBehavior liar = FaultyBehavior.of(behavior);
    startCluster(Map.of(LEADER, liar, Principal.ofReplica(0, 1), liar));
    for (int count = 0; count < 20; count++) {
      assertThat(scenario.readHolders(0, 0)).containsExactly("a");
    }
  }

  @Test
  void answersAReadWithoutWaitingForTheDelayedCommitProof() {
    scenario =
        new Scenario(
            ClusterPlan.createDefault(1).withSetting(Setting.COMMIT_PROOF_DELAY_US, 50_000));
    scenario.awaitCommit(scenario.startCommit(0, "lease", Scenario.createLease("a", 0)));
    assertThat(
            measureCall(
                () -> scenario.cluster.getCoordinator(0).readResource(Scenario.getBerth(0))))
        .isLessThan(Duration.ofMillis(10));
  }

  @Test
  void relaysAReadWithoutWaitingForOtherPackets() {
    startCluster(Map.of());
    recordFrames(Frame::hasRead);
    for (int count = 0; count < 20; count++) {
      assertThat(
              measureCall(
                  () -> scenario.cluster.getCoordinator(0).readResource(Scenario.getBerth(0))))
          .isLessThan(Duration.ofMillis(10));
    }
    assertThat(frames).as("direct reads").isEmpty();
  }
}
