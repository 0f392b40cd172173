package dev.fenceline.server.replica;

import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.wire.ErrorCode;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits a coordinator that launches far more than the others in its group. Its allowance is the
 * setting {@code launch_rate_floor}, or a multiple of the next busiest coordinator's rate if that
 * is higher. A coordinator that has the group to itself is not limited.
 */
final class LaunchThrottle {
  private static final int RATE_MULTIPLE = 4;

  /** The burst covers the rerun of a coordinator's live branches after a leader change. */
  private static final double BURST_SECONDS = 5;

  /** The time constant of the moving average of a rate. */
  private static final double AVERAGING_SECONDS = 1;

  /** Below this rate, in launches per second, a coordinator counts as absent. */
  private static final double IDLE_RATE = 1;

  private static final class Account {
    double allowance;
    double rate;
    int launchCount;
  }

  private final int floorRate;
  private final Map<Integer, Account> accounts = new HashMap<>();
  private long lastTickNanos;

  LaunchThrottle(int floorRate, long nowNanos) {
    this.floorRate = floorRate;
    this.lastTickNanos = nowNanos;
  }

  /** Counts one launch, or throws if {@code coordinator} has used its allowance. */
  void admitLaunch(int coordinator) throws RefusalException {
    Account account = accounts.get(coordinator);
    if (account == null) {
      account = new Account();
      account.allowance = floorRate * BURST_SECONDS;
      accounts.put(coordinator, account);
    }
    if (account.allowance < 1 && accounts.size() > 1) {
      throw new RefusalException(
          ErrorCode.RESOURCE_EXHAUSTED,
          "coordinator="
              + coordinator
              + " launches faster than launch_rate_floor="
              + floorRate
              + " and its share of the group");
    }
    account.allowance = Math.max(0, account.allowance - 1);
    account.launchCount++;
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
    double allowedRate = Math.max(floorRate, RATE_MULTIPLE * secondRate);
    accounts.values().removeIf(account -> account.rate < IDLE_RATE);
    for (Account account : accounts.values()) {
      account.allowance =
          Math.min(account.allowance + allowedRate * seconds, allowedRate * BURST_SECONDS);
    }
  }
}
