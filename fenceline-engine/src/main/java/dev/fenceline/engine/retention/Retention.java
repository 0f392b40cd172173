package dev.fenceline.engine.retention;

import dev.fenceline.engine.rules.ExecutionRules;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.RetentionPolicy;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.ConsumerPosition;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Resumption;
import dev.fenceline.protocol.wire.RetentionMark;
import dev.fenceline.protocol.wire.RetentionState;
import dev.fenceline.protocol.wire.ShardHold;
import dev.fenceline.protocol.wire.UnsettledDates;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which dates the group accepts, and which blocks and decisions it prunes. A block is
 * pruned once it is past retention and every consumer has acknowledged it. A decision is pruned
 * once every block that could have recorded it is acknowledged, and every participant has finalized
 * it.
 */
public final class Retention {
  /** A replica's reported time that is behind its wall clock gains 1 ms in this many. */
  public static final int TIME_CATCH_UP_DIVISOR = 8;

  private static final int MARKS_PER_RETENTION = 64;
  private static final int TIME_REPORTS_PER_RETENTION = 64;
  private static final long MIN_SHARD_HOLD_SECONDS = 3600;

  /**
   * The retention time is at most the retention divided by this behind the confirmed time. That
   * exceeds what the confirmed time can gain on real time within one retention period.
   */
  private static final int MAX_LAG_DIVISOR = TIME_CATCH_UP_DIVISOR - 1;

  private static final int MAX_MARK_COUNT = 1024;
  private static final long MIN_FUTURE_SECONDS = 86_400;

  /** At the default retention, an interval has 9,450 blocks: a few minutes under load. */
  private static final long RETENTION_SECONDS_PER_INDEXED_BLOCK = 64;

  /** A caller's clock may be behind the retention time by the retention divided by this. */
  private static final int MAX_CALLER_LAG_DIVISOR = 64;

  public final RetentionPolicy policy;

  private final long retentionSeconds;
  private final long forwardJumpMs;
  private final TreeMap<Integer, Long> acknowledgedSequences = new TreeMap<>();
  private @Nullable ShardHold shardHold;
  private final TreeMap<Integer, UnsettledDates> unsettledDates = new TreeMap<>();

  /** Samples of the time at blocks that are not pruned, in ascending order. */
  private final ArrayDeque<RetentionMark> marks;

  /** Ascending. The clocks may have been behind before each, so its step ages no data. */
  private final ArrayDeque<Resumption> resumptions;

  /** Catches up with the wall clocks, at a limited rate. A pause is measured from it. */
  private final ConfirmedTime confirmedTime;

  /** Never catches up, so it excludes both outages and steps of the wall clocks. */
  private final ConfirmedTime measuredTime;

  /** The highest block time outside a pause. The confirmed time never exceeds it. */
  private long timeMs;

  private long blockTimeMs;
  private long pausedAtSequence;
  private long prunedSequence;
  private long prunedTimestamp;
  private long prunedReportTimestamp;
  private long prunedBeforeDate;

  /**
   * The first block's time, or 0 once a retention period has passed since. No earlier time exposes
   * a wrong clock at that block, so until then the group does nothing irreversible on its basis.
   */
  private long unconfirmedStartMs;

  /**
   * The time before a backward jump in that period. The jump may be wrong, so its dates stay
   * accepted.
   */
  private long contradictedTimeMs;

  public Retention(ClusterConfig config, List<Integer> consumers, RetentionState state) {
    policy = RetentionPolicy.fromConfig(config);
    retentionSeconds = policy.retentionSeconds();
    forwardJumpMs = config.getSetting(Setting.CLOCK_JUMP_THRESHOLD_SECONDS) * 1000;
    timeMs = state.getTimeMs();
    confirmedTime = new ConfirmedTime(state.getConfirmedTime());
    measuredTime =
        new ConfirmedTime(
            state.hasMeasuredTime() ? state.getMeasuredTime() : state.getConfirmedTime());
    if (!state.hasConfirmedTime()) {
      confirmTime(timeMs);
    }
    pausedAtSequence = state.getPausedAtSequence();
    prunedSequence = state.getPrunedSequence();
    prunedTimestamp = state.getPrunedTimestamp();
    prunedReportTimestamp = prunedTimestamp - state.getPrunedApplyLagUs();
    prunedBeforeDate = state.getPrunedBeforeDate();
    unconfirmedStartMs = state.getUnconfirmedStartMs();
    contradictedTimeMs = state.getContradictedTimeMs();
    marks = new ArrayDeque<>(state.getMarksList());
    resumptions = new ArrayDeque<>(state.getResumptionsList());
    state.getParticipantsList().forEach(dates -> unsettledDates.put(dates.getGroup(), dates));
    shardHold = state.hasShardHold() ? state.getShardHold() : null;
    setConsumers(consumers);
    for (ConsumerPosition position : state.getConsumersList()) {
      acknowledgedSequences.replace(position.getConsumer(), position.getAcknowledgedSequence());
    }
  }

