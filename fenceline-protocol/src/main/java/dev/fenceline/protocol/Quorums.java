package dev.fenceline.protocol;

/** The fixed size and thresholds of a replica group. */
public final class Quorums {
  public static final int GROUP_SIZE = 7;
  public static final int MAX_FAULTY = 2;

  /** Any two sets of this size share an honest replica. */
  public static final int QUORUM = 5;

  /** Any set of this size includes an honest replica. */
  public static final int WEAK_QUORUM = 3;

  private Quorums() {}

  public static int getLeaderIndex(long epoch) {
    return (int) Long.remainderUnsigned(epoch, GROUP_SIZE);
  }
}
