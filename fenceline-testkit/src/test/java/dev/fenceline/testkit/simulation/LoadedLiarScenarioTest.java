package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.RequestBatch;
import dev.fenceline.testkit.simulation.DecisionLoad.Kind;
import dev.fenceline.testkit.simulation.DecisionLoad.Sample;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A leader lies while 20 active coordinators give it the longest timeouts that load can. The
 * network holds back the frames that it would.
 */
final class LoadedLiarScenarioTest {
  private static final Principal LEADER = Principal.ofReplica(0, 0);
  private static final int VICTIM_INDEX = 0;
  private static final int ATTACK_SECONDS = 4;
  private static final int END_SECONDS = 30;

  private final DecisionLoad load = new DecisionLoad(DecisionLoad.createPlan(1, 20), 1);
  private final SimulatedCluster cluster = load.cluster;

  LoadedLiarScenarioTest() {
    load.addLoad(Kind.LOCAL, 160, 0, END_SECONDS);
    load.addLoad(Kind.LOCAL, 100, 0, END_SECONDS, () -> VICTIM_INDEX);
    load.runUntil(ATTACK_SECONDS);
  }

  @Test
  void deposesALeaderThatOmitsOneCoordinatorsBatches() {
    cluster
        .getNetwork()
        .addFilter((_, receiver, frame) -> !receiver.equals(LEADER) || !isVictimsBatch(frame));
    waitForLeaderChange(1);
    load.runUntil(END_SECONDS);
    assertThat(load.countRefusals(0)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {250, 450, 900})
  void deposesALeaderThatDelaysOneCoordinator(int delayMs) {
    delayFrames(delayMs, LoadedLiarScenarioTest::isVictimsBatch);
    waitForLeaderChange(15);
  }

  @ParameterizedTest
  @ValueSource(ints = {250, 450})
  void bypassesALeaderThatOrdersOnlyForwardedBatchesOfOneCoordinatorPromptly(int delayMs) {
    delayFrames(
        delayMs, frame -> isVictimsBatch(frame) && frame.getSubmit().getForwardedAtSequence() == 0);
    load.runUntil(END_SECONDS);

    List<Sample> samples =
        load.listChoices(ATTACK_SECONDS + 12, END_SECONDS - 1).stream()
            .filter(sample -> sample.coordinator == VICTIM_INDEX)
            .toList();
    assertThat(DecisionLoad.computePercentile(samples, Sample::getCommitSeconds, 99))
        .isLessThan(0.25);
    assertThat(load.countRefusals(0)).isZero();
  }

  @Test
  void deposesALeaderThatDelaysAllCoordinatorsBeyondWhatLoadExplains() {
    delayFrames(1200, Frame::hasSubmit);
    waitForLeaderChange(20);
  }

  @Test
  void deposesALeaderThatSendsHeartbeatsButCommitsNoBlock() {
    cluster
        .getNetwork()
        .addFilter((_, receiver, frame) -> !receiver.equals(LEADER) || !frame.hasConsensus());
    waitForLeaderChange(2);
  }

  @Test
  @ExpectedToFail(
      value = "No timer can tell this delay from saturation",
      withExceptions = AssertionError.class)
  void deposesALeaderThatDelaysItsFollowersVotesBy250Milliseconds() {
    delayFrames(250, LoadedLiarScenarioTest::hasVotes);
    load.runUntil(END_SECONDS);
    assertThat(cluster.getEpoch(0)).isPositive();
  }

  @Test
  void deposesALeaderThatImitatesSaturationForThreeMinutes() {
    load.addLoad(Kind.LOCAL, 260, END_SECONDS, 220);
    delayFrames(250, LoadedLiarScenarioTest::hasVotes);

    waitForLeaderChange(200);
  }

  @Test
  @ExpectedToFail(
      value = "The delay shrinks the victim's windows until the leader is deposed",
      withExceptions = AssertionError.class)
  void refusesNothingWhileALeaderDelaysOneCoordinator() {
    delayFrames(450, LoadedLiarScenarioTest::isVictimsBatch);
    load.runUntil(END_SECONDS);
    assertThat(load.countRefusals(0)).isZero();
  }

  /** The greatest credible distance adds 2.4 s to the 1.8 s that show an outage. */
  @Test
  void refusesInAnOutageAlthoughTheLeaderHasFakedItsDistance() {
    cluster
        .getCoordinator(VICTIM_INDEX)
        .getProcess()
        .setInboundRewriter(LoadedLiarScenarioTest::fakeDistance);
    int outageSeconds = ATTACK_SECONDS + 2;
    load.runUntil(outageSeconds);
    cluster.listReplicas(0).subList(4, 7).forEach(node -> node.getProcess().pause());

    load.runUntil(outageSeconds + 5);
    assertThat(load.listSamples(sample -> sample.isRefused && sample.coordinator == VICTIM_INDEX))
        .isNotEmpty()
        .allMatch(sample -> sample.launchSeconds > outageSeconds + 3);
  }

  private static Frame fakeDistance(Frame frame) {
    if (!frame.getSubmitReply().hasOrderTimes()) {
      return frame;
    }
    Frame.Builder faked = frame.toBuilder();
    faked
        .getSubmitReplyBuilder()
        .getOrderTimesBuilder()
        .setQuorumRoundTripUs(Integer.MAX_VALUE)
        .setQuorumSyncUs(Integer.MAX_VALUE);
    return faked.build();
  }

  private void waitForLeaderChange(int timeoutSeconds) {
    cluster.runUntil(
        Duration.ofSeconds(timeoutSeconds), "the leader is deposed", () -> cluster.getEpoch(0) > 0);
  }

  private void delayFrames(int delayMs, Predicate<Frame> isDelayed) {
    Set<Frame> dueFrames = new HashSet<>();
    cluster
        .getNetwork()
        .addFilter(
            (sender, receiver, frame) -> {
              if (!receiver.equals(LEADER) || dueFrames.remove(frame) || !isDelayed.test(frame)) {
                return true;
              }
              var process = cluster.getNetwork().getHost(sender).getProcess();
              process.schedule(
                  delayMs * 1_000_000L,
                  () -> {
                    dueFrames.add(frame);
                    Connection connection = process.getConnection(LEADER);
                    connection.send(frame);
                  });
              return false;
            });
  }

  private static boolean hasVotes(Frame frame) {
    return frame.getConsensus().getPrepareVotesCount() + frame.getConsensus().getCommitVotesCount()
        > 0;
  }

  private static boolean isVictimsBatch(Frame frame) {
    try {
      return frame.hasSubmit()
          && Principal.decode(
                  RequestBatch.parseFrom(frame.getSubmit().getBatch().getBody()).getSender())
              .equals(Principal.ofCoordinator(VICTIM_INDEX));
    } catch (InvalidProtocolBufferException exception) {
      throw new AssertionError(exception);
    }
  }
}
