package dev.fenceline.cli.cluster;

import dev.fenceline.protocol.Principal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** Assigns the members of one host to processes. */
public final class ProcessLayout {
  /** A collection pauses all replicas of a process, for a time that grows with their number. */
  public static final int DEFAULT_REPLICAS_PER_PROCESS = 4;

  private ProcessLayout() {}

  /** Returns the form that {@code --only} and {@code --members} take. */
  public static String joinNames(List<Principal> members) {
    return members.stream().map(Principal::toString).collect(Collectors.joining(","));
  }

  /**
   * Returns the members of each process. Only replicas of different groups share one, and at most
   * {@code maxReplicaCount} of them.
   */
  static List<List<Principal>> assignProcesses(List<Principal> members, int maxReplicaCount) {
    List<Principal> replicas =
        members.stream().filter(member -> member.role() == Principal.Role.REPLICA).toList();
    List<List<Principal>> processes = new ArrayList<>();
    for (int count = Math.ceilDiv(replicas.size(), maxReplicaCount); count > 0; count--) {
      processes.add(new ArrayList<>());
    }
    for (Principal replica : replicas) {
      processes.stream()
          .filter(
              process -> process.stream().noneMatch(other -> other.isReplicaOf(replica.group())))
          .filter(process -> process.size() < maxReplicaCount)
          .min(Comparator.comparingInt(List::size))
          .ifPresentOrElse(
              process -> process.add(replica),
              () -> processes.add(new ArrayList<>(List.of(replica))));
    }
    members.stream()
        .filter(member -> !replicas.contains(member))
        .forEach(member -> processes.add(List.of(member)));
    return processes;
  }
}
