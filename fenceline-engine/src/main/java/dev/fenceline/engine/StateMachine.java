package dev.fenceline.engine;

import dev.fenceline.engine.block.BlockInput;
import dev.fenceline.engine.block.BlockOutput;
import dev.fenceline.engine.query.Barrier;
import dev.fenceline.engine.query.LaunchBarrier;
import dev.fenceline.engine.query.ResourceScan;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.effect.PartRecords;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.ConsumerPosition;
import dev.fenceline.protocol.wire.EffectFailure;
import dev.fenceline.protocol.wire.GroupConfig;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RestoreStart;
import dev.fenceline.protocol.wire.ScanAnswer;
import dev.fenceline.protocol.wire.SettlementProgress;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One group's replicated state, at its last executed block. That block may be uncommitted, so the
 * caller withholds whatever it computes from this state until the block commits. There is no undo:
 * the caller rolls back by creating a new instance on the last checkpoint and executing again.
 */
public interface StateMachine {

  /**
   * A reservation that awaits its home group's verdict or, in the home group, participants' votes.
   */
  record Reservation(
      ParsedAttempt attempt, long ageMs, List<String> resources, List<Integer> awaitedGroups) {}

  /** Executes the next block. It throws only if the cluster file contradicts the block's config. */
  BlockOutput executeBlock(BlockInput block);

  /** Signals that the store now returns the rows of every checkpoint up to {@code sequence}. */
  void onCheckpointStored(long sequence);

  /** Returns the last executed block's receipt; the default instance before the first. */
  Receipt getLastReceipt();

  /**
   * Runs each part in a private overlay, and returns its failure, or null if it is feasible. Leaves
   * the replicated state unchanged.
   */
  @Nullable EffectFailure[] speculateParts(Principal coordinator, List<byte[]> parts)
      throws RefusalException;

  /**
   * Returns the number of lease pages that this instance has read from the disk. One above 3 KiB
   * counts as several.
   */
  long getPageLoadCount();

  /** Returns the reservations that the launches must wait for. It does not validate their parts. */
  LaunchBarrier createLaunchBarrier(List<PartRecords> launches);

  /** Returns the results of {@link Barrier#findBlocker} that were released since the last call. */
  long[] takeReleasedBlockers();

  /** Validates and authorizes a query, and returns the entries that it must wait for. */
  Barrier createBarrier(Principal reader, Query query) throws RefusalException;

  /** Returns whether {@code query} may read a result below the backfill {@code boundary}. */
  boolean lacksResults(Query query, long boundary);

  /** Answers a query that {@link #createBarrier} accepted. */
  Answer answerQuery(Principal reader, Query query);

  /** Validates and authorizes a scan, and returns the entries that it must wait for. */
  Barrier createScanBarrier(Principal reader, ResourceScan scan) throws RefusalException;

  /**
   * Does a small part of a scan, and returns its answer after the last. Requires that the block
   * which cleared its barrier has committed.
   */
  @Nullable ScanAnswer runScanStep(ResourceScan scan) throws RefusalException;

  /** Returns the group's monotonic clock as a block with this wall clock time would set it. */
  long getGroupClockMs(long wallClockMs);

  /** Returns the applied configuration, or null before the first. */
  @Nullable GroupConfig getGroupConfig();

  /** Returns the rules of the last executed block, or those to which that block has switched. */
  RulesVersion getRulesVersion();

  int getReservationCount();

  /** Returns the highest used share of any limit on reservations. */
  double getQuotaUse();

  /** Returns the hybrid clock: at least every timestamp that the group has issued. */
  long getTimestamp();

  /** Lists the last restore of each other group whose lost blocks this group refuses. */
  List<RestoreStart> listVoidedHistories();

  SettlementProgress getSettlementProgress();

  /** Returns whether the next block would apply commits of the backlog, even without requests. */
  boolean isBacklogDue();

  /** Estimates the bytes that applying the backlog will store. */
  long estimateDrainBytes();

  /** Returns whether a block made now would let launches pass a reservation that is in doubt. */
  boolean isClockAdvanceDue(long wallClockMs);

  /** Returns whether the group has a reservation, and a backward step has stopped its clock. */
  boolean isClockStalled(long wallClockMs);

  /**
   * Returns whether a replica's Resolve of {@code attempt} would change and answer nothing: this
   * group is suspended, or is its home and awaits a vote.
   */
  boolean isResolvePremature(ParsedAttempt attempt);

  /**
   * Returns a hint: whether a block after {@code sequence} has changed a valid {@code resource}.
   */
  boolean isChangedAfter(String resource, long sequence);

  /** Returns whether {@code attempt} is reserved, and awaits a result of {@code group}. */
  boolean isAwaitingResult(ParsedAttempt attempt, int group);

  /** Returns up to {@code limit} reservations of at least {@code minimumAgeMs}, oldest first. */
  List<Reservation> listReservations(long wallClockMs, long minimumAgeMs, int limit);

  /** Returns the time that a quorum has reported. */
  long getConfirmedTimeMs();

  /** Returns the time by which retention advances, which is at most the confirmed time. */
  long getRetentionTimeMs();

  /**
   * Returns the time that a replica should report once it has reached {@code steadyTimeMs} on its
   * monotonic clock, or 0 if no report is due.
   */
  long findDueTimeReportMs(int replicaIndex, long steadyTimeMs);

  /** Returns whether a {@code MigrateDecisionsRequest} would make progress. */
  boolean isDecisionMigrationDue();

  /** Returns whether such a request reads no result in any later state, also after a rollback. */
  boolean isDecisionMigrationStored();

  /** Returns the participant groups whose watermark must advance before pruning can. */
  List<Integer> listAwaitedWatermarks();

  List<ConsumerPosition> listConsumerPositions();

  /** Returns the highest sequence whose results are pruned, or 0. */
  long getPrunedSequence();

  /** Returns the applied pages of the open zone move, if this group is its target. */
  OptionalLong findImportedPageCount();

  /** Returns the block at which a forward clock jump paused pruning, or 0. */
  long getPruningPausedAtSequence();

  /** Returns the position that pruning keeps for a removed shard, or {@link Long#MAX_VALUE}. */
  long getHeldSequence();
}
