package dev.fenceline.protocol.config;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig.Member;
import dev.fenceline.protocol.config.ClusterConfig.Terminal;
import dev.fenceline.protocol.crypto.Pem;
import dev.fenceline.protocol.wire.SignedChange;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** Parses and validates a cluster file. */
public final class ClusterFileReader {
  /** Version 2 adds {@code changes}, so a verifier that would ignore them refuses the file. */
  static final int VERSION = 2;

  static final int CLUSTER_ID_BYTES = 16;

  /** The largest group or index that {@link Principal#encode} can represent. */
  static final int MAX_INDEX = 0x3fff;

  static final int MAX_PORT = 65_535;
  private static final Pattern HOST = Pattern.compile("[A-Za-z0-9_:][A-Za-z0-9_.:-]{0,252}");

  private static final Pattern SITE = Pattern.compile("[a-z0-9._-]{1,63}");

  private final Map<Principal, Member> members = new LinkedHashMap<>();
  private final Map<String, Terminal> terminals = new LinkedHashMap<>();
  private final Map<ByteString, Principal> keyOwners = new HashMap<>();
  private final Map<String, Principal> addressOwners = new HashMap<>();
  private int groupCount;
  private MembershipLog log = MembershipLog.createEmpty(ProtocolVersion.V3);

  private ClusterFileReader() {}

  /** Throws {@link ConfigException} if {@code file} is missing or invalid. */
  public static ClusterConfig readFile(Path file) {
    try {
      return new ClusterFileReader().readCluster(ConfigNode.parseFile(file));
    } catch (NoSuchFileException exception) {
      throw new ConfigException(file + " does not exist; create it with `fenceline cluster init`");
    } catch (IOException exception) {
      throw new ConfigException("cannot read " + file + ": " + exception);
    }
  }

  /** Returns {@code config} with the overrides in {@code file}, if that exists. */
  static ClusterConfig applyHostSettings(ClusterConfig config, Path file) {
    try {
      ConfigNode root = ConfigNode.parseFile(file);
      Map<Setting, Long> settings = new HashMap<>(config.settings());
      settings.putAll(readSettings(root));
      for (ConfigNode field : root.getFields()) {
        if (field.parseWith(() -> Setting.parseKey(field.getKey())).isReplicated()) {
          throw field.createError(field.getKey() + " is replicated, so no host can override it");
        }
      }
      return config.withSettings(Map.copyOf(settings));
    } catch (NoSuchFileException exception) {
      return config;
    } catch (IOException exception) {
      throw new ConfigException("cannot read " + file + ": " + exception);
    }
  }

  /** Returns {@code host} if it has the form of a host name or an IP address. */
  public static String checkHost(String host) {
    if (!HOST.matcher(host).matches()
        || (host.contains(":") && host.indexOf(':') == host.lastIndexOf(':'))) {
      throw new IllegalArgumentException(
          "host " + Names.quote(host) + " is not a host name or an IP address");
    }
    return host;
  }

  /** Returns {@code site} if it has the form of a site's name. */
  public static String checkSite(String site) {
    if (!SITE.matcher(site).matches()) {
      throw new IllegalArgumentException(
          "site=" + Names.quote(site) + " is not 1 to 63 ASCII letters, digits, '.', '_' or '-'");
    }
    return site;
  }

  /** Throws {@link ConfigException} unless {@code config} has the form of a valid cluster file. */
  public static void checkConfig(Path file, ClusterConfig config) throws IOException {
    byte[] content = ClusterFileWriter.formatFile(config).getBytes(StandardCharsets.UTF_8);
    new ClusterFileReader().readCluster(ConfigNode.parseContent(file, content));
  }

  static void checkVersion(ConfigNode root, int maxVersion) {
    ConfigNode version = root.getField("version");
    if (version.getLong() < 1 || version.getLong() > maxVersion) {
      throw version.createError(
          "version=" + version.getLong() + " is not supported; expected 1 to " + maxVersion);
    }
  }

