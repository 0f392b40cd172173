package dev.fenceline.client.internal.decision;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.client.BranchId;
import dev.fenceline.client.Infeasibility;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.Speculation;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.client.internal.group.GroupView;
import dev.fenceline.client.internal.group.Submission;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.EffectList;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.effect.PartRecords;
import dev.fenceline.protocol.wire.BlockedWindow;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.EffectFailure;
import dev.fenceline.protocol.wire.LeaseRecord;
import dev.fenceline.protocol.wire.PartReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A validated branch, split into its parts in ascending group order. It lives for the whole think
 * time and so survives young collections, whose pauses grow with the number of objects. It
 * therefore keeps no protobuf message, and the few branches that become candidates are hashed
 * again.
 */
final class EncodedBranch {
  /** A branch's effects in one group. Only the client's thread uses the mutable fields. */
  static final class Part implements PartRecords.Source, Submission.Attachment {
    final int group;
    final byte[] bytes;

    private ByteString branchId = ByteString.EMPTY;
    private int effectCount;
    @Nullable PartLaunch launch;

    /**
     * Whether 3 replicas agreed on {@code hintedFailure}, which is null if the part is feasible.
     */
    boolean hasHint;

    @Nullable EffectFailure hintedFailure;
    int rivalHoldCount;

    Part(int group, byte[] bytes) {
      this.group = group;
      this.bytes = bytes;
    }

    @Override
    public ByteString getBranchId() {
      return branchId;
    }

    @Override
    public byte[] getPart() {
      return bytes;
    }

    @Override
    public int getEffectCount() {
      return effectCount;
    }

    @Override
    public ByteString getBytes() {
      return UnsafeByteOperations.unsafeWrap(bytes);
    }

    @Override
    public boolean isHeldBy(int replicaIndex) {
      return getLaunch().isHeldBy(replicaIndex);
    }

    @Override
    public int getByteCount() {
      return bytes.length;
    }

    private long getEpoch() {
      return launch == null ? GroupView.UNKNOWN_EPOCH : launch.getEpoch();
    }

    PartLaunch getLaunch() {
      return Objects.requireNonNull(launch);
    }
  }

  /** The id of the launch. A zone move can change the parts, and so the id that commits. */
  final BranchId id;

  /**
   * The parts under {@link #routingVersion}. Only the client's thread uses them after the launch.
   */
  List<Part> parts;

  int routingVersion;

  /** For each effect of the branch, the index of its part. */
  private byte[] partIndexes;

  private final List<Part> launchedParts;
  private final byte[] launchedPartIndexes;

  /** Whether a release or an expected version has a name or time that only older state can have. */
  boolean hasAmbiguousCondition;

  EncodedBranch(DecisionKey decision, List<Part> parts, byte[] partIndexes, int routingVersion) {
    this.partIndexes = partIndexes;
    this.parts = List.copyOf(parts);
    this.launchedParts = this.parts;
    this.launchedPartIndexes = partIndexes;
    this.routingVersion = routingVersion;
    ByteString branchId = Digests.computeBranchId(decision, createCandidate(parts));
    this.id = new BranchId(branchId);
    parts.forEach(part -> part.branchId = branchId);
    for (byte partIndex : partIndexes) {
      parts.get(partIndex).effectCount++;
    }
  }

  /** Throws {@link IllegalArgumentException} if a part is too large. */
  static EncodedBranch splitEffects(DecisionKey decision, List<Effect> effects, ShardMap shardMap) {
    SortedMap<Integer, List<Effect>> effectsByGroup = new TreeMap<>();
    int[] groups =
        effects.stream().mapToInt(effect -> shardMap.getGroup(effect.resource())).toArray();
    for (int index = 0; index < groups.length; index++) {
      effectsByGroup
          .computeIfAbsent(groups[index], group -> new ArrayList<>())
          .add(effects.get(index));
    }
    List<Part> parts = new ArrayList<>();
    effectsByGroup.forEach((group, part) -> parts.add(new Part(group, PartCodec.encodePart(part))));
    byte[] partIndexes = new byte[groups.length];
    for (int index = 0; index < groups.length; index++) {
      partIndexes[index] = (byte) effectsByGroup.headMap(groups[index]).size();
    }
    return new EncodedBranch(decision, parts, partIndexes, shardMap.getVersion());
  }

  void checkSpan(int homeGroup) {
    int groupCount = parts.size() + (findPart(homeGroup) == null ? 1 : 0);
    if (groupCount > Limits.MAX_GROUPS_PER_ATTEMPT) {
      throw createSpanException(groupCount);
    }
  }

  static IllegalArgumentException createSpanException(int groupCount) {
    return new IllegalArgumentException(
        "the branch and its home span %d groups; the limit is %d"
            .formatted(groupCount, Limits.MAX_GROUPS_PER_ATTEMPT));
  }

  /** Returns whether {@code shardMap} routes each effect to the group of its part. */
  boolean isRoutedBy(ShardMap shardMap) {
    if (routingVersion == shardMap.getVersion()) {
      return true;
    }
    int index = 0;
    for (Effect effect : getEffects()) {
      if (shardMap.getGroup(effect.resource()) != parts.get(partIndexes[index++]).group) {
        return false;
      }
    }
    return true;
  }

