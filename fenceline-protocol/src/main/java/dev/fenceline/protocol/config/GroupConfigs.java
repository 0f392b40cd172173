package dev.fenceline.protocol.config;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.GroupConfig;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Converts between the cluster file and the part of it that a group keeps in its replicated state.
 * Blocks execute under that part, so an edit of the file never changes the results of a block.
 */
public final class GroupConfigs {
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
    file.members().keySet().stream()
        .filter(member -> member.role() != Principal.Role.REPLICA)
        .sorted(Comparator.comparingInt(Principal::encode))
        .forEach(
            member ->
                config
                    .addMemberKeysBuilder()
                    .setPrincipal(member.encode())
                    .setPublicKey(file.getMember(member).publicKey()));
    return config.build();
  }

  /** Returns the keys in the configuration's order. One of rules version 1 has none. */
  public static Map<Principal, ByteString> getMemberKeys(GroupConfig config) {
    Map<Principal, ByteString> keys = new LinkedHashMap<>();
    config
        .getMemberKeysList()
        .forEach(key -> keys.put(Principal.decode(key.getPrincipal()), key.getPublicKey()));
    return keys;
  }

  /** Returns no bytes for null. */
  public static ByteString computeDigest(@Nullable GroupConfig config) {
    return config == null
        ? ByteString.EMPTY
        : Digests.computeDigest(Digests.Domain.GROUP_CONFIG, config.toByteArray());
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
   * Returns {@code file} with the terminals, grants, consumers and keys of {@code applied}. It has
   * no replicas and no addresses.
   *
   * @throws ConfigException if the file lacks a fixed entry of {@code applied}
   */
  public static ClusterConfig applyConfig(ClusterConfig file, int group, GroupConfig applied) {
    checkFixedEntries(createConfig(file, group), applied);
    Map<String, ClusterConfig.Terminal> terminals = new HashMap<>(file.terminals());
    terminals.keySet().retainAll(new HashSet<>(applied.getTerminalsList()));
    Map<Principal, ClusterConfig.Member> members = new HashMap<>();
    Map<Principal, ByteString> keys = getMemberKeys(applied);
    keys.keySet()
        .forEach(
            member -> members.put(member, createMember(keys.get(member), Set.of(), List.of())));
    for (GroupConfig.Grants grants : applied.getGrantsList()) {
      Set<String> granted = new HashSet<>();
      BitSet.valueOf(grants.getTerminalBits().toByteArray()).stream()
          .forEach(index -> granted.add(applied.getTerminals(index)));
      Principal coordinator = Principal.ofCoordinator(grants.getCoordinator());
      members.put(coordinator, createMember(keys.get(coordinator), granted, List.of()));
    }
    for (int index : applied.getConsumersList()) {
      Principal consumer = Principal.ofConsumer(index);
      members.put(consumer, createMember(keys.get(consumer), Set.of(), List.of(group)));
    }
    return new ClusterConfig(
        file.clusterId(),
        file.certificateAuthority(),
        file.groupCount(),
        members,
        terminals,
        file.settings());
  }

  private static ClusterConfig.Member createMember(
      @Nullable ByteString key, Set<String> terminals, List<Integer> groups) {
    return new ClusterConfig.Member(
        Objects.requireNonNullElse(key, ByteString.EMPTY), "", 0, 0, terminals, groups);
  }

  private static Map<String, String> collectFixedEntries(ClusterConfig file) {
    Map<String, String> entries = new TreeMap<>();
    for (Setting setting : Setting.values()) {
      if (setting.isReplicated()) {
        entries.put("setting " + setting.getKey(), Long.toString(file.getSetting(setting)));
      }
    }
    file.terminals()
        .forEach(
            (name, terminal) ->
                entries.put(
                    "terminal " + name,
                    "groups="
                        + terminal.groups()
                        + " zone_overrides="
                        + new TreeMap<>(terminal.zoneOverrides())));
    ByteString keys =
        ByteString.copyFrom(
            file.getPrincipals(Principal.Role.REPLICA).stream()
                .map(replica -> file.getMember(replica).publicKey())
                .toList());
    entries.put("the group count", Integer.toString(file.groupCount()));
    entries.put(
        "the digest of the replicas' keys",
        Digests.formatHex(Digests.computeDigest(Digests.Domain.REPLICA_KEYS, keys)));
    return entries;
  }
}
