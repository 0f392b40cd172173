package dev.fenceline.client.internal.decision;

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
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.ResolveRequest;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import java.util.List;
import java.util.function.UnaryOperator;

/** Gets a decision's certified outcome from its home group, without proposing a branch. */
final class VerdictCall extends OrderedCall<Outcome> {
  private final DecisionId id;

  private VerdictCall(
      ClientContext context, DecisionId id, Request.Builder request, ByteString attemptId) {
    super(
        context,
        context.config.getGroup(id.home()),
        request,
        result ->
            result.getVerdict().getAttemptId().equals(attemptId)
                && isAnswer(id, result.getVerdict()));
    this.id = id;
  }

  static VerdictCall createAbort(ClientContext context, DecisionId id) {
    AbortRequest.Builder abort =
        AbortRequest.newBuilder()
            .setDecision(id.toKey())
            .setIsDateImplicit(id.isDateImplicit())
            .setNonce(context.createNonce());
    return new VerdictCall(
        context, id, Request.newBuilder().setAbort(abort), Digests.encodeAbortId(abort.getNonce()));
  }

  /** Starts this call, and completes the running {@code call} with its converted outcome. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void startWithin(PendingCall<Outcome> call, UnaryOperator<Outcome.Certified> converter) {
    future.whenComplete(
        (outcome, failure) -> {
          if (failure instanceof RuntimeException refusal) {
            call.fail(refusal);
          } else {
            call.complete(
                outcome instanceof Outcome.Certified certified
                    ? converter.apply(certified)
                    : outcome);
          }
        });
    // The outer call already counts against maxRequestCount.
    Permits permits = new Permits("innerCallCount", 1);
    permits.acquire();
    start(permits);
  }

  private static boolean isAnswer(DecisionId id, Verdict verdict) {
    return verdict.getDecision().equals(id.toKey())
        && (verdict.hasOutcome()
            || (id.isDateImplicit()
                && verdict.getRelease().getReason() == ReleaseReason.DECIDED_ON_OTHER_DATE));
  }

  /**
   * Creates a call for an explicit id that is known to have an outcome. It resolves an attempt that
   * was never made, which any reader may do and which cannot change the decision.
   */
  static VerdictCall createLookup(ClientContext context, DecisionId id) {
    DecisionKey decision = id.toKey();
    int homeGroup = context.config.getGroup(decision.getHome());
    PartReference.Builder part =
        PartReference.newBuilder()
            .setGroup(homeGroup)
            .setDigest(ByteString.copyFrom(new byte[Digests.SIZE]));
    Attempt attempt =
        Attempt.newBuilder()
            .setDecision(decision)
            .setCoordinator(context.principal.index())
            .setNonce(context.createNonce())
            .addCandidates(Candidate.newBuilder().addParts(part))
            .addFences(GroupFence.newBuilder().setGroup(homeGroup))
            .build();
    return new VerdictCall(
        context,
        id,
        Request.newBuilder()
            .setResolve(ResolveRequest.newBuilder().setAttempt(attempt.toByteString())),
        Digests.computeDigest(Digests.Domain.ATTEMPT, attempt.toByteString()));
  }

  @Override
  void onResult(Result result, Certificate certificate) {
    Verdict verdict = result.getVerdict();
    if (verdict.hasRelease()) {
      // A lookup is not enough: a compensation can be undecided on the date of its original.
      createAbort(context, id.withDate(verdict.getRelease().getDecidedDate()))
          .startWithin(this, UnaryOperator.identity());
      return;
    }
    if (context.principal.role() == Principal.Role.COORDINATOR) {
      Outcomes.requireTimestamp(context, verdict, certificate);
    }
    complete(Outcomes.createOutcome(id, verdict.getOutcome(), certificate, List.of(), 0));
  }

  @Override
  void interrupt(FencelineException cause) {
    complete(new Outcome.Unknown(id, String.valueOf(cause.getMessage()), 0));
  }
}
