package dev.fenceline.engine.resource;

import dev.fenceline.engine.calendar.Calendar;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.wire.EffectFailure;
import dev.fenceline.protocol.wire.FailureReason;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a part against committed state without changing it. */
public final class Feasibility {
  /** The first effect of a part that fails. */
  public record Failure(int effectIndex, FailureReason reason) {
    public EffectFailure toMessage(int group) {
      return EffectFailure.newBuilder()
          .setGroup(group)
          .setEffectIndex(effectIndex)
          .setReason(reason)
          .build();
    }
  }

  private Feasibility() {}

  /** Returns the first effect that fails if no reservation commits. */
  public static @Nullable Failure findFailure(ResolvedPart part) {
    return findFirstFailure(part, false, null);
  }

  /** Returns whether the effects on one resource succeed if no reservation commits. */
  public static boolean isChainFeasible(ResolvedEffect chain) {
    return checkChain(chain, null, null) == null;
  }

  /** Returns the first effect that fails under every outcome of other decisions' reservations. */
  public static @Nullable Failure findCertainFailure(
      ResolvedPart part, @Nullable ReservedDecision own) {
    return findFirstFailure(part, true, own);
  }

  /**
   * Returns the failure to report for a result of {@link #findCertainFailure}. That effect may fail
   * only after earlier ones which a reservation can make succeed or fail. The cause is then
   * unknown.
   */
  public static Failure determineCause(
      ResolvedPart part, Failure certain, @Nullable ReservedDecision own) {
    ResolvedEffect failed = findEffect(part, certain.effectIndex());
    Resource resource = failed.resource;
    if (resource.contention == null) {
      return certain;
    }
    ResolvedEffect chain = failed;
    boolean followsLeaseEffect = false;
    while (chain.previous != null) {
      chain = chain.previous;
      followsLeaseEffect |= chain.isLeaseEffect();
    }
    BalanceRange balances = resource.contention.holds.computeBalances(resource.balance, own);
    int firstIndex =
        Stream.of(
                checkChain(chain, null, null),
                findLedgerFailure(chain, balances.low),
                findLedgerFailure(chain, balances.high))
            .filter(Objects::nonNull)
            .mapToInt(Failure::effectIndex)
            .reduce(failed.index, Math::min);
    boolean failsAlone =
        failed.operation == EffectCursor.POST_LEDGER_LINE
            ? balances.postLine(failed.first, failed.second) != null
            : failed.operation == EffectCursor.EXPECT_VERSION || !followsLeaseEffect;
    return failsAlone || firstIndex == failed.index
        ? certain
        : new Failure(firstIndex, FailureReason.DEPENDS_ON_RESERVATIONS);
  }

  public static ResolvedEffect findEffect(ResolvedPart part, int effectIndex) {
    for (ResolvedEffect effect : part.effects) {
      if (effect.index == effectIndex) {
        return effect;
      }
    }
    throw new IllegalArgumentException("the part has no effect with index=" + effectIndex);
  }

  /**
   * Returns the first ledger line of a chain that fails if the chain starts from {@code balance}.
   */
  static @Nullable Failure findLedgerFailure(ResolvedEffect chain, long balance) {
    BalanceRange balances = new BalanceRange(balance, balance);
    for (ResolvedEffect effect = chain; effect != null; effect = effect.next) {
      FailureReason reason =
          effect.operation == EffectCursor.POST_LEDGER_LINE
              ? balances.postLine(effect.first, effect.second)
              : null;
      if (reason != null) {
        return new Failure(effect.index, reason);
      }
    }
    return null;
  }

  private static @Nullable Failure findFirstFailure(
      ResolvedPart part, boolean includesHolds, @Nullable ReservedDecision own) {
    Failure first = null;
    for (ResolvedEffect effect : part.effects) {
      if (first != null && first.effectIndex() < effect.index) {
        break;
      }
      if (effect.isChainStart() && !isKnownFeasible(effect)) {
        Contention contention = includesHolds ? effect.resource.contention : null;
        Failure failure = checkChain(effect, contention == null ? null : contention.holds, own);
        if (failure != null && (first == null || failure.effectIndex() < first.effectIndex())) {
          first = failure;
        }
      }
    }
    return first;
  }

  /** Returns true only if the chain is one effect, which succeeds on the committed state. */
  private static boolean isKnownFeasible(ResolvedEffect chain) {
    if (chain.next != null) {
      return false;
    }
    Resource resource = chain.resource;
    if (chain.isAcquire()) {
      return (resource.calendar == null || chain.isWindowKnownFree(resource.calendar))
          && resource.blockedWindows.windows().isEmpty();
    }
    return chain.operation == EffectCursor.POST_LEDGER_LINE
        && !BalanceRange.overflows(resource.balance, chain.first)
        && resource.balance + chain.first >= chain.second;
  }

