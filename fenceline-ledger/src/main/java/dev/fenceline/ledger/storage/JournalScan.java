package dev.fenceline.ledger.storage;

import dev.fenceline.protocol.wire.LedgerEntry;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a journal's longest intact prefix, and decides whether anything synced is missing. */
final class JournalScan {
  private final Path directory;
  private final NavigableMap<Long, Path> segments;

  /** The intact prefix ends in this segment, at {@code endOffset}. */
  private long endKey;

  private long endOffset;
  private long lastSequence;
  private boolean requiresMarker;
  private JournalRecord.@Nullable DamageException damage;

  /** Passes {@code consumer} the entries from the segment with {@code firstKey} on. */
  JournalScan(Path directory, long firstKey, Consumer<LedgerEntry> consumer) throws IOException {
    this.directory = directory;
    this.segments = Segments.listSegments(directory);
    this.endKey = firstKey;
    for (Long key = segments.containsKey(firstKey) ? firstKey : null;
        key != null;
        key = findNextKey()) {
      readSegment(key, consumer);
    }
  }

  NavigableMap<Long, Path> getSegments() {
    return segments;
  }

  long getEndKey() {
    return endKey;
  }

  long getEndOffset() {
    return endOffset;
  }

  /** Throws unless everything after the intact prefix is a tail that was never synced. */
  void checkComplete() throws IOException {
    Path file = Segments.getFile(directory, endKey);
    if (!segments.containsKey(endKey)) {
      throw new IOException(file + " is missing");
    }
    SyncMarker marker = SyncMarker.readMarker(directory);
    if (marker == null && requiresMarker) {
      throw new IOException(SyncMarker.getFile(directory) + " is missing");
    }
    boolean isLast = endKey == segments.lastKey();
    // Without a marker, only a file that ends within a record is known to be torn.
    if (isLast
        && (marker == null
            ? damage == null || damage.isIncomplete
            : !marker.coversOffset(endKey, endOffset))) {
      return;
    }
    if (damage != null) {
      throw new IOException(file + ": " + damage.getMessage(), damage);
    }
    if (marker != null && marker.segmentKey() == endKey && isLast) {
      throw new IOException(
          "%s has %d bytes, but %d were synced".formatted(file, endOffset, marker.offset()));
    }
    throw new IOException(Segments.getFile(directory, getFollowingKey()) + " is missing");
  }

  /**
   * Throws if the directory mixes the files of two journals, as after a copy over an older one.
   * Damage cannot cause that: it removes entries, and never makes segments overlap.
   *
   * @param listedKeys the segments that the snapshot names, or none
   */
  void checkSingleJournal(long firstKey, List<Long> listedKeys) throws IOException {
    long markerKey = findMarker().map(SyncMarker::segmentKey).orElse(Long.MAX_VALUE);
    for (long key : segments.keySet()) {
      Long nextKey = segments.higherKey(key);
      boolean isUnlisted =
          key < firstKey
              && !listedKeys.isEmpty()
              && key > listedKeys.getFirst()
              && !listedKeys.contains(key);
      // A segment starts only once the marker is in the previous one.
      if (isUnlisted
          || (nextKey != null
              && (key > markerKey
                  || (key >= Math.min(firstKey, markerKey) && reachesSegment(key, nextKey))))) {
        throw new IOException(
            "%s mixes the files of two journals at %s, and is unchanged. That happens if a directory is copied over an older one. Move it aside, and copy the current directory again"
                .formatted(directory, Segments.getFile(directory, key).getFileName()));
      }
    }
  }

  /**
   * Returns the oldest segment's key, or 0. Older files are past retention, or another journal's.
   */
  long readRetainedKey() {
    return findMarker().map(SyncMarker::firstKey).filter(key -> key != Long.MAX_VALUE).orElse(0L);
  }

  private Optional<SyncMarker> findMarker() {
    try {
      return Optional.ofNullable(SyncMarker.readMarker(directory));
    } catch (IOException _) {
      // checkComplete reports it.
      return Optional.empty();
    }
  }

  /** Returns whether the segment with {@code key} has a block of the one with {@code nextKey}. */
  private boolean reachesSegment(long key, long nextKey) throws IOException {
    try (FileChannel input = FileChannel.open(Segments.getFile(directory, key))) {
      for (long offset = 0; offset < input.size(); ) {
        JournalRecord record = JournalRecord.readPrefix(input, offset);
        if (Segments.createKey(Segments.getGeneration(key), record.sequence()) >= nextKey) {
          return true;
        }
        offset = record.getEndOffset();
      }
    } catch (JournalRecord.DamageException _) {
      // checkComplete reports it.
    }
    return false;
  }

  private long getFollowingKey() {
    return Segments.createKey(Segments.getGeneration(endKey), lastSequence + 1);
  }

  private @Nullable Long findNextKey() throws IOException {
    Long key = segments.higherKey(endKey);
    if (key == null || damage != null) {
      return null;
    }
    boolean isNextGeneration = Segments.getGeneration(key) == Segments.getGeneration(endKey) + 1;
    return key == getFollowingKey() || (isNextGeneration && isRewindFromEnd(key)) ? key : null;
  }

  /** A generation's first entry names the last block of the previous generation. */
  private boolean isRewindFromEnd(long key) throws IOException {
    try (FileChannel input = FileChannel.open(Segments.getFile(directory, key))) {
      LedgerEntry entry = JournalRecord.readPrefix(input, 0).readEntry(input, false);
      return lastSequence
          == (entry.hasRewind() ? entry.getRewind().getPreviousSequence() : entry.getSequence());
    } catch (JournalRecord.DamageException _) {
      // The segment has no entry. readSegment reports it if it is damaged.
      return true;
    }
  }

  private void readSegment(long key, Consumer<LedgerEntry> consumer) throws IOException {
    if (Segments.getGeneration(key) == Segments.getGeneration(endKey)) {
      lastSequence = Segments.getFirstSequence(key) - 1;
    }
    endKey = key;
    endOffset = 0;
    try (FileChannel input = FileChannel.open(Segments.getFile(directory, key))) {
      for (long size = input.size(); endOffset < size; ) {
        JournalRecord record = JournalRecord.readPrefix(input, endOffset);
        requiresMarker |= record.formatVersion() == JournalRecord.FORMAT_VERSION;
        consumer.accept(record.readEntry(input, true));
        lastSequence = record.sequence();
        endOffset = record.getEndOffset();
      }
    } catch (JournalRecord.DamageException exception) {
      damage = exception;
    }
  }
}
