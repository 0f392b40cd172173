package dev.fenceline.consensus;

import static dev.fenceline.consensus.EventQueue.MILLISECOND;
import static dev.fenceline.consensus.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A formatted disk claims that its replica has never voted, also if it is a second copy. */
final class FormattedDiskTests {
  @Test
  void detectsASecondFormattedDiskAfterEveryPeerHasRestarted() {
    TestGroup group = TestGroup.createWarm(Map.of());
    TestReplica reinstalled = group.getReplica(6);
    reinstalled.kill();
    group.commitRequest(SECOND);
    List<TestReplica> peers = group.replicas.subList(0, 6);
    peers.forEach(peer -> peer.losePower(0));
    peers.forEach(TestReplica::start);
    group.commitRequest(5 * SECOND);
    group.runFor(SECOND);
    long forgottenEpoch = group.getHighestEpoch();

    reinstalled.restartOn(new TestDisk());
    group.runFor(10 * MILLISECOND);

    assertThat(reinstalled.disk.mayHaveLostRecords).isTrue();
    assertThat(reinstalled.isActive()).isFalse();
    group.waitUntil("the replica rejoins", reinstalled::isActive, 30 * SECOND);
    assertThat(reinstalled.application.committed.getEpoch()).isGreaterThan(forgottenEpoch + 6);
  }

  /** The replica votes once, and loses its disk before its next status. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsASecondFormattedDiskAfterOneVote(boolean restartsPeers) {
    TestGroup group = new TestGroup(1, Map.of());
    TestReplica reinstalled = group.getReplica(6);
    group.replicas.forEach(TestReplica::start);
    group.waitUntilAllActive();
    group.commitRequest(SECOND);
    reinstalled.kill();
    group.commitRequest(SECOND);
    if (restartsPeers) {
      group.replicas.subList(0, 6).forEach(peer -> peer.losePower(0));
      group.replicas.subList(0, 6).forEach(TestReplica::start);
    }
    group.runFor(SECOND);

    reinstalled.restartOn(new TestDisk());
    group.runFor(10 * MILLISECOND);

    assertThat(reinstalled.disk.mayHaveLostRecords).isTrue();
    group.waitUntil("the replica rejoins", reinstalled::isActive, 30 * SECOND);
    reinstalled.kill();
    reinstalled.start();
    group.runFor(10 * MILLISECOND);
    assertThat(reinstalled.disk.mayHaveLostRecords).isFalse();
  }

  @Test
  void votesAfterARestartBeforeItsFirstVote() {
    TestGroup group = new TestGroup(1, Map.of());
    group.replicas.subList(0, 4).forEach(TestReplica::start);
    group.runFor(SECOND);
    group.replicas.subList(0, 3).forEach(replica -> replica.losePower(0));

    group.replicas.subList(0, 3).forEach(TestReplica::start);
    group.replicas.subList(4, 7).forEach(TestReplica::start);

    group.commitRequest(10 * SECOND);
    assertThat(group.replicas).noneMatch(replica -> replica.disk.mayHaveLostRecords);
  }

  @Test
  void votesAfterALateFirstStartBesideTwoStoppedPeers() {
    TestGroup group = new TestGroup(1, Map.of());
    group.replicas.subList(0, 5).forEach(TestReplica::start);
    group.commitRequest(5 * SECOND);
    group.runFor(2 * SECOND);
    group.replicas.subList(3, 5).forEach(TestReplica::kill);

    group.replicas.subList(5, 7).forEach(TestReplica::start);

    group.commitRequest(10 * SECOND);
    assertThat(group.replicas).noneMatch(replica -> replica.disk.mayHaveLostRecords);
  }
}
