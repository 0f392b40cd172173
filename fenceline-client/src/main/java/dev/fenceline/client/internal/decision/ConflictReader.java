package dev.fenceline.client.internal.decision;

import dev.fenceline.client.DecisionId;
import dev.fenceline.client.Infeasibility;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.FailureReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Reads the lease or blocked window behind a failure outside the home's terminal. No certified
 * result names those, since its readers may lack the grant that this client has.
 */
final class ConflictReader {
  private final BiFunction<String, TimeWindow, CompletableFuture<ResourceState>> resourceReader;

  ConflictReader(BiFunction<String, TimeWindow, CompletableFuture<ResourceState>> resourceReader) {
    this.resourceReader = resourceReader;
  }

  static boolean isHidden(DecisionId id, Infeasibility failure) {
    return (failure.reason() == FailureReason.LEASE_OVERLAP
            || failure.reason() == FailureReason.LEASE_NOT_HELD
            || failure.reason() == FailureReason.RESOURCE_BLOCKED)
        && failure.conflictingLease().isEmpty()
        && failure.blockedWindow().isEmpty()
        && !Names.getTerminal(failure.effect().resource()).equals(Names.getTerminal(id.home()));
  }

  /** Completes with {@code failure} itself if the read fails. */
  CompletableFuture<Infeasibility> addConflict(Infeasibility failure, List<Effect> branch) {
    return CompletableFuture.completedFuture(failure.effect())
        .thenCompose(effect -> resourceReader.apply(effect.resource(), getWindow(effect)))
        .thenApply(state -> findConflict(failure, branch, state))
        .exceptionally(unused -> failure);
  }

  /** Applies the earlier effects of {@code branch} to {@code state} first. */
  private static Infeasibility findConflict(
      Infeasibility failure, List<Effect> branch, ResourceState state) {
    List<ResourceState.Lease> leases = new ArrayList<>(state.leases());
    List<TimeWindow> blockedWindows = new ArrayList<>(state.blockedWindows());
    for (Effect effect : branch.subList(0, failure.effectIndex())) {
      if (!effect.resource().equals(state.resource())) {
        continue;
      }
      if (effect instanceof Effect.AcquireLease lease) {
        leases.add(new ResourceState.Lease(lease.start(), lease.end(), lease.holder()));
      } else if (effect instanceof Effect.ReleaseLease release) {
        leases.removeIf(lease -> lease.start() == release.start());
      } else if (effect instanceof Effect.BlockResource block) {
        blockedWindows.add(new TimeWindow(block.start(), block.end()));
      } else if (effect instanceof Effect.UnblockResource unblock) {
        blockedWindows.remove(new TimeWindow(unblock.start(), unblock.end()));
      }
    }
    TimeWindow window = getWindow(failure.effect());
    leases.removeIf(
        lease ->
            failure.effect() instanceof Effect.ReleaseLease release
                ? lease.start() != release.start() || isReleasedBy(lease, release)
                : !overlaps(window, lease.start(), lease.end()));
    blockedWindows.removeIf(blocked -> !overlaps(window, blocked.start(), blocked.end()));
    boolean isBlocked = failure.reason() == FailureReason.RESOURCE_BLOCKED;
    return new Infeasibility(
        failure.branchId(),
        failure.effectIndex(),
        failure.effect(),
        failure.reason(),
        isBlocked ? Optional.empty() : leases.stream().findFirst(),
        isBlocked ? blockedWindows.stream().findFirst() : Optional.empty());
  }

  /** Such a lease is newer than the rejection, so it is not its cause. */
  private static boolean isReleasedBy(ResourceState.Lease lease, Effect.ReleaseLease release) {
    return lease.holder().equals(release.holder())
        && release.end().orElse(lease.end()) == lease.end();
  }

  private static boolean overlaps(TimeWindow window, long start, long end) {
    return start < window.end() && window.start() < end;
  }

  private static TimeWindow getWindow(Effect effect) {
    return effect instanceof Effect.AcquireLease lease
        ? new TimeWindow(lease.start(), lease.end())
        : ReleaseCheck.getStartWindow((Effect.ReleaseLease) effect);
  }
}
