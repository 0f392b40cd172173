package dev.fenceline.admin.membership;

import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.config.GroupConfigs;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.wire.GroupConfig;
import dev.fenceline.protocol.wire.MembershipChangeOrBuilder;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Checks a change against the replicas' terminals, since the operator's file may have unsigned
 * edits. Replicas that refuse a change also refuse every later one of that directory.
 */
final class ReplicaTerminals {
  private ReplicaTerminals() {}

  /**
   * Throws {@link ConfigException} if an honest replica would refuse {@code change}.
   *
   * @param changed the configuration of {@code directory} after {@code change}
   * @param groups the statuses of each group's replicas, with their terminals
   */
  static void checkChange(
      MembershipChangeOrBuilder change,
      ClusterDirectory directory,
      ClusterConfig changed,
      List<Map<Integer, ReplicaStatus>> groups) {
    if (change.hasTerminal()) {
      GroupConfig.FixedEntry added =
          GroupConfigs.createTerminalEntry(changed, change.getTerminal().getName());
      if (matchesHonestReplica(
          groups, entries -> hasKey(entries, added) && !entries.contains(added))) {
        throw new ConfigException(
            "the replicas have %s with other groups or zones than %s, so nothing is signed. Copy that terminal from a replica's cluster file to %s"
                .formatted(added.getKey(), added.getValue(), directory.getClusterFile()));
      }
    }
    for (String terminal : change.getMember().getEntry().getTerminalsList()) {
      GroupConfig.FixedEntry granted = GroupConfigs.createTerminalEntry(changed, terminal);
      if (matchesHonestReplica(groups, entries -> !hasKey(entries, granted))
          && !MembershipChanges.isTerminalSigned(changed, terminal)) {
        throw new ConfigException(
            "the change grants terminal %s, which is in %s but unknown to the replicas, so nothing is signed. Run `fenceline terminal add %1$s` first"
                .formatted(terminal, directory.getClusterFile()));
      }
    }
  }

  private static boolean hasKey(
      List<GroupConfig.FixedEntry> entries, GroupConfig.FixedEntry entry) {
    return entries.stream().anyMatch(other -> other.getKey().equals(entry.getKey()));
  }

  /** Needs 3 replicas of one group, so that 2 faulty ones cannot block a change. */
  private static boolean matchesHonestReplica(
      List<Map<Integer, ReplicaStatus>> groups, Predicate<List<GroupConfig.FixedEntry>> condition) {
    return groups.stream()
        .anyMatch(
            statuses ->
                statuses.values().stream()
                        .map(ReplicaStatus::getTerminalEntriesList)
                        .filter(condition)
                        .count()
                    >= Quorums.WEAK_QUORUM);
  }
}
