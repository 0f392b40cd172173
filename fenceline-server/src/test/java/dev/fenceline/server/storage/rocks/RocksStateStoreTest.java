package dev.fenceline.server.storage.rocks;

import static dev.fenceline.server.storage.StorageFixture.createRecord;
import static dev.fenceline.server.storage.StorageFixture.findFiles;
import static dev.fenceline.server.storage.StorageFixture.flipBit;
import static dev.fenceline.server.storage.StorageFixture.formatDirectory;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.StateStore;
import dev.fenceline.server.storage.StorageException;
import dev.fenceline.server.storage.StorageFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RocksStateStoreTest {
  private static final long NO_TIMED_FLUSH = Long.MAX_VALUE;
  private static final long MIN_FREE_BYTES = 4 << 20;
  private static final long FREE_DISK_BYTES = 1L << 30;
  private static final byte[] SPACES = {1, StateReader.OUTBOX_SPACE, StateReader.PROOF_SPACE};

  @TempDir Path path;

  private final StorageFixture fixture = new StorageFixture();
  private DataDirectory data;

  @BeforeEach
  void createDirectory() throws IOException {
    data = formatDirectory(path);
  }

  @AfterEach
  void closeDirectory() throws IOException {
    data.close();
  }

  @Test
  void matchesAnOrderedMapAtEachCheckpoint() throws IOException {
    Random random = new Random(1);
    NavigableMap<String, String> model = new TreeMap<>();
    List<Map<String, String>> expected = new ArrayList<>();
    List<StateStore.View> views = new ArrayList<>();
    try (RocksStateStore store = fixture.openStore(data, 20)) {
      for (int sequence = 1; sequence <= 60; sequence++) {
        Checkpoint checkpoint = new Checkpoint(sequence);
        for (int change = 0; change < 20; change++) {
          addRandomChange(random, checkpoint, model);
        }
        expected.add(new TreeMap<>(model));
        store.storeCheckpoint(checkpoint, views::add);
      }
      store.awaitCheckpoints();
      assertThat(readRows(store)).isEqualTo(model);
      fixture.runUntil(() -> views.size() == expected.size());
      assertThat(views.stream().map(RocksStateStoreTest::readRows).toList()).isEqualTo(expected);
    }
  }

  @Test
  void restartsAtTheLastFlushInAllKeySpaces() throws IOException {
    try (RocksStateStore store = fixture.openStore(data, NO_TIMED_FLUSH)) {
      storeRows(store, 1);
      store.flushCheckpoints();
      storeRows(store, 2);
      assertThat(store.getDurableSequence()).isEqualTo(1);
    }
    assertRestartsAt(1);
  }

  @Test
  void flushesBySize() throws IOException {
    try (RocksStateStore store = fixture.openStore(data, NO_TIMED_FLUSH)) {
      Checkpoint checkpoint = new Checkpoint(7);
      for (int index = 0; index < 65; index++) {
        byte[] key = StateReader.createSequenceKey(StateReader.OUTBOX_SPACE, index);
        checkpoint.addChange(writer -> writer.put(key, new byte[1 << 20]));
      }
      store.storeCheckpoint(checkpoint, StateStore.View::close);
      store.awaitCheckpoints();
      assertThat(store.getDurableSequence()).isEqualTo(7);
    }
  }

  @Test
  void deletesTheFilesOfPrunedResults() throws IOException {
    try (RocksStateStore store = fixture.openStore(data, 0)) {
      for (int sequence = 1; sequence <= 60; sequence++) {
        byte[] key = StateReader.createSequenceKey(StateReader.OUTBOX_SPACE, sequence);
        byte[] floor =
            StateReader.createSequenceKey(StateReader.OUTBOX_SPACE, Math.max(0, sequence - 5));
        Checkpoint checkpoint = new Checkpoint(sequence);
        checkpoint.addChange(writer -> writer.put(key, StorageFixture.createRandomBytes(100_000)));
        checkpoint.addChange(writer -> writer.deleteRange(new byte[] {key[0]}, floor));
        store.storeCheckpoint(checkpoint, StateStore.View::close);
        long expectedSequence = sequence;
        fixture.runUntil(() -> store.getDurableSequence() == expectedSequence);
      }
      await().ignoreExceptions().until(() -> measureStateBytes() < 20 * 100_000);
    }
  }

  /** The results exceed the uncompressed level several times, so most are in the last level. */
  @Test
  void deletesPrunedResultsFromTheLastLevel() throws IOException {
    try (RocksStateStore store = fixture.openStore(data, NO_TIMED_FLUSH)) {
      Random random = new Random(1);
      for (int sequence = 1; sequence <= 16; sequence++) {
        storeResults(store, sequence, 2000, () -> createRecord(random, 5000).toByteArray());
      }
      assertThat(measureStateBytes()).isGreaterThan(160_000_000);

      byte[] firstKey = StateReader.createSequenceKey(StateReader.OUTBOX_SPACE, 1);
      byte[] endKey = StateReader.createSequenceKey(StateReader.OUTBOX_SPACE, 16 * 2000);
      Checkpoint pruning = new Checkpoint(17);
      pruning.addChange(writer -> writer.deleteRange(firstKey, endKey));
      store.storeCheckpoint(pruning, StateStore.View::close);
      for (int sequence = 18; sequence <= 21; sequence++) {
        storeResults(store, sequence, 2000, () -> new byte[1]);
      }

      // The views are closed only now, so the compactions so far had to keep the pruned rows.
      // RocksDB revisits a table that it was still writing once a later view closes.
      var lastSequence = new AtomicLong(21);
      await()
          .pollInSameThread()
          .ignoreExceptions()
          .until(
              () -> {
                store.storeCheckpoint(
                    new Checkpoint(lastSequence.incrementAndGet()), StateStore.View::close);
                fixture.runUntil(() -> true);
                return measureStateBytes() < 20_000_000;
              });
    }
  }

  /** Small blocks have little redundancy of their own, but resemble their neighbors. */
  @Test
  void compressesAdjacentResultsTogether() throws IOException {
    try (RocksStateStore store = fixture.openStore(data, NO_TIMED_FLUSH)) {
      for (int sequence = 1; sequence <= 4; sequence++) {
        storeResults(store, sequence, 1000, () -> StorageFixture.createRandomBytes(1000));
      }

      await().ignoreExceptions().until(() -> measureStateBytes() < 1_000_000);
      assertThat(store.get(StateReader.createSequenceKey(StateReader.OUTBOX_SPACE, 2500)))
          .isEqualTo(StorageFixture.createRandomBytes(1000));
    }
  }

  @Test
  void installsAllRowsOfAReplacementThatFlushesWhileItIsWritten() throws IOException {
    byte[] value = StorageFixture.createRandomBytes(10_000);
    try (RocksStateStore store = fixture.openStore(data, NO_TIMED_FLUSH);
        StateStore.Replacement replacement = store.createReplacement()) {
      for (int index = 0; index < 9000; index++) {
        replacement.put(StateReader.createSequenceKey(SPACES[index % 2], index), value);
      }
      store.installReplacement(replacement, 9);
    }

    try (RocksStateStore store = fixture.openStore(data, NO_TIMED_FLUSH)) {
      for (int index = 0; index < 9000; index++) {
        assertThat(store.get(StateReader.createSequenceKey(SPACES[index % 2], index)))
            .isEqualTo(value);
      }
    }
  }

  @Test
  void installsAReplacementAndKeepsOlderViewsReadable() throws IOException {
    try (RocksStateStore store = fixture.openStore(data, NO_TIMED_FLUSH)) {
      StateStore.View view = storeRows(store, 1);
      try (StateStore.Replacement replacement = store.createReplacement()) {
        writeRows(replacement, 9);
        assertThat(readRows(store)).isEqualTo(listRows(1));
        store.installReplacement(replacement, 9);
      }
      assertThat(readRows(store)).isEqualTo(listRows(9));
      assertThat(readRows(view)).isEqualTo(listRows(1));
      view.close();
      fixture.runUntil(() -> !Files.exists(data.getStatePath().resolve("generation-1")));
      assertThatThrownBy(() -> readRows(view)).hasMessageContaining("closed");
    }
    assertRestartsAt(9);
  }

  @Test
  void installsACloneWithItsUnflushedRows() throws IOException {
    try (RocksStateStore store = fixture.openStore(data, NO_TIMED_FLUSH)) {
      storeRows(store, 1).close();
      try (StateStore.Replacement discarded = store.cloneState()) {
        writeRows(discarded, 9);
      }
      store.installReplacement(store.cloneState(), 1);
      fixture.runUntil(() -> !Files.exists(data.getStatePath().resolve("generation-1")));
    }

    assertRestartsAt(1);
  }

  @Test
  void flushesAReplacementBeforeItsInstallation() throws IOException {
    try (RocksStateStore store = fixture.openStore(data, NO_TIMED_FLUSH)) {
      StateStore.Replacement replacement = store.createReplacement();
      writeRows(replacement, 9);
      replacement.flushRows();
      assertThat(data.getStatePath().resolve("generation-2")).isDirectoryContaining("glob:**.sst");
      store.installReplacement(replacement, 9);
    }

    assertRestartsAt(9);
  }

  @Test
  void flushesTheRowsOfAWriterWithTheNextCheckpoint() throws IOException {
    try (RocksStateStore store = fixture.openStore(data, 0)) {
      try (StateStore.RowWriter writer = store.openWriter()) {
        writeRows(writer, 3);
      }
      assertThat(readRows(store)).isEqualTo(listRows(3));
      store.storeCheckpoint(new Checkpoint(3), StateStore.View::close);
    }

    assertRestartsAt(3);
  }

  @Test
  void closesAfterADiskErrorInADownloadedDatabase() throws IOException {
    try (RocksStateStore store = fixture.openStore(data, NO_TIMED_FLUSH)) {
      List<Path> ownLocks = findFiles(data.getStatePath(), "LOCK");
      StateStore.Replacement replacement = store.createReplacement();
      writeRows(replacement, 1);
      replacement.flushRows();
      for (Path lock : findFiles(data.getStatePath(), "LOCK")) {
        if (!ownLocks.contains(lock)) {
          DurableFiles.deleteRecursively(lock.getParent());
        }
      }
      writeRows(replacement, 2);
      assertThatThrownBy(replacement::flushRows).hasMessageContaining(".sst: No such file");
      writeRows(replacement, 3);
    }

    // The store has released its own database too.
    fixture.openStore(data, NO_TIMED_FLUSH).close();
  }

  @Test
  void flushesTheRowsOfAWriterOnRequest() throws IOException {
    try (RocksStateStore store = fixture.openStore(data, NO_TIMED_FLUSH)) {
      store.storeCheckpoint(new Checkpoint(3), StateStore.View::close);
      try (StateStore.RowWriter writer = store.openWriter()) {
        writeRows(writer, 3);
      }
      Map<Long, Map<String, String>> durableRows = new TreeMap<>();
      store.flushRows((view, sequence) -> durableRows.put(sequence, readRows(view)));
      fixture.runUntil(() -> !durableRows.isEmpty());
      assertThat(durableRows).isEqualTo(Map.of(3L, listRows(3)));
    }

    assertRestartsAt(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"current", "CURRENT", ".sst", ".blob"})
  void keepsAStateWhoseFileLookupFails(String suffix) throws IOException {
    try (RocksStateStore store = fixture.openStore(data, 0)) {
      storeRowsAndBlob(store);
    }
    Path file = findFiles(data.getStatePath(), suffix).getFirst();
    Path moved = Files.move(file, path.resolve("moved"));
    // A lookup of this link fails with ELOOP, also for root.
    Files.createSymbolicLink(file, file);

    assertThatThrownBy(() -> fixture.openStore(data, 0).close()).isInstanceOf(IOException.class);

    Files.move(moved, file, StandardCopyOption.REPLACE_EXISTING);
    assertRestartsAt(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesTheDamagedStateOnlyIfADownloadNeedsItsSpace(boolean isDiskFull) throws IOException {
    try (RocksStateStore store = fixture.openStore(data, 0)) {
      storeRows(store, 1);
    }
    Files.delete(data.getStatePath().resolve("current"));
    RocksStateStore.Options options =
        new RocksStateStore.Options(1 << 20, 0, isDiskFull ? Long.MAX_VALUE : 0, 1, 0, 1 << 30, 0);

    try (RocksStateStore store = RocksStateStore.open(data, options, fixture, _ -> {})) {
      assertThat(path.resolve("state.damaged")).isNotEmptyDirectory();
      store.createReplacement().close();
    }

    assertThat(Files.exists(path.resolve("state.damaged"))).isEqualTo(!isDiskFull);
  }

  @Test
  void keepsTheLastStateWhenTheDiskFillsDuringAnInstallation() throws IOException {
    Path link = data.getStatePath().resolve("current.tmp");
    try (RocksStateStore store = fixture.openStore(data, 0)) {
      storeRows(store, 1);
      StateStore.Replacement replacement = store.createReplacement();
      writeRows(replacement, 9);
      Files.createSymbolicLink(link, Path.of("/dev/full"));
      assertThatThrownBy(() -> store.installReplacement(replacement, 9))
          .isInstanceOf(StorageException.class)
          .hasMessageContaining("No space left on device");
    }
    assertRestartsAt(1);
    assertThat(DurableFiles.listFiles(data.getStatePath())).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"current", "CURRENT", ".sst", ".blob"})
  void setsAsideAStateThatLacksAFile(String suffix) throws IOException {
    try (RocksStateStore store = fixture.openStore(data, 0)) {
      storeRowsAndBlob(store);
    }
    Files.delete(findFiles(data.getStatePath(), suffix).getFirst());
    assertRestartsAt(0);
    assertThat(path.resolve("state.damaged")).isNotEmptyDirectory();
  }

  @Test
  void setsAsideAStateAfterAReadFindsCorruption() throws IOException {
    try (RocksStateStore store = fixture.openStore(data, 0)) {
      storeRowsAndBlob(store);
    }
    Path blob = findFiles(data.getStatePath(), ".blob").getFirst();
    // The last value precedes a footer of 32 bytes.
    flipBit(blob, (int) Files.size(blob) - 33);
    try (RocksStateStore store = fixture.openStore(data, 0)) {
      assertThatThrownBy(() -> store.get(StorageFixture.BLOB_ROW_KEY))
          .isInstanceOf(StorageException.class);
    }
    assertRestartsAt(0);
  }

  @Test
  void reportsANearlyFullDisk() throws IOException {
    RocksStateStore.Options options =
        new RocksStateStore.Options(1 << 20, 0, Long.MAX_VALUE, 1, 0, 1 << 30, 0);
    try (RocksStateStore store = RocksStateStore.open(data, options, fixture, _ -> {})) {
      assertThat(store.isNearlyFull()).isTrue();
    }
    try (RocksStateStore store = fixture.openStore(data, 0)) {
      assertThat(store.isNearlyFull()).isFalse();
    }
  }

  @Test
  void countsPendingWritesAgainstTheFreeSpace() throws IOException {
    try (RocksStateStore store = fixture.openStore(data, 0)) {
      store.setPendingWriteBytes(Long.MAX_VALUE);

      assertThat(store.isNearlyFull()).isTrue();
      assertThat(store.getAvailableDiskBytes()).isNegative();
      assertThat(store.getFreeDiskBytes()).isPositive();
    }
  }

  @Test
  void copiesNoBlobsWithoutAvailableSpace() throws IOException {
    assertThat(measureCompactionOutputBytes(FREE_DISK_BYTES, Long.MAX_VALUE / 2, 4096, ".blob"))
        .isZero();
  }

  /** Each blob file has 4 MiB, so 2 would fit in all of the available space. */
  @Test
  void copiesBlobsIntoHalfOfTheAvailableSpace() throws IOException {
    assertThat(
            measureCompactionOutputBytes(
                FREE_DISK_BYTES, FREE_DISK_BYTES - (12 << 20), 4096, ".blob"))
        .isBetween(4L << 20, 6L << 20);
  }

  @Test
  void copiesTheOldestQuarterOfTheBlobFilesWithAmpleSpace() throws IOException {
    assertThat(measureCompactionOutputBytes(FREE_DISK_BYTES, 0, 4096, ".blob"))
        .isBetween(8L << 20, 9L << 20);
  }

  @Test
  @ExpectedToFail(
      value = "A compaction rewrites its tables, even if another writer has taken their space",
      withExceptions = AssertionError.class)
  void compactsTablesWithinTheFreeSpace() throws IOException {
    assertThat(measureCompactionOutputBytes(MIN_FREE_BYTES, 0, 1000, ".sst"))
        .isLessThanOrEqualTo(MIN_FREE_BYTES);
  }

  /** The pruned rows of each column family are larger than the free space. */
  @ParameterizedTest
  @ValueSource(bytes = {StateReader.OUTBOX_SPACE, StateReader.PROOF_SPACE})
  void deletesPrunedTablesThatExceedTheFreeSpace(byte space) throws IOException {
    try (RocksStateStore store = openStore(() -> MIN_FREE_BYTES)) {
      Checkpoint rows = new Checkpoint(1);
      for (int index = 0; index < 10_000; index++) {
        byte[] key = StateReader.createSequenceKey(space, index);
        rows.addChange(writer -> writer.put(key, StorageFixture.createRandomBytes(1000)));
      }
      store.storeCheckpoint(rows, StateStore.View::close);
      store.flushCheckpoints();
      assertThat(measureStateBytes()).isGreaterThan(2 * MIN_FREE_BYTES);

      byte[] firstKey = StateReader.createSequenceKey(space, 0);
      for (int sequence = 2; sequence <= 30; sequence++) {
        byte[] key = StateReader.createSequenceKey(space, 10_000 + sequence);
        Checkpoint pruning = new Checkpoint(sequence);
        pruning.addChange(writer -> writer.deleteRange(firstKey, key));
        pruning.addChange(writer -> writer.put(key, new byte[1]));
        store.storeCheckpoint(pruning, StateStore.View::close);
        store.flushCheckpoints();
        fixture.runUntil(() -> true);
      }

      await().ignoreExceptions().until(() -> measureStateBytes() < MIN_FREE_BYTES);
    }
  }

  /** The 11 tables have 11 MiB, and the minimum is 4 MiB. */
  @ParameterizedTest
  @CsvSource({"12, true", "20, false"})
  void isNearlyFullBeforeItsNextCompactionLacksSpace(long freeMib, boolean isNearlyFull)
      throws IOException {
    try (RocksStateStore store = openStore(() -> freeMib << 20)) {
      storeTables(store, 11, 1000);

      assertThat(store.isNearlyFull()).isEqualTo(isNearlyFull);
    }
  }

  /** Each table takes native memory. The state's family has up to 12 before it compacts them. */
  @Test
  void mergesTheOutboxTablesOfSmallFlushes() throws IOException {
    Map<String, String> expected = new TreeMap<>();
    try (RocksStateStore store = fixture.openStore(data, NO_TIMED_FLUSH)) {
      for (int sequence = 1; sequence <= 40; sequence++) {
        storeRows(store, sequence).close();
        store.flushCheckpoints();
        expected.putAll(listRows(sequence));
      }
      await()
          .ignoreExceptions()
          .untilAsserted(() -> assertThat(findFiles(path, ".sst").size()).isLessThan(20));
    }
    try (RocksStateStore store = fixture.openStore(data, NO_TIMED_FLUSH)) {
      assertThat(readRows(store)).isEqualTo(expected);
    }
  }

  @Test
  void boundsTheBlobFilesOfSmallFlushes() throws IOException {
    try (RocksStateStore store = fixture.openStore(data, NO_TIMED_FLUSH)) {
      for (int sequence = 1; sequence <= 40; sequence++) {
        storeRows(store, sequence).close();
        store.flushCheckpoints();
      }
    }
    assertThat(findFiles(path, ".blob").size()).isLessThan(20);
  }

  /** No page is overwritten, so only a merge can free a file. */
  @Test
  void boundsTheBlobFilesOfSmallFlushesWithLeasePages() throws IOException {
    byte[] page = StorageFixture.createRandomBytes(4096);
    try (RocksStateStore store = fixture.openStore(data, NO_TIMED_FLUSH)) {
      for (int sequence = 1; sequence <= 40; sequence++) {
        byte[] key = StateReader.createSequenceKey((byte) 3, sequence);
        Checkpoint checkpoint = new Checkpoint(sequence);
        checkpoint.addChange(writer -> writer.put(key, page));
        store.storeCheckpoint(checkpoint, StateStore.View::close);
        store.flushCheckpoints();
      }
      await().ignoreExceptions().until(() -> !findFiles(path, ".blob").isEmpty());
    }
    assertThat(findFiles(path, ".blob")).hasSizeLessThanOrEqualTo(4);
  }

  private long measureStateBytes() throws IOException {
    return findFiles(data.getStatePath(), "").stream()
        .filter(file -> file.toString().endsWith(".sst") || file.toString().endsWith(".blob"))
        .mapToLong(file -> file.toFile().length())
        .sum();
  }

  /** Stores and flushes the blocks from {@code sequence * blockCount} on. */
  private static void storeResults(
      RocksStateStore store, int sequence, int blockCount, Supplier<byte[]> createValue) {
    Checkpoint checkpoint = new Checkpoint(sequence);
    for (int index = 0; index < blockCount; index++) {
      byte[] key =
          StateReader.createSequenceKey(
              StateReader.OUTBOX_SPACE, (long) sequence * blockCount + index);
      byte[] value = createValue.get();
      checkpoint.addChange(writer -> writer.put(key, value));
    }
    store.storeCheckpoint(checkpoint, StateStore.View::close);
    store.flushCheckpoints();
  }

  private static void storeRowsAndBlob(RocksStateStore store) {
    Checkpoint checkpoint = new Checkpoint(1);
    checkpoint.addChange(writer -> writeRows(writer, 1));
    checkpoint.addChange(StorageFixture::writeBlobRow);
    store.storeCheckpoint(checkpoint, StateStore.View::close);
    store.flushCheckpoints();
  }

  private RocksStateStore openStore(LongSupplier getFreeBytes) throws IOException {
    var options =
        new RocksStateStore.Options(1 << 20, NO_TIMED_FLUSH, MIN_FREE_BYTES, 1, 0, 1 << 30, 0);
    return RocksStateStore.open(
        data, options, fixture, fixture.failures::add, _ -> getFreeBytes.getAsLong());
  }

  /** Flushes overlapping tables of 1,024 rows each. */
  private static void storeTables(RocksStateStore store, int tableCount, int valueBytes) {
    Random random = new Random(1);
    for (int sequence = 1; sequence <= tableCount; sequence++) {
      Checkpoint checkpoint = new Checkpoint(sequence);
      for (int index = 0; index < 1024; index++) {
        byte[] key = StateReader.createSequenceKey((byte) 1, 64L * index + sequence);
        byte[] value = new byte[valueBytes];
        random.nextBytes(value);
        checkpoint.addChange(writer -> writer.put(key, value));
      }
      store.storeCheckpoint(checkpoint, StateStore.View::close);
      store.flushCheckpoints();
    }
  }

  /** A compaction deletes its input only when its output is complete. */
  private long measureCompactionOutputBytes(
      long freeBytes, long pendingWriteBytes, int valueBytes, String suffix) throws IOException {
    try (RocksStateStore store = openStore(() -> freeBytes)) {
      storeTables(store, 11, valueBytes);
      List<Path> inputTables = findFiles(path, ".sst");
      List<Path> inputFiles = findFiles(path, suffix);

      // The twelfth table starts a compaction.
      store.setPendingWriteBytes(pendingWriteBytes);
      store.storeCheckpoint(new Checkpoint(12), StateStore.View::close);
      store.flushCheckpoints();
      fixture.runUntil(() -> inputTables.stream().noneMatch(Files::exists));

      long outputBytes = 0;
      for (String name :
          Objects.requireNonNull(inputFiles.getFirst().getParent().toFile().list())) {
        Path file = inputFiles.getFirst().resolveSibling(name);
        outputBytes +=
            name.endsWith(suffix) && !inputFiles.contains(file) ? file.toFile().length() : 0;
      }
      return outputBytes;
    }
  }

  private void assertRestartsAt(int sequence) throws IOException {
    try (RocksStateStore store = fixture.openStore(data, NO_TIMED_FLUSH)) {
      assertThat(store.getDurableSequence()).isEqualTo(sequence);
      assertThat(readRows(store)).isEqualTo(sequence == 0 ? Map.of() : listRows(sequence));
    }
  }

  private StateStore.View storeRows(StateStore store, int sequence) {
    Checkpoint checkpoint = new Checkpoint(sequence);
    checkpoint.addChange(writer -> writeRows(writer, sequence));
    List<StateStore.View> views = new ArrayList<>();
    store.storeCheckpoint(checkpoint, views::add);
    fixture.runUntil(() -> !views.isEmpty());
    return views.getFirst();
  }

  private static void writeRows(Checkpoint.Writer writer, int sequence) {
    listRows(sequence).forEach((key, value) -> writer.put(parseHex(key), parseHex(value)));
  }

  private static Map<String, String> listRows(int sequence) {
    Map<String, String> rows = new TreeMap<>();
    for (byte space : SPACES) {
      rows.put(formatKey(space, sequence), formatKey(space, sequence));
    }
    return rows;
  }

  private static void addRandomChange(
      Random random, Checkpoint checkpoint, NavigableMap<String, String> model) {
    byte space = SPACES[random.nextInt(SPACES.length)];
    int index = random.nextInt(100);
    String key = formatKey(space, index);
    int kind = random.nextInt(10);
    if (kind == 0) {
      String toKey = formatKey(space, index + random.nextInt(10));
      model.subMap(key, toKey).clear();
      checkpoint.addChange(writer -> writer.deleteRange(parseHex(key), parseHex(toKey)));
    } else if (kind == 1) {
      model.remove(key);
      checkpoint.addChange(writer -> writer.delete(parseHex(key)));
    } else {
      byte[] value = createRecord(random, random.nextInt(20)).getValue().toByteArray();
      model.put(key, HexFormat.of().formatHex(value));
      checkpoint.addChange(writer -> writer.put(parseHex(key), value));
    }
  }

  private static Map<String, String> readRows(StateReader reader) {
    Map<String, String> rows = new TreeMap<>();
    for (byte space : SPACES) {
      reader.scan(
          new byte[] {space},
          new byte[] {space, 1},
          (key, value) -> {
            assertThat(reader.get(key)).isEqualTo(value);
            rows.put(HexFormat.of().formatHex(key), HexFormat.of().formatHex(value));
            return true;
          });
    }
    return rows;
  }

  private static String formatKey(byte space, int index) {
    return HexFormat.of().formatHex(StateReader.createSequenceKey(space, index));
  }

  private static byte[] parseHex(String text) {
    return HexFormat.of().parseHex(text);
  }
}
