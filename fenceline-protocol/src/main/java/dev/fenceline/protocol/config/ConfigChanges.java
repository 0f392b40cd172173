package dev.fenceline.protocol.config;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.GroupConfig;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives a group's next configuration from its applied one and a cluster file. */
public final class ConfigChanges {
  private ConfigChanges() {}

  /**
   * Returns the next generation, or null if {@code file} changes nothing. It revokes each key that
   * the file no longer has. An entry with a revoked key is ignored, so an old file restores no key.
   */
  public static @Nullable GroupConfig createNextConfig(
      ClusterConfig file, int group, GroupConfig applied) {
    Set<ByteString> revokedKeys = Set.copyOf(applied.getRevokedKeysList());
    Map<Principal, ClusterConfig.Member> appliedMembers =
        GroupConfigs.applyConfig(file, group, applied).members();
    Map<Principal, ClusterConfig.Member> members = new HashMap<>();
    file.members()
        .forEach(
            (principal, member) -> {
              ClusterConfig.Member accepted =
                  revokedKeys.contains(member.publicKey()) ? appliedMembers.get(principal) : member;
              if (accepted != null) {
                members.put(principal, accepted);
              }
            });
    GroupConfig next =
        GroupConfigs.createConfig(file.withMembers(members), group).toBuilder()
            .addAllRevokedKeys(applied.getRevokedKeysList())
            .setGeneration(applied.getGeneration())
            .build();
    if (next.equals(applied)) {
      return null;
    }
    Set<ByteString> retainedKeys = new HashSet<>(GroupConfigs.getMemberKeys(next).values());
    return next.toBuilder()
        .addAllRevokedKeys(
            GroupConfigs.getMemberKeys(applied).values().stream()
                .filter(key -> !retainedKeys.contains(key))
                .toList())
        .setGeneration(applied.getGeneration() + 1)
        .build();
  }
}
