package dev.fenceline.client;

import dev.fenceline.protocol.InputRules;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.FailureReason;
import java.util.Optional;

/**
 * The effect that makes a branch infeasible.
 *
 * @param effectIndex the index in {@link Branch#effects}
 * @param reason {@code DEPENDS_ON_RESERVATIONS} if it is unknown whether this effect fails or a
 *     later one on its resource
 * @param conflictingLease the lease that an acquisition overlaps, or the one that has the start of
 *     a release but does not match it. A speculation has none.
 * @param blockedWindow the window that an acquisition overlaps. A speculation has none.
 */
public record Infeasibility(
    BranchId branchId,
    int effectIndex,
    Effect effect,
    FailureReason reason,
    Optional<ResourceState.Lease> conflictingLease,
    Optional<TimeWindow> blockedWindow) {

  public Infeasibility(BranchId branchId, int effectIndex, Effect effect, FailureReason reason) {
    this(branchId, effectIndex, effect, reason, Optional.empty(), Optional.empty());
  }

  /** Returns one sentence for a person. */
  public String formatMessage() {
    return "effect %d%s on %s fails with %s%s%s"
        .formatted(
            effectIndex,
            reason == FailureReason.DEPENDS_ON_RESERVATIONS ? " or a later one" : "",
            Names.quote(effect.resource()),
            reason,
            conflictingLease
                .map(Infeasibility::describeLease)
                .or(() -> blockedWindow.map(Infeasibility::describeWindow))
                .orElse(""),
            findWarning().map("; "::concat).orElse(""));
  }

  /** Returns a warning if a release finds no lease, and has an ambiguous name or time. */
  public Optional<String> findWarning() {
    return reason == FailureReason.LEASE_NOT_HELD
        ? InputRules.describeRelease(effect)
        : Optional.empty();
  }

  private static String describeWindow(TimeWindow window) {
    return "; the window with start=%d and end=%d is blocked"
        .formatted(window.start(), window.end());
  }

  private static String describeLease(ResourceState.Lease lease) {
    return "; holder=%s has the lease with start=%d and end=%d"
        .formatted(Names.quote(lease.holder()), lease.start(), lease.end());
  }
}
