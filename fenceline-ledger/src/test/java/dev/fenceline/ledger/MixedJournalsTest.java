package dev.fenceline.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.ledger.storage.Journal;
import dev.fenceline.ledger.storage.SnapshotFile;
import dev.fenceline.protocol.wire.LedgerEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MixedJournalsTest {
  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({"20, 100", "20, 5", "2, 100"})
  void refusesAJournalThatWasCopiedOverAnother(int blockCount, int blocksPerSegment)
      throws IOException {
    Path older = writeJournal("older", 10, 3);
    Path current = writeJournal("current", blockCount, blocksPerSegment);
    assertThat(Journal.copyIntactPrefix(current, root.resolve("intact"))).isTrue();
    copyFiles(current, older);

    assertThatThrownBy(() -> Journal.copyIntactPrefix(older, root.resolve("mixed")))
        .hasMessageContaining("mixes the files of two journals");
  }

  @Test
  void adoptsNoOlderSegmentBelowACopyOfTheState() throws IOException {
    Path older = writeJournal("older", 10, 3);
    Path current = root.resolve("current");
    var state = new GroupState();
    state.applyEntry(LedgerEntry.newBuilder().setSequence(20).build());
    Journal.formatAfter(current, state);
    new SnapshotFile(current).writeState(state, List.of());
    copyFiles(current, older);

    assertThat(Journal.copyIntactPrefix(older, root.resolve("recovered"))).isTrue();
    assertThat(root.resolve("recovered").toFile().list())
        .containsExactlyInAnyOrder(current.toFile().list());
  }

  private static void copyFiles(Path source, Path target) throws IOException {
    try (var files = Files.newDirectoryStream(source)) {
      for (Path file : files) {
        Files.copy(file, target.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  private Path writeJournal(String name, int blockCount, int blocksPerSegment) throws IOException {
    Path directory = root.resolve(name);
    Journal.format(directory);
    try (Journal journal = Journal.open(directory, 1, _ -> {})) {
      for (int sequence = 1; sequence <= blockCount; sequence++) {
        journal.appendEntry(LedgerEntry.newBuilder().setSequence(sequence).build());
        if (sequence % blocksPerSegment == 0) {
          journal.startSegment(sequence + 1);
        }
      }
      journal.sync();
    }
    return directory;
  }
}
