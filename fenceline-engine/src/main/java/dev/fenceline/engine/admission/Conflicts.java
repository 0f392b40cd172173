package dev.fenceline.engine.admission;

import dev.fenceline.engine.calendar.Calendar;
import dev.fenceline.engine.resource.BlockedWindows;
import dev.fenceline.engine.resource.Contention;
import dev.fenceline.engine.resource.Feasibility;
import dev.fenceline.engine.resource.ReservedDecision;
import dev.fenceline.engine.resource.ResolvedEffect;
import dev.fenceline.engine.table.VisibleState;
import dev.fenceline.protocol.wire.BlockedWindow;
import dev.fenceline.protocol.wire.EffectFailure;
import dev.fenceline.protocol.wire.FailureReason;
import dev.fenceline.protocol.wire.LeaseRecord;
import org.jspecify.annotations.Nullable;

/** Finds what makes an effect fail. It names only committed state, or the part's own effects. */
final class Conflicts {
  private Conflicts() {}

  /** {@code effect} is the one that {@code failure} names. */
  static EffectFailure addConflict(
      EffectFailure failure, ResolvedEffect effect, @Nullable ReservedDecision own) {
    if (failure.getReason() == FailureReason.RESOURCE_BLOCKED) {
      BlockedWindow window = BlockedWindows.findBefore(effect).findOverlap(effect);
      return window == null ? failure : failure.toBuilder().setBlockedWindow(window).build();
    }
    LeaseRecord lease =
        switch (failure.getReason()) {
          case LEASE_OVERLAP -> findOverlappingLease(effect, own);
          case LEASE_NOT_HELD -> findLeaseAtStart(effect);
          default -> null;
        };
    return lease == null ? failure : failure.toBuilder().setConflictingLease(lease).build();
  }

  private static @Nullable LeaseRecord findOverlappingLease(
      ResolvedEffect acquire, @Nullable ReservedDecision own) {
    ResolvedEffect earlier = Feasibility.findOverlappingAcquire(acquire);
    if (earlier != null) {
      return describeAcquire(earlier);
    }
    Calendar calendar = acquire.resource.calendar;
    Contention contention = acquire.resource.contention;
    return calendar != null
            && Feasibility.seekOverlappingLease(
                acquire, contention == null ? null : contention.holds, own)
        ? describeCursor(calendar)
        : null;
  }

  private static @Nullable LeaseRecord findLeaseAtStart(ResolvedEffect release) {
    ResolvedEffect earlier = Feasibility.findEarlierChange(release);
    if (earlier != null) {
      return earlier.isAcquire() ? describeAcquire(earlier) : null;
    }
    Calendar calendar = release.resource.calendar;
    return calendar != null
            && calendar.seekLease(release.first)
            && calendar.getStart() == release.first
        ? describeCursor(calendar)
        : null;
  }

  private static LeaseRecord describeAcquire(ResolvedEffect acquire) {
    return VisibleState.createLease(acquire.first, acquire.second, acquire.getText());
  }

  private static LeaseRecord describeCursor(Calendar calendar) {
    return VisibleState.createLease(calendar.getStart(), calendar.getEnd(), calendar.getHolder());
  }
}
