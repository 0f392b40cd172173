package dev.fenceline.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.cli.ledger.ReplacedShard;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The choices of one {@code cluster replace-host}. They are saved before its first change, and the
 * membership log shows how far it has come.
 *
 * @param site empty if the members keep theirs
 * @param startGeneration the generation before its first change
 */
record HostReplacement(
    String oldHost,
    String newHost,
    String site,
    boolean keepsKeys,
    int startGeneration,
    List<Principal> members) {

  static Optional<HostReplacement> findUnfinished(ClusterDirectory directory, String oldHost)
      throws IOException {
    Path file = getFile(directory, oldHost);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    JsonNode json = Json.MAPPER.readTree(file.toFile());
    String newHost = json.required("new_host").asText();
    ClusterConfig config = directory.getConfig();
    // Another command may since have revoked or moved a member.
    List<Principal> members =
        Stream.concat(listMembers(config, oldHost).stream(), listMembers(config, newHost).stream())
            .distinct()
            .filter(
                member ->
                    json.required("members")
                        .valueStream()
                        .anyMatch(name -> name.asText().equals(member.toString())))
            .toList();
    return members.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new HostReplacement(
                oldHost,
                newHost,
                json.required("site").asText(),
                json.required("keeps_keys").asBoolean(),
                json.required("start_generation").asInt(),
                members));
  }

  /** Lists the members that have any spelling of {@code host}, replicas first. */
  static List<Principal> listMembers(ClusterConfig config, String host) {
    return ClusterInitializer.groupByHost(config).entrySet().stream()
        .filter(entry -> HostNames.isSameHost(entry.getKey(), host))
        .flatMap(entry -> entry.getValue().stream())
        .sorted(Comparator.comparingInt(Principal::encode))
        .toList();
  }

  static Path getFile(ClusterDirectory directory, String oldHost) {
    return directory.getRoot().resolve("replacing-" + HostNames.normalizeHost(oldHost) + ".json");
  }

  void saveTo(ClusterDirectory directory) throws IOException {
    ObjectNode json =
        Json.MAPPER
            .createObjectNode()
            .put("new_host", newHost)
            .put("site", site)
            .put("keeps_keys", keepsKeys)
            .put("start_generation", startGeneration);
    members.stream().map(Principal::toString).forEach(json.putArray("members")::add);
    DurableFiles.replaceFile(getFile(directory, oldHost), Json.MAPPER.writeValueAsBytes(json));
  }

  void deleteFrom(ClusterDirectory directory) throws IOException {
    Files.deleteIfExists(getFile(directory, oldHost));
    DurableFiles.syncFile(directory.getRoot());
  }

  List<Principal> listReplicas() {
    return members.stream().filter(member -> member.role() == Principal.Role.REPLICA).toList();
  }

  /** Lists the members whose change is not signed. */
  List<Principal> listUnmovedMembers(ClusterConfig config) {
    Set<Principal> rotated = config.log().collectKeysRetiredAfter(startGeneration).keySet();
    return members.stream()
        .filter(
            member ->
                !createEntry(config, member).equals(config.getMember(member))
                    || !(keepsKeys || rotated.contains(member)))
        .toList();
  }

  /** Returns the entry of {@code principal} on the new host, with its current key. */
  ClusterConfig.Member createEntry(ClusterConfig config, Principal principal) {
    ClusterConfig.Member member = config.getMember(principal);
    return member
        .withAddress(newHost, member.port(), member.metricsPort())
        .withSite(site.equals(Sites.UNKNOWN) ? member.site() : site);
  }

  /** Returns whether a member belongs to {@code group}, consumes it or has a grant in it. */
  boolean involvesGroup(ClusterConfig config, int group) {
    return members.stream()
        .anyMatch(
            member ->
                member.isReplicaOf(group)
                    || config.getMember(member).consumedGroups().contains(group)
                    || config.hasGrantInGroup(member, group));
  }

  /**
   * Moves the bundles of both hosts aside. Their data directories may claim that a replica has
   * never voted, or that a shard has run no command.
   */
  void retireBundles(ClusterDirectory directory) throws IOException {
    Path bundleRoot = ClusterDirectory.getBundleRoot(directory.getRoot());
    for (Path bundle : DurableFiles.listFiles(bundleRoot)) {
      String host = String.valueOf(bundle.getFileName());
      if (HostNames.isSameHost(host, oldHost) || HostNames.isSameHost(host, newHost)) {
        DurableFiles.renameFile(
            bundle, Files.createTempDirectory(directory.getRoot(), "retired-").resolve(host));
      }
    }
    DurableFiles.syncFile(bundleRoot);
  }

  /** Writes the new host's bundle unless it has every current key, and returns its path. */
  Path writeBundle(ClusterDirectory directory) throws IOException {
    ClusterConfig config = directory.getConfig();
    ClusterDirectory bundle =
        directory.getBundle(ClusterDirectory.getBundleRoot(directory.getRoot()).resolve(newHost));
    if (Files.exists(bundle.getClusterFile()) && members.stream().allMatch(bundle::hasKeys)) {
      return bundle.getRoot();
    }
    // Another copy of the directory may have replaced a key, which leaves the retired one here.
    members.forEach(directory::loadKeyring);
    Files.deleteIfExists(bundle.getClusterFile());
    DurableFiles.deleteRecursively(bundle.getKeyDirectory());
    directory.copyKeys(bundle, members);
    for (Principal shard : config.listLedgerShards()) {
      if (members.contains(shard)) {
        ReplacedShard.writeMarker(bundle, shard);
      }
    }
    bundle.saveClusterFile();
    return bundle.getRoot();
  }
}
