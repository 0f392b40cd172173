package dev.fenceline.client.internal.decision;

import dev.fenceline.client.FencelineException;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.client.internal.group.GroupSession;
import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.client.internal.group.Submission;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Verdict;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An attempt on which the home and the participants vote at once. Their votes prove the commit. */
final class ParallelRun extends AttemptRun {
  /** Whether leaders report their log syncs, which tells a slow disk from a queue. */
  private final boolean isSyncKnown;

  private final BitSet requiredGroups;
  private final List<GroupSession> deferredGroups = new ArrayList<>();
  private List<GroupSession> lateGroups = List.of();

  /** A participant's refusal of Resolve, while the home may still release the attempt. */
  private @Nullable FencelineException participantFailure;

  ParallelRun(
      Scheduler scheduler,
      GroupSessions sessions,
      TimestampWindow timestampWindow,
      AttemptPlan plan,
      BitSet requiredGroups,
      boolean isSyncKnown) {
    super(scheduler, sessions, timestampWindow, plan);
    this.requiredGroups = requiredGroups;
    this.isSyncKnown = isSyncKnown;
  }

  @Override
  protected void sendRequests() {
    deferredGroups.add(plan.home());
    deferredGroups.addAll(plan.participants());
    lateGroups =
        selectLateGroups(
            deferredGroups.stream().filter(each -> requiredGroups.get(each.group)).toList());
    deferredGroups.removeAll(lateGroups);
    lateGroups.forEach(this::requestFirstVote);
    sendDeferredRequests();
  }

  /**
   * The other groups vote after the late ones. Their reservations would otherwise last as long as a
   * late group's queue, and delay unrelated decisions on the same resources.
   */
  private void sendDeferredRequests() {
    if (lateGroups.stream().allMatch(votes::hasVote)) {
      deferredGroups.forEach(this::requestFirstVote);
      deferredGroups.clear();
    }
  }

  /**
   * Returns the groups that are over twice as slow as the others. It returns none if they would
   * hold leases or versions meanwhile, which block their rivals.
   */
  private List<GroupSession> selectLateGroups(List<GroupSession> groups) {
    long slowestNanos =
        groups.stream().mapToLong(ParallelRun::estimateLatencyNanos).max().orElseThrow();
    if (slowestNanos < Timing.LATE_VOTE_NANOS) {
      return List.of();
    }
    List<GroupSession> slowGroups =
        groups.stream().filter(group -> estimateLatencyNanos(group) > slowestNanos / 2).toList();
    return slowGroups.stream().allMatch(group -> hasOnlyAppends(group) && hasFastSyncs(group))
        ? slowGroups
        : List.of();
  }

  /** A group's queue precedes its proposed timestamp, but the two syncs of its block follow it. */
  private boolean hasFastSyncs(GroupSession session) {
    return isSyncKnown
        && 2 * session.health.getSyncNanos() < Timing.toNanos(Timing.MIN_TIMESTAMP_WINDOW_MS);
  }

  private static long estimateLatencyNanos(GroupSession session) {
    return session.commitWindow.estimateLatencyNanos();
  }

  private boolean hasOnlyAppends(GroupSession session) {
    return plan.listParts(session.group).stream()
        .flatMap(part -> PartCodec.decodePart(part.bytes).stream())
        .allMatch(
            effect ->
                effect instanceof Effect.PostLedgerLine
                    || effect instanceof Effect.ExternalCommand);
  }

  private void requestFirstVote(GroupSession session) {
    if (session.equals(plan.home())) {
      requestVote(
          session,
          plan.createCommit(List.of()),
          (failure, isCertified) -> cancelAfterRefusal(failure));
    } else {
      requestVote(session, plan.createReserve(), this::onReserveRefused);
    }
  }

  /** Each group that has not voted yet then never does. */
  @Override
  protected void requestRelease() {
    deferredGroups.clear();
    if (!votes.hasVote(plan.home())) {
      requestVote(
          plan.home(),
          plan.createResolve(List.of()),
          (failure, isCertified) -> reportFailure(failure, !coversCommit(failure, isCertified)));
    }
    for (GroupSession participant : plan.participants()) {
      if (!votes.hasVote(participant)) {
        requestVote(
            participant,
            plan.createResolve(List.of()),
            (failure, isCertified) -> {
              participantFailure = failure;
              evaluateVotes();
            });
      }
    }
  }

  private void requestVote(
      GroupSession session, Request.Builder request, Submission.FailureHandler failureHandler) {
    sendRequest(
        session,
        request,
        plan::isVoteOrVerdict,
        (result, certificate) -> {
          if (result.hasVerdict()) {
            onVerdict(result, certificate);
          } else {
            votes.addVote(session.group, result.getVote(), certificate);
            evaluateVotes();
          }
        },
        failureHandler);
  }

  private void evaluateVotes() {
    Verdict verdict = votes.tally.deriveVerdict();
    if (verdict == null) {
      sendDeferredRequests();
      if (participantFailure != null && votes.hasVote(plan.home())) {
        reportFailure(participantFailure, /* isInDoubt= */ true);
      }
    } else if (verdict.getOutcome().getKind() == OutcomeKind.COMMITTED) {
      reportCommit(verdict);
    } else {
      // This precedes the next attempt, which the home would release while it is bound to this one.
      cancelRequests();
      isUrgent = verdict.getRelease().getReason() != ReleaseReason.CONTENDED;
      carryVotes();
      // A participant also declines an attempt that it has settled and forgotten.
      if (verdict.hasRelease() && !votes.hasDeclinedVote()) {
        reportImpliedRelease(verdict.getRelease());
      }
    }
  }

  private void reportCommit(Verdict verdict) {
    long timestamp = verdict.getOutcome().getCommitTimestamp();
    int proposerGroup = votes.selectGroup(vote -> vote.getProposedTimestamp() == timestamp);
    Outcomes.requireTimestamp(
        sessions, proposerGroup, verdict, votes.getCertificate(proposerGroup));
    reportVerdict(verdict, votes.createCertificate());
  }

  private void carryVotes() {
    sendRequest(
        plan.home(),
        plan.createResolve(votes.listParticipantVotes()),
        plan::isVerdict,
        this::onVerdict,
        (failure, isCertified) -> {
          if (isCertified && failure.getCode() == FencelineException.Code.RESOURCE_EXHAUSTED) {
            carryVotes();
          } else {
            reportFailure(failure, /* isInDoubt= */ true);
          }
        });
  }
}
