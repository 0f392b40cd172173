package dev.fenceline.client.internal.decision;

import dev.fenceline.client.FencelineException;
import dev.fenceline.client.internal.group.GroupSession;
import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.client.internal.group.Submission;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Verdict;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An attempt on which the home and the participants vote at once. Their votes prove the commit. */
final class ParallelRun extends AttemptRun {
  /** A participant's refusal of Resolve, while the home may still release the attempt. */
  private @Nullable FencelineException participantFailure;

  ParallelRun(
      Scheduler scheduler,
      GroupSessions sessions,
      TimestampWindow timestampWindow,
      AttemptPlan plan) {
    super(scheduler, sessions, timestampWindow, plan);
  }

  @Override
  protected void sendRequests() {
    requestVote(
        plan.home(),
        plan.createCommit(List.of()),
        (failure, isCertified) -> cancelAfterRefusal(failure));
    for (GroupSession participant : plan.participants()) {
      requestVote(participant, plan.createReserve(), this::onReserveRefused);
    }
  }

  /** Each group that has not voted yet then never does. */
  @Override
  protected void requestRelease() {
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
