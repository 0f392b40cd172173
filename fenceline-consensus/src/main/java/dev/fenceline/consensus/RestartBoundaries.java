package dev.fenceline.consensus;

import dev.fenceline.protocol.wire.RestartBoundary;
import java.util.ArrayList;
import java.util.List;

/**
 * The group's restarts from a backup. The certificates of the history that a restart dropped still
 * verify, so they are recognized by their rank.
 */
final class RestartBoundaries {
  private static final int MAX_COUNT = 16;

  /** In ascending epoch. */
  private final List<RestartBoundary> boundaries = new ArrayList<>();

  List<RestartBoundary> listBoundaries() {
    return boundaries;
  }

  /** Returns the epoch of the latest restart, or 0. */
  long getLatestEpoch() {
    return boundaries.isEmpty() ? 0 : boundaries.getLast().getEpoch();
  }

  /** Returns whether a restart dropped the block at {@code rank}. */
  boolean isDropped(Rank rank) {
    for (RestartBoundary boundary : boundaries) {
      if (rank.epoch() < boundary.getEpoch()
          && rank.isAbove(
              new Rank(boundary.getCertifiedEpoch(), boundary.getCertifiedSequence()))) {
        return true;
      }
    }
    return false;
  }

  /** Adds or replaces the restart in {@code epoch}, which kept the ranks up to {@code keptRank}. */
  void putBoundary(long epoch, Rank keptRank) {
    boundaries.removeIf(boundary -> boundary.getEpoch() >= epoch);
    if (boundaries.size() == MAX_COUNT) {
      boundaries.removeFirst();
    }
    boundaries.add(
        RestartBoundary.newBuilder()
            .setEpoch(epoch)
            .setCertifiedEpoch(keptRank.epoch())
            .setCertifiedSequence(keptRank.sequence())
            .build());
  }

  /** Adopts a list from the own log or from an honest peer, unless it is older. */
  void adoptBoundaries(List<RestartBoundary> others) {
    if (!others.isEmpty() && others.getLast().getEpoch() >= getLatestEpoch()) {
      boundaries.clear();
      boundaries.addAll(others);
    }
  }
}
