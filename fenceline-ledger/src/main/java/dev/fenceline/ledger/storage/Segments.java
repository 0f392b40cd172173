package dev.fenceline.ledger.storage;

import dev.fenceline.ledger.state.GroupState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Names a journal's segments. A segment's key is its generation times 10^15 plus its first block.
 * The generation is 0 until a restore of the group makes the sequences go backward.
 */
public final class Segments {
  private static final long GENERATION_UNIT = 1_000_000_000_000_000L;
  private static final String SUFFIX = ".journal";

  private Segments() {}

  /** Returns the key of a segment that starts directly after {@code state}. */
  public static long getNextKey(GroupState state) {
    return createKey(state.getRecordedGeneration(), state.getRecordedSequence() + 1);
  }

  /** Throws if one of {@code keys} is missing after the oldest segment, so not by retention. */
  public static void checkListedSegments(Path directory, List<Long> keys) throws IOException {
    long missingKey = findLastMissingKey(listSegments(directory), keys);
    if (missingKey > 0) {
      throw new IOException(getFile(directory, missingKey) + " is missing");
    }
  }

  /** Returns the highest of {@code keys} that lies in a gap of {@code segments}, or 0. */
  static long findLastMissingKey(NavigableMap<Long, Path> segments, List<Long> keys) {
    return keys.stream()
        .filter(key -> !segments.containsKey(key) && segments.lowerKey(key) != null)
        .reduce(0L, Math::max);
  }

  static long createKey(int generation, long firstSequence) {
    return generation * GENERATION_UNIT + firstSequence;
  }

  static int getGeneration(long key) {
    return (int) (key / GENERATION_UNIT);
  }

  static long getFirstSequence(long key) {
    return key % GENERATION_UNIT;
  }

  static Path getFile(Path directory, long key) {
    return directory.resolve(String.format(Locale.ROOT, "%020d%s", key, SUFFIX));
  }

  /** Returns the segments in {@code directory}, which need not exist, by key. */
  static NavigableMap<Long, Path> listSegments(Path directory) throws IOException {
    NavigableMap<Long, Path> segments = new TreeMap<>();
    if (!Files.notExists(directory)) {
      try (var files = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
        for (Path file : files) {
          segments.put(Long.parseLong(file.getFileName().toString().replace(SUFFIX, "")), file);
        }
      }
    }
    return segments;
  }
}
