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
    int answeredMask;
    int acknowledgedMask;
    int hintedMask;

    /** The replicas that were asked for hints. */
    int assignedMask = Router.ALL_REPLICAS;

    @Nullable RefusalTally refusals;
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
  boolean addAnswer(int replicaIndex, long replyEpoch, LaunchAnswer answer) {
    int bit = 1 << replicaIndex;
    Answers run = answers;
    if (run == null) {
      holderMask |= replyEpoch == epoch && !answer.hasRefusal() ? bit : 0;
      return false;
    }
    run.answeredMask |= bit;
    if (answer.hasRefusal()) {
      return addRefusal(run, replicaIndex, answer.getRefusal());
    }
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
    if (run.assignedMask != Router.ALL_REPLICAS
        && !decision.isAwaited()
        && !doAssignedHintsMatch(run)) {
      return false;
    }
    epoch = session.view.getEpoch();
    holderMask = matchingMask;
    isValid = true;
    session.view.updateClock(matchingMask);
    for (int index = 0; index < sentParts.size(); index++) {
      mergeHints(run, index);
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

  private boolean doAssignedHintsMatch(Answers run) {
    if (getMissingHintMask() != 0) {
      return false;
    }
    LaunchAnswer first =
        Objects.requireNonNull(run.hints[Integer.numberOfTrailingZeros(run.assignedMask)]);
    for (int mask = run.assignedMask & (run.assignedMask - 1); mask != 0; mask &= mask - 1) {
      LaunchAnswer other = Objects.requireNonNull(run.hints[Integer.numberOfTrailingZeros(mask)]);
      for (int index = 0; index < sentParts.size(); index++) {
        if (!doHintsMatch(first.getHints(index), other.getHints(index))) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean doHintsMatch(PartHint first, PartHint second) {
    return first.hasFailure() == second.hasFailure()
        && first.getFailure().equals(second.getFailure());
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

  /** Keeps the feasibility that 3 replicas agree on, and the median count of rival holds. */
  private void mergeHints(Answers run, int partIndex) {
    PartHint[] hints = new PartHint[Quorums.GROUP_SIZE];
    int[] holdCounts = new int[Quorums.GROUP_SIZE];
    int count = 0;
    for (LaunchAnswer answer : run.hints) {
      if (answer != null) {
        hints[count] = answer.getHints(partIndex);
        holdCounts[count] = Math.max(0, hints[count].getRivalHoldCount());
        count++;
      }
    }
    EncodedBranch.Part part = sentParts.get(partIndex);
    Arrays.sort(holdCounts, 0, count);
    part.rivalHoldCount = holdCounts[count / 2];
    part.hasHint = false;
    part.hintedFailure = null;
    for (int first = 0; first < count && !part.hasHint; first++) {
      int matchCount = 1;
      for (int second = first + 1; second < count; second++) {
        if (doHintsMatch(hints[first], hints[second])) {
          matchCount++;
        }
      }
      part.hasHint = matchCount >= Quorums.WEAK_QUORUM;
      part.hintedFailure =
          part.hasHint && hints[first].hasFailure() ? hints[first].getFailure() : null;
    }
  }
}
