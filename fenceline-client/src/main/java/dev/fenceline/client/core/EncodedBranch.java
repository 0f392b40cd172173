package dev.fenceline.client.core;

import com.google.protobuf.ByteString;
import dev.fenceline.client.BranchId;
import dev.fenceline.client.Infeasibility;
import dev.fenceline.client.Speculation;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.EffectFailure;
import dev.fenceline.protocol.wire.PartHint;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A validated branch, split into its parts in ascending group order. */
final class EncodedBranch {
  /** A branch's effects in one group. Only the client's thread uses the mutable fields. */
  static final class Part {
    final int group;
    final ByteString bytes;

    /** For each effect of the part, its index in the branch. */
    final int[] effectIndexes;

    ByteString branchId = ByteString.EMPTY;
    @Nullable PartLaunch launch;

    /** The hint that 3 replicas agreed on, or null. */
    @Nullable PartHint hint;

    int rivalHoldCount;

    Part(int group, ByteString bytes, int[] effectIndexes) {
      this.group = group;
      this.bytes = bytes;
      this.effectIndexes = effectIndexes;
    }

    PartLaunch getLaunch() {
      return Objects.requireNonNull(launch);
    }
  }

  final BranchId id;
  final Candidate candidate;
  final List<Part> parts;

  EncodedBranch(BranchId id, Candidate candidate, List<Part> parts) {
    this.id = id;
    this.candidate = candidate;
    this.parts = parts;
    parts.forEach(part -> part.branchId = id.bytes());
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

  boolean isHintedInfeasible() {
    for (Part part : parts) {
      if (part.hint != null && part.hint.hasFailure()) {
        return true;
      }
    }
    return false;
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
    Part part = findPart(group);
    int index = failure.getEffectIndex();
    if (part == null || index < 0 || index >= part.effectIndexes.length) {
      return Optional.empty();
    }
    EffectCursor cursor = new EffectCursor(part.bytes.toByteArray());
    for (int position = 0; position <= index; position++) {
      cursor.advance();
    }
    return Optional.of(
        new Infeasibility(
            id, part.effectIndexes[index], PartCodec.decodeEffect(cursor), failure.getReason()));
  }

  Speculation createSpeculation() {
    Map<Integer, Long> epochs = new TreeMap<>();
    Optional<Infeasibility> first = Optional.empty();
    boolean isDetermined = true;
    for (Part part : parts) {
      long epoch = part.launch == null ? GroupLink.UNKNOWN_EPOCH : part.launch.getEpoch();
      if (epoch != GroupLink.UNKNOWN_EPOCH) {
        epochs.put(part.group, epoch);
      }
      if (part.hint == null) {
        isDetermined = false;
      } else if (part.hint.hasFailure()) {
        Optional<Infeasibility> failure = locateFailure(part.group, part.hint.getFailure());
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
    return new Speculation(
        id, Collections.unmodifiableMap(epochs), feasibility, first, countRivalHolds());
  }
}
