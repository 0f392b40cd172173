package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Limits the Resolve requests that a replica sends to one other group. If either group is slow, old
 * reservations mostly wait for results that are only queued, and ordering the requests of 7
 * replicas and their answers would slow both further. So a batch that is not answered and ordered
 * by the next round is followed by samples. The interval grows too, since a hot group hears from
 * every replica of the cluster. See journal/bug-overload-collapse.md and bug-hot-group-collapse.md.
 */
final class ResolveWindow {
  static final int SAMPLE_REQUEST_COUNT = 4;

  /** A leader sends a full batch after this many rounds, even if no sample is prompt. */
  static final int LEADER_SAMPLED_ROUNDS = 8;

  /** Followers only cover for a faulty leader, so each step from it adds this many rounds. */
  static final int FOLLOWER_SAMPLED_ROUNDS = 32;

  /** A leader asks in each of this many rounds, which gets it past 2 silent replicas. */
  static final int LEADER_ROUNDS_BEFORE_BACKOFF = 8;

  private final Predicate<ByteString> isBatchPending;

  /** The last batch sent. */
  private @Nullable ByteString sentDigest;

  private long sentRound;
  private boolean isAnswered;
  private boolean isRefused;

  /** This replica's own batch with the last answers. */
  private @Nullable ByteString answerDigest;

  /** The successive batches that were refused, or not answered and ordered within their round. */
  private int missedBatchCount;

  private long lastFullRound;
  private boolean isSlow;
  private boolean wasPrompt;

  /** {@code isBatchPending} tells whether this group has yet to commit a batch. */
  ResolveWindow(Predicate<ByteString> isBatchPending) {
    this.isBatchPending = isBatchPending;
  }

  /** Call it in every round, before any batch is sent. */
  void startRound(long round) {
    if (sentDigest != null && round == sentRound + 1) {
      wasPrompt = isAnswered && !hasPendingAnswer();
      missedBatchCount = wasPrompt ? 0 : missedBatchCount + 1;
      // A refusal shows nothing about the time to order.
      isSlow = isRefused ? isSlow : !wasPrompt;
    }
  }

  /** Returns whether the last batch has a reply with results, however late. */
  boolean isAnswered() {
    return isAnswered;
  }

  boolean hasPendingAnswer() {
    return answerDigest != null && isBatchPending.test(answerDigest);
  }

  /** Returns whether the previous batch was answered and ordered within its round. */
  boolean wasPrompt() {
    return wasPrompt;
  }

  boolean isBatchDue(long round, int leaderDistance) {
    long maxInterval = computeSampledRounds(leaderDistance) + 1;
    if (round - sentRound > 2 * maxInterval) {
      missedBatchCount = 0;
    }
    int exponent = missedBatchCount - (leaderDistance == 0 ? LEADER_ROUNDS_BEFORE_BACKOFF : 0);
    return round - sentRound >= Math.min(maxInterval, 1L << Math.clamp(exponent, 0, 30));
  }

  /** Returns the most requests that the batch of {@code round} may have. */
  int takeRequestLimit(long round, int leaderDistance) {
    if (isSlow && round - lastFullRound <= computeSampledRounds(leaderDistance)) {
      return SAMPLE_REQUEST_COUNT;
    }
    lastFullRound = round;
    return Integer.MAX_VALUE;
  }

  void recordBatch(ByteString digest, long round) {
    sentDigest = digest;
    sentRound = round;
    isAnswered = false;
    isRefused = false;
  }

  void recordRefusal(ByteString digest) {
    isRefused |= digest.equals(sentDigest);
  }

  /** {@code ownDigest} names the batch that orders the answers here, if there are any. */
  void recordReply(ByteString digest, @Nullable ByteString ownDigest) {
    isAnswered |= digest.equals(sentDigest);
    answerDigest = ownDigest == null ? answerDigest : ownDigest;
  }

  private static long computeSampledRounds(int leaderDistance) {
    return LEADER_SAMPLED_ROUNDS + (long) FOLLOWER_SAMPLED_ROUNDS * leaderDistance;
  }
}
