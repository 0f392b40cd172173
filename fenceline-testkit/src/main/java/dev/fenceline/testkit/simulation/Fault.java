package dev.fenceline.testkit.simulation;

/**
 * A kind of fault. All but {@link #COMPROMISE} end. The initial liars are in the {@link
 * ClusterPlan}.
 */
enum Fault {
  KILL,
  POWER_LOSS,
  /** Of 3 to 7 members of a group at once. */
  GROUP_POWER_LOSS,
  PAUSE,
  /** Of one node from all others, in one direction or both. */
  ISOLATION,
  /** Of all nodes into two sides, in one direction or both. */
  PARTITION,
  /** Of the leader from some followers, and of clients from a group. */
  PARTIAL_PARTITION,
  SLOW_LINKS,
  SOCKET_RESET,
  /** A few frames vanish, as when a bounded queue is full. */
  FRAME_LOSS,
  CLOCK_JUMP,
  /** Of all members of a group at once. */
  GROUP_CLOCK_JUMP,
  SLOW_DISK,
  /** No log sync finishes on 1 to 7 members of a group, whose processes keep running. */
  STORAGE_STALL,
  NEARLY_FULL_DISK,
  FULL_DISK,
  CORRUPT_LOG,
  WIPED_DISK,
  ROLLED_BACK_DISK,
  /**
   * An honest replica becomes a liar. It stays one, since it may have signed for any later epoch.
   */
  COMPROMISE,
  /** An honest replica lies without a false consensus statement, and then is honest again. */
  TEMPORARY_COMPROMISE,
  HANDOVER,
  CLIENT_CRASH;

  /** What a fault takes from a replica, in the order in which cascading failures escalate. */
  enum Severity {
    DELAY,
    CRASH,
    DATA_LOSS,
    BYZANTINE
  }

  Severity getSeverity() {
    return switch (this) {
      case KILL, POWER_LOSS, GROUP_POWER_LOSS, FULL_DISK -> Severity.CRASH;
      case CORRUPT_LOG, WIPED_DISK, ROLLED_BACK_DISK -> Severity.DATA_LOSS;
      case COMPROMISE, TEMPORARY_COMPROMISE -> Severity.BYZANTINE;
      default -> Severity.DELAY;
    };
  }
}
