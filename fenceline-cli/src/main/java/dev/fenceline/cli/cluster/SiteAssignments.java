package dev.fenceline.cli.cluster;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.SiteAssignment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/** Creates the membership changes that record the sites of a host list. */
public final class SiteAssignments {
  /** The limit of {@code SiteAssignment.principals}. */
  private static final int MAX_PRINCIPAL_COUNT = 4_096;

  private SiteAssignments() {}

  /**
   * Returns the changes for the members of {@code config} whose site in {@code hostFile} differs.
   */
  public static List<MembershipChange.Builder> createChanges(ClusterConfig config, Path hostFile)
      throws IOException {
    Sites.checkRecorded(config);
    Map<String, String> sitesByHost = new HashMap<>();
    HostList.readFile(hostFile)
        .sites()
        .forEach((host, site) -> sitesByHost.put(HostNames.normalizeHost(host), site));
    Map<String, List<Integer>> principalsBySite = new TreeMap<>();
    for (var host : ClusterInitializer.groupByHost(config).entrySet()) {
      String site = sitesByHost.get(HostNames.normalizeHost(host.getKey()));
      for (Principal principal : host.getValue()) {
        if (site == null && principal.role() == Principal.Role.REPLICA) {
          throw new ConfigException(
              "%s names no site for %s, the host of %s"
                  .formatted(hostFile, host.getKey(), principal));
        }
        if (site != null && !site.equals(config.getMember(principal).site())) {
          principalsBySite.computeIfAbsent(site, _ -> new ArrayList<>()).add(principal.encode());
        }
      }
    }
    return principalsBySite.entrySet().stream()
        .flatMap(
            site ->
                site.getValue().stream()
                    .gather(Gatherers.windowFixed(MAX_PRINCIPAL_COUNT))
                    .map(
                        principals ->
                            SiteAssignment.newBuilder()
                                .setSite(site.getKey())
                                .addAllPrincipals(principals)))
        .map(assignment -> MembershipChange.newBuilder().setSite(assignment))
        .toList();
  }
}
