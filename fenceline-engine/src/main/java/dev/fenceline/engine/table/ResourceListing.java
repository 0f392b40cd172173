package dev.fenceline.engine.table;

import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.wire.ResourceRow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Lists the resources that have a version, in {@link Names#SCAN_ORDER}. It merges the store's rows
 * with the names that the store may lack, so a page does not depend on which rows are stored.
 */
public final class ResourceListing {
  /** The resources that got their first version between two flushes. */
  private static final class Generation {
    final List<byte[]> unsortedNames = new ArrayList<>();
    final NavigableSet<byte[]> sortedNames = new TreeSet<>(Names.SCAN_ORDER);

    /** The resources that have lost their version, which the store may still show. */
    final NavigableSet<byte[]> removedNames = new TreeSet<>(Names.SCAN_ORDER);

    long flushSequence = Long.MAX_VALUE;
  }

  /** Visits the names from {@code fromName} on, until {@code visitor} returns false. */
  private interface NameSource {
    void visitNames(byte[] fromName, Predicate<byte[]> visitor);
  }

  private final StateReader reader;
  private final Deque<Generation> generations = new ArrayDeque<>(List.of(new Generation()));

  ResourceListing(StateReader reader) {
    this.reader = reader;
  }

  /** Records a resource's first version. A listing sorts the name, so that a commit need not. */
  void addName(byte[] name) {
    generations.getLast().unsortedNames.add(name);
  }

  /** Records that a resource is back at version 0. */
  void removeName(byte[] name) {
    sortNames(Integer.MAX_VALUE);
    generations.forEach(generation -> generation.sortedNames.remove(name));
    generations.getLast().removedNames.add(name);
  }

  void onFlushed(long sequence) {
    generations.getLast().flushSequence = sequence;
    generations.add(new Generation());
  }

  void onCheckpointStored(long sequence) {
    while (generations.getFirst().flushSequence <= sequence) {
      generations.removeFirst();
    }
  }

  /** Sorts up to {@code maxCount} added names, and returns whether all are sorted. */
  public boolean sortNames(int maxCount) {
    int count = 0;
    for (Generation generation : generations) {
      while (!generation.unsortedNames.isEmpty()) {
        if (count++ == maxCount) {
          return false;
        }
        generation.sortedNames.add(generation.unsortedNames.removeLast());
      }
    }
    return true;
  }

  /** Returns the first {@code limit} names with {@code prefix} that follow {@code afterName}. */
  public List<byte[]> listNames(byte[] prefix, byte[] afterName, int limit) {
    sortNames(Integer.MAX_VALUE);
    NavigableSet<byte[]> names = new TreeSet<>(Names.SCAN_ORDER);
    names.addAll(listMatches(this::visitStoredNames, prefix, afterName, limit));
    for (Generation generation : generations) {
      NameSource source =
          (fromName, visitor) -> {
            for (byte[] name : generation.sortedNames.tailSet(fromName, true)) {
              if (!visitor.test(name)) {
                break;
              }
            }
          };
      names.addAll(listMatches(source, prefix, afterName, limit));
    }
    return names.stream().limit(limit).toList();
  }

  public static boolean hasPrefix(byte[] name, byte[] prefix) {
    return name.length >= prefix.length
        && Arrays.equals(name, 0, prefix.length, prefix, 0, prefix.length);
  }

  /** The names with a prefix are adjacent only within one length, so each length takes a seek. */
  private static List<byte[]> listMatches(
      NameSource source, byte[] prefix, byte[] afterName, int limit) {
    List<byte[]> matches = new ArrayList<>();
    Deque<byte[]> seekNames = new ArrayDeque<>(List.of(afterName));
    while (!seekNames.isEmpty()) {
      source.visitNames(
          seekNames.remove(),
          name -> {
            if (!hasPrefix(name, prefix)) {
              seekNames.add(findNextCandidate(name, prefix));
              return false;
            }
            if (!Arrays.equals(name, afterName)) {
              matches.add(name);
            }
            return matches.size() < limit;
          });
    }
    return matches;
  }

  /** Returns the lowest string with {@code prefix} that follows {@code name}, which lacks it. */
  private static byte[] findNextCandidate(byte[] name, byte[] prefix) {
    byte[] candidate = Arrays.copyOf(prefix, Math.max(name.length, prefix.length));
    return Names.SCAN_ORDER.compare(candidate, name) > 0
        ? candidate
        : Arrays.copyOf(prefix, name.length + 1);
  }

  private void visitStoredNames(byte[] fromName, Predicate<byte[]> visitor) {
    reader.scan(
        Resource.createRowKey(fromName),
        KeySpace.RESOURCE.createEndKey(),
        (key, value) ->
            KeySpace.parseRow(ResourceRow.parser(), value).getVersion() == 0
                || isRemoved(KeySpace.getName(key))
                || visitor.test(KeySpace.getName(key)));
  }

  /** A name that is added again is in a generation for at least as long as its removal. */
  private boolean isRemoved(byte[] name) {
    return generations.stream().anyMatch(generation -> generation.removedNames.contains(name));
  }
}
