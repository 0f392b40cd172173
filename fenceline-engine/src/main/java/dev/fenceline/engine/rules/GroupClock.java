package dev.fenceline.engine.rules;

import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.ClockState;

/** The group's monotonic clock, for expiry, and its hybrid logical clock, for commit order. */
public final class GroupClock {
  /**
   * Two accepted block times can differ by twice the tolerance, and by as much again through the
   * skew of honest followers. Only a larger step back is a jump, so a leader that alternates
   * between the extremes cannot increase the offset.
   */
  private static final int JUMP_TOLERANCE_MULTIPLE = 4;

  /** Keeps timestamps below 2^53, the largest integer that every JSON parser reads exactly. */
  private static final long MAX_PHYSICAL_TIME_MS = 8_000_000_000_000L;

  private final int group;
  private final long backwardJumpMs;
  private int timestampModulus;
  private long nowMs;
  private long offsetMs;
  private long timestamp;
  private long sampleClockMs;
  private long sampleTimestamp;

  public GroupClock(ClusterConfig config, int group, ClockState state) {
    this.group = group;
    this.timestampModulus = config.getTimestampModulus();
    this.backwardJumpMs = JUMP_TOLERANCE_MULTIPLE * config.getSetting(Setting.CLOCK_TOLERANCE_MS);
    this.nowMs = state.getGroupClockMs();
    this.offsetMs = state.getOffsetMs();
    this.timestamp = state.getTimestamp();
    this.sampleClockMs = state.getSampleClockMs();
    this.sampleTimestamp = state.getSampleTimestamp();
  }

  /** Limits a block time to a range in which no arithmetic of the engine overflows. */
  public static long clampTimeMs(long timeMs) {
    return Math.clamp(timeMs, 0, MAX_PHYSICAL_TIME_MS);
  }

  /** Requires the configuration that the group has ordered, as the constructor does. */
  public void applyConfig(ClusterConfig config) {
    timestampModulus = config.getTimestampModulus();
    observeTimestamp(config.log().getTimestampFloor(group));
  }

  public void advanceTime(long blockTimeMs) {
    if (isBackwardJump(blockTimeMs)) {
      offsetMs = nowMs - blockTimeMs;
    }
    nowMs = projectTimeMs(blockTimeMs);
    observeTimestamp(blockTimeMs * 1000);
  }

  public boolean isBackwardJump(long blockTimeMs) {
    return nowMs - (blockTimeMs + offsetMs) > backwardJumpMs;
  }

  public void skipTime(long durationMs) {
    offsetMs += durationMs;
    nowMs += durationMs;
  }

  public long getNowMs() {
    return nowMs;
  }

  /** Returns the monotonic clock as a block with this time would set it. */
  public long projectTimeMs(long wallClockMs) {
    return Math.max(nowMs, wallClockMs + offsetMs);
  }

  public long getTimestamp() {
    return timestamp;
  }

  public void observeTimestamp(long observed) {
    timestamp = Math.max(timestamp, observed);
  }

  /** Returns a timestamp above all that this group has issued or observed. */
  public long issueTimestamp() {
    return ++timestamp;
  }

  /** Issues a timestamp that is congruent to the group, and so unique in the cluster. */
  public long issueCommitTimestamp() {
    timestamp = getNextCommitTimestamp();
    return timestamp;
  }

  public long getNextCommitTimestamp() {
    return timestamp + 1 + Math.floorMod(group - (timestamp + 1), timestampModulus);
  }

  /**
   * Returns the hybrid clock's last sample if that is {@code ageMs} old on the monotonic clock, and
   * then takes a new one. Otherwise returns 0. The hybrid clock cannot measure an age, since it
   * nearly stands still while it is ahead of block time.
   */
  public long takeSampleOlderThan(long ageMs) {
    if (nowMs - sampleClockMs < ageMs) {
      return 0;
    }
    long sample = sampleTimestamp;
    sampleClockMs = nowMs;
    sampleTimestamp = timestamp;
    return sample;
  }

  public ClockState captureState() {
    return ClockState.newBuilder()
        .setGroupClockMs(nowMs)
        .setOffsetMs(offsetMs)
        .setTimestamp(timestamp)
        .setSampleClockMs(sampleClockMs)
        .setSampleTimestamp(sampleTimestamp)
        .build();
  }
}
