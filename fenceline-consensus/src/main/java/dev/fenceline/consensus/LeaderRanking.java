package dev.fenceline.consensus;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import java.util.Arrays;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * This replica's order of the members as leaders. A member's own claim can only lower its rank: all
 * else comes from the cluster file and from this replica's observations. The ranking only selects
 * the epoch that a suspect names, so it cannot affect safety. See journal/leader-choice.md.
 */
final class LeaderRanking {
  /** How an epoch ended, as far as this replica can tell. */
  enum Ending {
    HANDOVER,
    /** The leader was disconnected or silent. */
    CRASH,
    /** The leader was running, but slow, censoring or invalid. */
    MISBEHAVIOR
  }

  /** In descending order of preference. */
  private enum Fitness {
    WARM,
    COLD,
    /** Unavailable, or in its backoff. */
    UNFIT,
    DOWN
  }

  /** A member is warm once it has been available for this time without a break. */
  private static final long WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The leader waits this much longer before a return, so that its followers agree. */
  private static final long RETURN_MARGIN_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * Returns are staggered by group, since each makes the same coordinators rerun their branches.
   */
  private static final int RETURN_SLOT_COUNT = 7;

  private static final long RETURN_SLOT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** On one core, a replica's optimizing compiler is busy for about this time after a start. */
  private static final long COMPILATION_NANOS = TimeUnit.SECONDS.toNanos(120);

  /** A backoff is {@code WARM_UP_NANOS * 4^(level - 1)}, so at most 128 minutes. */
  private static final int MAX_BACKOFF_LEVEL = 5;

  private static final int MISBEHAVIOR_LEVELS = 3;

