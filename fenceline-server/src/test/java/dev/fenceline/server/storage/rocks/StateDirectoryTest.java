package dev.fenceline.server.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.engine.state.StateReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

class StateDirectoryTest {
  @TempDir Path path;

  @Test
  void findsNoDamageWhileCompactionsDeleteFiles() throws IOException, RocksDBException {
    RocksOptions.loadLibrary(path);
    try (RocksOptions options = new RocksOptions(1 << 20)) {
      Database database =
          new StateDirectory(createSlowAlias().resolve("state"), options).openDatabase();
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> flushOverlappingTables(database), task -> new Thread(task).start());
      try {
        while (!writer.isDone()) {
          assertThatCode(database::checkFiles).doesNotThrowAnyException();
        }
      } finally {
        writer.join();
        database.releaseReference();
      }
    }
  }

  @Test
  void keepsTheDamagedStateAfterAnInterruptedCreation() throws IOException, RocksDBException {
    RocksOptions.loadLibrary(path);
    Path onlyCopy = Files.createDirectories(path.resolve("state.damaged/generation-7"));
    // The state's directory fits in PATH_MAX, and the database's files do not.
    Path longAlias = path.resolve("./".repeat((4078 - path.toString().length()) / 2));
    try (RocksOptions options = new RocksOptions(1 << 20)) {
      assertThatThrownBy(new StateDirectory(longAlias.resolve("state"), options)::openDatabase)
          .isInstanceOf(RocksDBException.class);

      new StateDirectory(path.resolve("state"), options).openDatabase().releaseReference();
    }

    assertThat(onlyCopy).exists();
    assertThat(path.resolve("state.tmp")).doesNotExist();
  }

  /** Returns an alias of {@code path} whose lookup takes about as long as an uncached inode's. */
  private Path createSlowAlias() throws IOException {
    Path alias = path;
    for (int index = 0; index < 30; index++) {
      Path target = Path.of("./".repeat(1800) + (index == 0 ? "." : alias.getFileName()));
      alias = Files.createSymbolicLink(path.resolve("link-" + index), target);
    }
    return alias;
  }

  private static void flushOverlappingTables(Database database) {
    for (int count = 0; count < 50; count++) {
      try (RocksRowWriter writer = new RocksRowWriter(database)) {
        for (byte space : new byte[] {1, StateReader.OUTBOX_SPACE}) {
          writer.put(StateReader.createSequenceKey(space, 0), new byte[2000]);
          writer.put(StateReader.createSequenceKey(space, count), new byte[2000]);
        }
      }
      database.flushRows();
    }
  }
}