  /** Pruning waits for these consumers. A new one has acknowledged nothing. */
  public void setConsumers(List<Integer> consumers) {
    acknowledgedSequences.keySet().retainAll(consumers);
    consumers.forEach(consumer -> acknowledgedSequences.putIfAbsent(consumer, 0L));
  }

  /**
   * A block time far above the confirmed time pauses retention until the clock returns or an
   * operator acts.
   */
  public void advanceTime(long sequence, long newBlockTimeMs, ExecutionRules rules) {
    blockTimeMs = newBlockTimeMs;
    if (isStartContradicted(blockTimeMs) || (sequence == 1 && rules.confirmsFirstBlockTime())) {
      contradictedTimeMs = Math.max(contradictedTimeMs, timeMs);
      unconfirmedStartMs = blockTimeMs;
      timeMs = blockTimeMs;
      confirmTime(timeMs);
      marks.clear();
      resumptions.clear();
    }
    if (sequence == 1 || isBlockTimePlausible()) {
      acceptBlockTime();
    } else if (pausedAtSequence == 0) {
      pausedAtSequence = sequence;
    }
    if (!rules.followsMeasuredTime()) {
      confirmTime(timeMs);
    }
    confirmStartIfDue();
  }

  private void confirmTime(long newTimeMs) {
    confirmedTime.resetTime(newTimeMs);
    measuredTime.resetTime(newTimeMs);
  }

  /** Returns the confirmed time without most of what it has gained by catching up. */
  public long getRetentionTimeMs() {
    long maxLagMs = retentionSeconds * 1000 / MAX_LAG_DIVISOR;
    return Math.max(measuredTime.getTimeMs(), confirmedTime.getTimeMs() - maxLagMs);
  }

  /**
   * Returns the time by which the date floor rises and rows are deleted: the retention time without
   * the steps of the resumptions in the last retention period.
   */
  private long getPruningTimeMs() {
    long pruningTimeMs = getRetentionTimeMs();
    for (Resumption resumption : resumptions.reversed()) {
      if (!isPastRetention(resumption.getToTimeMs(), pruningTimeMs)) {
        pruningTimeMs -= resumption.getToTimeMs() - resumption.getFromTimeMs();
      }
    }
    return pruningTimeMs;
  }

  private boolean isPastRetention(long pastTimeMs, long pruningTimeMs) {
    return pruningTimeMs - pastTimeMs >= retentionSeconds * 1000;
  }

  /** Returns the highest block time outside a pause. */
  public long getTimeSeconds() {
    return timeMs / 1000;
  }

  public long getConfirmedTimeMs() {
    return confirmedTime.getTimeMs();
  }

  /** Returns the report of a replica that has reached {@code steadyTimeMs}, or 0 if none is due. */
  public long findDueTimeReportMs(int replicaIndex, long steadyTimeMs) {
    long reportMs = Math.min(steadyTimeMs, timeMs);
    // The last step to timeMs, however small, may end a pause.
    long minimumGainMs =
        pausedAtSequence != 0 && reportMs == timeMs
            ? 0
            : Math.min(retentionSeconds * 1000, forwardJumpMs) / TIME_REPORTS_PER_RETENTION;
    return reportMs - confirmedTime.getReportedTimeMs(replicaIndex) > minimumGainMs ? reportMs : 0;
  }

  /** Ignores a time that no block has had, as in the replay of a report from a wrong start. */
  public void recordTimeReport(int replicaIndex, long reportedTimeMs, long unmeasuredDurationMs) {
    if (reportedTimeMs <= timeMs
        && unmeasuredDurationMs >= 0
        && unmeasuredDurationMs <= reportedTimeMs) {
      confirmedTime.addReport(replicaIndex, reportedTimeMs);
      measuredTime.addReport(replicaIndex, reportedTimeMs - unmeasuredDurationMs);
      if (isBlockTimePlausible()) {
        acceptBlockTime();
      }
      confirmStartIfDue();
    }
  }

  private void acceptBlockTime() {
    timeMs = Math.max(timeMs, blockTimeMs);
    pausedAtSequence = 0;
  }

