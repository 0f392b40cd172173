package dev.fenceline.server.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestartChoiceTest {
  private static final LogSummary LAGGING = createLog(1, 8, 1, 8);
  private static final LogSummary PREPARED = createLog(1, 10, 1, 7);

  @Test
  void keepsThePreparedBlocksOfTheHighestOfThreeFinalBackups() {
    RestartChoice<String> choice =
        chooseBackup(List.of(createInput(LAGGING, 0, 1), createInput(PREPARED, 2)));

    assertThat(choice.input().log()).isEqualTo(PREPARED);
    assertThat(choice.getKeptSequence()).isEqualTo(10);
  }

  @Test
  void ranksCertificatesByEpochBeforeSequence() {
    assertThat(
            chooseBackup(
                    List.of(createInput(PREPARED, 0, 1), createInput(createLog(2, 9, 1, 7), 2)))
                .getKeptSequence())
        .isEqualTo(9);
  }

  @Test
  void cutsAtTheHighestCommitProofWithoutThreeDistinctFinalReplicas() {
    RestartChoice<String> choice =
        chooseBackup(
            List.of(createInput(PREPARED, 0, 1), createInput(PREPARED, 1), createInput(LAGGING)));

    assertThat(choice.getKeptSequence()).isEqualTo(8);
    assertThat(choice.lossCause()).contains("of 2 intact replicas");
  }

  @Test
  void cutsAtTheHighestCommitProofIfAnotherBackupContradictsTheFinalOnes() {
    for (LogSummary later : List.of(createLog(2, 9, 1, 8), createLog(1, 12, 1, 11))) {
      RestartChoice<String> choice =
          chooseBackup(List.of(createInput(PREPARED, 0, 1, 2), createInput(later)));

      assertThat(choice.getKeptSequence()).isEqualTo(later.committed().getSequence());
      assertThat(choice.lossCause()).contains("ran after the final backups");
    }
  }

  @Test
  void prefersTheOriginalReplicasToARestoreThatIsGivenUp() {
    RestartChoice<String> choice =
        chooseBackup(
            List.of(createInput(createSuspendedLog(2), 0, 1), createInput(PREPARED, 2, 3, 4)));

    assertThat(choice.input().log()).isEqualTo(PREPARED);
    assertThat(choice.keepsPreparedBlocks()).isTrue();
  }

  @Test
  void countsNoReplicaOfAnUnacceptedRestoreAsASurvivor() {
    RestartChoice<String> choice =
        chooseBackup(List.of(createInput(createSuspendedLog(2), 0, 1), createInput(LAGGING, 2)));

    assertThat(choice.input().log()).isEqualTo(LAGGING);
    assertThat(choice.lossCause()).contains("of 1 intact replicas");
  }

  @Test
  void namesTheRestorePointOfAnUnacceptedRestoreThatKeepsTheMost() {
    RestartChoice<String> choice =
        chooseBackup(List.of(createInput(createSuspendedLog(9), 0, 1, 2), createInput(LAGGING)));

    assertThat(choice.getKeptSequence()).isEqualTo(20);
    assertThat(choice.lossCause()).contains("lacks the commits after sequence=9");
  }

  @Test
  void prefersAResumedReplicaToTheOriginalOnes() {
    LogSummary resumed = createLog(1000, 30, 1000, 30);

    assertThat(
            chooseBackup(
                List.of(
                    createInput(createSuspendedLog(2), 0, 1),
                    createInput(resumed, 2),
                    createInput(PREPARED))))
        .isEqualTo(new RestartChoice<>(createInput(resumed, 2), null));
  }

  @Test
  void countsNoFinalBackupWhoseReplicaMayHaveRejoinedSince() {
    RestartChoice<String> choice =
        chooseBackup(List.of(createInput(LAGGING, 0), createInput(createLog(8, 20, 8, 19), 1, 2)));

    assertThat(choice.getKeptSequence()).isEqualTo(19);
    assertThat(choice.lossCause()).contains("of 2 intact replicas");
  }

  @ParameterizedTest
  @CsvSource({"8, 8", "9, ", "12, "})
  void cutsABackupOfAnUnsignedRestoreOnlyIfItsKeptBlocksAreDropped(
      long keptSequence, Long expected) {
    Restore later =
        Restore.newBuilder().setRestartEpoch(2000).setKeptSequence(keptSequence).build();

    assertThat(DroppedBlocks.findRestorePoint(createSuspendedLog(9), List.of(later)))
        .isEqualTo(expected == null ? OptionalLong.empty() : OptionalLong.of(expected));
  }

  private static LogSummary createSuspendedLog(long keptSequence) {
    Receipt.Builder receipt = Receipt.newBuilder().setEpoch(1000).setSequence(20);
    receipt
        .addRestoresBuilder()
        .setRestartEpoch(1000)
        .setKeptEpoch(1)
        .setKeptSequence(keptSequence);
    LogRecord.Builder record = LogRecord.newBuilder();
    record.getCommitProofBuilder().addReceipts(receipt.build().toByteString());
    return LogSummary.EMPTY.addRecord(record.build().toByteString());
  }

  private static RestartChoice<String> chooseBackup(List<RestartChoice.Input<String>> inputs) {
    return RestartChoice.chooseBackup(inputs, MembershipLog.createEmpty(ProtocolVersion.LATEST), 0);
  }

  private static RestartChoice.Input<String> createInput(LogSummary log, Integer... finalIndexes) {
    return new RestartChoice.Input<>("backup", log, List.of(finalIndexes));
  }

  private static LogSummary createLog(
      long certifiedEpoch, long certifiedSequence, long committedEpoch, long committedSequence) {
    return new LogSummary(
        certifiedEpoch,
        BlockId.newBuilder().setEpoch(certifiedEpoch).setSequence(certifiedSequence).build(),
        BlockId.newBuilder().setEpoch(committedEpoch).setSequence(committedSequence).build(),
        Restore.getDefaultInstance(),
        false);
  }
}
