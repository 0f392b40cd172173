package dev.fenceline.testkit.check;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.PartReference;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** The parts that one group's stream commits as the home, and the parts that it applies. */
final class GroupParts {
  /** A part that some of its resources have not applied yet. */
  record IncompletePart(int homeGroup, long commitTimestamp, BitSet awaitedEffects) {}

  /** By the group that has to apply them. */
  final Map<Integer, PartSet> committed = new TreeMap<>();

  /** By their home group. */
  final Map<Integer, PartSet> applied = new TreeMap<>();

  final Map<Long, IncompletePart> incomplete = new HashMap<>();

  /**
   * Commits from this timestamp have no result in a pruned block of this group: its clock passes
   * every timestamp in its log, so its first retained commit is later than all of those.
   */
  long minimumTimestamp;

  private final ClusterConfig config;

  GroupParts(ClusterConfig config) {
    this.config = config;
  }

  void addCommit(DecisionKey decision, DecisionOutcome outcome) {
    long timestamp = outcome.getCommitTimestamp();
    minimumTimestamp = Math.min(minimumTimestamp, timestamp);
    for (PartReference part : outcome.getBranch().getPartsList()) {
      committed
          .computeIfAbsent(part.getGroup(), _ -> new PartSet())
          .addPart(
              Fingerprints.computePartFingerprint(
                  decision, outcome.getBranchId(), timestamp, part.getDigest()),
              timestamp);
    }
  }

  /**
   * A part can be applied in several results. One that repeats an effect counts as a second part.
   */
  void addApplied(Applied result) {
    byte[] part = result.getPart().toByteArray();
    long timestamp = result.getCommitTimestamp();
    long fingerprint =
        Fingerprints.computePartFingerprint(
            result.getDecision(),
            result.getBranchId(),
            timestamp,
            Digests.computeDigest(Digests.Domain.PART, part));
    BitSet covered = new BitSet();
    for (int index = 0; index < result.getVersionsCount(); index++) {
      covered.set(index, result.getVersions(index) != 0);
    }
    IncompletePart known = incomplete.remove(fingerprint);
    if (known == null || !containsAll(known.awaitedEffects(), covered)) {
      known =
          new IncompletePart(
              getHomeGroup(result.getDecision(), timestamp), timestamp, listChanges(part));
      applied
          .computeIfAbsent(known.homeGroup(), _ -> new PartSet())
          .addPart(fingerprint, timestamp);
    }
    known.awaitedEffects().andNot(covered);
    if (!known.awaitedEffects().isEmpty()) {
      incomplete.put(fingerprint, known);
    }
  }

  /** If the part is applied under its own decision too, it counts twice. */
  void addRepaired(DecisionKey decision, DecisionOutcome outcome, ByteString partDigest) {
    long timestamp = outcome.getCommitTimestamp();
    applied
        .computeIfAbsent(getHomeGroup(decision, timestamp), _ -> new PartSet())
        .addPart(
            Fingerprints.computePartFingerprint(
                decision, outcome.getBranchId(), timestamp, partDigest),
            timestamp);
  }

  private int getHomeGroup(DecisionKey decision, long commitTimestamp) {
    return config.listOwnersAt(decision.getHome(), commitTimestamp).getFirst();
  }

  private static boolean containsAll(BitSet set, BitSet subset) {
    BitSet excess = (BitSet) subset.clone();
    excess.andNot(set);
    return excess.isEmpty();
  }

  private static BitSet listChanges(byte[] part) {
    BitSet changes = new BitSet();
    for (EffectCursor cursor = new EffectCursor(part); cursor.advance(); ) {
      changes.set(cursor.getIndex(), cursor.getOperation() != EffectCursor.EXPECT_VERSION);
    }
    return changes;
  }
}
