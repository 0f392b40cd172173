package dev.fenceline.cli.cluster;

import dev.fenceline.ledger.LedgerDirectory;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.server.storage.DataDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Creates the directory of a new cluster. */
final class ClusterInitializer {
  private ClusterInitializer() {}

  static ClusterDirectory writeLocalCluster(Path root, ClusterGenerator generator)
      throws IOException {
    checkEmpty(root);
    ClusterDirectory directory = generator.writeTo(root);
    formatMembers(directory, directory.getConfig().members().keySet());
    return directory;
  }

  /** Only the bundles get data directories, so that no replica can start from two new ones. */
  static ClusterDirectory writeDistributedCluster(Path root, ClusterGenerator generator)
      throws IOException {
    checkEmpty(root);
    ClusterDirectory directory = generator.writeTo(root);
    groupByHost(directory.getConfig()).entrySet().parallelStream()
        .forEach(
            host -> {
              try {
                formatMembers(
                    generator.writeBundle(
                        ClusterDirectory.getBundleRoot(root).resolve(host.getKey()),
                        host.getValue()),
                    host.getValue());
              } catch (IOException exception) {
                throw new UncheckedIOException(exception);
              }
            });
    return directory;
  }

  /** Returns the members of each host. The operator has no host. */
  static Map<String, List<Principal>> groupByHost(ClusterConfig config) {
    Map<String, List<Principal>> hosts = new TreeMap<>();
    config
        .members()
        .forEach(
            (principal, member) -> {
              if (!principal.equals(Principal.OPERATOR)) {
                hosts.computeIfAbsent(member.host(), host -> new ArrayList<>()).add(principal);
              }
            });
    return hosts;
  }

  /**
   * Replaces each unused data directory inside the cluster directory by one under the data root. It
   * formats under another name, retires the source and then renames, so a failure leaves exactly
   * one directory that claims to be new, and a repeated call finishes the move.
   */
  static void moveUnusedData(ClusterDirectory directory, List<Principal> members)
      throws IOException {
    ClusterDirectory bundle = getDefaultLayout(directory);
    ClusterDirectory staging = directory.withDataRoot(directory.getDataRoot().resolve(".staging"));
    for (Principal member : listUnmovedMembers(directory, members)) {
      Path source = bundle.getDataDirectory(member);
      Path retiredSource = getRetiredPath(directory, member);
      if (DurableFiles.isPresent(source)) {
        if (!isUnused(bundle, member)) {
          throw new IOException(
              "%s has been used; stop %s and move it to %s with mv"
                  .formatted(source, member, directory.getDataRoot()));
        }
        DurableFiles.deleteRecursively(staging.getDataDirectory(member));
        DurableFiles.createDirectories(staging.getDataRoot());
        formatMembers(staging, List.of(member));
        DurableFiles.renameFile(source, retiredSource);
      }
      DurableFiles.renameFile(staging.getDataDirectory(member), directory.getDataDirectory(member));
      DurableFiles.syncFile(staging.getDataRoot());
      DurableFiles.deleteRecursively(retiredSource);
    }
    if (DurableFiles.isPresent(staging.getDataRoot())
        && DurableFiles.listFiles(staging.getDataRoot()).isEmpty()) {
      Files.delete(staging.getDataRoot());
    }
  }

  private static Path getRetiredPath(ClusterDirectory directory, Principal member) {
    return getDefaultLayout(directory).getDataRoot().resolve(member + ".moved");
  }

  static boolean isUnused(ClusterDirectory directory, Principal member) throws IOException {
    if (member.role() == Principal.Role.CONSUMER) {
      return new LedgerDirectory(directory, member).isUnused();
    }
    try (DataDirectory data =
        DataDirectory.open(
            directory.getDataDirectory(member), directory.getConfig().clusterId(), member)) {
      return data.isNew();
    }
  }

  /** Returns the members that have data in the cluster directory but none under the data root. */
  static List<Principal> listUnmovedMembers(ClusterDirectory directory, List<Principal> members) {
    return members.stream()
        .filter(
            member ->
                (Files.exists(getDefaultLayout(directory).getDataDirectory(member))
                        || Files.exists(getRetiredPath(directory, member)))
                    && !Files.exists(directory.getDataDirectory(member)))
        .toList();
  }

  private static ClusterDirectory getDefaultLayout(ClusterDirectory directory) {
    return ClusterDirectory.ofConfig(directory.getRoot(), directory.getConfig());
  }

  static void formatMembers(ClusterDirectory directory, Collection<Principal> members)
      throws IOException {
    for (Principal member : members) {
      if (member.role() == Principal.Role.REPLICA) {
        DataDirectory.format(
            directory.getDataDirectory(member), directory.getConfig().clusterId(), member);
      } else if (member.role() == Principal.Role.CONSUMER
          && directory.getConfig().listLedgerShards().contains(member)) {
        new LedgerDirectory(directory, member).format();
      }
    }
  }

  private static void checkEmpty(Path root) throws IOException {
    for (Path entry :
        List.of(
            ClusterDirectory.getClusterFile(root),
            root.resolve("keys"),
            root.resolve("data"),
            ClusterDirectory.getBundleRoot(root))) {
      if (Files.exists(entry)) {
        throw new IOException(entry + " already exists; init never overwrites a cluster");
      }
    }
  }
}