  private ClusterConfig readCluster(ConfigNode root) {
    checkVersion(root, VERSION);
    root.checkKeys(
        "version",
        "protocol_version",
        "cluster_id",
        "certificate_authority",
        "settings",
        "terminals",
        "replicas",
        "coordinators",
        "consumers",
        "operator",
        "changes");
    readLog(root);
    ConfigNode authority = root.getField("certificate_authority");
    authority.parseWith(() -> Pem.parseCertificate(authority.getString()));
    readReplicas(root.getField("replicas"));
    root.getField("terminals").getFields().forEach(this::readTerminal);
    root.getField("coordinators").getElements().forEach(this::readCoordinator);
    root.getField("consumers").getElements().forEach(this::readConsumer);
    ConfigNode operator = root.getField("operator");
    operator.checkKeys("public_key", "retired_public_keys");
    List<ByteString> retiredKeys =
        operator.findField("retired_public_keys").stream()
            .flatMap(field -> field.getElements().stream())
            .map(ClusterFileReader::parsePublicKey)
            .toList();
    addMember(
        operator,
        Principal.OPERATOR,
        new Member(readPublicKey(operator), "", 0, 0, Set.of(), List.of(), retiredKeys, ""));
    return new ClusterConfig(
        root.getField("cluster_id").getHex(CLUSTER_ID_BYTES),
        authority.getString(),
        groupCount,
        Collections.unmodifiableMap(members),
        Collections.unmodifiableMap(terminals),
        root.findField("settings").map(ClusterFileReader::readSettings).orElse(Map.of()),
        log);
  }

  private void readLog(ConfigNode root) {
    ProtocolVersion version =
        root.findField("protocol_version")
            .map(
                field ->
                    field.parseWith(
                        () -> ProtocolVersion.fromNumber(field.getInt(0, Integer.MAX_VALUE))))
            .orElse(ProtocolVersion.V3);
    log = MembershipLog.createEmpty(version);
    if (root.getField("version").getLong() == VERSION) {
      ConfigNode field = root.getField("changes");
      List<SignedChange> changes = MembershipJson.readChanges(field);
      log = field.parseWith(() -> MembershipLog.restoreLog(version, changes));
    } else if (root.findField("changes").isPresent()) {
      throw root.getField("changes").createError("changes needs version=" + VERSION);
    }
  }

