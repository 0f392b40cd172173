package dev.fenceline.engine.admission;

import dev.fenceline.engine.access.BlockBudget;
import dev.fenceline.engine.reservation.Reservations;
import dev.fenceline.engine.resource.BalanceRange;
import dev.fenceline.engine.resource.Claim;
import dev.fenceline.engine.resource.Contention;
import dev.fenceline.engine.resource.Feasibility;
import dev.fenceline.engine.resource.Footprint;
import dev.fenceline.engine.resource.Holds;
import dev.fenceline.engine.resource.ReservedDecision;
import dev.fenceline.engine.resource.ResolvedEffect;
import dev.fenceline.engine.resource.ResolvedPart;
import dev.fenceline.engine.rules.ExecutionRules;
import dev.fenceline.engine.rules.GroupClock;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.CandidateVote;
import dev.fenceline.protocol.wire.EffectFailure;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a part may be reserved or committed. It is admitted if it and every reservation
 * on its resources stay feasible under every outcome and order of those reservations. Queued
 * commits need no check, because whatever is admitted now gets a higher timestamp than theirs.
 */
public final class Admission {
  private static final CandidateVote ADMITTED =
      CandidateVote.newBuilder().setStatus(CandidateStatus.RESERVED).build();
  public static final CandidateVote BLOCKED =
      CandidateVote.newBuilder().setStatus(CandidateStatus.BLOCKED).build();

  /** An older reservation is in doubt. No leader change and no retry under load takes this long. */
  public static final long IN_DOUBT_AGE_MS = 10_000;

  private final int group;
  private final ExecutionRules rules;
  private final GroupClock clock;
  private final boolean isExclusive;
  private final Reservations reservations;
  private final Claims claims;
  private final BlockBudget budget;

  public Admission(
      ClusterConfig config,
      int group,
      ExecutionRules rules,
      GroupClock clock,
      Reservations reservations,
      Claims claims,
      BlockBudget budget) {
    this.budget = budget;
    this.group = group;
    this.rules = rules;
    this.clock = clock;
    this.isExclusive = config.getSetting(Setting.EXCLUSIVE_RESERVATIONS) != 0;
    this.reservations = reservations;
    this.claims = claims;
  }

  /** Returns {@code RESERVED} if the part is admitted. Reserves nothing itself. */
  public CandidateVote assessPart(ResolvedPart part, RowKey decisionId, int coordinator, long age) {
    ReservedDecision own = reservations.findDecision(decisionId);
    Feasibility.Failure failure = claims.findObservedFailure(part, decisionId, coordinator);
    if (failure == null) {
      failure = Feasibility.findFailure(part);
      if (failure == null) {
        return isBlocked(part, decisionId, own, age) ? BLOCKED : ADMITTED;
      }
      if (part.touchesReservedResource()) {
        failure = Feasibility.findCertainFailure(part, own);
        if (failure != null && rules.reportsDependenceOnReservations()) {
          failure = Feasibility.determineCause(part, failure, own);
        }
      }
    }
    return failure == null ? BLOCKED : createInfeasibleVote(part, failure, own);
  }

  public CandidateVote createInfeasibleVote(
      ResolvedPart part, Feasibility.Failure failure, @Nullable ReservedDecision own) {
    EffectFailure message = failure.toMessage(group);
    return CandidateVote.newBuilder()
        .setStatus(CandidateStatus.INFEASIBLE)
        .setFailure(
            rules.namesConflicts()
                ? Conflicts.addConflict(
                    message, Feasibility.findEffect(part, failure.effectIndex()), own)
                : message)
        .build();
  }

  /** Returns whether a reservation in doubt is among the causes of a blocked part. */
  public boolean isBlockedInDoubt(ResolvedPart part, RowKey decisionId) {
    long maxReservedAtMs = clock.getNowMs() - IN_DOUBT_AGE_MS;
    if (!rules.detectsReservationsInDoubt() || !reservations.hasAttemptUpTo(maxReservedAtMs)) {
      return false;
    }
    ReservedDecision own = reservations.findDecision(decisionId);
    for (ResolvedEffect effect : part.effects) {
      Contention contention = effect.resource.contention;
      if (contention == null || !effect.isChainStart()) {
        continue;
      }
      Footprint footprint = new Footprint(effect);
      BalanceRange balances =
          footprint.hasLedgerLine
              ? contention.holds.computeBalances(effect.resource.balance, own)
              : null;
      boolean needsReservation = !Feasibility.isChainFeasible(effect);
      boolean lacksFunds =
          balances != null && !footprint.acceptsBalances(balances.low, balances.high);
      Predicate<Footprint> isCause =
          held -> {
            budget.addCost(BlockBudget.STEP_COST);
            return needsReservation
                || (lacksFunds && held.hasLedgerLine)
                || isConflict(footprint, held, balances);
          };
      if (contention.holds.hasOldRival(maxReservedAtMs, own, isCause)) {
        return true;
      }
    }
    return false;
  }

