package dev.fenceline.engine.table;

import dev.fenceline.engine.resource.ResolvedEffect;
import dev.fenceline.engine.resource.ResolvedPart;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.protocol.AmbiguousNames;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.ReasonCode;
import java.util.Optional;

/** Refuses the valid parts that an attempt may still not have. */
final class PartChecks {
  private PartChecks() {}

  /** Refuses a part that would create a resource whose name looks like another, or expect none. */
  static void checkNewNames(ResolvedPart part) throws RefusalException {
    for (ResolvedEffect effect : part.effects) {
      Resource resource = effect.resource;
      // The version alone usually decides, without the cache misses of the resource's queue.
      if (effect.previous == null
          && resource.version == 0
          && resource.getCommittedVersion() == 0
          && acceptsMissingResource(effect)) {
        Optional<Reason> error = AmbiguousNames.describeNewResource(resource.getName());
        if (error.isPresent()) {
          throw new RefusalException(ErrorCode.INVALID_ARGUMENT, error.get());
        }
      }
    }
  }

  /** A chain that needs a stored resource is infeasible instead, which clients rely on. */
  private static boolean acceptsMissingResource(ResolvedEffect chain) {
    boolean hasOnlyReleases = true;
    for (ResolvedEffect effect = chain; effect != null; effect = effect.next) {
      if (effect.operation == EffectCursor.EXPECT_VERSION && effect.first > 0) {
        return false;
      }
      hasOnlyReleases &= effect.isRelease();
    }
    return !hasOnlyReleases;
  }

  /** The reversal of a line pair takes two records, so it may exceed the limits of a part. */
  static void checkNoCompensationEffect(ResolvedPart part) throws RefusalException {
    for (ResolvedEffect effect : part.effects) {
      if (effect.isPairStart) {
        throw new RefusalException(
            ErrorCode.INVALID_ARGUMENT, ReasonCode.EFFECT_IS_LINE_PAIR, effect.index);
      }
      if (effect.operation == EffectCursor.VOID_WINDOW) {
        throw new RefusalException(
            ErrorCode.INVALID_ARGUMENT, ReasonCode.EFFECT_IS_VOID_WINDOW, effect.index);
      }
    }
  }
}
