package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Limits the Resolve requests that a replica sends to one other group. If either group is slow, old
 * reservations mostly wait for results that are only queued, and ordering the requests of 7
 * replicas and their answers would slow both further. So a batch that is not answered and ordered
 * by the next round is followed by samples. See journal/bug-overload-collapse.md.
 */
final class ResolveWindow {
  static final int SAMPLE_REQUEST_COUNT = 4;

  /** A leader sends a full batch after this many rounds, even if no sample is prompt. */
  static final int LEADER_SAMPLED_ROUNDS = 8;

  /** Followers only cover for a faulty leader, so each step from it adds this many rounds. */
  static final int FOLLOWER_SAMPLED_ROUNDS = 32;

  private final Predicate<ByteString> isBatchPending;

  /** The last batch sent, unless it was refused, which shows nothing about the time to order. */
  private @Nullable ByteString sentDigest;

  private boolean isAnswered;

  /** This replica's own batch with the answers. */
  private @Nullable ByteString answerDigest;

  private long lastFullRound;
  private boolean isSlow;

  /** {@code isBatchPending} tells whether this group has yet to commit a batch. */
  ResolveWindow(Predicate<ByteString> isBatchPending) {
    this.isBatchPending = isBatchPending;
  }

  /** Returns the most requests that the batch of {@code round} may have. */
  int takeRequestLimit(long round, int leaderDistance) {
    if (sentDigest != null) {
      isSlow = !isAnswered || (answerDigest != null && isBatchPending.test(answerDigest));
    }
    long sampledRounds = LEADER_SAMPLED_ROUNDS + (long) FOLLOWER_SAMPLED_ROUNDS * leaderDistance;
    if (isSlow && round - lastFullRound <= sampledRounds) {
      return SAMPLE_REQUEST_COUNT;
    }
    lastFullRound = round;
    return Integer.MAX_VALUE;
  }

  void recordBatch(ByteString digest) {
    sentDigest = digest;
    isAnswered = false;
  }

  void recordRefusal(ByteString digest) {
    sentDigest = digest.equals(sentDigest) ? null : sentDigest;
  }

  /** {@code ownDigest} names the batch that orders the answers here, if there are any. */
  void recordReply(ByteString digest, @Nullable ByteString ownDigest) {
    if (digest.equals(sentDigest)) {
      isAnswered = true;
      answerDigest = ownDigest;
    }
  }
}
