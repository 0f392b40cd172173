package dev.fenceline.cli.cluster;

import dev.fenceline.ledger.GroupAssignments;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Writes the files from which the members of the last group start. In a cluster without a host
 * list, they run from the cluster directory itself.
 */
public final class GroupBundles {
  private final ClusterDirectory directory;
  private final int group;

  public GroupBundles(ClusterDirectory directory) {
    this.directory = directory;
    this.group = directory.getConfig().groupCount() - 1;
  }

  /** Returns the parent of the bundles, which exists only for a group with a host list. */
  public Path getRoot() {
    return directory.getRoot().resolve("groups").resolve(Integer.toString(group));
  }

  /**
   * Formats the data directories. Call it before the group is signed: each claims that its replica
   * has never voted, so it must not be created again later.
   */
  public void formatData(boolean hasHostList) throws IOException {
    DurableFiles.deleteRecursively(getRoot());
    for (var host : groupByHost().entrySet()) {
      ClusterDirectory target = hasHostList ? getBundle(host.getKey()) : directory;
      for (Principal member : host.getValue()) {
        Path data = target.getDataDirectory(member);
        if (DurableFiles.isPresent(data)) {
          checkUnused(target, member);
          DurableFiles.deleteRecursively(data);
        }
      }
      ClusterInitializer.formatMembers(target, host.getValue());
    }
  }

  /** Completes the bundles that {@link #formatData} has started, if any. */
  public void writeKeys() throws IOException {
    if (!DurableFiles.isPresent(getRoot())) {
      return;
    }
    for (var host : groupByHost().entrySet()) {
      ClusterDirectory bundle = getBundle(host.getKey());
      DurableFiles.deleteRecursively(bundle.getKeyDirectory());
      directory.copyKeys(bundle, host.getValue());
      bundle.saveBundleFiles(host.getValue().getFirst());
    }
  }

  /** Another directory may have left data, or a consumer that was deleted by hand. */
  private static void checkUnused(ClusterDirectory target, Principal member) throws IOException {
    if (!ClusterInitializer.isUnused(target, member)) {
      throw new IOException(
          "%s has been used, but %s is not a member; move it away"
              .formatted(target.getDataDirectory(member), member));
    }
  }

  private Map<String, List<Principal>> groupByHost() {
    ClusterConfig config = directory.getConfig();
    return Stream.concat(
            config.getPrincipals(Principal.Role.REPLICA).stream()
                .filter(replica -> replica.isReplicaOf(group)),
            GroupAssignments.listShards(config, group).stream())
        .collect(Collectors.groupingBy(member -> config.getMember(member).host()));
  }

  private ClusterDirectory getBundle(String host) {
    return directory.getBundle(getRoot().resolve(host));
  }
}
