package dev.fenceline.engine.resource;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One decision's holds on one resource. At most one commits, so they count once against others. */
public final class Escrow {
  final ReservedDecision decision;
  @Nullable Hold newestHold;

  /** The union of the holds' footprints; null from a change until {@link Holds} next needs it. */
  @Nullable Footprint union;

  /** The next escrow of the resource without a union. */
  @Nullable Escrow nextStale;

  Escrow(ReservedDecision decision) {
    this.decision = decision;
  }

  public Footprint getUnion() {
    return Objects.requireNonNull(union);
  }

  boolean isRivalOf(@Nullable ReservedDecision own) {
    return !decision.equals(own);
  }

  void addHold(Hold hold) {
    hold.sibling = newestHold;
    newestHold = hold;
  }

  void removeHold(Hold removed) {
    if (removed.equals(newestHold)) {
      newestHold = removed.sibling;
      return;
    }
    Hold newer = Objects.requireNonNull(newestHold);
    while (!removed.equals(newer.sibling)) {
      newer = Objects.requireNonNull(newer.sibling);
    }
    newer.sibling = removed.sibling;
  }

  List<Footprint> listFootprints() {
    List<Footprint> footprints = new ArrayList<>();
    for (Hold hold = newestHold; hold != null; hold = hold.sibling) {
      footprints.add(hold.footprint);
    }
    return footprints;
  }

  /** Returns whether a hold acquires the lease that {@code release} names. */
  boolean acquiresLease(ResolvedEffect release) {
    return listFootprints().stream().anyMatch(footprint -> footprint.acquiresLease(release));
  }
}
