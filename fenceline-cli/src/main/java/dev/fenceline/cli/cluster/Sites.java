package dev.fenceline.cli.cluster;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterFileReader;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The site rule, by which a group tolerates the loss of a site, and the sites of new leaders. */
public final class Sites {
  /** The site of a host whose line names none. */
  static final String UNKNOWN = "";

  /** A group keeps its quorum without this many members. */
  static final int MAX_MEMBER_COUNT = Quorums.MAX_FAULTY;

  private Sites() {}

  /**
   * Maps each group to the site of most of its terminals' coordinators. Those of a terminal are the
   * ones whose {@code grants} name it. If there are none, coordinators take the terminals in order,
   * in equal ranges.
   */
  static Map<Integer, String> selectLeaderSites(
      ClusterLayout.Size size,
      Map<Integer, List<String>> grants,
      IntFunction<String> getCoordinatorSite) {
    Map<Integer, List<String>> candidates = new HashMap<>();
    int terminalIndex = 0;
    for (var terminal : ClusterLayout.assignTerminals(size).entrySet()) {
      List<Integer> coordinators =
          grants.entrySet().stream()
              .filter(grant -> grant.getValue().contains(terminal.getKey()))
              .map(Map.Entry::getKey)
              .toList();
      if (coordinators.isEmpty()) {
        coordinators = List.of(terminalIndex * size.coordinatorCount() / size.terminalCount());
      }
      for (int group : terminal.getValue().groups()) {
        coordinators.stream()
            .map(getCoordinatorSite::apply)
            .forEach(candidates.computeIfAbsent(group, _ -> new ArrayList<>())::add);
      }
      terminalIndex++;
    }
    Map<Integer, String> leaderSites = new HashMap<>();
    candidates.forEach(
        (group, sites) ->
            leaderSites.put(
                group,
                Collections.max(
                    sites, Comparator.comparingInt(site -> Collections.frequency(sites, site)))));
    return leaderSites;
  }

  /**
   * Returns the site of {@code member} on {@code host}: that of the host's members, or else {@code
   * requestedSite}, or else its current one.
   */
  public static String selectSite(
      ClusterConfig config,
      ClusterConfig.Member member,
      String host,
      @Nullable String requestedSite) {
    String hostSite =
        config.members().values().stream()
            .filter(
                other -> !other.site().equals(UNKNOWN) && HostNames.isSameHost(other.host(), host))
            .map(ClusterConfig.Member::site)
            .findFirst()
            .orElse(null);
    if (requestedSite == null) {
      return Objects.requireNonNullElse(hostSite, member.site());
    }
    String site = parseSite(config, requestedSite);
    if (hostSite != null && !hostSite.equals(site)) {
      throw new ConfigException(
          "host %s is in site %s; `fenceline cluster set-sites` changes that"
              .formatted(host, hostSite));
    }
    return site;
  }

  static String parseSite(ClusterConfig config, String text) {
    checkRecorded(config);
    try {
      return ClusterFileReader.checkSite(text.toLowerCase(Locale.ROOT));
    } catch (IllegalArgumentException exception) {
      throw new ConfigException("--" + exception.getMessage());
    }
  }

  static void checkRecorded(ClusterConfig config) {
    if (!config.getProtocolVersion().recordsSites()) {
      throw new ConfigException(
          ErrorCode.UPGRADE_PENDING + ": " + ProtocolVersion.V4.describeRequirement("a site"));
    }
  }

  /**
   * Throws {@link ConfigException} if moving {@code principal} gives {@code site} over 2 members of
   * a group, and more than its current site has. So a cluster with too few sites stays even.
   */
  public static void checkMove(ClusterConfig config, Principal principal, String site) {
    if (principal.role() != Principal.Role.REPLICA || site.equals(UNKNOWN)) {
      return;
    }
    String currentSite = config.getMember(principal).site();
    List<String> sites = listSites(config, principal.group());
    int memberCount = Collections.frequency(sites, site) + 1;
    if (!site.equals(currentSite)
        && memberCount > Math.max(MAX_MEMBER_COUNT, Collections.frequency(sites, currentSite))) {
      throw new ConfigException(
          "with %s, site %s would have %d members of group=%d, so its loss would stop that group; use a host in another site, or pass --ignore-site-rule"
              .formatted(principal, site, memberCount, principal.group()));
    }
  }

  private static List<String> listSites(ClusterConfig config, int group) {
    return IntStream.range(0, Quorums.GROUP_SIZE)
        .mapToObj(index -> config.getMember(Principal.ofReplica(group, index)).site())
        .toList();
  }

  /** Says whether every group of {@code config} keeps its quorum when any one site fails. */
  public static String describeTolerance(ClusterConfig config) {
    Set<String> requiredSites = new TreeSet<>();
    for (int group = 0; group < config.groupCount(); group++) {
      List<String> sites = listSites(config, group);
      sites.stream()
          .filter(site -> Collections.frequency(sites, site) > MAX_MEMBER_COUNT)
          .forEach(requiredSites::add);
    }
    if (requiredSites.isEmpty()) {
      return "No site has more than 2 members of a group, so every group tolerates the loss of one site.";
    }
    if (requiredSites.contains(UNKNOWN)) {
      return "The host list names no sites. If its hosts are in several, add site=NAME to each line, or the loss of one can stop groups.";
    }
    return "WARNING: this cluster does not tolerate the loss of site "
        + String.join(" or ", requiredSites)
        + ". That needs at most 2 of each group's 7 members in a site, and so 4 or more sites.";
  }
}
