package dev.fenceline.server.replica;

import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.wire.ErrorCode;
import java.util.HashMap;
import java.util.Map;

/**
 * Refuses the launches of a coordinator that exceeds its share of the group, or whose launches
 * queue up. Its share is the setting {@code launch_rate_floor}, or a multiple of the next busiest
 * coordinator's rate if that is higher. A coordinator that has the group to itself has no rate
 * limit.
 *
 * <p>A launch needs 5 replicas, so they must refuse the same ones. Each ranks the launches by a
 * hash of their ids, and refuses from the highest rank down. See journal/overload.md.
 */
final class LaunchThrottle {
  private static final int RATE_MULTIPLE = 4;

  private static final double BURST_SECONDS = 1;

  /** The burst that covers the rerun of a coordinator's live branches after a leader change. */
  private static final double RERUN_BURST_SECONDS = 5;

  /** The last part of the allowance, which only launches of a low rank may use. */
  private static final double RANKED_SECONDS = 0.2;

  /** Refusals begin at this queue occupancy, and are complete at 1. */
  private static final double MIN_REFUSED_OCCUPANCY = 0.5;

  /** The time constant of the moving average of a rate. */
  private static final double AVERAGING_SECONDS = 1;

  /** Below this rate, in launches per second, a coordinator's account is removed. */
  private static final double IDLE_RATE = 0.1;

  /** Launches below this rate, such as an operator's commands, do not limit other coordinators. */
  private static final double MIN_SHARING_RATE = 3;

  /**
   * A launch with fewer effects counts in proportion, down to {@link #MIN_LAUNCH_COST}. Otherwise a
   * decision would count in full in each group that has a few of its effects.
   */
  static final int FULL_COST_EFFECT_COUNT = 48;

  private static final double MIN_LAUNCH_COST = 0.25;

  /** 2^64 over the golden ratio, which spreads consecutive ids evenly. */
  private static final long RANK_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private static final class Account {
    double allowance;
    long refillNanos;
    double rate;
    double launchCount;
  }

  private final int floorRate;
  private final Map<Integer, Account> accounts = new HashMap<>();
  private double allowedRate;
  private boolean isGroupShared;
  private long lastTickNanos;

  LaunchThrottle(int floorRate, long nowNanos) {
    this.floorRate = floorRate;
    this.allowedRate = floorRate;
    this.lastTickNanos = nowNanos;
  }

  /**
   * Counts one launch, or throws if it is refused.
   *
   * @param queueOccupancy how full the coordinator's queue of launches is, from 0 to 1
   */
  void admitLaunch(
      int coordinator, long launchId, int effectCount, double queueOccupancy, long nowNanos)
      throws RefusalException {
    Account account = refillAccount(coordinator, nowNanos);
    double rank = (double) ((launchId * RANK_MULTIPLIER) >>> 11) * 0x1p-53;
    if (queueOccupancy > 1 - rank * (1 - MIN_REFUSED_OCCUPANCY)) {
      throw new RefusalException(
          ErrorCode.RESOURCE_EXHAUSTED, "the group is overloaded: its queue of launches is full");
    }
    if (isGroupShared && account.allowance < 1 + rank * RANKED_SECONDS * allowedRate) {
      throw new RefusalException(
          ErrorCode.RESOURCE_EXHAUSTED,
          "coordinator="
              + coordinator
              + " launches faster than launch_rate_floor="
              + floorRate
              + " and its share of the group");
    }
    double cost = Math.clamp((double) effectCount / FULL_COST_EFFECT_COUNT, MIN_LAUNCH_COST, 1);
    account.allowance -= isGroupShared ? cost : 0;
    account.launchCount += cost;
  }

  void enterEpoch() {
    accounts.values().forEach(account -> account.allowance = allowedRate * RERUN_BURST_SECONDS);
  }

  void onTick(long nowNanos) {
    double seconds = Math.max(1, nowNanos - lastTickNanos) / 1e9;
    lastTickNanos = nowNanos;
    double highestRate = 0;
    double secondRate = 0;
    for (Account account : accounts.values()) {
      account.rate +=
          (account.launchCount / seconds - account.rate) * Math.min(1, seconds / AVERAGING_SECONDS);
      account.launchCount = 0;
      secondRate = Math.max(secondRate, Math.min(highestRate, account.rate));
      highestRate = Math.max(highestRate, account.rate);
    }
    isGroupShared = secondRate >= MIN_SHARING_RATE;
    allowedRate = Math.max(floorRate, RATE_MULTIPLE * secondRate);
    accounts.values().removeIf(account -> account.rate < IDLE_RATE);
  }

  private Account refillAccount(int coordinator, long nowNanos) {
    double burst = allowedRate * BURST_SECONDS;
    Account account = accounts.get(coordinator);
    if (account == null) {
      account = new Account();
      account.allowance = burst;
      accounts.put(coordinator, account);
    } else if (account.allowance < burst) {
      double seconds = (nowNanos - account.refillNanos) / 1e9;
      account.allowance = Math.min(burst, account.allowance + allowedRate * seconds);
    }
    account.refillNanos = nowNanos;
    return account;
  }
}
