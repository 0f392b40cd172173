package dev.fenceline.protocol.config;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Principal.Role;
import dev.fenceline.protocol.config.ClusterConfig.Member;
import dev.fenceline.protocol.crypto.Digests;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats a cluster file with one line for each setting, terminal and member. */
public final class ClusterFileWriter {
  private static final ObjectMapper JSON = new ObjectMapper();

  private ClusterFileWriter() {}

  public static String formatFile(ClusterConfig config) {
    Stream<String> settings =
        new TreeMap<>(config.settings())
            .entrySet().stream()
                .map(entry -> formatField(entry.getKey().getKey(), entry.getValue()));
    Stream<String> terminals =
        config.terminals().entrySet().stream()
            .map(entry -> formatField(entry.getKey(), encodeTerminal(entry.getValue())));
    return String.join(
        ",\n  ",
        "{\n  "
            + formatField("version", config.getGeneration() == 0 ? 1 : ClusterFileReader.VERSION)
            + (config.getProtocolVersion().isRecorded()
                ? ",\n  " + formatField("protocol_version", config.getProtocolVersion().getNumber())
                : ""),
        formatField("cluster_id", Digests.formatHex(config.clusterId())),
        formatField("certificate_authority", config.certificateAuthority()),
        formatBlock("\"settings\": {", settings, "}"),
        formatBlock("\"terminals\": {", terminals, "}"),
        formatBlock("\"replicas\": [", formatMembers(config, Role.REPLICA), "]"),
        formatBlock("\"coordinators\": [", formatMembers(config, Role.COORDINATOR), "]"),
        formatBlock("\"consumers\": [", formatMembers(config, Role.CONSUMER), "]"),
        formatField("operator", encodeMember(config, Principal.OPERATOR))
            + (config.getGeneration() == 0
                ? ""
                : ",\n  " + MembershipJson.formatChanges(config.log().listChangesAfter(0)))
            + "\n}\n");
  }

  private static String formatField(String key, Object value) {
    return JSON.valueToTree(key) + ": " + JSON.valueToTree(value);
  }

  static String formatBlock(String opening, Stream<String> lines, String closing) {
    return opening
        + lines.map(line -> "\n    " + line).collect(Collectors.joining(","))
        + "\n  "
        + closing;
  }

  private static Stream<String> formatMembers(ClusterConfig config, Role role) {
    return config.getPrincipals(role).stream()
        .map(principal -> encodeMember(config, principal).toString());
  }

  private static JsonNode encodeTerminal(ClusterConfig.Terminal terminal) {
    ObjectNode node = JSON.createObjectNode();
    node.set("groups", JSON.valueToTree(terminal.groups()));
    return node.set("zone_overrides", JSON.valueToTree(terminal.zoneOverrides()));
  }

  private static JsonNode encodeMember(ClusterConfig config, Principal principal) {
    Member member = config.getMember(principal);
    Role role = principal.role();
    ObjectNode node = JSON.createObjectNode();
    if (role == Role.REPLICA) {
      node.put("group", principal.group());
    }
    if (role != Role.OPERATOR) {
      node.put("index", principal.index()).put("host", member.host());
    }
    if (!member.site().isEmpty()) {
      node.put("site", member.site());
    }
    if (member.port() != 0) {
      node.put(role == Role.COORDINATOR ? "gateway_port" : "port", member.port());
    }
    if (member.metricsPort() != 0) {
      node.put("metrics_port", member.metricsPort());
    }
    node.put("public_key", Digests.formatHex(member.publicKey()));
    member
        .retiredPublicKeys()
        .forEach(key -> node.withArrayProperty("retired_public_keys").add(Digests.formatHex(key)));
    if (role == Role.COORDINATOR) {
      node.set("terminals", JSON.valueToTree(member.grantedTerminals()));
    } else if (role == Role.CONSUMER) {
      node.set("groups", JSON.valueToTree(member.consumedGroups()));
    }
    return node;
  }
}
