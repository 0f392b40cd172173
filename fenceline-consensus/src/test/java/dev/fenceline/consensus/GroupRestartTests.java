package dev.fenceline.consensus;

import static dev.fenceline.consensus.EventQueue.MILLISECOND;
import static dev.fenceline.consensus.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.EpochProof;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.protocol.wire.VotingRecord;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Starts of a whole group on other disks. After a restart from a backup, replica 0 is faulty: it
 * runs on its old disk, and offers the certificates and blocks that the backup lacks.
 */
final class GroupRestartTests {
  private static final long RESTART_EPOCH = 1_000;

  private final TestGroup original = TestGroup.createWarm(Map.of());

  @Test
  void waitsInEpochZeroWhenAllDisksAreEmpty() {
    TestGroup group = new TestGroup(1, Map.of());
    group.replicas.forEach(replica -> replica.restartOn(TestDisk.createWiped()));
    group.runFor(10 * SECOND);

    assertThat(group.getHighestEpoch()).isZero();
    for (TestReplica replica : group.replicas) {
      assertThat(replica.node.getRecoveryCause()).startsWith("7 of 7 replicas have an empty");
      assertThat(replica.disk.syncCount).isEqualTo(1);
      // At most one status for each of 6 peers in each of 200 ticks.
      assertThat(replica.sentMessageCount).isLessThanOrEqualTo(6 * 200);
    }
  }

  @Test
  void ignoresPrepareCertificateThatBackupLacks() {
    TestGroup group = restoreGroup(Map.of());
    original.filter = (_, _, message) -> message.hasPrepareCertificate() ? null : message;
    original.submitRequest(1);
    original.runFor(50 * MILLISECOND);

    group.replicas.forEach(TestReplica::start);

    assertCommitsWithoutFaultyReplica(group);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 128 << 20})
  void ignoresCommitsThatBackupLacksAcrossLaterRestartsAndWipes(long retainedLogBytes) {
    TestGroup group = restoreGroup(Map.of(Setting.RETAINED_LOG_BYTES, retainedLogBytes));
    original.runLoad(SECOND, 5 * MILLISECOND);
    group.replicas.forEach(TestReplica::start);
    group.runLoad(2 * SECOND, 50 * MILLISECOND);

    group.replicas.forEach(replica -> replica.losePower(0));
    group.getReplica(4).disk = TestDisk.createWiped();
    group.extraDelayNanos[4] = 0;
    group.replicas.forEach(TestReplica::start);

    assertCommitsWithoutFaultyReplica(group);
    assertThat(group.getReplica(4).disk.records.values())
        .map(bytes -> ConsensusLog.parseRecord(0, bytes).getVoting().getRestartBoundariesCount())
        .contains(1);
  }

  @Test
  void asksForAnEmptyDiskIfItsCommitsAreFromTheDroppedHistory() {
    TestGroup group = restoreGroup(Map.of());
    original.runLoad(SECOND, 5 * MILLISECOND);
    group.filter = (_, _, message) -> message;
    group.replicas.forEach(TestReplica::start);
    group.runLoad(2 * SECOND, 50 * MILLISECOND);

    TestReplica outdated = group.getReplica(0);
    assertThat(outdated.node.getRecoveryCause())
        .endsWith("a restore of the group has dropped; start it on an empty data directory");
    assertThat(group.getReplica(1).node.getRecoveryCause()).isEmpty();
  }

  @Test
  void commitsOnTheOriginalDisksWhileEveryRestoredReplicaIsStopped() {
    revertSixDisks();

    original.commitRequest(30 * SECOND);
  }

  @Test
  @ExpectedToFail(
      value = "No original disk records that the votes of the restart epoch were given up",
      withExceptions = AssertionError.class)
  void commitsOnTheOriginalDisksBesideOneRestoredReplica() {
    revertSixDisks();
    original.getReplica(6).start();
    original.runFor(3 * SECOND);

    original.commitRequest(30 * SECOND);
  }

  /** Replica 6 stays stopped, on a disk of a restored group that has committed blocks. */
  private void revertSixDisks() {
    TestGroup restored = restoreGroup(Map.of());
    original.runLoad(SECOND, 5 * MILLISECOND);
    restored.replicas.subList(1, 7).forEach(TestReplica::start);
    restored.runLoad(2 * SECOND, 50 * MILLISECOND);
    restored.replicas.subList(1, 7).forEach(TestReplica::kill);
    original.replicas.forEach(TestReplica::kill);
    original.getReplica(6).disk = restored.getReplica(6).disk;
    original.getReplica(6).checker = restored.checker;
    original.checker.faultyIndexes.add(6);
    original.replicas.subList(0, 6).forEach(TestReplica::start);
  }

  /** Returns a stopped group on copies of the current disk of replica 6. */
  private TestGroup restoreGroup(Map<Setting, Long> settings) {
    TestGroup group = new TestGroup(2, settings);
    group.checker.adoptHistory(original.checker);
    VotingRecord.Builder restart =
        VotingRecord.newBuilder().setEpochProof(EpochProof.newBuilder().setEpoch(RESTART_EPOCH));
    for (TestReplica replica : group.replicas) {
      replica.disk = original.getReplica(6).disk.createCopy();
      WriteAheadLog log = replica.disk.openLog(Runnable::run, _ -> {});
      log.append(LogRecord.newBuilder().setVoting(restart).build());
      log.sync(() -> {});
    }
    group.getReplica(0).disk = original.getReplica(0).disk;
    group.getReplica(0).checker = original.checker;
    group.filter =
        (_, recipientIndex, message) -> recipientIndex == 0 ? keepRequests(message) : message;
    // The faulty replica answers first.
    for (int index = 1; index < group.replicas.size(); index++) {
      group.extraDelayNanos[index] = 20 * MILLISECOND;
    }
    return group;
  }

  private static ConsensusMessage keepRequests(ConsensusMessage message) {
    return ConsensusMessage.newBuilder()
        .setStatus(message.getStatus())
        .setRequestedPageSequence(message.getRequestedPageSequence())
        .build();
  }

  private static void assertCommitsWithoutFaultyReplica(TestGroup group) {
    group.runFor(3 * SECOND);
    group.getReplica(0).kill();
    group.commitRequest(5 * SECOND);
    group.waitUntilAllActive();
  }
}
