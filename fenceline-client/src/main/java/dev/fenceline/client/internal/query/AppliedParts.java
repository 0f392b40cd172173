package dev.fenceline.client.internal.query;

import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.AppliedEffectsAnswer;
import java.util.List;

/** Interprets a group's answer about its part of a committed decision. */
public final class AppliedParts {
  private AppliedParts() {}

  /** Returns the part's results, or throws {@code EFFECTS_LOST} if some effects have none. */
  public static List<Applied> getCompleteResults(int group, AppliedEffectsAnswer answer) {
    if (answer.getIsRemainderMissing()) {
      throw new FencelineException(
          FencelineException.Code.EFFECTS_LOST,
          "the decision has committed, but a restore has lost some of its effects in group=%d; the histories of its resources show those that were applied"
              .formatted(group));
    }
    return answer.getAppliedList();
  }
}