  private static @Nullable Failure checkChain(
      ResolvedEffect chain, @Nullable Holds holds, @Nullable ReservedDecision own) {
    Resource resource = chain.resource;
    BalanceRange balances = null;
    BlockedWindows blocked = resource.blockedWindows;
    for (ResolvedEffect effect = chain; effect != null; effect = effect.next) {
      if (balances == null && effect.operation == EffectCursor.POST_LEDGER_LINE) {
        balances =
            holds == null
                ? new BalanceRange(resource.balance, resource.balance)
                : holds.computeBalances(resource.balance, own);
      }
      FailureReason windowFailure = checkBlockedWindows(effect, blocked);
      if (windowFailure != null && (holds == null || !holds.changesBlockedWindows(own))) {
        return new Failure(effect.index, windowFailure);
      }
      blocked = blocked.applyEffect(effect);
      FailureReason reason =
          switch (effect.operation) {
            case EffectCursor.ACQUIRE_LEASE ->
                canAcquire(effect, holds, own) ? null : FailureReason.LEASE_OVERLAP;
            case EffectCursor.RELEASE_LEASE ->
                canRelease(effect, holds, own) ? null : FailureReason.LEASE_NOT_HELD;
            case EffectCursor.POST_LEDGER_LINE ->
                Objects.requireNonNull(balances).postLine(effect.first, effect.second);
            case EffectCursor.EXPECT_VERSION ->
                canHaveVersion(effect, holds, own) ? null : FailureReason.VERSION_MISMATCH;
            default -> null;
          };
      if (reason != null) {
        return new Failure(effect.index, reason);
      }
    }
    return null;
  }

  private static @Nullable FailureReason checkBlockedWindows(
      ResolvedEffect effect, BlockedWindows blocked) {
    return switch (effect.operation) {
      case EffectCursor.ACQUIRE_LEASE ->
          blocked.findOverlap(effect) == null ? null : FailureReason.RESOURCE_BLOCKED;
      case EffectCursor.BLOCK_RESOURCE -> {
        if (blocked.findWindow(effect) != null) {
          yield FailureReason.ALREADY_BLOCKED;
        }
        yield blocked.windows().size() < Limits.MAX_BLOCKED_WINDOWS
            ? null
            : FailureReason.TOO_MANY_BLOCKED_WINDOWS;
      }
      case EffectCursor.UNBLOCK_RESOURCE ->
          blocked.findWindow(effect) == null ? FailureReason.NOT_BLOCKED : null;
      default -> null;
    };
  }

  private static boolean canAcquire(
      ResolvedEffect effect, @Nullable Holds holds, @Nullable ReservedDecision own) {
    return findOverlappingAcquire(effect) == null && !seekOverlappingLease(effect, holds, own);
  }

  /** Returns an earlier effect of the chain whose lease {@code effect} overlaps. */
  public static @Nullable ResolvedEffect findOverlappingAcquire(ResolvedEffect effect) {
    for (ResolvedEffect earlier = effect.previous; earlier != null; earlier = earlier.previous) {
      if (earlier.overlapsAcquire(effect) && earlier.releasedAtIndex > effect.index) {
        return earlier;
      }
    }
    return null;
  }

  /** Moves the calendar's cursor to an overlapping lease that nothing releases, if there is one. */
  public static boolean seekOverlappingLease(
      ResolvedEffect effect, @Nullable Holds holds, @Nullable ReservedDecision own) {
    Calendar calendar = effect.resource.calendar;
    if (calendar == null || effect.isWindowKnownFree(calendar)) {
      return false;
    }
    calendar.suggestPage(effect.pageIndex);
    long time = effect.first;
    while (calendar.seekLease(time) && calendar.getStart() < effect.second) {
      boolean isReleaseReserved =
          holds != null && holds.skipReleasedLeases(calendar, effect.second, own);
      if (!isReleaseReserved && !isReleasedBefore(effect, calendar.getStart())) {
        return true;
      }
      time = calendar.getEnd();
    }
    return false;
  }

  private static boolean canRelease(
      ResolvedEffect effect, @Nullable Holds holds, @Nullable ReservedDecision own) {
    ResolvedEffect earlier = findEarlierChange(effect);
    if (earlier != null) {
      boolean isHeld = earlier.acquiresLease(effect);
      if (isHeld) {
        earlier.releasedAtIndex = effect.index;
      }
      return isHeld;
    }
    Calendar calendar = effect.resource.calendar;
    return (calendar != null && effect.seekReleasedLease(calendar))
        || (holds != null && holds.acquiresLease(effect, own));
  }

  /** Returns the last effect before {@code release} that acquires or releases at its start. */
  public static @Nullable ResolvedEffect findEarlierChange(ResolvedEffect release) {
    for (ResolvedEffect earlier = release.previous; earlier != null; earlier = earlier.previous) {
      if ((earlier.isAcquire() || earlier.isRelease()) && earlier.first == release.first) {
        return earlier;
      }
    }
    return null;
  }

  private static boolean canHaveVersion(
      ResolvedEffect effect, @Nullable Holds holds, @Nullable ReservedDecision own) {
    long missingCount = effect.first - effect.resource.getCommittedVersion();
    if (missingCount <= 0 || holds == null) {
      return missingCount == 0;
    }
    return missingCount <= holds.countWriters(own);
  }

  private static boolean isReleasedBefore(ResolvedEffect effect, long start) {
    for (ResolvedEffect earlier = effect.previous; earlier != null; earlier = earlier.previous) {
      if (earlier.isRelease() && earlier.first == start) {
        return true;
      }
    }
    return false;
  }
}