  private boolean isBlocked(
      ResolvedPart part, RowKey decisionId, @Nullable ReservedDecision own, long age) {
    for (ResolvedEffect effect : part.effects) {
      Contention contention = effect.resource.contention;
      if (contention == null || !effect.isChainStart()) {
        continue;
      }
      Footprint footprint = new Footprint(effect);
      Holds holds = contention.holds;
      BalanceRange balances =
          footprint.hasLedgerLine ? holds.computeBalances(effect.resource.balance, own) : null;
      if ((balances != null && !footprint.acceptsBalances(balances.low, balances.high))
          || ((isExclusive || holds.mayConflict(footprint, balances))
              && holds.hasRival(
                  footprint, own, rival -> isConflict(footprint, rival.getUnion(), balances)))
          || conflictsWithClaims(footprint, contention, balances, decisionId, age)) {
        return true;
      }
    }
    return false;
  }

  private boolean isConflict(Footprint footprint, Footprint held, @Nullable BalanceRange balances) {
    // The hold may run after the part and after any hold of a third decision.
    return isExclusive
        || footprint.conflictsWith(held)
        || (balances != null
            && !held.acceptsBalances(
                balances.low + held.debit - footprint.debit,
                balances.high - held.credit + footprint.credit));
  }

  private boolean conflictsWithClaims(
      Footprint footprint,
      Contention contention,
      @Nullable BalanceRange balances,
      RowKey decisionId,
      long age) {
    for (Claim.Entry entry : contention.claims) {
      Claim claim = entry.claim;
      budget.addCost((long) entry.footprint.effectCount * BlockBudget.STEP_COST);
      if (!claims.isBlocking(claim) || !claim.isOlderThan(age, decisionId)) {
        continue;
      }
      ReservedDecision own = reservations.findDecision(claim.decisionId);
      BalanceRange unclaimed = own == null && claims.isKeepingFunds(claim) ? balances : null;
      if (wouldDelay(footprint, entry.footprint, unclaimed)
          || (unclaimed != null && wouldProlongDoubt(footprint, entry, unclaimed))) {
        budget.addCost((long) claim.part.effects.size() * BlockBudget.EFFECT_COST);
        if (Feasibility.findCertainFailure(claim.part, own) == null) {
          return true;
        }
        // A rival of the claim has committed, so the claim protects nothing.
        claims.invalidateClaim(claim.decisionId);
      } else if (unclaimed != null) {
        // Older debits add up, so funds go out in order of age. wouldDelay has ruled out an
        // overflow.
        unclaimed.low -= entry.footprint.debit;
      }
    }
    return false;
  }

  /**
   * Returns whether {@code footprint} is a credit that must wait for a claimed debit which the
   * reserved credits cannot cover. While new credits keep arriving, no version has a balance low
   * enough to answer that debit. See journal/hot-resources.md.
   */
  private boolean wouldProlongDoubt(Footprint footprint, Claim.Entry entry, BalanceRange balances) {
    // The sum is between low and high, so wrapping arithmetic is exact.
    long coveredBalance = balances.low + (balances.high - footprint.chain.resource.balance);
    return footprint.credit != 0
        && entry.footprint.debit != 0
        && coveredBalance < entry.footprint.minimumBalance
        && claims.isDelayingCredits(entry.claim);
  }

  /** Returns whether admitting {@code footprint} can block the claimed part or make it fail. */
  private boolean wouldDelay(
      Footprint footprint, Footprint claimed, @Nullable BalanceRange balances) {
    if (isExclusive || footprint.conflictsWith(claimed)) {
      return true;
    }
    return balances != null
        && claimed.hasLedgerLine
        && ((footprint.debit != 0 && balances.low - footprint.debit < claimed.minimumBalance)
            || (footprint.credit != 0 && balances.high + footprint.credit > claimed.maximumBalance)
            || Long.compareUnsigned(claimed.debit, balances.low - footprint.minimumBalance) > 0
            || Long.compareUnsigned(claimed.credit, footprint.maximumBalance - balances.high) > 0);
  }
}
