package dev.fenceline.server.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.Restore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A backup's name is its rows and its replica's index, and ends with "p" unless it is final. The
 * rows "?" cannot be compared. Earlier backups of a list rank higher.
 */
class ConfirmedChoiceTest {
  @ParameterizedTest
  @CsvSource({
    "X0 A1 A2 A3, , A1, X0",
    "X0 X1 A2 A3 A4, , A2, X0 X1",
    "X0 Y1 A2 A3 A4, , A2, X0 Y1",
    "A0 X1 A2 A3, , A0, X1",
    "A0 ?1 A2 A3, , A0, ",
    "X0 A1, A1, A1, X0",
    "A0 X1, A0, A0, X1",
    "A0 ?1 ?2, A0, A0, ",
    "A0 ?1p, , A0, ",
    "A0, , A0, "
  })
  void choosesConfirmedRows(String names, String trusted, String expected, String faulty)
      throws IOException {
    ConfirmedChoice<String> confirmed = chooseBackup(names, trusted);

    assertThat(confirmed.choice().input().backup()).isEqualTo(expected);
    assertThat(String.join(" ", confirmed.faultyBackups())).isEqualTo(faulty == null ? "" : faulty);
  }

  @ParameterizedTest
  @CsvSource({
    "X0 A1,",
    "X0 A1p,",
    "X0 A1 A2,",
    "X0 X1 A2 A3,",
    "A0 X1 X1p X1pp,",
    "?0 A1 A2 A3,",
    "X0 X1 ?2 ?3,",
    "X0 A1 A2 A3, X0"
  })
  void refusesRowsThatTwoLiarsCouldHaveSupplied(String names, String trusted) {
    assertThatThrownBy(() -> chooseBackup(names, trusted))
        .hasMessageContaining("nothing is restored");
  }

  @Test
  void countsNoFaultyBackupAsASurvivor() throws IOException {
    assertThat(chooseBackup("A0 A1 X2", "A0").choice().keepsPreparedBlocks()).isFalse();
    assertThat(chooseBackup("X0 A1 A2 A3", null).choice().keepsPreparedBlocks()).isTrue();
  }

  private static ConfirmedChoice<String> chooseBackup(String names, String trusted)
      throws IOException {
    List<RestartChoice.Input<String>> inputs = new ArrayList<>();
    for (String name : names.split(" ", -1)) {
      BlockId rank = LogSummary.createRank(1, 100 - inputs.size());
      inputs.add(
          new RestartChoice.Input<>(
              name,
              new LogSummary(1, rank, rank, Restore.getDefaultInstance(), false),
              name.endsWith("p") ? List.of() : List.of(getSourceIndex(name))));
    }
    return ConfirmedChoice.chooseBackup(
        new ConfirmedChoice.Candidates<>(inputs, ConfirmedChoiceTest::getSourceIndex, trusted),
        (first, second) -> {
          if (first.startsWith("?") || second.startsWith("?")) {
            throw new IOException("a block is missing");
          }
          return first.charAt(0) == second.charAt(0);
        },
        MembershipLog.createEmpty(ProtocolVersion.LATEST),
        0);
  }

  private static int getSourceIndex(String name) {
    return name.charAt(1) - '0';
  }
}
