package dev.fenceline.client.internal.decision;

import dev.fenceline.client.DecisionListener;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.internal.group.GroupSession;
import dev.fenceline.client.internal.group.GroupView;
import dev.fenceline.client.internal.group.RefusalTally;
import dev.fenceline.client.internal.group.Router;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.effect.PartRecords;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Launch;
import dev.fenceline.protocol.wire.LaunchAnswer;
import dev.fenceline.protocol.wire.LaunchReply;
import dev.fenceline.protocol.wire.PartHint;
import dev.fenceline.protocol.wire.Refusal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Parts of one decision that run together in one group, and the replicas' answers for them. */
final class PartLaunch {

  /** Where the launch is in its {@link Launcher}. */
  enum State {
    /** Not running. It may hold the acknowledgement of an earlier run. */
    IDLE,
    /** Waiting for its turn to run again. */
    DEFERRED,
    /** In the next frame. */
    QUEUED,
    SENT,
    ENDED
  }

  /** The answers to one run, by replica index. */
  private static final class Answers {
    final long[] epochs = new long[Quorums.GROUP_SIZE];
    final @Nullable LaunchAnswer[] hints = new LaunchAnswer[Quorums.GROUP_SIZE];

    /** Excludes refusals, since a replica that refuses is not at the read barrier. */
    int answeredMask;

    int acknowledgedMask;
    int hintedMask;
    int exhaustedDiskMask;

    /** The replicas that were asked for hints. */
    int assignedMask = Router.ALL_REPLICAS;

    @Nullable RefusalTally refusals;

    /** Returns a hint whose feasibility 3 replicas agree on, or null. */
    @Nullable PartHint findAgreedHint(int partIndex) {
      for (int mask = hintedMask; Integer.bitCount(mask) >= Quorums.WEAK_QUORUM; mask &= mask - 1) {
        PartHint hint = getFirstHint(mask, partIndex);
        int matchCount = 0;
        for (int otherMask = mask; otherMask != 0; otherMask &= otherMask - 1) {
          PartHint other = getFirstHint(otherMask, partIndex);
          if (hint.hasFailure() == other.hasFailure()
              && hint.getFailure().equals(other.getFailure())
              && ++matchCount == Quorums.WEAK_QUORUM) {
            return hint;
          }
        }
      }
      return null;
    }

    int computeMedianHoldCount(int partIndex) {
      int[] counts = new int[Integer.bitCount(hintedMask)];
      for (int mask = hintedMask, index = 0; mask != 0; mask &= mask - 1) {
        counts[index++] = Math.max(0, getFirstHint(mask, partIndex).getRivalHoldCount());
      }
      Arrays.sort(counts);
      return counts[counts.length / 2];
    }

    private PartHint getFirstHint(int replicaMask, int partIndex) {
      return Objects.requireNonNull(hints[Integer.numberOfTrailingZeros(replicaMask)])
          .getHints(partIndex);
    }
  }

  final LiveDecision decision;
  final Launcher launcher;

  /** The branches with a part here. With none, the launch only learns the epoch and the clock. */
  final List<EncodedBranch> branches = new ArrayList<>(4);

  State state = State.IDLE;

  /** The id of the latest run; 0 before the first. */
  long id;

  long sentAtNanos;

  /** The request that holds the launch while it is {@code SENT}. */
  @Nullable SentLaunches request;

  /** Whether the current run was repeated directly, because the relay was late. */
  boolean isHedged;

  /** The cause of the rerun that is due or running, if the planner must learn of it. */
  DecisionListener.@Nullable RerunCause rerunCause;

  /** Why the latest run failed, if it did. */
  @Nullable FencelineException failure;

  /** Whether the latest acknowledged run found this coordinator's share of the disks exhausted. */
  boolean isDiskShareExhausted;

  private final GroupSession session;
  private @Nullable Answers answers;
  private List<EncodedBranch.Part> sentParts = List.of();

  private long epoch = GroupView.UNKNOWN_EPOCH;
  private int holderMask;
  private boolean isValid;

  PartLaunch(LiveDecision decision, Launcher launcher) {
    this.decision = decision;
    this.launcher = launcher;
    this.session = launcher.session;
  }

  /** Returns whether an attempt may use the launch now. */
  boolean isAcknowledged() {
    return isValid && epoch == session.view.getEpoch();
  }

  /** Returns the epoch of the latest acknowledged run. */
  long getEpoch() {
    return epoch;
  }

  void requestRun(boolean isUrgent) {
    launcher.requestRun(this, isUrgent);
  }

  /** Makes the next attempt wait for a new run. */
  void invalidateRun() {
    isValid = false;
  }

  /** Runs the launch again at once, and makes the next attempt wait for that. */
  void renewRun() {
    invalidateRun();
    requestRun(true);
  }

  /** Returns whether the run has failed or needed a retransmission. */
  boolean isStalled() {
    return failure != null || (request != null && request.hasTimedOut());
  }

  /** Returns whether 5 replicas have run it, so that only the read barrier delays it. */
  boolean isAnswered() {
    return answers == null || Integer.bitCount(answers.answeredMask) >= Quorums.QUORUM;
  }

  boolean isAwaitingAnswers() {
    return state == State.QUEUED || (state == State.SENT && !isAnswered());
  }

  String describeWait() {
    return "5 acknowledgements from group=%d (%d arrived)"
        .formatted(session.group, answers == null ? 0 : Integer.bitCount(answers.acknowledgedMask));
  }