  private boolean isBlockTimePlausible() {
    return blockTimeMs - confirmedTime.getTimeMs() <= forwardJumpMs;
  }

  private void confirmStartIfDue() {
    if (isPastRetention(unconfirmedStartMs, getPruningTimeMs())) {
      unconfirmedStartMs = 0;
      contradictedTimeMs = 0;
    }
  }

  /** Returns whether a block with this time shows that the first block's clock was far ahead. */
  public boolean isStartContradicted(long newBlockTimeMs) {
    return unconfirmedStartMs - newBlockTimeMs > forwardJumpMs;
  }

  public void resumePruning(long expectedPausedAtSequence, ExecutionRules rules) {
    if (pausedAtSequence != 0 && pausedAtSequence == expectedPausedAtSequence) {
      if (rules.excludesResumptionsFromAges()) {
        resumptions.add(
            Resumption.newBuilder()
                .setFromTimeMs(getRetentionTimeMs())
                .setToTimeMs(blockTimeMs)
                .build());
      }
      acceptBlockTime();
      confirmTime(blockTimeMs);
    }
  }

  /** Returns the lowest date that the group accepts. */
  public long getDateFloor() {
    return computeDateFloor(getPruningTimeMs());
  }

  /** Returns a date below which the group will never accept one again. */
  public long getPermanentDateFloor() {
    return unconfirmedStartMs == 0 ? getDateFloor() : 0;
  }

  /** Returns the lowest current date of a caller whose clock is close enough to the group's. */
  public long getMinimumImplicitDate() {
    return policy.computeDate(
        (getRetentionTimeMs() - retentionSeconds * 1000 / MAX_CALLER_LAG_DIVISOR) / 1000);
  }

  public boolean acceptsDate(long date, long retentionDate) {
    return retentionDate >= getDateFloor() && date <= getDateCeiling();
  }

  /** Returns whether a group whose clock was at {@code timestamp} could accept these dates. */
  public boolean acceptsDateAt(long timestamp, long date, long retentionDate) {
    return retentionDate >= getDateFloor() && date <= computeDateCeiling(timestamp / 1000);
  }

  public RefusalException createDateRefusal(long date) {
    return new RefusalException(
        ErrorCode.DATE_OUT_OF_RETENTION,
        ReasonCode.DATE_NOT_ACCEPTED,
        date,
        getDateFloor(),
        getDateCeiling());
  }

  /**
   * Refuses to record a release with a date that pruning would not reach. An attempt whose date is
   * a day above the accepted range expires before the range includes it, and so needs no record.
   */
  public void checkReleaseDate(long date) throws RefusalException {
    if (date > getDateCeiling() + MIN_FUTURE_SECONDS) {
      throw createDateRefusal(date);
    }
  }

  /**
   * Returns whether the current block passes retention before a decision with {@code date} does.
   */
  public boolean isFutureDate(long date) {
    return date > timeMs / 1000;
  }

  public boolean isPruned(long date) {
    return date < prunedBeforeDate;
  }

  public long getPrunedBeforeDate() {
    return prunedBeforeDate;
  }

  /** Adopts the limit of a backup, whose rows the group imports. */
  public void raisePrunedBeforeDate(long date) {
    prunedBeforeDate = Math.max(prunedBeforeDate, date);
  }

  public long getPrunedSequence() {
    return prunedSequence;
  }

  /** Returns the hybrid clock at the last pruned block, or 0 if its mark has none. */
  public long getPrunedTimestamp() {
    return prunedTimestamp;
  }

  /** Returns a timestamp below that of every commit that a retained or later block applies. */
  public long getPrunedReportTimestamp() {
    return prunedReportTimestamp;
  }

  /** Returns an upper bound of the hybrid clock at the last pruned block. */
  public long findPrunedTimestamp(long currentTimestamp) {
    return prunedSequence == 0 || prunedTimestamp != 0
        ? prunedTimestamp
        : marks.stream()
            .mapToLong(RetentionMark::getTimestamp)
            .filter(timestamp -> timestamp != 0)
            .findFirst()
            .orElse(currentTimestamp);
  }

  /** Returns the blocks in one interval of the change index, which is pruned as a whole. */
  public long getChangeIntervalBlockCount() {
    return Math.ceilDiv(retentionSeconds, RETENTION_SECONDS_PER_INDEXED_BLOCK);
  }

  public long getPausedAtSequence() {
    return pausedAtSequence;
  }

