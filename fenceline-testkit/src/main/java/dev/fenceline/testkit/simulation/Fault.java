package dev.fenceline.testkit.simulation;

/** A temporary fault. Liars are part of the {@link ClusterPlan} and never stop. */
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
  NEARLY_FULL_DISK,
  FULL_DISK,
  CORRUPT_LOG,
  WIPED_DISK,
  ROLLED_BACK_DISK,
  HANDOVER,
  CLIENT_CRASH
}
