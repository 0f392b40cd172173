package dev.fenceline.cli.cluster;

import dev.fenceline.cli.SettingsOption;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "init",
    sortOptions = false,
    description = "Write a cluster file, keys and formatted data directories.")
final class InitCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "D",
      description = "Where to create the cluster.")
  Path root;

  @Option(
      names = "--groups",
      required = true,
      paramLabel = "N",
      description = "The number of groups, each of 7 replicas.")
  int groupCount;

  @Option(
      names = "--terminals",
      required = true,
      paramLabel = "N",
      description = "The number of terminals, named T01, T02 and so on.")
  int terminalCount;

  @Option(
      names = "--coordinators",
      required = true,
      paramLabel = "N",
      description = "The number of coordinators.")
  int coordinatorCount;

  @Option(
      names = "--consumers",
      paramLabel = "N",
      description = "The number of ledger shards. Default: one for each ledger host, or 1.")
  @Nullable Integer consumerCount;

  @Option(
      names = "--ledger-standbys",
      negatable = true,
      description =
          "Give each ledger shard a standby on another host, numbered after the other consumers."
              + " Default: with --hosts.")
  @Nullable Boolean hasLedgerStandbys;

  @Option(
      names = "--application-consumers",
      paramLabel = "N",
      description =
          "The number of consumers for your own programs, numbered after the ledger shards. Pruning"
              + " waits for each. Default: 0.")
  int applicationConsumerCount;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description =
          "The first port on each host, or 0 for free loopback ports. Default: ${DEFAULT-VALUE}.")
  int basePort = 7000;

  @Option(
      names = "--hosts",
      paramLabel = "FILE",
      description =
          "A host list, with lines `HOST [replica|coordinator|ledger]... [site=NAME]`. Each host"
              + " gets a bundle in D/hosts with only its own private keys. Default: everything on"
              + " loopback.")
  @Nullable Path hostFile;

  @Option(
      names = "--whole-terminals",
      description =
          "Put each terminal in one group, so that only decisions across terminals span groups.")
  boolean hasWholeTerminals;

  @Mixin SettingsOption settingsOption;

  @Option(
      names = "--grant",
      paramLabel = "INDEX=T01,T02",
      description = "Limit a coordinator to these terminals. Default: all. Repeatable.")
  Map<Integer, String> grants = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException {
    HostList hosts;
    ClusterGenerator generator;
    try {
      hosts = hostFile == null ? null : HostList.readFile(hostFile);
      generator = new ClusterGenerator(createLayout(hosts), settingsOption.parseSettings());
    } catch (IllegalArgumentException exception) {
      throw new ParameterException(spec.commandLine(), exception.getMessage(), exception);
    }
    ClusterDirectory directory =
        hostFile == null
            ? ClusterInitializer.writeLocalCluster(root, generator)
            : ClusterInitializer.writeDistributedCluster(root, generator);
    var output = spec.commandLine().getOut();
    output.printf(
        "Created %s: groups=%d, replicas=%d, terminals=%d, coordinators=%d.%n",
        directory.getClusterFile(),
        groupCount,
        groupCount * Quorums.GROUP_SIZE,
        terminalCount,
        coordinatorCount);
    if (hosts != null) {
      output.println(Sites.describeTolerance(generator.getConfig()));
      output.printf(
          "Copy each directory in %s to its host, and run `fenceline cluster start` on it there.%n",
          ClusterDirectory.getBundleRoot(directory.getRoot()));
    }
    if (hosts != null && hosts.coordinatorHosts().isEmpty()) {
      output.printf(
          "No host has the role coordinator. Copy %s to the planners' machine, which should hold no"
              + " replica.%n",
          ClusterDirectory.getBundleRoot(directory.getRoot())
              .resolve(HostList.DEFAULT_COORDINATOR_HOST));
    }
    return 0;
  }

  private ClusterLayout createLayout(@Nullable HostList hosts) throws IOException {
    int ledgerHostCount = hosts == null ? 0 : Math.min(hosts.ledgerHosts().size(), groupCount);
    var size =
        new ClusterLayout.Size(
            groupCount,
            terminalCount,
            coordinatorCount,
            Objects.requireNonNullElse(consumerCount, Math.max(1, ledgerHostCount)),
            hasWholeTerminals);
    boolean hasStandbys = Objects.requireNonNullElse(hasLedgerStandbys, hosts != null);
    int portCount = size.getLocalPortCount() + (hasStandbys ? 2 * size.consumerCount() : 0);
    int firstPort = basePort == 0 && hosts == null ? FreePorts.findRange(portCount) : basePort;
    Map<Integer, List<String>> grantedTerminals = new LinkedHashMap<>();
    grants.forEach((index, text) -> grantedTerminals.put(index, List.of(text.split(",", -1))));
    ClusterLayout layout =
        ClusterLayout.create(
            size,
            firstPort,
            hosts == null
                ? principal -> ClusterLayout.LOOPBACK_HOST
                : hosts.placeMembers(size, grantedTerminals));
    for (var grant : grantedTerminals.entrySet()) {
      layout = layout.withGrants(Principal.ofCoordinator(grant.getKey()), grant.getValue());
    }
    layout = layout.withApplicationConsumers(size.consumerCount(), applicationConsumerCount);
    if (hasStandbys) {
      layout =
          layout.withLedgerStandbys(
              firstPort,
              hosts == null
                  ? _ -> ClusterLayout.LOOPBACK_HOST
                  : shard -> hosts.placeStandby(shard, size.consumerCount()));
    }
    return hosts == null ? layout : layout.withSites(hosts::getSite);
  }
}
