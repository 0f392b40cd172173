package dev.fenceline.server.replica;

import dev.fenceline.engine.StateMachine;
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
import dev.fenceline.protocol.runtime.Scheduler;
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
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asserts at each entry point that the caller owns the state machine, which is not thread-safe. The
 * owner is the scheduler's thread, except from {@link #transferOwnership} until {@link
 * #reclaimOwnership}. A violation throws {@link IllegalStateException}, whether or not the threads
 * overlap in time.
 */
final class OwnedStateMachine implements StateMachine {
  private @Nullable StateMachine delegate;
  private final Scheduler scheduler;

  /** The block whose execution owns the state machine. Only the scheduler's thread accesses it. */
  private @Nullable BlockInput backgroundBlock;

  OwnedStateMachine(StateMachine delegate, Scheduler scheduler) {
    this.delegate = delegate;
    this.scheduler = scheduler;
  }

  /** Returns the execution of {@code block}, which any one thread may run. */
  Supplier<BlockOutput> transferOwnership(BlockInput block) {
    StateMachine transferred = getDelegate();
    backgroundBlock = block;
    return () -> transferred.executeBlock(block);
  }

  /** Drops the state machine before {@code factory} runs, since the heap may not hold two. */
  void replaceDelegate(Supplier<StateMachine> factory) {
    checkOwnership();
    delegate = null;
    delegate = factory.get();
  }

  /** The caller must have received the output of the execution. */
  void reclaimOwnership() {
    checkThread();
    backgroundBlock = null;
  }

  void checkOwnership() {
    checkThread();
    if (backgroundBlock != null) {
      throw new IllegalStateException(
          "the state machine is owned by the background execution of sequence="
              + backgroundBlock.sequence());
    }
  }

  private void checkThread() {
    if (!scheduler.isOnLoop()) {
      throw new IllegalStateException("the state machine was called outside the event loop");
    }
  }

  private StateMachine getDelegate() {
    checkOwnership();
    return Objects.requireNonNull(delegate);
  }

  /** A barrier reads the state after the call that returned it. */
  @SuppressWarnings("ReferenceEquality")
  private Barrier guardBarrier(Barrier barrier) {
    if (barrier == Barrier.CLEARED) {
      return barrier;
    }
    return () -> {
      checkOwnership();
      return barrier.findBlocker();
    };
  }

  @Override
  public @Nullable EffectFailure[] speculateParts(Principal coordinator, List<byte[]> parts)
      throws RefusalException {
    return getDelegate().speculateParts(coordinator, parts);
  }

  @Override
  public long getPageLoadCount() {
    return getDelegate().getPageLoadCount();
  }

  @Override
  public LaunchBarrier createLaunchBarrier(List<PartRecords> launches) {
    LaunchBarrier barrier = getDelegate().createLaunchBarrier(launches);
    return new LaunchBarrier() {
      @Override
      public long findBlocker() {
        checkOwnership();
        return barrier.findBlocker();
      }

      @Override
      public long findBlockedLaunches(boolean isExact) {
        checkOwnership();
        return barrier.findBlockedLaunches(isExact);
      }
    };
  }

  @Override
  public long[] takeReleasedBlockers() {
    return getDelegate().takeReleasedBlockers();
  }

  @Override
  public Barrier createBarrier(Principal reader, Query query) throws RefusalException {
    return guardBarrier(getDelegate().createBarrier(reader, query));
  }

  @Override
  public Barrier createScanBarrier(Principal reader, ResourceScan scan) throws RefusalException {
    return guardBarrier(getDelegate().createScanBarrier(reader, scan));
  }

  @Override
  public @Nullable ScanAnswer runScanStep(ResourceScan scan) throws RefusalException {
    return getDelegate().runScanStep(scan);
  }

  @Override
  public BlockOutput executeBlock(BlockInput block) {
    return getDelegate().executeBlock(block);
  }

  @Override
  public void onCheckpointStored(long sequence) {
    getDelegate().onCheckpointStored(sequence);
  }

  @Override
  public Receipt getLastReceipt() {
    return getDelegate().getLastReceipt();
  }

  @Override
  public boolean lacksResults(Query query, long boundary) {
    return getDelegate().lacksResults(query, boundary);
  }

  @Override
  public Answer answerQuery(Principal reader, Query query) {
    return getDelegate().answerQuery(reader, query);
  }

  @Override
  public long getGroupClockMs(long wallClockMs) {
    return getDelegate().getGroupClockMs(wallClockMs);
  }

  @Override
  public @Nullable GroupConfig getGroupConfig() {
    return getDelegate().getGroupConfig();
  }

  @Override
  public RulesVersion getRulesVersion() {
    return getDelegate().getRulesVersion();
  }

  @Override
  public List<RestoreStart> listVoidedHistories() {
    return getDelegate().listVoidedHistories();
  }

  @Override
  public long getTimestamp() {
    return getDelegate().getTimestamp();
  }

  @Override
  public double getQuotaUse() {
    return getDelegate().getQuotaUse();
  }

  @Override
  public int getReservationCount() {
    return getDelegate().getReservationCount();
  }

  @Override
  public SettlementProgress getSettlementProgress() {
    return getDelegate().getSettlementProgress();
  }

  @Override
  public boolean isBacklogDue() {
    return getDelegate().isBacklogDue();
  }

  @Override
  public long estimateDrainBytes() {
    return getDelegate().estimateDrainBytes();
  }

  @Override
  public boolean isClockAdvanceDue(long wallClockMs) {
    return getDelegate().isClockAdvanceDue(wallClockMs);
  }

  @Override
  public boolean isClockStalled(long wallClockMs) {
    return getDelegate().isClockStalled(wallClockMs);
  }

  @Override
  public boolean isChangedAfter(String resource, long sequence) {
    return getDelegate().isChangedAfter(resource, sequence);
  }

  @Override
  public boolean isResolvePremature(ParsedAttempt attempt) {
    return getDelegate().isResolvePremature(attempt);
  }

  @Override
  public boolean isAwaitingResult(ParsedAttempt attempt, int group) {
    return getDelegate().isAwaitingResult(attempt, group);
  }

  @Override
  public List<Reservation> listReservations(long wallClockMs, long minimumAgeMs, int limit) {
    return getDelegate().listReservations(wallClockMs, minimumAgeMs, limit);
  }

  @Override
  public long getConfirmedTimeMs() {
    return getDelegate().getConfirmedTimeMs();
  }

  @Override
  public long getRetentionTimeMs() {
    return getDelegate().getRetentionTimeMs();
  }

  @Override
  public long findDueTimeReportMs(int replicaIndex, long steadyTimeMs) {
    return getDelegate().findDueTimeReportMs(replicaIndex, steadyTimeMs);
  }

  @Override
  public boolean isDecisionMigrationDue() {
    return getDelegate().isDecisionMigrationDue();
  }

  @Override
  public boolean isDecisionMigrationStored() {
    return getDelegate().isDecisionMigrationStored();
  }

  @Override
  public List<Integer> listAwaitedWatermarks() {
    return getDelegate().listAwaitedWatermarks();
  }

  @Override
  public List<ConsumerPosition> listConsumerPositions() {
    return getDelegate().listConsumerPositions();
  }

  @Override
  public long getPrunedSequence() {
    return getDelegate().getPrunedSequence();
  }

  @Override
  public long getHeldSequence() {
    return getDelegate().getHeldSequence();
  }

  @Override
  public OptionalLong findImportedPageCount() {
    return getDelegate().findImportedPageCount();
  }

  @Override
  public long getPruningPausedAtSequence() {
    return getDelegate().getPruningPausedAtSequence();
  }
}
