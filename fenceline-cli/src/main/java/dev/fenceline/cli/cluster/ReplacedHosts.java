package dev.fenceline.cli.cluster;

import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;

/**
 * The old hosts of {@code cluster replace-host}, as one empty file each in the operator's
 * directory. The membership log has only the new address of a member.
 */
public final class ReplacedHosts {
  private ReplacedHosts() {}

  /** Throws {@link ConfigException} if any of {@code hosts} was replaced and has no member now. */
  public static void checkHosts(ClusterDirectory directory, Collection<String> hosts) {
    List<String> replaced =
        hosts.stream()
            .map(HostNames::normalizeHost)
            .distinct()
            .filter(host -> Files.exists(getMarkerDirectory(directory).resolve(host)))
            .filter(host -> HostReplacement.listMembers(directory.getConfig(), host).isEmpty())
            .toList();
    if (!replaced.isEmpty()) {
      throw new ConfigException(
          "`cluster replace-host` has retired the hosts %s. Remove them from the host list. To use a repaired host again, delete its file in %s"
              .formatted(replaced, getMarkerDirectory(directory)));
    }
  }

  static void addHost(ClusterDirectory directory, String host) throws IOException {
    DurableFiles.createDirectories(getMarkerDirectory(directory));
    DurableFiles.replaceFile(
        getMarkerDirectory(directory).resolve(HostNames.normalizeHost(host)), new byte[0]);
  }

  private static Path getMarkerDirectory(ClusterDirectory directory) {
    return directory.getRoot().resolve("replaced-hosts");
  }
}
