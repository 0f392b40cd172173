package dev.fenceline.cli.cluster;

import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Principal.Role;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterFileReader;
import dev.fenceline.protocol.config.ConfigException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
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
 * (the default), {@code coordinator} or {@code ledger}. {@code #} starts a comment.
 */
record HostList(
    List<String> replicaHosts, List<String> coordinatorHosts, List<String> ledgerHosts) {
  private static final Pattern SEPARATOR = Pattern.compile("[\\h,;]+");
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  static HostList readFile(Path file) throws IOException {
    var hosts = new HostList(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    Map<String, Integer> hostLines = new HashMap<>();
    List<String> lines = readLines(file);
    for (int line = 1; line <= lines.size(); line++) {
      String content = lines.get(line - 1).replace(BYTE_ORDER_MARK, "").split("#", -1)[0];
      List<String> fields =
          SEPARATOR
              .splitAsStream(content.toLowerCase(Locale.ROOT))
              .filter(field -> !field.isEmpty())
              .toList();
      if (fields.isEmpty()) {
        continue;
      }
      Integer firstLine = hostLines.putIfAbsent(fields.getFirst(), line);
      if (firstLine != null) {
        throw new ConfigException(
            file, line, "host " + fields.getFirst() + " is already on line " + firstLine);
      }
      try {
        hosts.addHost(fields.getFirst(), fields.subList(1, fields.size()));
      } catch (IllegalArgumentException exception) {
        throw new ConfigException(file, line, String.valueOf(exception.getMessage()));
      }
    }
    if (hosts.replicaHosts.size() < Quorums.GROUP_SIZE) {
      throw new ConfigException(
          "%s has %d replica hosts; a group needs %d, one for each member"
              .formatted(file, hosts.replicaHosts.size(), Quorums.GROUP_SIZE));
    }
    return hosts;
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

  private void addHost(String host, List<String> roles) {
    ClusterFileReader.checkHost(host);
    for (String role : roles.isEmpty() ? Set.of("replica") : new LinkedHashSet<>(roles)) {
      switch (role) {
        case "replica" -> replicaHosts.add(host);
        case "coordinator" -> coordinatorHosts.add(host);
        case "ledger" -> ledgerHosts.add(host);
        default ->
            throw new IllegalArgumentException(
                "unknown role " + Names.quote(role) + "; expected replica, coordinator or ledger");
      }
    }
  }

  /**
   * Returns each member's host. Replica counts differ by at most one between hosts. A role with no
   * host of its own shares the replica hosts.
   */
  Function<Principal, String> placeMembers(int groupCount) {
    Map<Principal, String> replicas = ReplicaPlacement.placeReplicas(replicaHosts, groupCount);
    List<String> coordinators = coordinatorHosts.isEmpty() ? replicaHosts : coordinatorHosts;
    List<String> ledgers = ledgerHosts.isEmpty() ? replicaHosts.reversed() : ledgerHosts;
    return principal -> {
      if (principal.role() == Role.REPLICA) {
        return Objects.requireNonNull(replicas.get(principal));
      }
      List<String> hosts = principal.role() == Role.COORDINATOR ? coordinators : ledgers;
      return hosts.get(principal.index() % hosts.size());
    };
  }
}