  private void readReplicas(ConfigNode replicas) {
    for (ConfigNode node : replicas.getElements()) {
      node.checkKeys("group", "index", "host", "site", "port", "metrics_port", "public_key");
      int group = node.getField("group").getInt(0, MAX_INDEX);
      int index = node.getField("index").getInt(0, Quorums.GROUP_SIZE - 1);
      addMember(
          node,
          Principal.ofReplica(group, index),
          readServer(node, node.getField("port").getInt(1, MAX_PORT), List.of()));
      groupCount = Math.max(groupCount, group + 1);
    }
    for (int group = 0; group < Math.max(1, groupCount); group++) {
      for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
        if (!members.containsKey(Principal.ofReplica(group, index))) {
          throw replicas.createError(
              "replicas has no entry with group=" + group + " and index=" + index);
        }
      }
    }
  }

  private void readTerminal(ConfigNode node) {
    node.checkKeys("groups", "zone_overrides");
    checkSegment(node, node.getKey() + "/zone");
    List<Integer> groups = readGroups(node);
    Map<String, Integer> overrides = new LinkedHashMap<>();
    for (ConfigNode zone :
        node.findField("zone_overrides").map(ConfigNode::getFields).orElse(List.of())) {
      checkSegment(zone, node.getKey() + "/" + zone.getKey());
      overrides.put(zone.getKey(), zone.getInt(0, groupCount - 1));
    }
    terminals.put(node.getKey(), new Terminal(groups, Collections.unmodifiableMap(overrides)));
  }

  private static void checkSegment(ConfigNode node, String zone) {
    try {
      Names.checkZone(zone);
    } catch (IllegalArgumentException exception) {
      throw node.createError(
          Names.quote(node.getKey())
              + " is empty, too long, or has a slash or a control character");
    }
  }

  private void readCoordinator(ConfigNode node) {
    node.checkKeys("index", "host", "site", "gateway_port", "public_key", "terminals");
    Set<String> grants = new LinkedHashSet<>();
    for (ConfigNode terminal : node.getField("terminals").getElements()) {
      if (!terminals.containsKey(terminal.getString())) {
        throw terminal.createError("unknown terminal " + Names.quote(terminal.getString()));
      }
      grants.add(terminal.getString());
    }
    int gatewayPort = readOptionalPort(node, "gateway_port");
    addMember(
        node,
        Principal.ofCoordinator(node.getField("index").getInt(0, MAX_INDEX)),
        new Member(
            readPublicKey(node),
            readHost(node),
            gatewayPort,
            0,
            Collections.unmodifiableSet(grants),
            List.of()));
  }

  private void readConsumer(ConfigNode node) {
    node.checkKeys("index", "host", "site", "port", "metrics_port", "public_key", "groups");
    addMember(
        node,
        Principal.ofConsumer(node.getField("index").getInt(0, MAX_INDEX)),
        readServer(node, readOptionalPort(node, "port"), readGroups(node)));
  }

  private static Member readServer(ConfigNode node, int port, List<Integer> consumedGroups) {
    return new Member(
        readPublicKey(node),
        readHost(node),
        port,
        readOptionalPort(node, "metrics_port"),
        Set.of(),
        consumedGroups);
  }

  private static int readOptionalPort(ConfigNode node, String key) {
    return node.findField(key).map(port -> port.getInt(1, MAX_PORT)).orElse(0);
  }

  private static String readHost(ConfigNode node) {
    ConfigNode host = node.getField("host");
    return host.parseWith(() -> checkHost(host.getString()));
  }

  private String readSite(ConfigNode node) {
    ConfigNode site = node.findField("site").orElse(null);
    if (site == null) {
      return "";
    }
    if (!log.getProtocolVersion().recordsSites()) {
      throw site.createError(ProtocolVersion.V4.describeRequirement("site"));
    }
    return site.parseWith(() -> checkSite(site.getString()));
  }

  private List<Integer> readGroups(ConfigNode node) {
    ConfigNode field = node.getField("groups");
    Set<Integer> groups = new LinkedHashSet<>();
    for (ConfigNode element : field.getElements()) {
      if (!groups.add(element.getInt(0, groupCount - 1))) {
        throw element.createError("groups lists group " + element.getLong() + " twice");
      }
    }
    if (groups.isEmpty()) {
      throw field.createError("groups is empty");
    }
    return List.copyOf(groups);
  }

  private static ByteString readPublicKey(ConfigNode node) {
    return parsePublicKey(node.getField("public_key"));
  }

  private static ByteString parsePublicKey(ConfigNode field) {
    ByteString key = field.getHex(Ed25519.PUBLIC_KEY_SIZE);
    if (!Ed25519.validatePublicKeyFull(key.toByteArray(), 0)) {
      throw field.createError("public_key is not a canonical Ed25519 point of prime order");
    }
    return key;
  }

  private void addMember(ConfigNode node, Principal principal, Member member) {
    if (members.putIfAbsent(principal, member.withSite(readSite(node))) != null) {
      throw node.createError(principal + " is listed twice");
    }
    if (log.isRetired(member.publicKey())) {
      throw node.createError(
          "the public_key of " + principal + " is retired, and is never accepted again");
    }
    Principal keyOwner = keyOwners.putIfAbsent(member.publicKey(), principal);
    if (keyOwner != null) {
      throw node.createError(principal + " has the public_key of " + keyOwner);
    }
    for (int port : new int[] {member.port(), member.metricsPort()}) {
      String address = member.host() + ":" + port;
      Principal addressOwner = port == 0 ? null : addressOwners.putIfAbsent(address, principal);
      if (addressOwner != null) {
        throw node.createError(
            "the address " + address + " is already assigned to " + addressOwner);
      }
    }
  }

  private static Map<Setting, Long> readSettings(ConfigNode node) {
    Map<Setting, Long> settings = new EnumMap<>(Setting.class);
    for (ConfigNode field : node.getFields()) {
      // A cluster file of an earlier release may have these removed settings.
      if (List.of("handover_steal_percent", "all_to_all_votes", "block_interval_percent")
          .contains(field.getKey())) {
        continue;
      }
      Setting setting = field.parseWith(() -> Setting.parseKey(field.getKey()));
      settings.put(
          setting,
          field.parseWith(
              () -> {
                setting.checkValue(field.getLong());
                return field.getLong();
              }));
    }
    return Collections.unmodifiableMap(settings);
  }
}
