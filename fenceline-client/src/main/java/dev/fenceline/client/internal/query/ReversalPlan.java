package dev.fenceline.client.internal.query;

import dev.fenceline.client.Infeasibility;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.FailureReason;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * The steps that the compensation of a remainder still tries. Its groups check the result, so a
 * stale plan fails instead of leaving a lease behind. See journal/replanning.md.
 */
final class ReversalPlan {
  private static final int MAX_RESTART_COUNT = 4;
  private static final int LEASES_PER_READ = 16;

  private final Queries queries;
  private final List<Reversal> reversals;
  private final Set<Reversal.Step> skippedSteps = ConcurrentHashMap.newKeySet();

  /** The skips of an earlier call, and the restorations of leases that can never return. */
  private final Set<Reversal.Step> reusableSkips = ConcurrentHashMap.newKeySet();

  private boolean hasReadResources;
  private int restartCount;

  ReversalPlan(Queries queries, List<Reversal> reversals, Set<Reversal.Step> earlierSkips) {
    skippedSteps.addAll(earlierSkips);
    reusableSkips.addAll(earlierSkips);
    this.queries = queries;
    this.reversals = reversals;
  }

  /** Returns the parts of the next attempt, in group order. */
  List<Reversal> listParts() {
    return reversals.stream()
        .map(reversal -> reversal.withoutSteps(skippedSteps))
        .filter(part -> !part.steps().isEmpty())
        .toList();
  }

  /** Returns the skips that a group checks again through their replacements, or that are final. */
  Set<Reversal.Step> collectReusableSkips() {
    return skippedSteps.stream()
        .filter(step -> step.replacement() != null || reusableSkips.contains(step))
        .collect(Collectors.toSet());
  }

  /** Takes the failure of {@link #listParts}, and returns whether another attempt can succeed. */
  CompletableFuture<Boolean> skipFailedStep(Infeasibility failure) {
    if (failure.reason() == FailureReason.WINDOW_STILL_HELD
        || failure.reason() == FailureReason.DEPENDS_ON_RESERVATIONS) {
      // A concurrent decision has restored a skipped lease, or hides which step fails.
      skippedSteps.clear();
      hasReadResources = false;
      return CompletableFuture.completedFuture(++restartCount <= MAX_RESTART_COUNT);
    }
    List<Reversal.Step> steps =
        listParts().stream().flatMap(part -> part.steps().stream()).toList();
    Reversal.Step failed = steps.get(failure.effectIndex());
    if (!failed.isSkippable()) {
      return CompletableFuture.completedFuture(false);
    }
    skippedSteps.add(failed);
    if (failure.reason() == FailureReason.ORIGIN_COMPENSATED) {
      reusableSkips.add(failed);
    }
    return hasReadResources ? CompletableFuture.completedFuture(true) : skipByReads(steps);
  }

  /** An attempt names one failure, so concurrent reads find most of the others in one round. */
  private CompletableFuture<Boolean> skipByReads(List<Reversal.Step> steps) {
    hasReadResources = true;
    Set<Effect> effects = new HashSet<>();
    steps.forEach(step -> effects.add(step.effect()));
    return CompletableFuture.allOf(
            steps.stream()
                .filter(step -> step.isSkippable() && !skippedSteps.contains(step))
                .map(step -> skipIfInfeasible(step, effects))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> true);
  }

  private CompletableFuture<Void> skipIfInfeasible(Reversal.Step step, Set<Effect> effects) {
    return queries
        .readResource(step.effect().resource(), getWindow(step), LEASES_PER_READ)
        .thenAccept(
            state -> {
              if (isInfeasible(step.effect(), state, effects)) {
                skippedSteps.add(step);
              }
            });
  }

  private static TimeWindow getWindow(Reversal.Step step) {
    Effect effect = step.replacement() == null ? step.effect() : step.replacement();
    if (effect instanceof Effect.AcquireLease lease) {
      return new TimeWindow(lease.start(), lease.end());
    }
    Effect.WindowEffect window = (Effect.WindowEffect) effect;
    return new TimeWindow(window.start(), window.end());
  }

  /**
   * Returns true only if {@code effect} fails on {@code state}, whichever of {@code effects} run.
   */
  private static boolean isInfeasible(Effect effect, ResourceState state, Set<Effect> effects) {
    String resource = state.resource();
    List<Effect> releases =
        state.leases().stream()
            .<Effect>map(lease -> new Effect.ReleaseLease(resource, lease.start(), lease.holder()))
            .toList();
    List<Effect> unblocks =
        state.blockedWindows().stream()
            .<Effect>map(
                window -> new Effect.UnblockResource(resource, window.start(), window.end()))
            .toList();
    if (effect instanceof Effect.AcquireLease) {
      return !effects.containsAll(releases) || !effects.containsAll(unblocks);
    }
    return !(effect instanceof Effect.BlockResource)
        && !releases.contains(effect)
        && !unblocks.contains(effect);
  }
}