  /** Keeps the blocks that a leaving {@code shard} has not acknowledged, for the next shard. */
  public void startShardHold(int shard) {
    shardHold =
        ShardHold.newBuilder()
            .setAcknowledgedSequence(
                Math.min(acknowledgedSequences.getOrDefault(shard, 0L), getHeldSequence()))
            .setEndMs(
                getRetentionTimeMs() + Math.max(retentionSeconds, MIN_SHARD_HOLD_SECONDS) * 1000)
            .build();
  }

  public void endShardHold() {
    shardHold = null;
  }

  /** From rules version 5, a hold lasts exactly until the group has a shard again. */
  public void updateShardHold(boolean hasShard) {
    if (hasShard) {
      endShardHold();
    } else if (shardHold != null && getHeldSequence() != Long.MAX_VALUE) {
      shardHold = shardHold.toBuilder().setEndMs(Long.MAX_VALUE).build();
    }
  }

  public long getHeldSequence() {
    return shardHold != null && getRetentionTimeMs() < shardHold.getEndMs()
        ? shardHold.getAcknowledgedSequence()
        : Long.MAX_VALUE;
  }

  /** Requires a consumer. */
  private long getAcknowledgedSequence() {
    return Math.min(Collections.min(acknowledgedSequences.values()), getHeldSequence());
  }

  public long getAcknowledgedSequence(int consumer) {
    return acknowledgedSequences.getOrDefault(consumer, 0L);
  }

  public void recordAcknowledgement(int consumer, long sequence) {
    acknowledgedSequences.merge(consumer, sequence, Math::max);
  }

  /** Keeps decisions with {@code date} until {@code participant} reports a higher watermark. */
  public void recordCommit(int participant, long date) {
    UnsettledDates dates = unsettledDates.get(participant);
    if (dates == null) {
      putUnsettledDates(participant, date, date);
    } else if (date < dates.getFirstDate() || date > dates.getLastDate()) {
      putUnsettledDates(
          participant, Math.min(date, dates.getFirstDate()), Math.max(date, dates.getLastDate()));
    }
  }

  public void recordWatermark(int participant, long settledBeforeDate) {
    UnsettledDates dates = unsettledDates.get(participant);
    if (dates != null && settledBeforeDate > dates.getLastDate()) {
      unsettledDates.remove(participant);
    } else if (dates != null && settledBeforeDate > dates.getFirstDate()) {
      putUnsettledDates(participant, settledBeforeDate, dates.getLastDate());
    }
  }

  public List<Integer> listAwaitedWatermarks() {
    long acknowledgedDateFloor = findAcknowledgedDateFloor();
    return unsettledDates.values().stream()
        .filter(dates -> dates.getFirstDate() < acknowledgedDateFloor)
        .map(UnsettledDates::getGroup)
        .toList();
  }

  public List<ConsumerPosition> listConsumerPositions() {
    return acknowledgedSequences.entrySet().stream()
        .map(
            entry ->
                ConsumerPosition.newBuilder()
                    .setConsumer(entry.getKey())
                    .setAcknowledgedSequence(entry.getValue())
                    .build())
        .toList();
  }

  /**
   * Advances the pruned date, and adds the deletions of the blocks that are due. They must follow
   * the outbox's changes. Dates and blocks from {@code limitSeconds} on are kept.
   */
  public void pruneRows(
      Checkpoint checkpoint,
      ExecutionRules rules,
      long timestamp,
      LongSupplier applyLagUs,
      long limitSeconds) {
    if (pausedAtSequence == 0 && !acknowledgedSequences.isEmpty()) {
      long pruningTimeMs = getPruningTimeMs();
      resumptions.removeIf(step -> isPastRetention(step.getToTimeMs(), pruningTimeMs));
      advancePrunedDate(limitSeconds);
      pruneBlocks(checkpoint, limitSeconds);
      addMark(
          checkpoint.getSequence(), rules.recordsTimestampInMarks() ? timestamp : 0, applyLagUs);
    }
  }

  public RetentionState captureState(ExecutionRules rules) {
    RetentionState.Builder state = RetentionState.newBuilder();
    if (shardHold != null) {
      state.setShardHold(shardHold);
    }
    if (rules.followsMeasuredTime()) {
      state
          .setConfirmedTime(confirmedTime.captureState())
          .setMeasuredTime(measuredTime.captureState());
    }
    return state
        .setTimeMs(timeMs)
        .setPausedAtSequence(pausedAtSequence)
        .setPrunedSequence(prunedSequence)
        .setPrunedTimestamp(prunedTimestamp)
        .setPrunedApplyLagUs(prunedTimestamp - prunedReportTimestamp)
        .setPrunedBeforeDate(prunedBeforeDate)
        .setUnconfirmedStartMs(unconfirmedStartMs)
        .setContradictedTimeMs(contradictedTimeMs)
        .addAllMarks(marks)
        .addAllResumptions(resumptions)
        .addAllConsumers(listConsumerPositions())
        .addAllParticipants(unsettledDates.values())
        .build();
  }

