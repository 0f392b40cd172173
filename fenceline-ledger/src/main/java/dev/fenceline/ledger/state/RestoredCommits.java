package dev.fenceline.ledger.state;

import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.RestoredReservations;
import dev.fenceline.protocol.wire.UnverifiedRestore;
import java.util.Set;

/**
 * The commits that a lost history may have delivered too. Every new commit has a timestamp above
 * {@code maxTimestamp}. A reservation of the backup can have one as well, so it is identified by
 * its decision.
 *
 * @param maxReservedTimestamp the highest timestamp with which such a reservation has committed
 */
public record RestoredCommits(
    long maxTimestamp, RestoredReservations reservations, long maxReservedTimestamp) {
  /** Returns those of {@code restore}, which are all commits until the group has resumed. */
  public static RestoredCommits ofRestore(UnverifiedRestore restore) {
    return new RestoredCommits(
        restore.getResumeTimestamp() == 0 ? Long.MAX_VALUE : restore.getResumeTimestamp(),
        restore.getReservations(),
        restore.getMaxReservedTimestamp());
  }

  /** Returns those that stay skipped by the choice for a restore before {@code restore}. */
  public static RestoredCommits ofEarlierSkip(UnverifiedRestore restore) {
    return new RestoredCommits(
        restore.getMaxSkippedTimestamp(),
        restore.getSkippedReservations(),
        restore.getMaxReservedTimestamp());
  }

  /**
   * Requires that the stream has reached the commit's block.
   *
   * @param appliedFingerprints the restored reservations that this block declares as applied
   */
  public boolean containsCommit(Applied applied, Set<Long> appliedFingerprints) {
    return applied.getCommitTimestamp() <= maxTimestamp
        || (applied.getCommitTimestamp() <= maxReservedTimestamp
            && (reservations.getIsOverflowed()
                ? appliedFingerprints.contains(Restores.computeFingerprint(applied.getDecision()))
                : isReserved(applied.getDecision())));
  }

  /** Returns whether {@link #containsCommit} can be true once the stream reaches the commit. */
  boolean mayContainCommit(DecisionKey decision, long commitTimestamp) {
    return commitTimestamp <= maxTimestamp || isReserved(decision);
  }

  private boolean isReserved(DecisionKey decision) {
    return reservations.getIsOverflowed()
        || reservations
            .getDecisionFingerprintsList()
            .contains(Restores.computeFingerprint(decision));
  }
}
