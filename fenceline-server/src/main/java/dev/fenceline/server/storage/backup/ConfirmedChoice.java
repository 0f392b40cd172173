package dev.fenceline.server.storage.backup;

import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.server.storage.backup.RestartChoice.Input;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RestartChoice} whose rows no other backup contradicts. Any 3 replicas include an honest
 * one, so their backups prove a state right or wrong. See journal/survivors-rows.md.
 *
 * @param replicaCount the replicas whose backups have the chosen rows, including the chosen one
 * @param faultyBackups those that have other rows, and play no part in the choice
 */
public record ConfirmedChoice<T>(RestartChoice<T> choice, int replicaCount, List<T> faultyBackups) {
  /** Compares two backups. */
  public interface RowCheck<T> {
    /** Throws {@link IOException} if they cannot be compared. */
    boolean haveEqualRows(T first, T second) throws IOException;
  }

  /**
   * The backups of one group.
   *
   * @param getSourceIndex returns the index of the replica from which a backup was taken
   * @param trustedBackup one whose rows the operator vouches for
   */
  public record Candidates<T>(
      List<Input<T>> inputs, ToIntFunction<T> getSourceIndex, @Nullable T trustedBackup) {
    int countReplicas(List<T> backups) {
      return (int) backups.stream().mapToInt(getSourceIndex).distinct().count();
    }

    boolean includesHonestReplica(List<T> backups) {
      return countReplicas(backups) >= Quorums.WEAK_QUORUM || backups.contains(trustedBackup);
    }
  }

  /** Throws {@link IOException} if the backups disagree, and too few show which is right. */
  public static <T> ConfirmedChoice<T> chooseBackup(
      Candidates<T> candidates, RowCheck<T> check, MembershipLog membership, int group)
      throws IOException {
    List<Input<T>> inputs = new ArrayList<>(candidates.inputs());
    List<T> faulty = new ArrayList<>();
    while (true) {
      RestartChoice<T> choice = RestartChoice.chooseBackup(inputs, membership, group);
      T chosen = choice.input().backup();
      List<T> equal = new ArrayList<>(List.of(chosen));
      List<T> different = new ArrayList<>();
      List<String> objections = new ArrayList<>();
      for (Input<T> input : RestartChoice.selectHistory(inputs, Input::log, membership, group)) {
        T other = input.backup();
        if (other.equals(chosen)) {
          continue;
        }
        try {
          if (check.haveEqualRows(chosen, other)) {
            equal.add(other);
          } else {
            different.add(other);
            objections.add(other + " has other rows");
          }
        } catch (IOException exception) {
          // A faulty survivor can withhold the blocks that would expose it. Any other backup is
          // expected to be too old for a comparison.
          if (!input.finalIndexes().isEmpty()) {
            objections.add(
                other + " cannot be compared with it, because " + exception.getMessage());
          }
        }
      }
      boolean isConfirmed = candidates.includesHonestReplica(equal);
      if (isConfirmed == candidates.includesHonestReplica(different) && !objections.isEmpty()) {
        throw new IOException(describeRefusal(chosen, equal, objections, isConfirmed));
      }
      if (different.isEmpty()) {
        return new ConfirmedChoice<>(choice, candidates.countReplicas(equal), faulty);
      }
      faulty.addAll(isConfirmed ? different : List.of(chosen));
      inputs.removeIf(input -> faulty.contains(input.backup()));
    }
  }

  private static <T> String describeRefusal(
      T chosen, List<T> equal, List<String> objections, boolean isConfirmed) {
    return "nothing is restored. Backup %s ranks highest, and %s have its rows, but %s. %s"
        .formatted(
            chosen,
            equal,
            String.join("; ", objections),
            isConfirmed
                ? "Either --trust-backup is wrong, or more than 2 replicas are faulty"
                : "Add the final backups of further survivors: 3 that agree decide. Otherwise find out which replica is faulty, and omit its backup, or name an honest replica's with --trust-backup");
  }
}