  private void advancePrunedDate(long limitSeconds) {
    long toDate = Math.min(findAcknowledgedDateFloor(), limitSeconds);
    for (UnsettledDates dates : unsettledDates.values()) {
      toDate = Math.min(toDate, dates.getFirstDate());
    }
    prunedBeforeDate = Math.max(prunedBeforeDate, toDate);
  }

  private void pruneBlocks(Checkpoint checkpoint, long limitSeconds) {
    long acknowledgedSequence = getAcknowledgedSequence();
    long fromSequence = prunedSequence + 1;
    while (!marks.isEmpty()
        && marks.getFirst().getSequence() <= acknowledgedSequence
        && marks.getFirst().getTimeMs() / 1000 < limitSeconds
        && isPastRetention(marks.getFirst().getTimeMs(), getPruningTimeMs())) {
      prunedTimestamp = marks.getFirst().getTimestamp();
      prunedReportTimestamp =
          Math.clamp(
              prunedReportTimestamp,
              prunedTimestamp - marks.getFirst().getApplyLagUs(),
              prunedTimestamp);
      prunedSequence = marks.removeFirst().getSequence();
    }
    if (prunedSequence >= fromSequence) {
      for (byte space : new byte[] {StateReader.OUTBOX_SPACE, StateReader.PROOF_SPACE}) {
        deleteRange(
            checkpoint,
            StateReader.createSequenceKey(space, fromSequence),
            StateReader.createSequenceKey(space, prunedSequence + 1));
      }
      deleteRange(
          checkpoint,
          KeySpace.CHANGE_INDEX.createKey(fromSequence),
          KeySpace.CHANGE_INDEX.createKey(prunedSequence + 1));
    }
  }

  private void addMark(long sequence, long timestamp, LongSupplier applyLagUs) {
    long intervalMs = retentionSeconds * 1000 / MARKS_PER_RETENTION;
    if (marks.isEmpty()
        || timeMs - marks.getLast().getTimeMs() >= intervalMs
        || getPruningTimeMs() - getPruningTimeMs(marks.getLast()) >= intervalMs) {
      if (marks.size() == MAX_MARK_COUNT) {
        marks.removeLast();
      }
      marks.add(
          RetentionMark.newBuilder()
              .setSequence(sequence)
              .setTimeMs(timeMs)
              .setTimestamp(timestamp)
              .setApplyLagUs(applyLagUs.getAsLong())
              .setUnconfirmedDurationMs(timeMs - getPruningTimeMs())
              .build());
    }
  }

  /** Returns a date below which only acknowledged blocks have recorded outcomes. */
  private long findAcknowledgedDateFloor() {
    long dateFloor = 0;
    for (RetentionMark mark : marks) {
      if (acknowledgedSequences.isEmpty() || mark.getSequence() > getAcknowledgedSequence()) {
        break;
      }
      dateFloor = computeDateFloor(getPruningTimeMs(mark));
    }
    return Math.min(dateFloor, getPermanentDateFloor());
  }

  private static long getPruningTimeMs(RetentionMark mark) {
    return mark.getTimeMs() - mark.getUnconfirmedDurationMs();
  }

  private long computeDateFloor(long atTimeMs) {
    return policy.computeDate(Math.max(0, atTimeMs / 1000 - retentionSeconds));
  }

  private long getDateCeiling() {
    return computeDateCeiling(Math.max(contradictedTimeMs, Math.max(timeMs, blockTimeMs)));
  }

  private long computeDateCeiling(long atTimeMs) {
    return atTimeMs / 1000 + Math.max(retentionSeconds, MIN_FUTURE_SECONDS);
  }

  private void putUnsettledDates(int participant, long firstDate, long lastDate) {
    unsettledDates.put(
        participant,
        UnsettledDates.newBuilder()
            .setGroup(participant)
            .setFirstDate(firstDate)
            .setLastDate(lastDate)
            .build());
  }

  private static void deleteRange(Checkpoint checkpoint, byte[] fromKey, byte[] toKey) {
    checkpoint.addChange(writer -> writer.deleteRange(fromKey, toKey));
  }
}
