package dev.fenceline.client.internal.query;

import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.Names;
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
                  .formatted(group)
              + describeRepair(answer));
    }
    return answer.getAppliedList();
  }

  /** Returns a clause that names the committed repair of a missing part, or no text. */
  static String describeRepair(AppliedEffectsAnswer answer) {
    return answer.getIsRepaired()
        ? "; the decision with home=%s and name=%s has repaired them, without commands"
            .formatted(Names.quote(answer.getRepair().getHome()), answer.getRepair().getName())
        : "";
  }
}
