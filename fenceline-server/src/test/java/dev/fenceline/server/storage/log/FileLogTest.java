package dev.fenceline.server.storage.log;

import static dev.fenceline.server.storage.StorageFixture.SEGMENT_BYTES;
import static dev.fenceline.server.storage.StorageFixture.createRecord;
import static dev.fenceline.server.storage.StorageFixture.findFiles;
import static dev.fenceline.server.storage.StorageFixture.formatDirectory;
import static dev.fenceline.server.storage.StorageFixture.openDirectory;
import static dev.fenceline.server.storage.StorageFixture.replayLog;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.StorageFixture;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileLogTest {
  @TempDir Path path;

  private final StorageFixture fixture = new StorageFixture();
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 4096})
  void returnsRecordsBeforeAndAfterASyncAndARestart(int inlineSyncBytes) throws IOException {
    Map<Long, ByteString> expected = new TreeMap<>();
    try (DataDirectory data = formatDirectory(path)) {
      try (FileLog log = fixture.openLog(data, inlineSyncBytes)) {
        for (int size : new int[] {0, 1, 100, 4064, 3 * SEGMENT_BYTES, 7, 2 << 20, 50}) {
          BytesValue record = createRecord(random, size);
          expected.put(log.append(record), record.toByteString());
          expected.forEach((position, bytes) -> assertThat(log.read(position)).isEqualTo(bytes));
          fixture.syncLog(log);
        }
      }
      try (FileLog log = fixture.openLog(data)) {
        assertThat(replayLog(log)).isEqualTo(expected);
        assertThat(log.mayHaveLostRecords()).isFalse();
      }
    }
  }

  @Test
  void coversConcurrentRequestsWithOneSyncAndNotifiesThemInOrder() throws IOException {
    try (DataDirectory data = formatDirectory(path);
        FileLog log = fixture.openLog(data)) {
      List<Integer> notified = new ArrayList<>();
      for (int index : List.of(0, 1, 2)) {
        log.append(createRecord(random, 10));
        log.sync(() -> notified.add(index));
      }
      assertThat(notified).isEmpty();
      fixture.syncLog(log);
      fixture.syncLog(log);
      assertThat(notified).containsExactly(0, 1, 2);
      assertThat(log.getStatistics().getSyncCount()).isEqualTo(1);
    }
  }

  @Test
  void recyclesDiscardedSegmentsWithoutRevivingTheirRecords() throws IOException {
    NavigableMap<Long, ByteString> appended = new TreeMap<>();
    try (DataDirectory data = formatDirectory(path)) {
      long discardPosition = 0;
      try (FileLog log = fixture.openLog(data)) {
        for (int round = 0; round < 100; round++) {
          discardPosition = appended.isEmpty() ? 0 : appended.lastKey();
          BytesValue record = createRecord(random, 8157);
          appended.put(log.append(record), record.toByteString());
          log.discardBefore(discardPosition);
          fixture.syncLog(log);
        }
        assertThat(log.read(0)).isNull();
      }
      assertThat(findFiles(path, ".segment").size()).isLessThan(25);
      try (FileLog log = fixture.openLog(data)) {
        NavigableMap<Long, ByteString> replayed = replayLog(log);
        assertThat(replayed.firstKey()).isBetween(discardPosition - SEGMENT_BYTES, discardPosition);
        assertThat(replayed).isEqualTo(appended.tailMap(replayed.firstKey()));
        assertThat(log.mayHaveLostRecords()).isFalse();
      }
    }
  }

  @Test
  void keepsDiscardedRecordsUntilTheirSuccessorsAreDurable() throws IOException {
    try (DataDirectory data = formatDirectory(path)) {
      try (FileLog log = fixture.openLog(data)) {
        log.append(createRecord(random, SEGMENT_BYTES));
        fixture.syncLog(log);
        log.discardBefore(log.append(createRecord(random, 10)));
      }
      try (FileLog log = fixture.openLog(data)) {
        assertThat(replayLog(log)).containsOnlyKeys(0L);
      }
    }
  }

  @Test
  void marksAnEmptyDirectoryUntilTheMarkerIsCleared() throws IOException {
    try (DataDirectory data = openDirectory(path)) {
      fixture.openLog(data).close();
      try (FileLog log = fixture.openLog(data)) {
        assertThat(log.mayHaveLostRecords()).isTrue();
        log.append(createRecord(random, 10));
        log.setMayHaveLostRecords(false);
      }
      try (FileLog log = fixture.openLog(data)) {
        assertThat(log.mayHaveLostRecords()).isFalse();
        assertThat(replayLog(log)).hasSize(1);
      }
    }
  }

  @Test
  void marksADeletedLog() throws IOException {
    try (DataDirectory data = formatDirectory(path)) {
      fixture.openLog(data).close();
    }
    DurableFiles.deleteRecursively(path.resolve("log"));
    try (DataDirectory data = openDirectory(path);
        FileLog log = fixture.openLog(data)) {
      assertThat(log.mayHaveLostRecords()).isTrue();
    }
  }

  @Test
  void refusesANewerFormatWithoutChangingIt() throws IOException {
    try (DataDirectory data = formatDirectory(path)) {
      fixture.openLog(data).close();
      Path file = data.getLogPath().resolve(LogManifest.FILE_NAME);
      ByteBuffer manifest = ByteBuffer.wrap(Files.readAllBytes(file)).putInt(4, 2);
      int checksumOffset = manifest.limit() - Integer.BYTES;
      manifest.putInt(checksumOffset, RecordCodec.computeChecksum(manifest, 0, checksumOffset));
      Files.write(file, manifest.array());
      assertThatThrownBy(() -> fixture.openLog(data)).hasMessageContaining("format_version=2");
      assertThat(file).hasBinaryContent(manifest.array());
    }
  }

  @Test
  void acknowledgesNothingThatAFullDiskCannotStore() throws IOException {
    try (DataDirectory data = formatDirectory(path)) {
      List<Long> acknowledged = new ArrayList<>();
      try (FileLog log = fixture.openLog(data)) {
        // Every write to /dev/full fails with ENOSPC.
        Files.createSymbolicLink(Segments.getPath(data.getLogPath(), 4), Path.of("/dev/full"));
        for (int count = 1; fixture.failures.isEmpty(); count++) {
          long position = log.append(createRecord(random, 3000));
          log.sync(() -> acknowledged.add(position));
          int expectedCount = count;
          fixture.runUntil(
              () -> acknowledged.size() == expectedCount || !fixture.failures.isEmpty());
        }
        log.append(createRecord(random, 4 * SEGMENT_BYTES));
        log.sync(() -> fail("acknowledged a record beyond the last segment"));
        fixture.runUntil(() -> fixture.failures.size() == 2);
      }
      fixture.runUntil(() -> true);
      assertThat(fixture.failures)
          .allSatisfy(
              failure -> assertThat(failure).hasMessageContaining("No space left on device"));
      try (FileLog log = fixture.openLog(data)) {
        assertThat(replayLog(log).keySet()).isNotEmpty().containsAll(acknowledged);
        assertThat(log.mayHaveLostRecords()).isFalse();
      }
    }
  }
}
