package dev.fenceline.server.storage.log;

import static dev.fenceline.server.storage.StorageFixture.SEGMENT_BYTES;
import static dev.fenceline.server.storage.StorageFixture.copyTree;
import static dev.fenceline.server.storage.StorageFixture.createRecord;
import static dev.fenceline.server.storage.StorageFixture.findFiles;
import static dev.fenceline.server.storage.StorageFixture.flipBit;
import static dev.fenceline.server.storage.StorageFixture.formatDirectory;
import static dev.fenceline.server.storage.StorageFixture.replayLog;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.StorageFixture;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeded crash images and damage. Set the property fenceline.seedCount for a longer search. */
class LogRecoveryTest {
  private static final int PAGE_BYTES = 4096;

  @TempDir Path path;

  private final StorageFixture fixture = new StorageFixture();
  private final List<ByteString> records = new ArrayList<>();
  private DataDirectory data;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("fenceline.seedCount", 60));
  }

  @BeforeEach
  void createDirectory() throws IOException {
    data = formatDirectory(path.resolve("data"));
  }

  @AfterEach
  void closeDirectory() throws IOException {
    data.close();
  }

  @Test
  void namesTheSegmentOfAFailedRead() throws IOException {
    try (FileChannel unreadable = FileChannel.open(path)) {
      assertThatThrownBy(
              () ->
                  Segments.readBytes(
                      _ -> unreadable, PAGE_BYTES, PAGE_BYTES + 8, ByteBuffer.allocate(1)))
          .hasMessageContaining("log segment 0000000000000001.segment at offset=8");
    }
  }

  /** Records of one size make a surviving record line up with those that are appended later. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsAPrefixWithEverySyncedRecordWhenAnySubsetOfPagesSurvives(int seed) throws IOException {
    Random random = new Random(seed);
    int recordBytes = random.nextInt(1, 5000);
    for (int crash = 0; crash < 3; crash++) {
      appendBatches(random, 1, recordBytes);
      int syncedCount = records.size();
      copyTree(data.getLogPath(), path.resolve("synced"));
      appendBatches(random, 1, recordBytes);
      revertRandomPages(random, path.resolve("synced"));
      try (FileLog log = fixture.openLog(data)) {
        List<ByteString> replayed = List.copyOf(replayLog(log).values());
        assertThat(log.mayHaveLostRecords()).isFalse();
        assertThat(replayed.size()).isBetween(syncedCount, records.size());
        records.subList(replayed.size(), records.size()).clear();
        assertThat(replayed).isEqualTo(records);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void returnsEveryRecordOrAPrefixAndTheMarkerAfterAnyDamage(int seed) throws IOException {
    Random random = new Random(seed);
    appendBatches(random, 4, random.nextInt(1, 3000));
    List<Path> files = DurableFiles.listFiles(data.getLogPath());
    damageFile(random, files.get(random.nextInt(files.size())));
    for (int restart = 0; restart < 2; restart++) {
      try (FileLog log = fixture.openLog(data)) {
        List<ByteString> replayed = List.copyOf(replayLog(log).values());
        assertThat(replayed)
            .isEqualTo(log.mayHaveLostRecords() ? records.subList(0, replayed.size()) : records);
      }
    }
  }

  @Test
  void detectsDamageToTheLastSyncedRecordAndKeepsTheFiles() throws IOException {
    long position = appendBatches(new Random(0), 1, 100);
    flipBit(Segments.getPath(data.getLogPath(), 0), (int) position + 50);
    try (FileLog log = fixture.openLog(data)) {
      assertThat(log.mayHaveLostRecords()).isTrue();
      assertThat(replayLog(log)).hasSize(records.size() - 1);
    }
    assertThat(data.getPath().resolve("log.damaged")).isNotEmptyDirectory();
  }

  @Test
  @ExpectedToFail(
      value = "Until the sync mark is synced, damage to the last write looks like a torn write",
      withExceptions = AssertionError.class)
  void detectsDamageToTheLastSyncedRecordAfterAPowerLossBeforeTheMarkIsSynced() throws IOException {
    Path mark = data.getLogPath().resolve(SyncMark.FILE_NAME);
    appendBatches(new Random(0), 1, 100);
    byte[] previousMark = Files.readAllBytes(mark);
    long position = appendBatches(new Random(1), 1, 100);
    Files.write(mark, previousMark);
    flipBit(Segments.getPath(data.getLogPath(), 0), (int) position + 50);
    try (FileLog log = fixture.openLog(data)) {
      assertThat(log.mayHaveLostRecords()).isTrue();
    }
  }

  @Test
  void detectsDamageFromLaterRecordsWhenAPowerLossDropsTheSyncMark() throws IOException {
    appendBatches(new Random(0), 2, 100);
    Files.delete(data.getLogPath().resolve(SyncMark.FILE_NAME));
    flipBit(Segments.getPath(data.getLogPath(), 0), 3);
    try (FileLog log = fixture.openLog(data)) {
      assertThat(log.mayHaveLostRecords()).isTrue();
    }
  }

  @Test
  void detectsAMissingLastSegmentWithoutTheSyncMark() throws IOException {
    appendBatches(new Random(0), 1, 100);
    Files.delete(data.getLogPath().resolve(SyncMark.FILE_NAME));
    Files.delete(findFiles(data.getLogPath(), ".segment").getLast());
    try (FileLog log = fixture.openLog(data)) {
      assertThat(log.mayHaveLostRecords()).isTrue();
    }
  }

  /** Returns the last record's position. */
  private long appendBatches(Random random, int batchCount, int recordBytes) throws IOException {
    long position = 0;
    try (FileLog log = fixture.openLog(data)) {
      for (int batch = 0; batch < batchCount; batch++) {
        for (int remaining = random.nextInt(1, 9); remaining > 0; remaining--) {
          BytesValue record = createRecord(random, recordBytes);
          position = log.append(record);
          records.add(record.toByteString());
        }
        fixture.syncLog(log);
      }
    }
    return position;
  }

  /** Produces the image of a power loss during the last sync. */
  private void revertRandomPages(Random random, Path syncedImage) throws IOException {
    Files.write(
        data.getLogPath().resolve(SyncMark.FILE_NAME),
        random.nextBoolean()
            ? Files.readAllBytes(syncedImage.resolve(SyncMark.FILE_NAME))
            : new byte[0]);
    for (Path file : findFiles(data.getLogPath(), ".segment")) {
      Path syncedFile = syncedImage.resolve(file.getFileName());
      byte[] synced =
          Files.exists(syncedFile) ? Files.readAllBytes(syncedFile) : new byte[SEGMENT_BYTES];
      byte[] content = Files.readAllBytes(file);
      for (int offset = 0; offset < SEGMENT_BYTES; offset += PAGE_BYTES) {
        if (random.nextInt(3) == 0) {
          System.arraycopy(synced, offset, content, offset, PAGE_BYTES);
        }
      }
      Files.write(file, content);
    }
  }

  private static void damageFile(Random random, Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    int offset = random.nextInt(content.length);
    int length = random.nextInt(content.length - offset) + 1;
    switch (random.nextInt(6)) {
      case 0 -> {
        Files.delete(file);
        return;
      }
      case 1 -> content = Arrays.copyOf(content, offset);
      case 2 -> content[offset] ^= (byte) (1 << random.nextInt(8));
      case 3 -> Arrays.fill(content, offset, offset + length, (byte) 0);
      case 4 -> System.arraycopy(content, 0, content, offset, length);
      default -> createRecord(random, length).getValue().copyTo(content, offset);
    }
    Files.write(file, content);
  }
}
