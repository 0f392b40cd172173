package dev.fenceline.client;

import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Certificate;
import java.util.List;
import java.util.Optional;

/**
 * Committed branches on one resource, oldest first.
 *
 * @param hasMore if true, read again from the last entry's version plus 1
 * @param prunedVersion 0, unless versions that the caller asked for are past retention: then the
 *     last pruned version, after which {@code entries} start
 * @param certificate present if the read went through the log because no 5 answers matched
 */
public record HistoryPage(
    String resource,
    List<Entry> entries,
    boolean hasMore,
    long prunedVersion,
    Optional<Certificate> certificate) {

  /** One branch's effects on the resource, and the version that they gave it. */
  public record Entry(
      long version,
      DecisionId decision,
      BranchId branchId,
      long commitTimestamp,
      List<Effect> effects) {}

  /** Returns whether versions that the caller asked for are missing from {@code entries}. */
  public boolean isPruned() {
    return prunedVersion > 0;
  }

  public boolean isOrdered() {
    return certificate.isPresent();
  }
}
