package dev.fenceline.cli.cluster;

import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterFileReader;
import dev.fenceline.protocol.config.ClusterFileWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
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
    Path bundleRoot = ClusterDirectory.getBundleRoot(directory.getRoot());
    List<Principal> movedMembers = findMovedMembers(directory, bundleRoot);
    ClusterConfig config = directory.getConfig().moveMembers(movedMembers, newHost);
    // The old bundle's data directories claim that their replicas never voted, so they stay behind.
    Path retiredBundle = Files.createTempDirectory(directory.getRoot(), "retired-");
    if (Files.exists(bundleRoot.resolve(oldHost))) {
      Files.move(bundleRoot.resolve(oldHost), retiredBundle.resolve(oldHost));
    }
    ClusterDirectory bundle = ClusterDirectory.ofConfig(bundleRoot.resolve(newHost), config);
    directory.copyKeys(bundle, movedMembers);
    String text = ClusterFileWriter.formatFile(config);
    for (String host : ClusterInitializer.groupByHost(config).keySet()) {
      if (Files.isDirectory(bundleRoot.resolve(host))) {
        Files.writeString(ClusterDirectory.getClusterFile(bundleRoot.resolve(host)), text);
      }
    }
    Path temporaryFile = Files.writeString(directory.getRoot().resolve("cluster.json.new"), text);
    Files.move(temporaryFile, directory.getClusterFile(), StandardCopyOption.ATOMIC_MOVE);
    spec.commandLine()
        .getOut()
        .printf(
            "Moved %s. Copy %s to %s and start it there. Copy %s to every other host; running processes reload it.%n",
            movedMembers, bundle.getRoot(), newHost, directory.getClusterFile());
    return 0;
  }

  private List<Principal> findMovedMembers(ClusterDirectory directory, Path bundleRoot) {
    try {
      ClusterFileReader.checkHost(newHost);
    } catch (IllegalArgumentException exception) {
      throw new ParameterException(spec.commandLine(), exception.getMessage(), exception);
    }
    if (!Files.isDirectory(bundleRoot)) {
      throw new ParameterException(
          spec.commandLine(),
          directory.getRoot() + " is not the directory that `cluster init --hosts` wrote");
    }
    Map<String, List<Principal>> hosts = ClusterInitializer.groupByHost(directory.getConfig());
    List<Principal> members = hosts.get(oldHost);
    if (members == null) {
      throw new ParameterException(
          spec.commandLine(), "no member has the host " + Names.quote(oldHost));
    }
    if (!newHost.equals(oldHost) && hosts.containsKey(newHost)) {
      throw new ParameterException(
          spec.commandLine(), newHost + " already has members: " + hosts.get(newHost));
    }
    return members;
  }
}
