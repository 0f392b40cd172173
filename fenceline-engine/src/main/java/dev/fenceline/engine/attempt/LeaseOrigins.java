package dev.fenceline.engine.attempt;

import dev.fenceline.engine.calendar.Calendar;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.group.MissingParts;
import dev.fenceline.engine.resource.BlockedWindows;
import dev.fenceline.engine.resource.Commit;
import dev.fenceline.engine.resource.Contention;
import dev.fenceline.engine.resource.Feasibility;
import dev.fenceline.engine.resource.ReservedDecision;
import dev.fenceline.engine.resource.ResolvedEffect;
import dev.fenceline.engine.resource.ResolvedPart;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.wire.CandidateVote;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.FailureReason;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.StoredWindow;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tells apart leases with equal starts and holders. A lease's origin is the timestamp of the commit
 * that acquired it, or 0 under rules version 1. A compensation releases only leases with the
 * origins that it names, and restores leases with their former origins. See
 * journal/compensation.md. A lease that its own decision's compensation has voided is never
 * restored.
 */
final class LeaseOrigins {
  private LeaseOrigins() {}

  /**
   * Returns an {@code INFEASIBLE} vote if a compensation would release another lease than it names,
   * restore a voided one or void one that exists. Once it is reserved, admission blocks every other
   * release of that lease.
   */
  static @Nullable CandidateVote findMismatch(
      GroupState state, ParsedAttempt attempt, ResolvedPart part) throws RefusalException {
    if (!attempt.isCompensation() || !state.rules.tracksLeaseOrigins()) {
      return null;
    }
    // A part that only expects versions reverses nothing, and just records the compensation.
    if (part.effects.stream().anyMatch(effect -> effect.operation != EffectCursor.EXPECT_VERSION)) {
      MissingParts.checkReversible(state, attempt.attempt().getDecision(), part);
    }
    List<Long> origins = listNamedOrigins(state, attempt);
    List<ResolvedEffect> effects = part.listLeaseEffects();
    if (origins.size() != effects.size()) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT,
          ReasonCode.LEASE_ORIGIN_COUNT_MISMATCH,
          origins.size(),
          effects.size());
    }
    ReservedDecision own = state.reservations.findDecision(DecisionIds.createDecisionId(attempt));
    for (int index = 0; index < effects.size(); index++) {
      ResolvedEffect effect = effects.get(index);
      FailureReason reason = checkOrigin(state, effect, origins.get(index), own);
      if (reason != null) {
        return state.admission.createInfeasibleVote(
            part, new Feasibility.Failure(effect.index, reason), own);
      }
    }
    return null;
  }

  private static @Nullable FailureReason checkOrigin(
      GroupState state, ResolvedEffect effect, long origin, @Nullable ReservedDecision own) {
    Contention contention = effect.resource.contention;
    return switch (effect.operation) {
      case EffectCursor.RELEASE_LEASE ->
          isHeld(effect, origin) || isAcquireReserved(effect, own)
              ? null
              : FailureReason.LEASE_NOT_HELD;
      case EffectCursor.UNBLOCK_RESOURCE ->
          isBlocked(effect, origin)
                  || (contention != null && contention.holds.changesBlockedWindows(own))
              ? null
              : FailureReason.NOT_BLOCKED;
      case EffectCursor.VOID_WINDOW ->
          // Admission blocks it beside any writer, whose reservation may remove the window.
          isWindowKept(effect, origin)
                  && (contention == null || contention.holds.countWriters(own) == 0)
              ? FailureReason.WINDOW_STILL_HELD
              : null;
      default ->
          state.resources.isVoided(effect.resource, origin)
              ? FailureReason.ORIGIN_COMPENSATED
              : null;
    };
  }

  /** Sets the origins of the leases that {@code commit} is about to acquire. None is 0. */
  static void assignOrigins(GroupState state, ParsedAttempt attempt, Commit commit) {
    if (!state.rules.tracksLeaseOrigins()) {
      return;
    }
    commit.hasLeaseOrigins = true;
    if (attempt.isCompensation()) {
      commit.part.restoreLeaseOrigins(listNamedOrigins(state, attempt).iterator());
    }
    for (ResolvedEffect effect : commit.part.effects) {
      if (effect.leaseOrigin == 0) {
        effect.leaseOrigin = commit.timestamp;
      }
    }
  }

  private static List<Long> listNamedOrigins(GroupState state, ParsedAttempt attempt) {
    return Objects.requireNonNull(attempt.findFence(state.group)).getLeaseOriginsList();
  }

  /**
   * Another decision's reservation may restore the named lease, and may already have committed at
   * its home. Admission then blocks {@code release}: either its lease is absent, or that
   * reservation releases it too.
   */
  private static boolean isAcquireReserved(ResolvedEffect release, @Nullable ReservedDecision own) {
    Contention contention = release.resource.contention;
    return contention != null && contention.holds.acquiresLease(release, own);
  }

  /**
   * Returns whether a lease or a blocked window with {@code origin} outlasts the earlier effects.
   */
  private static boolean isWindowKept(ResolvedEffect effect, long origin) {
    Calendar calendar = effect.resource.calendar;
    return (calendar != null
            && calendar.seekLease(effect.first)
            && calendar.getStart() == effect.first
            && calendar.getOrigin() == origin
            && calendar.getEnd() == effect.second
            && Feasibility.findEarlierChange(effect) == null)
        || (isBlocked(effect, origin)
            && BlockedWindows.findBefore(effect).findWindow(effect) != null);
  }

  private static boolean isBlocked(ResolvedEffect effect, long origin) {
    StoredWindow window = effect.resource.blockedWindows.findWindow(effect);
    return window != null && window.getOrigin() == origin;
  }

  private static boolean isHeld(ResolvedEffect release, long origin) {
    Calendar calendar = release.resource.calendar;
    return calendar != null
        && release.seekReleasedLease(calendar)
        && calendar.getOrigin() == origin;
  }
}
