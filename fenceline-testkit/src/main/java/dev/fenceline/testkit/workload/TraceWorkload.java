package dev.fenceline.testkit.workload;

import dev.fenceline.client.Branch;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.testkit.history.LineReader;
import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.ZipException;

/** A trace file, held in memory and wholly validated before the replay. */
public final class TraceWorkload implements Workload {
  /** What the lines of one decision share. */
  private static final class Identity {
    final PlannedDecision firstLine;
    int lineCount;

    Identity(PlannedDecision firstLine) {
      this.firstLine = firstLine;
    }
  }

  private final String runId;
  private final List<PlannedDecision> lines = new ArrayList<>();
  private final Map<String, Identity> identities = new HashMap<>();
  private final List<String> hotResources;

  /** Each {@link IOException} names the file and the line. */
  public TraceWorkload(Path file, ClusterConfig config, String runId) throws IOException {
    this.runId = runId;
    TraceParser parser = new TraceParser(config);
    try (LineReader reader = new LineReader(file)) {
      try {
        for (byte[] line = reader.readLine(); line != null; line = reader.readLine()) {
          addLine(parser.parseLine(line));
        }
      } catch (IllegalArgumentException | EOFException | ZipException exception) {
        throw reader.createError(exception.getMessage(), exception);
      }
    }
    if (lines.isEmpty()) {
      throw new IOException(file + " has no decisions");
    }
    hotResources = findBusiestLeasedResource();
  }

  @Override
  public List<Integer> getCoordinators() {
    return lines.stream().map(PlannedDecision::coordinator).distinct().sorted().toList();
  }

  @Override
  public Set<String> getTerminals(int coordinator) {
    Set<String> terminals = new TreeSet<>();
    for (PlannedDecision line : lines) {
      if (line.coordinator() == coordinator) {
        terminals.add(Names.getTerminal(line.home()));
        streamEffects(line).forEach(effect -> terminals.add(Names.getTerminal(effect.resource())));
      }
    }
    return terminals;
  }

  /** Returns the resource on which the most branches request a lease. */
  @Override
  public List<String> getHotResources() {
    return hotResources;
  }

  @Override
  public long getDurationNanos() {
    return lines.getLast().launchNanos();
  }

  @Override
  public DecisionSource openSource(int coordinator, long startUnixSeconds) {
    return openLines(
        lines.stream().filter(line -> line.coordinator() == coordinator).toList(),
        startUnixSeconds);
  }

  @Override
  public DecisionSource openAllSources(long startUnixSeconds) {
    return openLines(lines, startUnixSeconds);
  }

  private DecisionSource openLines(List<PlannedDecision> selectedLines, long startUnixSeconds) {
    Iterator<PlannedDecision> iterator = selectedLines.iterator();
    return () -> iterator.hasNext() ? bindToRun(iterator.next(), startUnixSeconds) : null;
  }

  private void addLine(PlannedDecision line) {
    if (!lines.isEmpty() && line.launchNanos() < getDurationNanos()) {
      throw new IllegalArgumentException(
          "at_ms=%s is less than the previous line's %s; sort the trace by at_ms"
              .formatted(line.launchNanos() / 1e6, getDurationNanos() / 1e6));
    }
    Identity identity = identities.computeIfAbsent(line.name(), _ -> new Identity(line));
    if (!identity.firstLine.home().equals(line.home())) {
      throw new IllegalArgumentException(
          "decision %s has home %s here, but %s on an earlier line"
              .formatted(
                  Names.quote(line.name()),
                  Names.quote(line.home()),
                  Names.quote(identity.firstLine.home())));
    }
    identity.lineCount++;
    lines.add(line);
  }

  private List<String> findBusiestLeasedResource() {
    Map<String, Integer> requestCounts = new LinkedHashMap<>();
    lines.stream()
        .flatMap(TraceWorkload::streamEffects)
        .filter(Effect.AcquireLease.class::isInstance)
        .forEach(effect -> requestCounts.merge(effect.resource(), 1, Integer::sum));
    return requestCounts.entrySet().stream().max(Map.Entry.comparingByValue()).stream()
        .map(Map.Entry::getKey)
        .toList();
  }

  private PlannedDecision bindToRun(PlannedDecision line, long startUnixSeconds) {
    List<Branch> branches = new ArrayList<>(line.branches().size());
    boolean isHot = false;
    for (Branch branch : line.branches()) {
      List<Effect> effects = new ArrayList<>(branch.effects().size());
      for (Effect effect : branch.effects()) {
        effects.add(TraceParser.shiftLease(effect, startUnixSeconds, Function.identity()));
        isHot |= hotResources.contains(effect.resource());
      }
      branches.add(new Branch(effects));
    }
    Identity identity = Objects.requireNonNull(identities.get(line.name()));
    return new PlannedDecision(
        line.launchNanos(),
        line.thinkNanos(),
        line.coordinator(),
        createUniqueName(line.name()),
        line.home(),
        line.action(),
        branches,
        isHot ? PlannedDecision.Category.HOT : PlannedDecision.Category.ORDINARY,
        identity.firstLine.launchNanos(),
        identity.lineCount);
  }

  /** Adds the run id. A name that would then exceed the limit is replaced by its digest. */
  private String createUniqueName(String name) {
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    return runId.length() + 1 + bytes.length <= Limits.MAX_NAME_BYTES
        ? runId + "-" + name
        : runId + "#" + Digests.formatHex(Digests.computeDigest(Digests.Domain.BRANCH, bytes));
  }

  private static Stream<Effect> streamEffects(PlannedDecision line) {
    return line.branches().stream().flatMap(branch -> branch.effects().stream());
  }
}
