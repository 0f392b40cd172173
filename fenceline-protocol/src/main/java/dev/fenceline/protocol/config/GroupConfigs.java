package dev.fenceline.protocol.config;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.GroupConfig;
import dev.fenceline.protocol.wire.SignedChange;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Converts between the cluster file and the part of it that a group keeps in its replicated state.
 * Blocks execute under that part, so an edit of the file never changes the results of a block.
 */
public final class GroupConfigs {
  /** Marks a ledger shard in a configuration without addresses. */
  private static final int PLACEHOLDER_PORT = 1;

  private GroupConfigs() {}

  /** Returns the same value for any order of the file's entries. */
  public static GroupConfig createConfig(ClusterConfig file, int group) {
    List<String> terminals = file.terminals().keySet().stream().sorted().toList();
    GroupConfig.Builder config =
        GroupConfig.newBuilder()
            .addAllTerminals(terminals)
            .addAllConsumers(listConsumers(file, group));
    collectFixedEntries(file)
        .forEach(
            (key, value) ->
                config.addFixedEntries(
                    GroupConfig.FixedEntry.newBuilder().setKey(key).setValue(value)));
    for (Principal coordinator : file.getPrincipals(Principal.Role.COORDINATOR)) {
      BitSet bits = new BitSet();
      for (int index = 0; index < terminals.size(); index++) {
        bits.set(index, file.isGranted(coordinator, terminals.get(index)));
      }
      config.addGrants(
          GroupConfig.Grants.newBuilder()
              .setCoordinator(coordinator.index())
              .setTerminalBits(ByteString.copyFrom(bits.toByteArray())));
    }
    if (file.getProtocolVersion().isRecorded()) {
      config.setProtocolVersion(file.getProtocolVersion().getNumber());
    }
    if (file.getProtocolVersion().replicatesConsumerRoles()) {
      ConsumerRoles.setRoles(
          config, file.listLedgerShards().stream().map(Principal::index).toList());
    }
    return config.setGeneration(file.getGeneration()).build();
  }

  public static ProtocolVersion getProtocolVersion(GroupConfig config) {
    return config.getProtocolVersion() == 0
        ? ProtocolVersion.V3
        : ProtocolVersion.fromNumber(config.getProtocolVersion());
  }

  /** Returns {@code applied} after the next change, which the block's validation has verified. */
  public static GroupConfig applyChange(
      ClusterConfig file, int group, GroupConfig applied, SignedChange change) {
    ClusterConfig changed =
        MembershipChanges.applyChanges(applyConfig(file, group, applied), List.of(change));
    GroupConfig.Builder config = createConfig(changed, group).toBuilder();
    if (changed.getProtocolVersion().replicatesConsumerRoles()) {
      ConsumerRoles.inheritRoles(config, group, applied, changed.log());
    }
    return config
        .addAllChanges(applied.getChangesList())
        .addChanges(change)
        .setPin(applied.getPin())
        .build();
  }

  /** Returns the groups and zones of the terminal {@code name}, which {@code file} must have. */
  public static GroupConfig.FixedEntry createTerminalEntry(ClusterConfig file, String name) {
    ClusterConfig.Terminal terminal = Objects.requireNonNull(file.terminals().get(name));
    return GroupConfig.FixedEntry.newBuilder()
        .setKey("terminal " + name)
        .setValue(
            "groups="
                + terminal.groups()
                + " zone_overrides="
                + new TreeMap<>(terminal.zoneOverrides()))
        .build();
  }

  public static List<Integer> listConsumers(ClusterConfig file, int group) {
    return file.getPrincipals(Principal.Role.CONSUMER).stream()
        .filter(consumer -> file.getMember(consumer).consumedGroups().contains(group))
        .map(Principal::index)
        .toList();
  }

  /** Throws {@link ConfigException} unless the file has every fixed entry of {@code applied}. */
  public static void checkFixedEntries(GroupConfig fileConfig, GroupConfig applied) {
    Map<String, String> fileValues = new HashMap<>();
    fileConfig
        .getFixedEntriesList()
        .forEach(entry -> fileValues.put(entry.getKey(), entry.getValue()));
    for (GroupConfig.FixedEntry entry : applied.getFixedEntriesList()) {
      String fileValue = fileValues.getOrDefault(entry.getKey(), "no entry");
      if (!fileValue.equals(entry.getValue())) {
        throw new ConfigException(
            "the cluster file has %s for %s, but the group's state has %s. Correct the file; the data directory is intact"
                .formatted(fileValue, entry.getKey(), entry.getValue()));
      }
    }
  }

  /**
   * Returns, for each coordinator and consumer, the terminals that {@code file} withdraws without a
   * signed change. A consumer that loses the group loses all terminals.
   */
  public static Map<Principal, Set<String>> collectWithdrawals(
      ClusterConfig file, int group, GroupConfig applied) {
    ClusterConfig ordered =
        MembershipChanges.applyChanges(
            applyConfig(file, group, applied),
            file.log().listChangesAfter(applied.getGeneration()));
    Map<Principal, Set<String>> withdrawals = new HashMap<>();
    for (Principal coordinator : file.getPrincipals(Principal.Role.COORDINATOR)) {
      Set<String> terminals =
          ordered.terminals().keySet().stream()
              .filter(
                  name ->
                      ordered.isGranted(coordinator, name) && !file.isGranted(coordinator, name))
              .collect(Collectors.toSet());
      if (!terminals.isEmpty()) {
        withdrawals.put(coordinator, terminals);
      }
    }
    List<Integer> fileConsumers = listConsumers(file, group);
    listConsumers(ordered, group).stream()
        .filter(index -> !fileConsumers.contains(index))
        .forEach(
            index -> withdrawals.put(Principal.ofConsumer(index), ordered.terminals().keySet()));
    return withdrawals;
  }

