package dev.fenceline.cli.cluster;

import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that {@code cluster start} and {@code cluster stop} share. */
final class MemberSelection {
  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Option(
      names = "--only",
      paramLabel = "MEMBER",
      split = ",",
      description =
          "Only these members, such as replica-0-3, consumer-0 (a ledger shard) or coordinator-0 (its gateway).")
  List<String> names = new ArrayList<>();

  @Option(names = "--json", description = "Print the status afterwards, as JSON.")
  boolean isJson;

  List<Principal> selectMembers(LocalCluster cluster, List<Principal> members) {
    Path bundleRoot = ClusterDirectory.getBundleRoot(cluster.getDirectory().getRoot());
    if (Files.isDirectory(bundleRoot)) {
      throw new ParameterException(
          spec.commandLine(),
          "this cluster has a host list; run the command on each host, with that host's directory from "
              + bundleRoot);
    }
    for (String name : names) {
      if (members.stream().noneMatch(member -> member.toString().equals(name))) {
        throw new ParameterException(
            spec.commandLine(),
            Names.quote(name) + " is not a member that runs from this directory");
      }
    }
    return members.stream()
        .filter(member -> names.isEmpty() || names.contains(member.toString()))
        .toList();
  }
}
