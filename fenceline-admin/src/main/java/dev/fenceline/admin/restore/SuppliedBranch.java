package dev.fenceline.admin.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.PartReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The effects that a history has for a branch, as one encoded part for each group. */
record SuppliedBranch(Candidate branch, Map<ByteString, ByteString> partsByDigest) {
  /** Returns nothing unless {@code effects} hash to {@code branchId}, under any routing so far. */
  static Optional<SuppliedBranch> splitEffects(
      ClusterConfig config, DecisionKey decision, ByteString branchId, List<Effect> effects) {
    return config.getShardMap().listRoutings().stream()
        .map(routing -> splitEffects(routing, decision, branchId, effects))
        .flatMap(Optional::stream)
        .findFirst();
  }

  private static Optional<SuppliedBranch> splitEffects(
      ShardMap shardMap, DecisionKey decision, ByteString branchId, List<Effect> effects) {
    Candidate.Builder branch = Candidate.newBuilder();
    Map<ByteString, ByteString> parts = new HashMap<>();
    try {
      effects.stream()
          .collect(
              Collectors.groupingBy(
                  effect -> shardMap.getGroup(effect.resource()),
                  TreeMap::new,
                  Collectors.toList()))
          .forEach(
              (group, partEffects) -> {
                ByteString part = ByteString.copyFrom(PartCodec.encodePart(partEffects));
                PartReference reference = Restores.describePart(group, part);
                branch.addParts(reference);
                parts.put(reference.getDigest(), part);
              });
    } catch (IllegalArgumentException _) {
      // No group commits a branch with an invalid effect.
      return Optional.empty();
    }
    return Optional.of(new SuppliedBranch(branch.build(), parts))
        .filter(supplied -> Digests.computeBranchId(decision, supplied.branch()).equals(branchId));
  }
}
