package dev.fenceline.protocol.runtime;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/**
 * One node's failed connections to the replicas of one group.
 *
 * @param replicasByCause each replica's name and address, by {@link Connection#getFailureCause}
 */
public record ConnectionFailures(Map<String, List<String>> replicasByCause) {
  /** Call it on the node's thread. */
  public static ConnectionFailures collectFailures(Environment environment, int group) {
    Map<String, List<String>> replicasByCause = new LinkedHashMap<>();
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      Principal replica = Principal.ofReplica(group, index);
      String cause = environment.network().getConnection(replica).getFailureCause();
      if (cause != null) {
        ClusterConfig.Member member = environment.config().getMember(replica);
        replicasByCause
            .computeIfAbsent(cause, unused -> new ArrayList<>())
            .add(replica + " at " + member.host() + ":" + member.port());
      }
    }
    return new ConnectionFailures(replicasByCause);
  }

  /** Describes a failure for which {@link #preventsQuorum} holds. */
  public String describeOutage(Principal self, int group) {
    return "%s reaches no quorum of group=%d: %s".formatted(self, group, formatCauses());
  }

  public boolean preventsQuorum() {
    return replicasByCause.values().stream().mapToInt(List::size).sum() >= Quorums.WEAK_QUORUM;
  }

  /** Names each cause with its first replica. */
  public String formatCauses() {
    StringJoiner text = new StringJoiner("; ");
    replicasByCause.forEach(
        (cause, replicas) -> {
          String others = replicas.size() == 1 ? "" : " and " + (replicas.size() - 1) + " more";
          text.add(replicas.get(0) + others + ": " + cause);
        });
    return text.toString();
  }
}
