package dev.fenceline.testkit.check;

import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.testkit.history.HistoryHeader;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The histories of one check, indexed by decision and by group. */
final class HistoryIndex {
  private final ClusterConfig config;
  private final Map<DecisionKey, DecisionRecord> decisions = new ConcurrentHashMap<>();
  private final List<GroupHistory> groups;
  private final GroupHistory movedZones = new GroupHistory();
  private final Set<String> runIds = ConcurrentHashMap.newKeySet();
  private final LongAccumulator lastCallEndMicros = new LongAccumulator(Math::max, 0);
  private volatile boolean isComplete = true;

  HistoryIndex(ClusterConfig config) {
    this.config = config;
    this.groups = Stream.generate(GroupHistory::new).limit(config.groupCount()).toList();
  }

  GroupHistory getGroup(int group) {
    return groups.get(group);
  }

  /** Returns the decisions and reads of the zones that have been in several groups. */
  GroupHistory getMovedZones() {
    return movedZones;
  }

  boolean hasMoved(String zoneOrResource) {
    return !config.log().listZoneMoves().isEmpty()
        && config.getShardMap().listOwners(zoneOrResource).size() > 1;
  }

  GroupHistory getHistoryOf(String zoneOrResource) {
    return hasMoved(zoneOrResource) ? movedZones : getGroup(config.getGroup(zoneOrResource));
  }

  DecisionRecord getOrCreateDecision(DecisionKey key) {
    return decisions.computeIfAbsent(
        key,
        _ -> {
          DecisionRecord decision = new DecisionRecord(key);
          getHistoryOf(key.getHome()).addDecision(decision);
          return decision;
        });
  }

  @Nullable DecisionRecord findDecision(DecisionKey key) {
    return decisions.get(key);
  }

  int getDecisionCount() {
    return decisions.size();
  }

  void addRun(String runId, boolean hasFooter) {
    runIds.add(runId);
    if (!hasFooter) {
      isComplete = false;
    }
  }

  void addCallEnd(HistoryHeader header, long endNanos) {
    lastCallEndMicros.accumulate(
        header.convertToUnixMicros(endNanos)
            - TimeUnit.MILLISECONDS.toMicros(header.clockToleranceMillis()));
  }

  CheckSummary.Run describeRun(long checkStartMicros) {
    return new CheckSummary.Run(
        runIds.stream().sorted().toList(), lastCallEndMicros.get(), checkStartMicros);
  }

  /** Returns whether every history has the calls that were in flight when its process ended. */
  boolean isComplete() {
    return isComplete;
  }

  /** Returns whether a decision's name marks it as part of a run that the histories record. */
  boolean isOfRun(DecisionKey key) {
    String name = key.getName();
    for (String runId : runIds) {
      if (name.startsWith(runId)
          && (name.startsWith("-", runId.length()) || name.startsWith("#", runId.length()))) {
        return true;
      }
    }
    return false;
  }
}
