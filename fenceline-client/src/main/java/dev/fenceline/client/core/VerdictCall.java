package dev.fenceline.client.core;

import com.google.protobuf.ByteString;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.AbortRequest;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.PartReference;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.ResolveRequest;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import java.util.List;

/** Gets a decision's certified outcome from its home group, without proposing a branch. */
final class VerdictCall extends OrderedCall<Outcome> {
  private final DecisionKey decision;

  private VerdictCall(ClientContext context, DecisionKey decision, Request.Builder request) {
    super(
        context,
        context.config.getGroup(decision.getHome()),
        request,
        result ->
            result.getVerdict().hasOutcome() && result.getVerdict().getDecision().equals(decision));
    this.decision = decision;
  }

  static VerdictCall createAbort(ClientContext context, DecisionKey decision) {
    return new VerdictCall(
        context,
        decision,
        Request.newBuilder().setAbort(AbortRequest.newBuilder().setDecision(decision)));
  }

  /**
   * Creates a call for a decision that is known to have an outcome. It resolves an attempt that was
   * never made, which any reader may do and which cannot change the decision.
   */
  static VerdictCall createLookup(ClientContext context, DecisionKey decision) {
    int homeGroup = context.config.getGroup(decision.getHome());
    PartReference.Builder part =
        PartReference.newBuilder()
            .setGroup(homeGroup)
            .setDigest(ByteString.copyFrom(new byte[Digests.SIZE]));
    Attempt attempt =
        Attempt.newBuilder()
            .setDecision(decision)
            .setCoordinator(context.principal.index())
            .addCandidates(Candidate.newBuilder().addParts(part))
            .addFences(GroupFence.newBuilder().setGroup(homeGroup))
            .build();
    return new VerdictCall(
        context,
        decision,
        Request.newBuilder()
            .setResolve(ResolveRequest.newBuilder().setAttempt(attempt.toByteString())));
  }

  @Override
  void onResult(Result result, Certificate certificate) {
    Verdict verdict = result.getVerdict();
    if (context.principal.role() == Principal.Role.COORDINATOR) {
      Outcomes.finalizeWinner(context, verdict, certificate);
    }
    complete(
        Outcomes.createOutcome(
            DecisionId.fromKey(decision),
            verdict.getOutcome(),
            certificate,
            List.of(),
            List.of(),
            0));
  }

  @Override
  void interrupt(FencelineException cause) {
    complete(
        new Outcome.Unknown(DecisionId.fromKey(decision), String.valueOf(cause.getMessage()), 0));
  }
}
