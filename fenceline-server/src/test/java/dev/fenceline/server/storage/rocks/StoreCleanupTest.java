package dev.fenceline.server.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.engine.state.SpillFile;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.StateStore;
import dev.fenceline.server.storage.StorageException;
import dev.fenceline.server.storage.StorageFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica that leaves a shared process must have no file open, however it has failed. */
class StoreCleanupTest {
  @TempDir Path path;

  private final StorageFixture fixture = new StorageFixture();
  private DataDirectory data;

  @BeforeEach
  void createDirectory() throws IOException {
    data = StorageFixture.formatDirectory(path);
  }

  @AfterEach
  void assertNoOpenFile() throws IOException {
    data.close();
    List<Path> openFiles = new ArrayList<>();
    for (Path descriptor : DurableFiles.listFiles(Path.of("/proc/self/fd"))) {
      try {
        openFiles.add(Files.readSymbolicLink(descriptor));
      } catch (NoSuchFileException _) {
        // The descriptor of the listing is closed.
      }
    }
    Path realPath = path.toRealPath();
    assertThat(openFiles).isNotEmpty().noneMatch(file -> file.startsWith(realPath));
  }

  @Test
  void closesTheDatabaseIfItsStartFails() throws IOException {
    try (RocksStateStore store = openStore()) {
      try (StateStore.RowWriter writer = store.openWriter()) {
        writer.put(Database.SEQUENCE_KEY, new byte[1]);
      }
      store.flushCheckpoints();
    }

    assertThatThrownBy(this::openStore).isInstanceOf(IOException.class);
  }

  @Test
  void closesAReplacementWhoseLastFlushFails() throws IOException {
    try (RocksStateStore store = openStore()) {
      StateStore.Replacement replacement = store.createReplacement();
      Files.move(data.getStatePath().resolve("generation-2"), path.resolve("moved"));

      assertThatThrownBy(() -> store.installReplacement(replacement, 1))
          .hasMessageContaining("flush database");
    }
  }

  /** The failure can follow the rename that selects the replacement. */
  @Test
  void closesAndKeepsAReplacementWhoseSelectionFails() throws IOException {
    try (RocksStateStore store = openStore()) {
      StateStore.Replacement replacement = store.createReplacement();
      Files.createDirectory(
          data.getStatePath().resolve(StateDirectory.CURRENT_FILE + DurableFiles.TEMPORARY_SUFFIX));

      assertThatThrownBy(() -> store.installReplacement(replacement, 1))
          .hasMessageContaining("install database");
    }

    assertThat(data.getStatePath().resolve("generation-2/CURRENT")).exists();
  }

  @Test
  void closesAReplacedDatabaseAfterAFailureInTheBackground() throws IOException {
    try (RocksStateStore store = openStore()) {
      store.runInBackground(
          () -> {
            throw new StorageException("write", new IOException("disk error"));
          },
          () -> {});

      store.installReplacement(store.createReplacement(), 1);
    }

    assertThat(fixture.failures).hasSize(1);
  }

  @Test
  void closesItsSpillFile() throws IOException {
    SpillFile file;
    try (RocksStateStore store = openStore()) {
      file = store.createSpillFile();
    }

    assertThatThrownBy(() -> file.writeRow(0, new byte[1])).isInstanceOf(StorageException.class);
  }

  @Test
  void closesTheLogIfItsStartFails() throws IOException {
    fixture.openLog(data).close();
    Files.createDirectories(data.getLogPath().resolve("unlisted.segment/file"));

    assertThatThrownBy(() -> fixture.openLog(data)).isInstanceOf(IOException.class);
  }

  private RocksStateStore openStore() throws IOException {
    return fixture.openStore(data, Long.MAX_VALUE);
  }
}
