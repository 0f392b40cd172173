package dev.fenceline.client.internal.decision;

import dev.fenceline.client.internal.group.GroupSession;
import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.EffectFailure;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Vote;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An attempt that sends Reserve to its participants, if any, and then Commit with their votes. */
final class HomeLastRun extends AttemptRun {
  private static final int SLOW_ROUND_PERCENT = 140;

  private boolean isCommitSigned;

  HomeLastRun(
      Scheduler scheduler,
      GroupSessions sessions,
      TimestampWindow timestampWindow,
      AttemptPlan plan) {
    super(scheduler, sessions, timestampWindow, plan);
  }

  @Override
  protected void sendRequests() {
    for (GroupSession participant : plan.participants()) {
      sendRequest(
          participant,
          plan.createReserve(),
          plan::isVote,
          (result, certificate) -> onVote(participant.group, result.getVote(), certificate),
          this::onReserveRefused);
    }
    if (plan.participants().isEmpty()) {
      sendCommit();
    }
  }

  @Override
  protected void requestRelease() {
    cancelRequests();
    sendRequest(
        plan.home(),
        plan.createResolve(List.of()),
        plan::isVerdict,
        this::onVerdict,
        (failure, isCertified) ->
            reportFailure(failure, isCommitSigned && !coversCommit(failure, isCertified)));
  }

  private void onVote(int group, Vote vote, Certificate certificate) {
    // An invalid attempt ends the call, so the home must judge it. Unlike Resolve, Commit finds an
    // outcome on another date, or an earlier attempt that may still commit.
    if (vote.hasDeclined() && vote.getDeclined().getReason() != ReleaseReason.INVALID_ATTEMPT) {
      cancel(vote.getDeclined());
      return;
    }
    votes.addVote(group, vote, certificate);
    if (findAwaitedParticipant() != null) {
      return;
    }
    Release implied = plan.isHomeOptional() ? findImpliedRelease() : null;
    if (implied != null) {
      reportImpliedRelease(implied);
      return;
    }
    isUrgent |=
        !votes.tally.listLeadingFailures().isEmpty()
            || getElapsedNanos() > plan.home().health.getLatencyNanos() * SLOW_ROUND_PERCENT / 100;
    sendCommit();
  }

  /** Returns null if the home group may reach an outcome from the votes. */
  private @Nullable Release findImpliedRelease() {
    List<EffectFailure> failures = votes.tally.listLeadingFailures();
    Release.Builder release = Release.newBuilder().addAllFailures(failures);
    if (failures.size() == plan.candidates().size()) {
      return plan.attempt().getIsLast()
          ? null
          : release.setReason(ReleaseReason.CANDIDATES_EXHAUSTED).build();
    }
    Release.Builder contended = votes.tally.findContendedRelease(failures.size());
    return contended == null ? null : contended.addAllFailures(failures).build();
  }

  private void sendCommit() {
    isCommitSigned = true;
    sendRequest(
        plan.home(),
        plan.createCommit(votes.listParticipantVotes()),
        plan::isVerdict,
        this::onVerdict,
        (failure, isCertified) -> cancelAfterRefusal(failure));
  }
}
