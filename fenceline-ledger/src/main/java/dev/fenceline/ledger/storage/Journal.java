package dev.fenceline.ledger.storage;

import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.wire.LedgerEntry;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One group's entries, in append-only {@link Segments}. It is both the redo log and the record for
 * outside checks. An entry is durable once the {@link SyncMarker} covers it. After a failed write
 * or sync every later one fails, since the kernel may have dropped the data and cleared the error.
 */
public final class Journal implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Journal.class);

  private final NavigableMap<Long, Path> segments;
  private final Path directory;
  private FileChannel channel;
  private boolean isSynced = true;

  /** As in {@link SyncMarker}. */
  private boolean isPrefixLost;

  /** Set during each write and sync, and cleared if that succeeds. */
  private boolean hasFailed;

  private Journal(Path directory, JournalScan scan, boolean isPrefixLost) throws IOException {
    this.directory = directory;
    this.isPrefixLost = isPrefixLost;
    this.segments = scan.getSegments();
    Path file = segments.lastEntry().getValue();
    long size = scan.getEndOffset();
    this.channel = FileChannel.open(file, StandardOpenOption.APPEND);
    if (channel.size() > size) {
      LOGGER.warn(
          "Truncating the unsynced, torn tail of {}: {} bytes", file, channel.size() - size);
      channel.truncate(size);
    }
    // A killed process leaves entries that are readable but not yet durable.
    channel.force(false);
    createMarker().createFile(directory);
  }

  /** Creates an empty journal in a new {@code directory}. */
  public static void format(Path directory) throws IOException {
    formatAfter(directory, new GroupState());
  }

  /** Creates an empty journal that continues {@code state}. */
  public static void formatAfter(Path directory, GroupState state) throws IOException {
    long key = Segments.getNextKey(state);
    Files.createDirectory(directory);
    Files.createFile(Segments.getFile(directory, key));
    new SyncMarker(key, 0, key, key > 1).createFile(directory);
  }

  /** Returns whether {@code directory} holds a journal without any entry. */
  public static boolean isUnused(Path directory) throws IOException {
    return Segments.listSegments(directory).keySet().equals(Set.of(1L))
        && Files.size(Segments.getFile(directory, 1)) == 0;
  }

  /**
   * Replays the segments from the one with {@code firstKey}, and opens the last.
   *
   * @throws IOException if a synced entry is missing or damaged. No file is changed then.
   */
  public static Journal open(Path directory, long firstKey, Consumer<LedgerEntry> consumer)
      throws IOException {
    JournalScan scan = new JournalScan(directory, firstKey, consumer);
    scan.checkComplete();
    SyncMarker marker = SyncMarker.readMarker(directory);
    if (marker != null && scan.getSegments().firstKey() > marker.firstKey()) {
      throw new IOException(Segments.getFile(directory, marker.firstKey()) + " is missing");
    }
    rewriteUnsyncedEntries(directory, scan, marker);
    return new Journal(directory, scan, marker != null && marker.isPrefixLost());
  }

  /**
   * Gives the new directory {@code target} the snapshot of {@code source}, if that is intact, and
   * the entries before the first damage after it, without those before a missing older segment. It
   * links complete files, and does not change {@code source}.
   *
   * @return whether {@code target} reaches the last entry that {@code source} has synced
   */
  public static boolean copyIntactPrefix(Path source, Path target) throws IOException {
    Files.createDirectory(target);
    long firstKey = new SnapshotFile(source).linkIfIntact(target);
    JournalScan scan = new JournalScan(source, firstKey, _ -> {});
    List<Long> listedKeys = new SnapshotFile(target).readSegmentKeys();
    scan.checkSingleJournal(firstKey, listedKeys);
    long missingKey = Segments.findLastMissingKey(scan.getSegments(), listedKeys);
    long keptKey = Math.max(missingKey, Math.min(firstKey, scan.readRetainedKey()));
    for (Path file : scan.getSegments().subMap(keptKey, scan.getEndKey()).values()) {
      Files.createLink(target.resolve(file.getFileName()), file);
    }
    Path lastFile = Segments.getFile(target, scan.getEndKey());
    if (scan.getEndOffset() > 0) {
      Files.copy(Segments.getFile(source, scan.getEndKey()), lastFile);
    }
    try (var output =
        FileChannel.open(lastFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      output.truncate(scan.getEndOffset()).force(false);
    }
    long oldestKey = Segments.listSegments(target).firstKey();
    boolean isPrefixLost = oldestKey > 1 && (missingKey > 0 || !isPrunedBefore(source, oldestKey));
    new SyncMarker(scan.getEndKey(), scan.getEndOffset(), oldestKey, isPrefixLost)
        .createFile(target);
    try {
      scan.checkComplete();
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns whether a marker attributes the absence of all older segments to retention. */
  private static boolean isPrunedBefore(Path directory, long key) {
    try {
      SyncMarker marker = SyncMarker.readMarker(directory);
      return marker != null && !marker.isPrefixLost() && key <= marker.firstKey();
    } catch (IOException _) {
      return false;
    }
  }

  /** A sync that failed in an earlier process leaves pages that are readable but marked clean. */
  private static void rewriteUnsyncedEntries(
      Path directory, JournalScan scan, @Nullable SyncMarker marker) throws IOException {
    long offset = marker != null && marker.segmentKey() == scan.getEndKey() ? marker.offset() : 0;
    try (var file =
        new RandomAccessFile(Segments.getFile(directory, scan.getEndKey()).toFile(), "rw")) {
      byte[] entries = new byte[Math.toIntExact(scan.getEndOffset() - offset)];
      file.seek(offset);
      file.readFully(entries);
      file.seek(offset);
      file.write(entries);
    }
  }

  public void appendEntry(LedgerEntry entry) throws IOException {
    beginWrite();
    isSynced = false;
    ByteBuffer[] buffers = JournalRecord.encodeEntry(entry);
    while (Arrays.stream(buffers).anyMatch(ByteBuffer::hasRemaining)) {
      channel.write(buffers);
    }
    hasFailed = false;
  }

  public void sync() throws IOException {
    if (!isSynced) {
      beginWrite();
      channel.force(false);
      createMarker().overwriteFile(directory);
      isSynced = true;
      hasFailed = false;
    }
  }

  public long getLastSegmentSize() throws IOException {
    return channel.position();
  }

  public void startSegment(long firstSequence) throws IOException {
    createSegment(Segments.createKey(Segments.getGeneration(segments.lastKey()), firstSequence));
  }

  /**
   * Starts the next generation, which replaces the blocks from {@code firstSequence}, and returns
   * it.
   */
  public int startGeneration(long firstSequence) throws IOException {
    int generation = Segments.getGeneration(segments.lastKey()) + 1;
    createSegment(Segments.createKey(generation, firstSequence));
    return generation;
  }

  /** Returns the total size of the segments from the one with {@code firstKey}. */
  public long measureSegments(long firstKey) throws IOException {
    long byteCount = 0;
    for (Path file : segments.tailMap(firstKey, true).values()) {
      byteCount += Files.size(file);
    }
    return byteCount;
  }

  public List<Long> listSegmentKeys() {
    return List.copyOf(segments.keySet());
  }

  /**
   * Deletes the segments before {@code key} that were complete at {@code maxUptimeMicros}.
   *
   * @param lastUptimeMicros that of the journal's last entry
   */
  public void deleteSegments(long key, long maxUptimeMicros, long lastUptimeMicros)
      throws IOException {
    while (segments.firstKey() < key
        && readUptimeAfter(segments.firstKey()).orElse(lastUptimeMicros) <= maxUptimeMicros) {
      Path file = segments.pollFirstEntry().getValue();
      isPrefixLost = false;
      // The marker must release the segment before it is deleted.
      isSynced = false;
      sync();
      Files.delete(file);
      DurableFiles.syncFile(directory);
    }
  }

  /** Returns the uptime of the first intact entry that starts a segment after {@code key}. */
  private OptionalLong readUptimeAfter(long key) throws IOException {
    for (Path file : segments.tailMap(key, false).values()) {
      try (FileChannel input = FileChannel.open(file)) {
        return OptionalLong.of(
            JournalRecord.readPrefix(input, 0).readEntry(input, false).getUptimeUs());
      } catch (JournalRecord.DamageException | NoSuchFileException _) {
        // A later segment gives an upper bound. A request for the record reports the damage.
      }
    }
    return OptionalLong.empty();
  }

  /** Syncs, and returns a view of the entries up to {@code generation} for another thread. */
  public JournalView createView(int generation, long fromSequence) throws IOException {
    sync();
    List<JournalView.Segment> selected = new ArrayList<>();
    long firstSequence = Long.MAX_VALUE;
    for (var segment :
        segments.headMap(Segments.createKey(generation + 1, 0), false).descendingMap().entrySet()) {
      if (firstSequence > fromSequence) {
        long maxSize =
            segment.getKey().equals(segments.lastKey()) ? getLastSegmentSize() : Long.MAX_VALUE;
        selected.add(
            new JournalView.Segment(
                segment.getValue(),
                maxSize,
                Segments.getFirstSequence(segment.getKey()),
                firstSequence - 1));
      }
      firstSequence = Math.min(firstSequence, Segments.getFirstSequence(segment.getKey()));
    }
    return new JournalView(selected.reversed(), firstSequence, isPrefixLost);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private SyncMarker createMarker() throws IOException {
    return new SyncMarker(
        segments.lastKey(), getLastSegmentSize(), segments.firstKey(), isPrefixLost);
  }

  private void createSegment(long key) throws IOException {
    sync();
    beginWrite();
    channel.close();
    Path file = Segments.getFile(directory, key);
    channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.APPEND);
    segments.put(key, file);
    DurableFiles.syncFile(directory);
    hasFailed = false;
  }

  private void beginWrite() throws IOException {
    if (hasFailed) {
      throw new IOException("an earlier write or sync in " + directory + " has failed");
    }
    hasFailed = true;
  }
}
