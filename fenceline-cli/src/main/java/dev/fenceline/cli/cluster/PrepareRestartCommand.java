package dev.fenceline.cli.cluster;

import dev.fenceline.admin.GroupStatuses;
import dev.fenceline.admin.upgrade.RestartCheck;
import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.ledger.GroupAssignments;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "prepare-restart",
    description =
        "Hand over a host's leaders. Exit with 0 if it may restart now, otherwise with 1. Needs the operator's key.")
final class PrepareRestartCommand implements Callable<Integer> {
  private static final Duration SHARD_TIMEOUT = Duration.ofSeconds(5);

  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;

  @Parameters(
      paramLabel = "HOST",
      arity = "1..*",
      description = "A host as the cluster file names it, or one replica, such as replica-0-3.")
  List<String> names = new ArrayList<>();

  @Option(
      names = "--max-down",
      paramLabel = "N",
      description = "The replicas that a group may lack during the restart: 1 or 2. Default: 1.")
  int maxDownCount = 1;

  @Override
  public Integer call() {
    if (maxDownCount < 1 || maxDownCount > Quorums.MAX_FAULTY) {
      throw new ParameterException(
          spec.commandLine(), "--max-down=" + maxDownCount + "; expected 1 or 2");
    }
    ClusterDirectory directory = directoryOption.open();
    List<Principal> members = selectMembers(directory.getConfig());
    Map<Integer, Set<Integer>> indexesByGroup =
        members.stream()
            .filter(member -> member.role() == Principal.Role.REPLICA)
            .collect(
                Collectors.groupingBy(
                    Principal::group,
                    TreeMap::new,
                    Collectors.mapping(Principal::index, Collectors.toSet())));
    PrintWriter output = spec.commandLine().getOut();
    try (var client =
        FencelineClient.open(directory.getRoot(), Principal.OPERATOR, ClientOptions.DEFAULTS)) {
      List<String> obstacles = checkShards(directory, members, output);
      if (obstacles.isEmpty()) {
        obstacles = handOverLeaders(client, indexesByGroup, output);
      }
      obstacles.forEach(obstacle -> output.println("Do not restart: " + obstacle));
      if (!obstacles.isEmpty()) {
        return 1;
      }
    }
    output.println(String.join(", ", names) + " may restart now.");
    return 0;
  }

  /** Returns an obstacle for each group with a standby that would have no healthy shard. */
  private static List<String> checkShards(
      ClusterDirectory directory, List<Principal> members, PrintWriter output) {
    List<String> obstacles = new ArrayList<>();
    try (var ledger = new LedgerClient(directory, Principal.OPERATOR, SHARD_TIMEOUT)) {
      Map<Integer, CompletableFuture<List<Principal>>> unhealthyShards = new TreeMap<>();
      for (int group = 0; group < directory.getConfig().groupCount(); group++) {
        if (!Collections.disjoint(
            GroupAssignments.listShards(directory.getConfig(), group), members)) {
          unhealthyShards.put(group, ledger.listUnhealthyShards(group));
        }
      }
      unhealthyShards.forEach(
          (group, request) -> {
            List<Principal> shards = GroupAssignments.listShards(directory.getConfig(), group);
            List<Principal> unhealthy = request.join();
            if (members.containsAll(shards)) {
              output.printf(
                  "Group %d has no other ledger shard, so the restart pauses its delivery.%n",
                  group);
            } else if (shards.stream()
                .allMatch(shard -> members.contains(shard) || unhealthy.contains(shard))) {
              obstacles.add(
                  "group %d would have no healthy ledger shard; not healthy: %s"
                      .formatted(group, unhealthy));
            }
          });
    }
    return obstacles;
  }

  /** Returns the obstacles to the restart. A successor can be another of the selected replicas. */
  private List<String> handOverLeaders(
      FencelineClient client, Map<Integer, Set<Integer>> indexesByGroup, PrintWriter output) {
    for (int round = 0; ; round++) {
      List<RestartCheck> checks = readChecks(client, indexesByGroup);
      List<String> obstacles =
          checks.stream().flatMap(check -> check.findObstacle(maxDownCount).stream()).toList();
      List<Integer> ledGroups =
          checks.stream().filter(RestartCheck::restartsLeader).map(RestartCheck::group).toList();
      if (!obstacles.isEmpty() || ledGroups.isEmpty()) {
        return obstacles;
      }
      if (round > Quorums.MAX_FAULTY) {
        return List.of("the selected replicas still lead the groups " + ledGroups);
      }
      for (int group : ledGroups) {
        long epoch = client.getOperations().requestHandover(group).join();
        output.printf(
            "%s now leads group %d.%n",
            Principal.ofReplica(group, Quorums.getLeaderIndex(epoch)), group);
      }
    }
  }

  private static List<RestartCheck> readChecks(
      FencelineClient client, Map<Integer, Set<Integer>> indexesByGroup) {
    List<CompletableFuture<RestartCheck>> checks = new ArrayList<>();
    indexesByGroup.forEach(
        (group, indexes) ->
            checks.add(
                GroupStatuses.readStatuses(client, group, _ -> true)
                    .thenApply(statuses -> new RestartCheck(group, indexes, statuses))));
    return checks.stream().map(CompletableFuture::join).toList();
  }

  private List<Principal> selectMembers(ClusterConfig config) {
    List<Principal> selected = new ArrayList<>();
    for (String name : names) {
      List<Principal> members =
          config.members().keySet().stream()
              .filter(member -> !member.equals(Principal.OPERATOR))
              .filter(
                  member ->
                      member.toString().equals(name)
                          || config.getMember(member).host().equals(name))
              .toList();
      if (members.isEmpty()) {
        throw new ParameterException(
            spec.commandLine(), Names.quote(name) + " is no host or member in the cluster file");
      }
      selected.addAll(members);
    }
    return selected;
  }
}