  /** After a backoff, the level falls by one in this time. */
  private static final long LEVEL_DECAY_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** Times are on {@link Timeouts#getActiveNanos}. */
  private static final class Member {
    final int index;
    final long hostReplicaCount;
    boolean isAvailable;
    long warmAtNanos;
    long backoffEndNanos;
    int backoffLevel;

    Member(int index, long hostReplicaCount) {
      this.index = index;
      this.hostReplicaCount = hostReplicaCount;
    }
  }

  private final NodeContext context;
  private final Member[] members = new Member[Quorums.GROUP_SIZE];

  /** From this time on, cold code does not excuse a failure of the current leader. */
  private long leaderWarmAtNanos = WARM_UP_NANOS;

  /** The member for which this replica, as the leader, is ending the current epoch. */
  private @Nullable Member returnTarget;

  LeaderRanking(NodeContext context) {
    this.context = context;
    Arrays.setAll(
        members,
        index ->
            new Member(
                index,
                context.config.countHostReplicas(Principal.ofReplica(context.group, index))));
  }

  /** Records whether a member is active, caught up and willing to lead. */
  void setAvailable(int index, boolean isAvailable) {
    Member member = members[index];
    if (!member.isAvailable) {
      member.warmAtNanos = context.timeouts.getActiveNanos() + WARM_UP_NANOS;
    }
    member.isAvailable = isAvailable;
  }

  boolean isAvailable(int index) {
    return members[index].isAvailable;
  }

  void onTick() {
    for (Member member : members) {
      member.isAvailable &= !isDown(member);
    }
  }

  boolean isInBackoff(int index) {
    return context.timeouts.getActiveNanos() < members[index].backoffEndNanos;
  }

  /** Records that this replica, as an outranked leader, starts a handover. */
  void recordHandover() {
    if (returnTarget == null && isAvailable(context.ownIndex)) {
      returnTarget = members[selectPreferred()];
    }
  }

  /**
   * Starts the current leader's backoff, unless it has handed over to itself, or to a lower index
   * that is in no backoff.
   */
  void recordEpochEnd(Ending ending, int nextLeaderIndex) {
    long nowNanos = context.timeouts.getActiveNanos();
    Member leader = members[context.getLeaderIndex()];
    Member next = members[nextLeaderIndex];
    boolean isRenewal = ending == Ending.HANDOVER && next.index == leader.index;
    boolean isReturn =
        ending == Ending.HANDOVER && next.index < leader.index && !isInBackoff(next.index);
    if (!isRenewal && !isReturn) {
      int levelCount = ending == Ending.MISBEHAVIOR ? MISBEHAVIOR_LEVELS : 1;
      startBackoff(leader, nowNanos >= leaderWarmAtNanos ? levelCount : 0);
    }
    if (returnTarget != null && returnTarget.index != next.index && !isRenewal) {
      // It may offer to lead to this replica alone, which would repeat the handover without end.
      startBackoff(returnTarget, MISBEHAVIOR_LEVELS);
    }
    returnTarget = null;
    if (isReturn && leader.isAvailable) {
      // Such a leader returns only to a warm member, whatever that member has claimed since.
      leaderWarmAtNanos = nowNanos;
    } else {
      leaderWarmAtNanos = next.isAvailable ? next.warmAtNanos : nowNanos + WARM_UP_NANOS;
    }
  }

  /**
   * Selects the leader after a failure: the next in rotation of the fittest on the least shared
   * hosts.
   */
  int selectSuccessor() {
    return selectMember(Comparator.comparingLong(member -> member.hostReplicaCount)).index;
  }

  /** Selects the leader after a handover: the lowest index of the fittest. */
  int selectPreferred() {
    return selectMember(Comparator.comparingInt(member -> member.index)).index;
  }

  /** Selects the leader of a group that has just started. It may be the current one. */
  int selectFirstRunning() {
    return Arrays.stream(members).filter(member -> !isDown(member)).findFirst().orElseThrow().index;
  }

  /** Returns whether the leader should hand over to {@link #selectPreferred}. */
  boolean isLeaderOutranked() {
    Member leader = members[context.getLeaderIndex()];
    if (leader.isAvailable && leader.index == 0) {
      return false;
    }
    Member preferred = members[selectPreferred()];
    long nowNanos = context.timeouts.getActiveNanos();
    if (!leader.isAvailable) {
      return getFitness(preferred, nowNanos - RETURN_MARGIN_NANOS).compareTo(Fitness.UNFIT) < 0;
    }
    long atNanos =
        nowNanos - RETURN_MARGIN_NANOS - context.group % RETURN_SLOT_COUNT * RETURN_SLOT_NANOS;
    long availableNanos = atNanos - (preferred.warmAtNanos - WARM_UP_NANOS);
    // A leader that has itself just started is no faster than the preferred member.
    return preferred.index < leader.index
        && !context.timeouts.isHeavilyLoaded()
        && getFitness(preferred, atNanos) == Fitness.WARM
        && availableNanos >= Math.min(COMPILATION_NANOS, nowNanos / 2)
        && hasQuorumFor(preferred);
  }

  /**
   * Members differ in the backoffs that they remember. A handover without a common choice would end
   * at the next index, whose leader would then try again.
   */
  private boolean hasQuorumFor(Member target) {
    long peerCount =
        context.listHeardPeers().stream()
            .map(peer -> peer.claimedPreferredIndex)
            .filter(index -> index == null || index == target.index)
            .count();
    return peerCount >= Quorums.QUORUM - 1;
  }

  private void startBackoff(Member member, int addedLevelCount) {
    long nowNanos = context.timeouts.getActiveNanos();
    long decayedLevels = Math.max(0, nowNanos - member.backoffEndNanos) / LEVEL_DECAY_NANOS;
    long level = Math.max(0, member.backoffLevel - decayedLevels) + addedLevelCount;
    member.backoffLevel = Math.clamp(level, 1, MAX_BACKOFF_LEVEL);
    member.backoffEndNanos = nowNanos + (WARM_UP_NANOS << (2 * (member.backoffLevel - 1)));
  }

  /** Ignores {@code preference} among unfit members, so that the rotation reaches each of them. */
  private Member selectMember(Comparator<Member> preference) {
    long nowNanos = context.timeouts.getActiveNanos();
    Comparator<Member> order =
        Comparator.<Member, Fitness>comparing(member -> getFitness(member, nowNanos))
            .thenComparing(
                (first, second) ->
                    getFitness(first, nowNanos).compareTo(Fitness.UNFIT) < 0
                        ? preference.compare(first, second)
                        : 0);
    return IntStream.range(1, Quorums.GROUP_SIZE)
        .mapToObj(distance -> members[Quorums.getLeaderIndex(context.getEpoch() + distance)])
        .reduce((best, next) -> order.compare(next, best) < 0 ? next : best)
        .orElseThrow();
  }

  private Fitness getFitness(Member member, long atNanos) {
    if (isDown(member)) {
      return Fitness.DOWN;
    }
    if (!member.isAvailable || atNanos < member.backoffEndNanos) {
      return Fitness.UNFIT;
    }
    return atNanos < member.warmAtNanos ? Fitness.COLD : Fitness.WARM;
  }

  private boolean isDown(Member member) {
    return member.index != context.ownIndex && !context.isHeard(context.getPeer(member.index));
  }
}
