package dev.fenceline.server.storage.backup;

import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.Restore;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The backup from which a group restarts, and whether it keeps its {@link PreparedBlocks}.
 *
 * <p>Any 5 replicas include one of any 3. So once 3 intact replicas are retired, no further block
 * commits, and the highest of their certificates extends every committed one. Without that proof, a
 * prepared block may have been replaced, and the choice ends at the highest commit proof.
 *
 * @param lossCause why the choice may lack a certified commit; null if it holds all of them
 */
public record RestartChoice<T>(Input<T> input, @Nullable String lossCause) {
  private static final int MIN_SURVIVOR_COUNT = Quorums.GROUP_SIZE - Quorums.QUORUM + 1;

  /** A backup, with its {@link BackupManifest#finalIndexes}. */
  public record Input<T>(T backup, LogSummary log, List<Integer> finalIndexes) {}

  /** Chooses among at least one backup of {@code group}. */
  public static <T> RestartChoice<T> chooseBackup(
      List<Input<T>> backups, MembershipLog membership, int group) {
    List<Input<T>> inputs = selectHistory(backups, Input::log, membership, group);
    Comparator<Input<T>> byCommit =
        Comparator.comparing(input -> input.log().committed(), LogSummary.BY_RANK);
    Comparator<Input<T>> byCertificate =
        Comparator.comparing(Input::log, LogSummary.BY_CERTIFICATE);
    Input<T> highest =
        inputs.stream()
            .filter(input -> !input.finalIndexes().isEmpty())
            .max(byCertificate.thenComparing(byCommit))
            .orElse(inputs.getFirst());
    String lossCause = findLossCause(highest.log(), inputs, membership, group);
    return new RestartChoice<>(
        lossCause == null ? highest : Collections.max(inputs, byCommit), lossCause);
  }

  /**
   * Omits the {@code sources} of each unaccepted restore that keeps less than another source has.
   * Such a restore has the highest epoch, but certifies no commit above its restore point. If it
   * keeps the most, only its own sources remain.
   */
  public static <S> List<S> selectHistory(
      List<S> sources, Function<S, LogSummary> getLog, MembershipLog membership, int group) {
    long acceptedEpoch =
        sources.stream()
            .map(getLog)
            .filter(log -> log.pendingRestore().getRestartEpoch() == 0)
            .mapToLong(log -> log.committed().getEpoch())
            .reduce(membership.getAcceptedRestartEpoch(group), Math::max);
    Function<LogSummary, Long> getPendingEpoch =
        log ->
            log.pendingRestore().getRestartEpoch() > acceptedEpoch
                    || log.pendingRestore().getRestartEpoch()
                        < membership.getAcceptedRestartEpoch(group)
                ? log.pendingRestore().getRestartEpoch()
                : 0;
    Function<LogSummary, BlockId> getKeptRank =
        log ->
            getPendingEpoch.apply(log) == 0
                ? log.certified()
                : LogSummary.createRank(
                    log.pendingRestore().getKeptEpoch(), log.pendingRestore().getKeptSequence());
    // At the same rank, only a commit proof shows that a source has all that a restore keeps.
    LogSummary highest =
        sources.stream()
            .map(getLog)
            .max(
                Comparator.comparing(getKeptRank, LogSummary.BY_RANK)
                    .thenComparing(log -> !log.isAboveCommit(getKeptRank.apply(log)))
                    .thenComparing(getPendingEpoch, Comparator.reverseOrder()))
            .orElseThrow();
    return sources.stream()
        .filter(
            source ->
                getPendingEpoch.apply(getLog.apply(source)).equals(getPendingEpoch.apply(highest)))
        .toList();
  }

  public boolean keepsPreparedBlocks() {
    return lossCause == null;
  }

  public long getKeptSequence() {
    return (keepsPreparedBlocks() ? input.log().certified() : input.log().committed())
        .getSequence();
  }

  private static <T> @Nullable String findLossCause(
      LogSummary highest, List<Input<T>> inputs, MembershipLog membership, int group) {
    Restore pending = highest.pendingRestore();
    if (pending.getRestartEpoch() > membership.getAcceptedRestartEpoch(group)) {
      return "it is from the unaccepted restore with restart_epoch=%d, which lacks the commits after sequence=%d"
          .formatted(pending.getRestartEpoch(), pending.getKeptSequence());
    }
    List<Restore> restores = membership.listRestores(group);
    // A replica that was retired for an earlier restore has voted again since.
    long historyEpoch =
        restores.stream()
            .mapToLong(Restore::getRestartEpoch)
            .filter(epoch -> epoch <= highest.epoch())
            .max()
            .orElse(0);
    long survivorCount =
        inputs.stream()
            .filter(input -> input.log().epoch() >= historyEpoch)
            // A retired replica may have rejoined on an empty disk since, which takes 7 epochs.
            .filter(
                input ->
                    input.log().certified().getEpoch() + Quorums.GROUP_SIZE
                        > highest.certified().getEpoch())
            .flatMap(input -> input.finalIndexes().stream())
            .distinct()
            .count();
    if (survivorCount < MIN_SURVIVOR_COUNT) {
      return "the inputs include final backups of %d intact replicas; expected at least %d"
          .formatted(survivorCount, MIN_SURVIVOR_COUNT);
    }
    BlockId certified = highest.certified();
    for (Input<T> input : inputs) {
      if (input.log().certified().getEpoch() > certified.getEpoch()
          || LogSummary.BY_RANK.compare(input.log().committed(), certified) > 0) {
        return "backup %s shows that the group ran after the final backups"
            .formatted(input.backup());
      }
    }
    for (Restore restore : restores) {
      if (Restores.isLost(restore, certified.getEpoch(), certified.getSequence())) {
        return "the restore with restart_epoch=%d has dropped the blocks after sequence=%d"
            .formatted(restore.getRestartEpoch(), restore.getKeptSequence());
      }
    }
    boolean hasLaterPin =
        membership.listReplacementsAfter(group, certified.getEpoch()).stream()
            .anyMatch(replacement -> replacement.pin() != null);
    return hasLaterPin || membership.getAcceptedRestartEpoch(group) > highest.epoch()
        ? "the membership log shows that the group ran after the final backups"
        : null;
  }
}
