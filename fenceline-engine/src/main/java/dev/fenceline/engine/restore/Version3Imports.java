package dev.fenceline.engine.restore;

import dev.fenceline.engine.group.GroupState;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.RestoreProgress;

/**
 * The order that an import had to keep before recovery plans, when it also committed effects from
 * files. Only stored blocks need it.
 */
final class Version3Imports {
  private Version3Imports() {}

  static boolean mayReinstate(GroupState state, CommitImport commits, Applied applied)
      throws RefusalException {
    RestoreProgress progress = state.restores.getProgress();
    return progress.getCompletedTimestamp() == 0
        || followsCompletion(applied, progress)
        || repeatsEarlierImport(state, commits, applied);
  }

  /**
   * A backup from the end of an import holds completed commits. The record of its own history, or
   * of a later one, repeats them, and continues after them.
   */
  private static boolean followsCompletion(Applied applied, RestoreProgress progress) {
    return progress.getCompletedRestartEpoch() != 0
        && applied.getOriginsList().stream()
            .anyMatch(origin -> origin.getRestartEpoch() >= progress.getCompletedRestartEpoch());
  }

  /** The record also repeats the commits that an import before the last completion has applied. */
  private static boolean repeatsEarlierImport(
      GroupState state, CommitImport commits, Applied applied) throws RefusalException {
    long keptRestartEpoch = Restores.getKeptRestartEpoch(state.lastReceipt);
    return state.rules.recordsEpochOfCompletion()
        && applied.getOriginsList().stream()
            .anyMatch(origin -> origin.getRestartEpoch() > keptRestartEpoch)
        && commits.isResultKept(applied);
  }
}
