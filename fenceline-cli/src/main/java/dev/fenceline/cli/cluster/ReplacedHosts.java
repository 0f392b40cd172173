package dev.fenceline.cli.cluster;

import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ConfigException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Checks hosts against those that {@code OperatorSession} has recorded as replaced. */
public final class ReplacedHosts {
  private ReplacedHosts() {}

  /** Throws {@link ConfigException} if any of {@code hosts} was replaced and has no member now. */
  public static void checkHosts(ClusterDirectory directory, Collection<String> hosts) {
    Path markerDirectory = directory.getReplacedHostsDirectory();
    List<String> replaced =
        Stream.ofNullable(markerDirectory.toFile().list())
            .flatMap(Stream::of)
            .filter(marker -> hosts.stream().anyMatch(host -> HostNames.isSameHost(host, marker)))
            .filter(host -> HostReplacement.listMembers(directory.getConfig(), host).isEmpty())
            .sorted()
            .toList();
    if (!replaced.isEmpty()) {
      throw new ConfigException(
          "a move of their members has retired the hosts %s. Remove them from the host list. To use a repaired host again, delete its file in %s"
              .formatted(replaced, markerDirectory));
    }
  }
}
