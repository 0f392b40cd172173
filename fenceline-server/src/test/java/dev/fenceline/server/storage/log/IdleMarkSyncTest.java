package dev.fenceline.server.storage.log;

import static dev.fenceline.server.storage.StorageFixture.createBlockRecord;
import static dev.fenceline.server.storage.StorageFixture.formatDirectory;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.StorageFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdleMarkSyncTest {
  private static final int MAX_WRITE_COUNT = 40;

  private final StorageFixture fixture = new StorageFixture();

  /** A busy machine delays some syncs, so the upper bound applies to the earliest one. */
  @Test
  void syncsTheMarkOfEachLastWriteInTheBackgroundAfter35Milliseconds(@TempDir Path path)
      throws IOException {
    List<RecordedEvent> markSyncs = new CopyOnWriteArrayList<>();
    List<Duration> delays = new ArrayList<>();
    try (DataDirectory data = formatDirectory(path);
        FileLog log = fixture.openLog(data);
        RecordingStream events = new RecordingStream()) {
      String markPath = data.getLogPath().resolve(SyncMark.FILE_NAME).toString();
      events.setReuse(false);
      events.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      events.onEvent(
          "jdk.FileForce",
          event -> {
            if (markPath.equals(event.getString("path"))) {
              markSyncs.add(event);
            }
          });
      events.startAsync();

      while (delays.size() < 2
          || (delays.size() < MAX_WRITE_COUNT && Collections.min(delays).toMillis() >= 40)) {
        int count = delays.size() + 1;
        log.append(createBlockRecord(count));
        Instant beforeWrite = Instant.now();
        fixture.syncLog(log);
        Instant afterWrite = Instant.now();
        fixture.runUntil(() -> markSyncs.size() == count);
        Instant syncStart = markSyncs.getLast().getStartTime();
        assertThat(syncStart).isAfter(beforeWrite.plusMillis(33));
        delays.add(Duration.between(afterWrite, syncStart));
      }
    }

    assertThat(markSyncs)
        .extracting(event -> event.getThread().getJavaName())
        .containsOnly("log-sync-mark");
    assertThat(Collections.min(delays)).isLessThan(Duration.ofMillis(40));
  }
}
