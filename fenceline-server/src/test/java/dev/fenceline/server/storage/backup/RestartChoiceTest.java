package dev.fenceline.server.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.wire.BlockId;
import java.util.List;
import org.junit.jupiter.api.Test;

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
        BlockId.newBuilder().setEpoch(committedEpoch).setSequence(committedSequence).build());
  }
}
