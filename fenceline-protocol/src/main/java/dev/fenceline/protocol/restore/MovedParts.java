package dev.fenceline.protocol.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.MovedEffects;
import dev.fenceline.protocol.wire.WinnerPart;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Names a commit in a moving zone, with what its compensation needs if its source loses it. */
public final class MovedParts {
  /** One write of an {@link Applied} result. An origin is absent under rules version 1. */
  private record Write(
      Effect effect, long version, @Nullable Long releasedEnd, @Nullable Long originOffset) {}

  private MovedParts() {}

  /** {@code applied} is a result of the source of {@code move}. */
  public static WinnerPart.Builder createName(ZoneMove move, Applied applied) {
    List<Write> writes = listWrites(applied);
    MovedEffects.Builder moved =
        MovedEffects.newBuilder()
            .setLastLeaseEnd(writes.stream().mapToLong(MovedParts::getLeaseEnd).max().orElse(0));
    Map<Boolean, List<Write>> zoneWrites =
        writes.stream()
            .filter(write -> move.matchesName(write.effect().resource()))
            .collect(Collectors.partitioningBy(write -> write.version() != 0));
    // A compensation is never reversed.
    if (!applied.getDecision().getIsCompensation()) {
      moved
          .setApplied(encodeWrites(zoneWrites.getOrDefault(true, List.of())))
          .addAllOtherResources(listResources(zoneWrites.getOrDefault(false, List.of())));
    }
    return Restores.describePart(move.source(), applied).toBuilder().setMoved(moved);
  }

  /**
   * Returns the effects that {@code names} of one commit have moved, as one result. It is absent if
   * they have none, or lack those of a resource.
   */
  public static Optional<Applied> mergeEffects(Collection<WinnerPart> names) {
    List<Write> merged = new ArrayList<>();
    Set<String> resources = new HashSet<>();
    Applied.Builder header = Applied.newBuilder();
    for (WinnerPart name : names) {
      List<Write> writes = listWrites(name.getMoved().getApplied());
      writes.stream()
          .filter(write -> !resources.contains(write.effect().resource()))
          .forEach(merged::add);
      resources.addAll(listResources(writes));
      header
          .setDecision(name.getDecision())
          .setBranchId(name.getBranchId())
          .setCommitTimestamp(name.getCommitTimestamp());
    }
    boolean isComplete =
        names.stream()
            .allMatch(name -> resources.containsAll(name.getMoved().getOtherResourcesList()));
    return isComplete && !merged.isEmpty()
        ? Optional.of(header.mergeFrom(encodeWrites(merged)).build())
        : Optional.empty();
  }

  /** Returns false if only the commit's home is in the zone. */
  public static boolean mayHaveMovedWrite(WinnerPart name) {
    return name.getDecision().getIsCompensation()
        || !name.getMoved().getApplied().getPart().isEmpty()
        || name.getMoved().getOtherResourcesCount() > 0;
  }

  private static List<String> listResources(List<Write> writes) {
    return writes.stream().map(write -> write.effect().resource()).distinct().toList();
  }

  private static long getLeaseEnd(Write write) {
    if (write.effect() instanceof Effect.AcquireLease lease) {
      return lease.end();
    }
    return write.effect() instanceof Effect.WindowEffect window
        ? window.end()
        : Objects.requireNonNullElse(write.releasedEnd(), 0L);
  }

  private static List<Write> listWrites(Applied applied) {
    List<Write> writes = new ArrayList<>();
    if (applied.getPart().isEmpty()) {
      return writes;
    }
    Iterator<Long> versions = applied.getVersionsList().iterator();
    Iterator<Long> releasedEnds = applied.getReleasedLeaseEndsList().iterator();
    Iterator<Long> offsets = applied.getLeaseOriginOffsetsList().iterator();
    for (Effect effect : PartCodec.decodePart(applied.getPart().toByteArray())) {
      long version = versions.next();
      boolean isRelease = effect instanceof Effect.ReleaseLease;
      boolean hasOrigin =
          isRelease
              || effect instanceof Effect.AcquireLease
              || effect instanceof Effect.WindowEffect;
      if (!(effect instanceof Effect.ExpectVersion)) {
        writes.add(
            new Write(
                effect,
                version,
                isRelease && version != 0 ? releasedEnds.next() : null,
                hasOrigin && offsets.hasNext() ? offsets.next() : null));
      }
    }
    return writes;
  }

  private static Applied encodeWrites(List<Write> writes) {
    if (writes.isEmpty()) {
      return Applied.getDefaultInstance();
    }
    byte[] part =
        PartCodec.encodeSubset(
            writes.stream().map(Write::effect).toList(), Limits.MAX_EFFECTS_PER_BRANCH);
    return Applied.newBuilder()
        .setPart(ByteString.copyFrom(part))
        .addAllVersions(writes.stream().map(Write::version).toList())
        .addAllReleasedLeaseEnds(
            writes.stream().map(Write::releasedEnd).filter(Objects::nonNull).toList())
        .addAllLeaseOriginOffsets(
            writes.stream().map(Write::originOffset).filter(Objects::nonNull).toList())
        .build();
  }
}
