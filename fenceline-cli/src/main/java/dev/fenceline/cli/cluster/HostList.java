package dev.fenceline.cli.cluster;

import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Principal.Role;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterFileReader;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.config.ConfigException;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * The machines of a cluster. Each line of the file has a host and then its roles: {@code replica}
 * (the default), {@code coordinator} or {@code ledger}. {@code site=NAME} names its site, and
 * {@code #} starts a comment.
 *
 * @param sites the site of each host that has one
 */
record HostList(
    List<String> replicaHosts,
    List<String> coordinatorHosts,
    List<String> ledgerHosts,
    Map<String, String> sites) {
  /** Nobody connects to a coordinator, so its bundle works on any machine under this name. */
  static final String DEFAULT_COORDINATOR_HOST = "localhost";

  /** No host or role contains a separator, so the quotes of CSV fields are separators too. */
  private static final Pattern SEPARATOR = Pattern.compile("[\\h,;\"]+");

  private static final Map<String, Function<HostList, List<String>>> ROLES =
      Map.of(
          "replica",
          HostList::replicaHosts,
          "coordinator",
          HostList::coordinatorHosts,
          "ledger",
          HostList::ledgerHosts);
  private static final String SITE_PREFIX = "site=";
  private static final Pattern PADDED_SITE_PREFIX = Pattern.compile("site\\h*=[\\h\"]*");
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private static final Set<String> HOST_COLUMN_TITLES =
      Set.of(
          "host",
          "hosts",
          "hostname",
          "hostnames",
          "host_name",
          "ip",
          "ip_address",
          "address",
          "fqdn");

  /** These may be a column's title as well as a host. */
  private static final Pattern AMBIGUOUS_TITLE =
      Pattern.compile("(name|server|machine|node)s?|column[0-9]*|ipv[46]");

  private static final Pattern WORD = Pattern.compile("[a-z_-]+");
  private static final Pattern ADDRESS = Pattern.compile("[0-9.]+|.*:.*");

  private record Line(int number, String host, List<String> fields) {}

  static HostList readFile(Path file) throws IOException {
    var hosts =
        new HostList(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new HashMap<>());
    Map<String, Integer> hostLines = new HashMap<>();
    for (Line line : skipHeader(file, parseLines(file))) {
      // A title above the header, or a concatenation of lists, puts a header on a later line.
      if (line.fields().isEmpty() && HOST_COLUMN_TITLES.contains(line.host())) {
        throw createHeaderError(file, line);
      }
      try {
        Integer firstLine = hostLines.putIfAbsent(normalizeHost(line.host()), line.number());
        if (firstLine != null) {
          throw new IllegalArgumentException(
              "host " + line.host() + " is already on line " + firstLine);
        }
        hosts.addHost(line.host(), line.fields());
      } catch (IllegalArgumentException exception) {
        throw new ConfigException(file, line.number(), String.valueOf(exception.getMessage()));
      }
    }
    if (hosts.coordinatorHosts.isEmpty() && hostLines.containsKey(DEFAULT_COORDINATOR_HOST)) {
      throw new ConfigException(
          file
              + " lists "
              + DEFAULT_COORDINATOR_HOST
              + ", and so needs a host with the role coordinator");
    }
    if (hosts.replicaHosts.stream().anyMatch(hosts.sites::containsKey)) {
      for (String host : hosts.replicaHosts) {
        if (!hosts.sites.containsKey(host)) {
          throw new ConfigException(
              file,
              Objects.requireNonNull(hostLines.get(normalizeHost(host))),
              "host " + host + " needs site=NAME, since other replica hosts have a site");
        }
      }
    }
    if (hosts.replicaHosts.size() < Quorums.GROUP_SIZE) {
      throw new ConfigException(
          "%s has %d replica hosts; a group needs %d, one for each member"
              .formatted(file, hosts.replicaHosts.size(), Quorums.GROUP_SIZE));
    }
    return hosts;
  }

  /**
   * Returns one spelling for each address. Throws {@link IllegalArgumentException} for an invalid
   * host, and for an IPv4 form such as {@code 010.0.0.1}, which programs read in different ways.
   */
  static String normalizeHost(String host) {
    ClusterFileReader.checkHost(host);
    if (!ADDRESS.matcher(host).matches()) {
      return host.toLowerCase(Locale.ROOT).replaceFirst("\\.$", "");
    }
    String address = InetAddress.ofLiteral(host).getHostAddress();
    if (!host.contains(":") && !address.equals(host)) {
      throw new IllegalArgumentException(
          "host " + Names.quote(host) + " is not 4 numbers without leading zeros");
    }
    return address;
  }

  private static List<Line> parseLines(Path file) throws IOException {
    List<Line> lines = new ArrayList<>();
    int lineNumber = 0;
    for (String text : readLines(file)) {
      lineNumber++;
      String content = text.replace(BYTE_ORDER_MARK, "").split("#", -1)[0];
      List<String> fields =
          SEPARATOR
              .splitAsStream(
                  PADDED_SITE_PREFIX
                      .matcher(content.toLowerCase(Locale.ROOT))
                      .replaceAll(SITE_PREFIX))
              .filter(field -> !field.isEmpty())
              .toList();
      if (!fields.isEmpty()) {
        lines.add(new Line(lineNumber, fields.getFirst(), fields.subList(1, fields.size())));
      }
    }
    return lines;
  }

  /** A header that became a host would get keys, and leave its groups a member short. */
  private static List<Line> skipHeader(Path file, List<Line> lines) {
    if (lines.isEmpty()
        || lines.getFirst().fields().stream()
            .anyMatch(field -> ROLES.containsKey(field) || field.startsWith(SITE_PREFIX))) {
      return lines;
    }
    Line first = lines.getFirst();
    List<Line> others = lines.subList(1, lines.size());
    if (HOST_COLUMN_TITLES.contains(first.host())) {
      return others;
    }
    boolean isOnlyWord =
        WORD.matcher(first.host()).matches()
            && others.stream()
                .limit(Quorums.GROUP_SIZE - 1)
                .noneMatch(line -> WORD.matcher(line.host()).matches());
    boolean isOnlyName =
        !ADDRESS.matcher(first.host()).matches()
            && others.stream()
                .limit(Quorums.GROUP_SIZE - 1)
                .allMatch(line -> ADDRESS.matcher(line.host()).matches());
    if (isOnlyWord || isOnlyName || AMBIGUOUS_TITLE.matcher(first.host()).matches()) {
      throw createHeaderError(file, first);
    }
    return lines;
  }

  private static ConfigException createHeaderError(Path file, Line line) {
    return new ConfigException(
        file,
        line.number(),
        Names.quote(line.host())
            + " may be a header; start the line with # if it is, or else add the host's role");
  }

  private static List<String> readLines(Path file) throws IOException {
    try {
      return Files.readAllLines(file);
    } catch (NoSuchFileException exception) {
      throw new ConfigException(file + " does not exist");
    } catch (CharacterCodingException exception) {
      throw new ConfigException(file + " is not UTF-8 text; save it as UTF-8");
    }
  }

  private void addHost(String host, List<String> fields) {
    Set<String> roles = new LinkedHashSet<>();
    for (String field : fields) {
      if (field.startsWith(SITE_PREFIX)) {
        addSite(host, field.substring(SITE_PREFIX.length()));
      } else {
        roles.add(field);
      }
    }
    for (String role : roles.isEmpty() ? Set.of("replica") : roles) {
      Function<HostList, List<String>> getHosts = ROLES.get(role);
      if (getHosts == null) {
        throw new IllegalArgumentException(
            "unknown role "
                + Names.quote(role)
                + "; expected replica, coordinator, ledger or site=NAME");
      }
      getHosts.apply(this).add(host);
    }
  }

  private void addSite(String host, String site) {
    ClusterFileReader.checkSite(site);
    if (ROLES.containsKey(site)) {
      throw new IllegalArgumentException(
          "site= is followed by the role " + site + "; expected a name");
    }
    if (sites.put(host, site) != null) {
      throw new IllegalArgumentException("host " + host + " has two sites");
    }
  }

  String getSite(String host) {
    return sites.getOrDefault(host, Sites.UNKNOWN);
  }

  /**
   * Returns each member's host. Ledger shards with no host of their own share the replica hosts.
   * Coordinators never do, since their keys can commit.
   *
   * @param grants the terminals of each coordinator that is limited to some
   */
  Function<Principal, String> placeMembers(
      ClusterLayout.Size size, Map<Integer, List<String>> grants) {
    List<String> coordinators =
        coordinatorHosts.isEmpty() ? List.of(DEFAULT_COORDINATOR_HOST) : coordinatorHosts;
    Map<Integer, String> leaderSites =
        Sites.selectLeaderSites(
            size,
            grants,
            index -> getSite(coordinators.get(Math.floorMod(index, coordinators.size()))));
    Map<Principal, String> replicas =
        new ReplicaPlacement(replicaHosts, this::getSite)
            .placeReplicas(size.groupCount(), leaderSites);
    List<String> ledgers = ledgerHosts.isEmpty() ? replicaHosts.reversed() : ledgerHosts;
    return principal -> {
      if (principal.role() == Role.REPLICA) {
        return Objects.requireNonNull(replicas.get(principal));
      }
      List<String> hosts = principal.role() == Role.COORDINATOR ? coordinators : ledgers;
      return hosts.get(principal.index() % hosts.size());
    };
  }

  /**
   * Returns a host with the fewest shards and earlier standbys: in another site than {@code shard}
   * if there is one, and among the ledger hosts if there are several.
   */
  String placeStandby(Principal shard, int shardCount) {
    List<String> ledgers = ledgerHosts.isEmpty() ? replicaHosts.reversed() : ledgerHosts;
    Map<String, Integer> processCounts = new HashMap<>();
    for (int index = 0; index < shardCount; index++) {
      processCounts.merge(ledgers.get(index % ledgers.size()), 1, Integer::sum);
    }
    for (int index = 0; ; index++) {
      List<String> candidates =
          new ArrayList<>(ledgers.size() > 1 ? ledgers : replicaHosts.reversed());
      Collections.rotate(candidates, -(index + 1));
      candidates.sort(Comparator.comparing(host -> processCounts.getOrDefault(host, 0)));
      String standbyHost = selectStandbyHost(ledgers.get(index % ledgers.size()), candidates);
      if (index == shard.index()) {
        return standbyHost;
      }
      processCounts.merge(standbyHost, 1, Integer::sum);
    }
  }

  /** Returns the first of {@code candidates} in another site, or else on another host. */
  String selectStandbyHost(String shardHost, List<String> candidates) {
    return candidates.stream()
        .filter(host -> !host.equals(shardHost))
        .min(Comparator.comparing(host -> getSite(host).equals(getSite(shardHost))))
        .orElse(shardHost);
  }
}