  /** Returns whether a replica has said that it holds the parts in the current epoch. */
  boolean isHeldBy(int replicaIndex) {
    return isAcknowledged() && (holderMask & 1 << replicaIndex) != 0;
  }

  void startRun(long newId, long nowNanos) {
    id = newId;
    state = State.SENT;
    sentAtNanos = nowNanos;

    isHedged = false;
    answers = new Answers();
    sentParts = new ArrayList<>(branches.size());
    for (EncodedBranch branch : branches) {
      sentParts.add(Objects.requireNonNull(branch.findPart(session.group)));
    }
  }

  void assignHints(int replicaMask) {
    Objects.requireNonNull(answers).assignedMask = replicaMask;
  }

  /** Returns whether the run has its acknowledgements, and waits for three matching hints. */
  boolean isAwaitingHints() {
    return answers != null && findQuorumMask(answers) != 0;
  }

  /** Returns the assigned replicas that have sent no hints. */
  int getMissingHintMask() {
    return answers == null ? 0 : answers.assignedMask & ~answers.hintedMask;
  }

  /** Discards the acknowledgements without hints, so that their senders get the launch again. */
  void requireAllHints() {
    Answers run = Objects.requireNonNull(answers);
    run.acknowledgedMask &= run.hintedMask;
    run.assignedMask = Router.ALL_REPLICAS;
  }

  Launch createMessage() {
    return Launch.newBuilder()
        .setLaunchId(id)
        .setPartRecords(PartRecords.encodeRecords(sentParts))
        .build();
  }

  boolean isAcknowledgedBy(int replicaIndex, long minimumEpoch) {
    return answers != null
        && (answers.acknowledgedMask & 1 << replicaIndex) != 0
        && answers.epochs[replicaIndex] >= minimumEpoch;
  }

  /** Records an answer, and returns true if it ends the run, by a quorum or with a failure. */
  boolean addAnswer(int replicaIndex, LaunchReply reply, LaunchAnswer answer) {
    long replyEpoch = reply.getEpoch();
    int bit = 1 << replicaIndex;
    Answers run = answers;
    if (run == null) {
      holderMask |= replyEpoch == epoch && !answer.hasRefusal() ? bit : 0;
      return false;
    }
    if (answer.hasRefusal()) {
      return addRefusal(run, replicaIndex, answer.getRefusal());
    }
    run.answeredMask |= bit;
    if (answer.getHintsCount() == sentParts.size()) {
      run.hints[replicaIndex] = answer;
      run.hintedMask |= bit;
    } else if ((run.assignedMask & bit) != 0) {
      return false;
    }
    if (answer.getIsBarrierPending() || replyEpoch < 0) {
      return false;
    }
    run.acknowledgedMask |= bit;
    run.exhaustedDiskMask |= reply.getIsDiskShareExhausted() ? bit : 0;
    run.epochs[replicaIndex] = replyEpoch;
    return tryFinishRun();
  }

  /** Ends the run if it has 5 acknowledgements, and either its hints or a waiting choice. */
  boolean tryFinishRun() {
    Answers run = answers;
    int matchingMask = run == null ? 0 : findQuorumMask(run);
    if (run == null || matchingMask == 0) {
      return false;
    }
    if (run.assignedMask != Router.ALL_REPLICAS && !decision.isAwaited() && !hasAgreedHints(run)) {
      return false;
    }
    epoch = session.view.getEpoch();
    holderMask = matchingMask;
    isValid = true;
    isDiskShareExhausted = Integer.bitCount(run.exhaustedDiskMask) >= Quorums.WEAK_QUORUM;
    session.view.updateClock(matchingMask);
    for (int index = 0; index < sentParts.size(); index++) {
      EncodedBranch.Part part = sentParts.get(index);
      PartHint hint = run.findAgreedHint(index);
      part.hasHint = hint != null;
      part.hintedFailure = hint != null && hint.hasFailure() ? hint.getFailure() : null;
      part.rivalHoldCount = run.computeMedianHoldCount(index);
    }
    answers = null;
    sentParts = List.of();
    return true;
  }

  void failRun(FencelineException cause) {
    failure = cause;
    answers = null;
  }

  /** Returns the replicas that have acknowledged in the current epoch, or 0 if fewer than 5. */
  private int findQuorumMask(Answers run) {
    if (Integer.bitCount(run.acknowledgedMask) < Quorums.QUORUM) {
      return 0;
    }
    int mask = 0;
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      mask |= run.epochs[index] == session.view.getEpoch() ? run.acknowledgedMask & 1 << index : 0;
    }
    return Integer.bitCount(mask) < Quorums.QUORUM ? 0 : mask;
  }

  private boolean hasAgreedHints(Answers run) {
    for (int index = 0; index < sentParts.size(); index++) {
      if (run.findAgreedHint(index) == null) {
        return false;
      }
    }
    return true;
  }

  private boolean addRefusal(Answers run, int replicaIndex, Refusal refusal) {
    if (run.refusals == null) {
      run.refusals = new RefusalTally();
    }
    if (!run.refusals.addRefusal(replicaIndex, refusal)
        || refusal.getCode() == ErrorCode.UNAVAILABLE) {
      return false;
    }
    failRun(RefusalTally.createFailure(session.group, refusal));
    return true;
  }
}