  /** Takes the parts of {@code routed}, which has the same effects. */
  void replaceParts(EncodedBranch routed) {
    parts = routed.parts;
    partIndexes = routed.partIndexes;
  }

  /** Returns the id of the current parts. */
  ByteString getRoutedId() {
    return parts.get(0).branchId;
  }

  /**
   * Returns whether the effects have {@code branchId} in {@code decision}, under any version of
   * {@code shardMap}. Any thread may call this.
   */
  boolean hasId(BranchId branchId, DecisionKey decision, ShardMap shardMap) {
    if (Digests.computeBranchId(decision, createCandidate(launchedParts))
        .equals(branchId.bytes())) {
      return true;
    }
    if (shardMap.moves().isEmpty()) {
      return false;
    }
    List<Effect> effects = List.copyOf(getEffects());
    for (ShardMap version : shardMap.listRoutings()) {
      try {
        if (splitEffects(decision, effects, version).id.equals(branchId)) {
          return true;
        }
      } catch (IllegalArgumentException oversized) {
        // The branch cannot have committed under that version.
      }
    }
    return false;
  }

  static Candidate createCandidate(List<Part> parts) {
    Candidate.Builder candidate = Candidate.newBuilder();
    for (Part part : parts) {
      candidate.addParts(
          PartReference.newBuilder()
              .setGroup(part.group)
              .setDigest(Digests.computeDigest(Digests.Domain.PART, part.bytes)));
    }
    return candidate.build();
  }

  @Nullable Part findPart(int group) {
    for (Part part : parts) {
      if (part.group == group) {
        return part;
      }
    }
    return null;
  }

  /** Returns a launch that 5 replicas have not acknowledged in the current epoch, or null. */
  @Nullable PartLaunch findUnacknowledgedLaunch() {
    for (Part part : parts) {
      if (!part.getLaunch().isAcknowledged()) {
        return part.launch;
      }
    }
    return null;
  }

  int countRivalHolds() {
    long count = 0;
    for (Part part : parts) {
      count += part.rivalHoldCount;
    }
    return (int) Math.min(count, Integer.MAX_VALUE);
  }

  /** Locates a failure in the branch. It is empty if the branch has no such effect. */
  Optional<Infeasibility> locateFailure(int group, EffectFailure failure) {
    int remaining = failure.getEffectIndex();
    for (int index = 0; index < partIndexes.length && remaining >= 0; index++) {
      if (parts.get(partIndexes[index]).group == group && remaining-- == 0) {
        return Optional.of(createInfeasibility(index, failure));
      }
    }
    return Optional.empty();
  }

  private Infeasibility createInfeasibility(int effectIndex, EffectFailure failure) {
    LeaseRecord lease = failure.getConflictingLease();
    BlockedWindow window = failure.getBlockedWindow();
    return new Infeasibility(
        id,
        effectIndex,
        getEffects().get(effectIndex),
        failure.getReason(),
        failure.hasConflictingLease()
            ? Optional.of(
                new ResourceState.Lease(lease.getStart(), lease.getEnd(), lease.getHolder()))
            : Optional.empty(),
        window.getStart() < window.getEnd()
            ? Optional.of(new TimeWindow(window.getStart(), window.getEnd()))
            : Optional.empty());
  }

  EffectList getEffects() {
    byte[][] encodings = new byte[launchedParts.size()][];
    Arrays.setAll(encodings, index -> launchedParts.get(index).bytes);
    return new EffectList(encodings, launchedPartIndexes);
  }

  Speculation createSpeculation() {
    Optional<Infeasibility> first = Optional.empty();
    boolean isDetermined = true;
    for (Part part : parts) {
      if (!part.hasHint) {
        isDetermined = false;
      } else if (part.hintedFailure != null) {
        Optional<Infeasibility> failure = locateFailure(part.group, part.hintedFailure);
        if (failure.isPresent()
            && (first.isEmpty() || failure.get().effectIndex() < first.get().effectIndex())) {
          first = failure;
        }
      }
    }
    Speculation.Feasibility feasibility =
        first.isPresent()
            ? Speculation.Feasibility.INFEASIBLE
            : isDetermined
                ? Speculation.Feasibility.FEASIBLE
                : Speculation.Feasibility.UNDETERMINED;
    return new Speculation(id, collectEpochs(), feasibility, first, countRivalHolds());
  }

  private Map<Integer, Long> collectEpochs() {
    if (parts.size() == 1 && parts.get(0).getEpoch() != GroupView.UNKNOWN_EPOCH) {
      return Map.of(parts.get(0).group, parts.get(0).getEpoch());
    }
    Map<Integer, Long> epochs = new TreeMap<>();
    for (Part part : parts) {
      if (part.getEpoch() != GroupView.UNKNOWN_EPOCH) {
        epochs.put(part.group, part.getEpoch());
      }
    }
    return Collections.unmodifiableMap(epochs);
  }
}
