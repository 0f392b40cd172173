package dev.fenceline.server.storage.log;

import static dev.fenceline.server.storage.StorageFixture.createBlockRecord;
import static dev.fenceline.server.storage.StorageFixture.formatDirectory;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.StorageFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdleMarkSyncTest {
  private final StorageFixture fixture = new StorageFixture();

  @Test
  void syncsTheMarkOfEachLastWriteInTheBackground(@TempDir Path path) throws IOException {
    List<String> syncingThreads = new CopyOnWriteArrayList<>();
    try (DataDirectory data = formatDirectory(path);
        FileLog log = fixture.openLog(data);
        RecordingStream events = new RecordingStream()) {
      String markPath = data.getLogPath().resolve(SyncMark.FILE_NAME).toString();
      events.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      events.onEvent(
          "jdk.FileForce",
          event -> {
            if (markPath.equals(event.getString("path"))) {
              syncingThreads.add(event.getThread().getJavaName());
            }
          });
      events.startAsync();

      for (int sequence = 1; sequence <= 2; sequence++) {
        int expectedCount = sequence;
        log.append(createBlockRecord(sequence));
        fixture.syncLog(log);
        fixture.runUntil(() -> syncingThreads.size() == expectedCount);
      }
    }

    assertThat(syncingThreads).containsOnly("log-sync-mark");
  }
}
