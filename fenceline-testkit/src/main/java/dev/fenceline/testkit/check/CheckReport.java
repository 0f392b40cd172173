package dev.fenceline.testkit.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/** The violations, counts and notes of a check. It is thread-safe. */
public final class CheckReport {
  private static final int MAX_MESSAGES_PER_PROMISE = 10;

  /** What a check has covered. */
  public enum Counter {
    CALLS,
    DECISIONS,
    CERTIFICATES,
    CERTIFICATES_WITH_VERIFIED_SIGNATURES,
    BLOCKS,
    REPLAYED_EFFECTS,
    READS,
    DELIVERED_PARTS,
    SKIPPED_AS_PRUNED
  }

  /** A report in a form that can be saved and merged. */
  public record Content(
      Map<Promise, Long> violationCounts,
      Map<Promise, List<String>> violations,
      Map<Counter, Long> counts,
      List<String> notes) {}

  private final Map<Promise, Long> violationCounts = new EnumMap<>(Promise.class);
  private final Map<Promise, List<String>> violations = new EnumMap<>(Promise.class);
  private final Map<Counter, LongAdder> counts = new ConcurrentHashMap<>();
  private final Set<String> notes = new LinkedHashSet<>();

  public synchronized boolean isPassed() {
    return violationCounts.isEmpty();
  }

  /** Returns the first messages of each violated promise. */
  public synchronized Map<Promise, List<String>> getViolations() {
    Map<Promise, List<String>> copy = new EnumMap<>(Promise.class);
    violations.forEach((promise, messages) -> copy.put(promise, List.copyOf(messages)));
    return copy;
  }

  public long getCount(Counter counter) {
    return getAdder(counter).sum();
  }

  public synchronized List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    for (Promise promise : Promise.values()) {
      long count = violationCounts.getOrDefault(promise, 0L);
      lines.add(
          "%s %s: %s"
              .formatted(
                  promise,
                  promise.getDescription(),
                  count == 0 ? "ok" : "VIOLATED, count=" + count));
      violations.getOrDefault(promise, List.of()).forEach(message -> lines.add("     " + message));
    }
    notes.forEach(note -> lines.add("note: " + note));
    lines.add(
        Arrays.stream(Counter.values())
            .map(counter -> counter.name().toLowerCase(Locale.ROOT) + "=" + getCount(counter))
            .collect(Collectors.joining(" ", isPassed() ? "PASSED " : "FAILED ", "")));
    return lines;
  }

  @Override
  public String toString() {
    return String.join("\n", formatLines());
  }

  synchronized void addViolation(Promise promise, String message) {
    violationCounts.merge(promise, 1L, Long::sum);
    addMessage(promise, message);
  }

  synchronized void addNote(String note) {
    notes.add(note);
  }

  void addCount(Counter counter, long count) {
    getAdder(counter).add(count);
  }

  synchronized Content getContent() {
    Map<Counter, Long> sums = new EnumMap<>(Counter.class);
    counts.forEach((counter, adder) -> sums.put(counter, adder.sum()));
    return new Content(Map.copyOf(violationCounts), getViolations(), sums, List.copyOf(notes));
  }

  synchronized void addContent(Content content) {
    content
        .violationCounts()
        .forEach((promise, count) -> violationCounts.merge(promise, count, Long::sum));
    content
        .violations()
        .forEach((promise, messages) -> messages.forEach(text -> addMessage(promise, text)));
    content.counts().forEach(this::addCount);
    notes.addAll(content.notes());
  }

  private void addMessage(Promise promise, String message) {
    List<String> messages = violations.computeIfAbsent(promise, _ -> new ArrayList<>());
    if (messages.size() < MAX_MESSAGES_PER_PROMISE) {
      messages.add(message);
    }
  }

  private LongAdder getAdder(Counter counter) {
    return counts.computeIfAbsent(counter, _ -> new LongAdder());
  }
}
