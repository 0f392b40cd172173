package dev.fenceline.engine;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.wire.CommitRequest;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.DecisionRow;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.Verdict;
import java.util.Objects;

/** Executes the requests for decisions whose home is this group. */
final class HomeRequests {
  private final GroupState state;

  HomeRequests(GroupState state) {
    this.state = state;
  }

  /** {@code parts} has this group's part of each candidate, if the attempt passes the fence. */
  ByteString commitAttempt(
      Principal sender, CommitRequest request, ParsedAttempt attempt, byte[][] parts)
      throws RefusalException {
    state.authorizer.checkHomeGroup(attempt.homeGroup());
    state.authorizer.checkAttemptSender(sender, attempt.attempt());
    DecisionKey decision = attempt.attempt().getDecision();
    RowKey decisionId = DecisionIndex.createDecisionId(decision);
    Verdict.Builder verdict = Verdict.newBuilder().setDecision(decision).setAttemptId(attempt.id());
    if (findVerdict(attempt, decisionId, verdict)) {
      return Results.encodeVerdict(verdict);
    }
    state.retention.checkDate(decision.getDate());
    GroupFence fence = Objects.requireNonNull(attempt.findFence(state.group));
    if (isExpired(fence)) {
      return Results.encodeVerdict(verdict.setRelease(Results.EXPIRED));
    }
    if (fence.getEpoch() != state.epoch) {
      state.staleEpochCount++;
      verdict.setRelease(Results.createStaleEpochRelease(fence, state.epoch));
    } else {
      try {
        state.checkExpiryCap(fence);
        checkCompensatedDecision(decision);
        new AttemptEvaluation(state, request, attempt, decisionId).decideVerdict(parts, verdict);
      } catch (RefusalException exception) {
        verdict.setRelease(Results.createInvalidRelease(exception));
      }
    }
    if (verdict.hasOutcome()) {
      recordOutcome(decisionId, verdict.getOutcome());
    } else {
      state.decisions.recordRelease(attempt, decisionId, verdict.getRelease());
    }
    return Results.encodeVerdict(verdict);
  }

  ByteString resolveAttempt(Principal sender, ParsedAttempt attempt) throws RefusalException {
    return Results.encodeVerdict(new AttemptResolution(state, sender, attempt).decideVerdict());
  }

  ByteString abortDecision(Principal sender, DecisionKey decision) throws RefusalException {
    state.authorizer.checkHomeGroup(state.authorizer.checkDecision(decision));
    state.authorizer.checkGrant(sender, decision.getHome());
    RowKey decisionId = DecisionIndex.createDecisionId(decision);
    DecisionRow row = state.decisions.getRow(decision, decisionId);
    DecisionOutcome outcome = row.getOutcome();
    if (!DecisionIndex.isDecided(row)) {
      state.retention.checkDate(decision.getDate());
      outcome =
          DecisionOutcome.newBuilder()
              .setKind(OutcomeKind.ABORTED)
              .setEpoch(state.epoch)
              .setSequence(state.sequence)
              .build();
      recordOutcome(decisionId, outcome);
    }
    return Results.encodeVerdict(Verdict.newBuilder().setDecision(decision).setOutcome(outcome));
  }

  /** Sets the decision's outcome or the attempt's release, and returns whether one is recorded. */
  private boolean findVerdict(ParsedAttempt attempt, RowKey decisionId, Verdict.Builder verdict) {
    DecisionRow row = state.decisions.getRow(attempt.attempt().getDecision(), decisionId);
    if (DecisionIndex.isDecided(row)) {
      verdict.setOutcome(row.getOutcome());
      return true;
    }
    Release release = state.decisions.findRelease(attempt, row);
    if (release != null) {
      verdict.setRelease(release);
    }
    return release != null;
  }

  private void checkCompensatedDecision(DecisionKey decision) throws RefusalException {
    if (decision.getIsCompensation()) {
      DecisionKey original = decision.toBuilder().setIsCompensation(false).build();
      DecisionRow row = state.decisions.getRow(original, DecisionIndex.createDecisionId(original));
      if (row.getOutcome().getKind() != OutcomeKind.COMMITTED) {
        throw new RefusalException(
            ErrorCode.INVALID_ARGUMENT, "the decision to compensate has not committed");
      }
    }
  }

  private boolean isExpired(GroupFence fence) {
    return fence.getExpiryMs() <= state.clock.getNowMs();
  }

  private void recordOutcome(RowKey decisionId, DecisionOutcome outcome) {
    state.decisions.recordOutcome(decisionId, outcome);
    state.claims.removeClaim(decisionId);
  }
}