  /**
   * Returns the terminals, grants, consumers and replicas' keys at the generation of {@code
   * applied}. It has no addresses and no other keys, and is the same for an older or a newer file.
   *
   * @throws ConfigException if the file contradicts {@code applied}
   */
  public static ClusterConfig applyConfig(
      ClusterConfig clusterFile, int group, GroupConfig applied) {
    int firstGeneration = applied.getGeneration() - applied.getChangesCount();
    if (clusterFile.getGeneration() < firstGeneration) {
      throw new ConfigException(
          "the cluster file has generation=%d, but the group began with generation=%d. Copy the current file"
              .formatted(clusterFile.getGeneration(), firstGeneration));
    }
    ClusterConfig file = MembershipChanges.applyChanges(clusterFile, applied.getChangesList());
    checkFixedEntries(createConfig(file, group), applied);
    MembershipLog log = file.log().truncateTo(applied.getGeneration());
    if (log.getProtocolVersion() != getProtocolVersion(applied)) {
      throw new ConfigException(
          "the cluster file has protocol_version=%d at generation=%d, but the group's state has %d. Undo the edit; only `fenceline cluster finalize-upgrade` changes the version"
              .formatted(
                  log.getProtocolVersion().getNumber(),
                  applied.getGeneration(),
                  getProtocolVersion(applied).getNumber()));
    }
    Map<String, ClusterConfig.Terminal> terminals = new HashMap<>(file.terminals());
    terminals.keySet().retainAll(new HashSet<>(applied.getTerminalsList()));
    int groupCount = file.getOriginalGroupCount() + log.getAddedGroupCount();
    Map<Principal, ClusterConfig.Member> members = collectReplicas(file, applied.getGeneration());
    members.keySet().removeIf(replica -> replica.group() >= groupCount);
    for (GroupConfig.Grants grants : applied.getGrantsList()) {
      Set<String> granted = new HashSet<>();
      BitSet.valueOf(grants.getTerminalBits().toByteArray()).stream()
          .forEach(index -> granted.add(applied.getTerminals(index)));
      Principal coordinator = Principal.ofCoordinator(grants.getCoordinator());
      members.put(coordinator, createMember(ByteString.EMPTY, 0, granted, List.of()));
    }
    for (int index : applied.getConsumersList()) {
      Principal consumer = Principal.ofConsumer(index);
      int port = applied.getLedgerShardsList().contains(index) ? PLACEHOLDER_PORT : 0;
      members.put(consumer, createMember(ByteString.EMPTY, port, Set.of(), List.of(group)));
    }
    return new ClusterConfig(
        file.clusterId(),
        file.certificateAuthority(),
        groupCount,
        members,
        terminals,
        file.settings(),
        log);
  }

  private static Map<Principal, ClusterConfig.Member> collectReplicas(
      ClusterConfig file, int generation) {
    Map<Principal, ByteString> earlierKeys = file.log().collectKeysRetiredAfter(generation);
    Map<Principal, ClusterConfig.Member> replicas = new HashMap<>();
    for (Principal replica : file.getPrincipals(Principal.Role.REPLICA)) {
      ByteString key = earlierKeys.getOrDefault(replica, file.getPublicKey(replica));
      replicas.put(replica, createMember(key, 0, Set.of(), List.of()));
    }
    return replicas;
  }

  private static ClusterConfig.Member createMember(
      ByteString key, int port, Set<String> terminals, List<Integer> groups) {
    return new ClusterConfig.Member(key, "", port, 0, terminals, groups);
  }

  private static Map<String, String> collectFixedEntries(ClusterConfig file) {
    Map<String, String> entries = new TreeMap<>();
    for (Setting setting : Setting.values()) {
      if (setting.isReplicated()) {
        entries.put("setting " + setting.getKey(), Long.toString(file.getSetting(setting)));
      }
    }
    for (String name : file.terminals().keySet()) {
      GroupConfig.FixedEntry entry = createTerminalEntry(file, name);
      entries.put(entry.getKey(), entry.getValue());
    }
    int originalCount = file.getOriginalGroupCount();
    entries.put("the group count", Integer.toString(originalCount));
    entries.put("the digest of the replicas' keys", digestFirstKeys(file, 0, originalCount));
    for (int group = originalCount; group < file.groupCount(); group++) {
      entries.put(
          "the digest of the keys of group " + group, digestFirstKeys(file, group, group + 1));
    }
    return entries;
  }

  private static String digestFirstKeys(ClusterConfig file, int firstGroup, int endGroup) {
    ByteString keys =
        ByteString.copyFrom(
            file.getPrincipals(Principal.Role.REPLICA).stream()
                .filter(replica -> replica.group() >= firstGroup && replica.group() < endGroup)
                .map(replica -> file.getReplicaKey(replica, 0))
                .toList());
    return Digests.formatHex(Digests.computeDigest(Digests.Domain.REPLICA_KEYS, keys));
  }
}
