package dev.fenceline.client.internal.decision;

import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Infeasibility;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.protocol.InputRules;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.FailureReason;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Reads the state that a branch's ambiguous releases and expected versions need. Another effect's
 * failure can hide theirs.
 */
final class ReleaseCheck {
  private final BiFunction<String, TimeWindow, CompletableFuture<ResourceState>> resourceReader;

  ReleaseCheck(BiFunction<String, TimeWindow, CompletableFuture<ResourceState>> resourceReader) {
    this.resourceReader = resourceReader;
  }

  /**
   * Fails with {@code INVALID_ARGUMENT} if an ambiguous release of {@code branch} has no lease, or
   * an ambiguous expected version has no resource.
   */
  CompletableFuture<Void> checkReleases(EncodedBranch branch) {
    CompletableFuture<Void> check = CompletableFuture.completedFuture(null);
    List<Effect> effects = branch.getEffects();
    for (int index = 0; index < effects.size(); index++) {
      if (effects.get(index) instanceof Effect.ReleaseLease release
          && InputRules.isAmbiguousRelease(release)) {
        var failure = new Infeasibility(branch.id, index, release, FailureReason.LEASE_NOT_HELD);
        check = check.thenCompose(ignored -> checkLease(release, failure));
      } else if (InputRules.isAmbiguousExpectation(effects.get(index))) {
        String resource = effects.get(index).resource();
        check = check.thenCompose(ignored -> checkStored(resource));
      }
    }
    return check;
  }

  /** Returns a window that overlaps only a lease which covers the start of {@code release}. */
  static TimeWindow getStartWindow(Effect.ReleaseLease release) {
    long start = Math.min(release.start(), Long.MAX_VALUE - 1);
    return new TimeWindow(start, start + 1);
  }

  /** The read of an ambiguous name fails unless its resource is stored. */
  private CompletableFuture<Void> checkStored(String resource) {
    return resourceReader.apply(resource, new TimeWindow(0, 1)).thenAccept(state -> {});
  }

  private CompletableFuture<Void> checkLease(Effect.ReleaseLease release, Infeasibility failure) {
    return resourceReader
        .apply(release.resource(), getStartWindow(release))
        .thenAccept(
            state -> {
              // A name with only a homoglyph is valid if it is stored. The read fails otherwise.
              if (failure.findWarning().isPresent()
                  && state.leases().stream()
                      .noneMatch(
                          lease ->
                              lease.start() == release.start()
                                  && lease.end() == release.end().orElse(lease.end())
                                  && lease.holder().equals(release.holder()))) {
                throw new FencelineException(
                    FencelineException.Code.INVALID_ARGUMENT, failure.formatMessage());
              }
            });
  }
}
