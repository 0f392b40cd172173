package dev.fenceline.ledger.storage;

import dev.fenceline.protocol.wire.LedgerEntry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One group's entries, in append-only segments that are named by their first block. It is both the
 * redo log and the record for outside checks. Every segment but the last is synced.
 */
public final class Journal implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Journal.class);
  private static final String SUFFIX = ".journal";

  private final NavigableMap<Long, Path> segments;
  private final Path directory;
  private FileChannel channel;
  private boolean isSynced = true;

  private Journal(Path directory, NavigableMap<Long, Path> segments) throws IOException {
    this.directory = directory;
    this.segments = segments;
    this.channel = FileChannel.open(segments.lastEntry().getValue(), StandardOpenOption.APPEND);
    // A killed process leaves entries that are readable but not yet durable.
    channel.force(false);
    syncDirectory(directory);
  }

  /** Replays the segments from the one that starts at {@code firstSequence}, and opens the last. */
  public static Journal recover(Path directory, long firstSequence, Consumer<LedgerEntry> consumer)
      throws IOException {
    NavigableMap<Long, Path> segments = new TreeMap<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.filter(path -> path.toString().endsWith(SUFFIX)).toList()) {
        segments.put(Long.parseLong(file.getFileName().toString().replace(SUFFIX, "")), file);
      }
    }
    if (segments.isEmpty() && firstSequence == 1) {
      segments.put(1L, Files.createFile(getSegmentFile(directory, 1)));
    }
    long nextSequence = firstSequence;
    NavigableMap<Long, Path> replayed = segments.tailMap(firstSequence, true);
    for (Map.Entry<Long, Path> segment : replayed.entrySet()) {
      if (segment.getKey() != nextSequence) {
        break;
      }
      boolean isLast = segment.getKey().equals(segments.lastKey());
      nextSequence = replaySegment(segment.getValue(), nextSequence, isLast, consumer);
      if (isLast) {
        return new Journal(directory, segments);
      }
    }
    throw new IOException(getSegmentFile(directory, nextSequence) + " is missing");
  }

  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel directoryChannel = FileChannel.open(directory)) {
      directoryChannel.force(true);
    }
  }

  public void appendEntry(LedgerEntry entry) throws IOException {
    isSynced = false;
    ByteBuffer[] buffers = JournalRecord.encodeEntry(entry);
    while (Arrays.stream(buffers).anyMatch(ByteBuffer::hasRemaining)) {
      channel.write(buffers);
    }
  }

  public void sync() throws IOException {
    if (!isSynced) {
      channel.force(false);
      isSynced = true;
    }
  }

  public long getLastSegmentSize() throws IOException {
    return channel.position();
  }

  public void startSegment(long firstSequence) throws IOException {
    sync();
    channel.close();
    Path file = getSegmentFile(directory, firstSequence);
    channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.APPEND);
    segments.put(firstSequence, file);
    syncDirectory(directory);
  }

  /** Returns the total size of the segments from the one that starts at {@code firstSequence}. */
  public long measureSegments(long firstSequence) throws IOException {
    long byteCount = 0;
    for (Path file : segments.tailMap(firstSequence, true).values()) {
      byteCount += Files.size(file);
    }
    return byteCount;
  }

  /** Deletes the segments that start below {@code sequence} and were complete at {@code time}. */
  public void deleteSegments(long sequence, Instant time) throws IOException {
    while (segments.firstKey() < sequence
        && Files.getLastModifiedTime(segments.firstEntry().getValue()).toInstant().isBefore(time)) {
      Files.delete(segments.pollFirstEntry().getValue());
    }
  }

  /** Syncs, and returns a view of the entries so far that another thread may read. */
  public JournalView createView(long fromSequence) throws IOException {
    sync();
    long start = Objects.requireNonNullElse(segments.floorKey(fromSequence), segments.firstKey());
    return new JournalView(
        List.copyOf(segments.tailMap(start, true).values()),
        getLastSegmentSize(),
        segments.firstKey());
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static Path getSegmentFile(Path directory, long firstSequence) {
    return directory.resolve(String.format(Locale.ROOT, "%020d%s", firstSequence, SUFFIX));
  }

  private static long replaySegment(
      Path file, long firstSequence, boolean isLast, Consumer<LedgerEntry> consumer)
      throws IOException {
    long nextSequence = firstSequence;
    long offset = 0;
    try (FileChannel input =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      try {
        for (long size = input.size(); offset < size; ) {
          JournalRecord record = JournalRecord.readPrefix(input, offset);
          consumer.accept(record.readEntry(input, true));
          nextSequence = record.sequence() + 1;
          offset = record.getEndOffset();
        }
      } catch (JournalRecord.DamageException exception) {
        if (!isLast) {
          throw new IOException(file + ": " + exception.getMessage(), exception);
        }
        LOGGER.warn("Truncating the torn tail of {}: {} bytes", file, input.size() - offset);
        input.truncate(offset);
      }
    }
    return nextSequence;
  }
}
