package dev.fenceline.cli.cluster;

import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ReplacementSteps;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "replace-host",
    description = "Move a dead host's members to a new host, and write its bundle with no data.")
final class ReplaceHostCommand implements Callable<Integer> {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;

  @Option(names = "--old", required = true, paramLabel = "HOST", description = "The dead host.")
  String oldHost;

  @Option(
      names = "--new",
      required = true,
      paramLabel = "HOST",
      description = "Its replacement, which may have the same name.")
  String newHost;

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = directoryOption.open();
    try (var _ = directory.acquireMembershipLock()) {
      replaceHost(directory.reloadFiles());
    }
    return 0;
  }

  private void replaceHost(ClusterDirectory directory) throws IOException {
    Path bundleRoot = ClusterDirectory.getBundleRoot(directory.getRoot());
    List<Principal> movedMembers = findMovedMembers(directory, bundleRoot);
    // Another copy of the directory may have replaced a key, which leaves the retired one here.
    movedMembers.forEach(directory::loadKeyring);
    checkHistories(directory, movedMembers);
    ClusterConfig config = directory.getConfig().moveMembers(movedMembers, newHost);
    // A bundle's data directories claim that their replicas never voted, so they stay behind. The
    // new host has a bundle too if it once had members.
    Path retiredBundle = Files.createTempDirectory(directory.getRoot(), "retired-");
    List<String> retiredHosts = new ArrayList<>(List.of(newHost));
    movedMembers.forEach(moved -> retiredHosts.add(directory.getConfig().getMember(moved).host()));
    for (String host : retiredHosts) {
      if (Files.exists(bundleRoot.resolve(host))) {
        Files.move(bundleRoot.resolve(host), retiredBundle.resolve(host));
      }
    }
    ClusterDirectory bundle = ClusterDirectory.ofConfig(bundleRoot.resolve(newHost), config);
    directory.copyKeys(bundle, movedMembers);
    for (String host : ClusterInitializer.groupByHost(config).keySet()) {
      if (Files.isDirectory(bundleRoot.resolve(host))) {
        ClusterDirectory.ofConfig(bundleRoot.resolve(host), config).saveClusterFile();
      }
    }
    directory.withConfig(config).saveClusterFile();
    spec.commandLine()
        .getOut()
        .printf(
            "Moved %s. Copy %s to %s and start it there. Copy %s to every other host; running processes reload it.%n",
            movedMembers, bundle.getRoot(), newHost, directory.getClusterFile());
    movedMembers.stream()
        .filter(config.listLedgerShards()::contains)
        .forEach(shard -> printShardRecovery(config, shard));
  }

  private void printShardRecovery(ClusterConfig config, Principal shard) {
    spec.commandLine()
        .getOut()
        .printf(
            "%s has lost its journals, and does not start without them. Before the start, run there: `fenceline external recover --directory D --index %d --group %s --commands skip`. If a group has pruned blocks, use `external copy-state` instead.%n",
            shard,
            shard.index(),
            config.getMember(shard).consumedGroups().stream()
                .map(String::valueOf)
                .collect(Collectors.joining(",")));
  }

  /** A host that is only stopped may hold a history that its group has not finished copying. */
  private static void checkHistories(ClusterDirectory directory, List<Principal> movedMembers) {
    try (var monitor = new ClusterMonitor(directory)) {
      List<Principal> peers =
          monitor.listReplicas().stream()
              .filter(
                  peer -> movedMembers.stream().anyMatch(moved -> moved.isReplicaOf(peer.group())))
              .toList();
      List<ReplicaReport> reports = monitor.readReports(peers, STATUS_TIMEOUT);
      for (Principal moved : movedMembers) {
        Map<Integer, ReplicaStatus> statuses = new TreeMap<>();
        reports.stream()
            .filter(report -> moved.isReplicaOf(report.replica().group()))
            .forEach(
                report ->
                    report
                        .status()
                        .ifPresent(status -> statuses.put(report.replica().index(), status)));
        ReplacementSteps.checkHistories(moved, statuses);
      }
    }
  }

  private List<Principal> findMovedMembers(ClusterDirectory directory, Path bundleRoot) {
    try {
      HostList.normalizeHost(newHost);
    } catch (IllegalArgumentException exception) {
      throw new ParameterException(spec.commandLine(), exception.getMessage(), exception);
    }
    if (!Files.isDirectory(bundleRoot)) {
      throw new ParameterException(
          spec.commandLine(),
          directory.getRoot() + " is not the directory that `cluster init --hosts` wrote");
    }
    Map<String, List<Principal>> hosts = ClusterInitializer.groupByHost(directory.getConfig());
    List<Principal> members =
        hosts.entrySet().stream()
            .filter(entry -> HostNames.isSameHost(entry.getKey(), oldHost))
            .flatMap(entry -> entry.getValue().stream())
            .toList();
    if (members.isEmpty()) {
      throw new ParameterException(
          spec.commandLine(), "no member has the host " + Names.quote(oldHost));
    }
    for (String host : hosts.keySet()) {
      if (!HostNames.isSameHost(host, oldHost) && HostNames.isSameHost(host, newHost)) {
        throw new ParameterException(
            spec.commandLine(), newHost + " already has members: " + hosts.get(host));
      }
    }
    // The cluster file's own check compares ports only within one spelling.
    List<Integer> ports =
        members.stream()
            .map(directory.getConfig()::getMember)
            .flatMap(member -> Stream.of(member.port(), member.metricsPort()))
            .filter(port -> port != 0)
            .toList();
    if (Set.copyOf(ports).size() < ports.size()) {
      throw new ParameterException(
          spec.commandLine(),
          "two of " + members + " have the same port; change one with `member edit`");
    }
    return members;
  }
}
