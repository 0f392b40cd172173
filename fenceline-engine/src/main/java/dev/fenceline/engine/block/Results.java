package dev.fenceline.engine.block;

import com.google.protobuf.ByteString;
import com.google.protobuf.WireFormat;
import dev.fenceline.engine.rules.ExecutionRules;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.wire.Acknowledged;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Refusal;
import dev.fenceline.protocol.wire.RefusedRequest;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.Vote;

/** Builds serialized results and their common fields. */
public final class Results {

  public static final Release EXPIRED = createRelease(ReleaseReason.EXPIRED);

  private Results() {}

  public static Release createRelease(ReleaseReason reason) {
    return Release.newBuilder().setReason(reason).build();
  }

  public static Release createRelease(ExecutionRules rules, ReleaseReason reason, Reason detail) {
    return detail.toRelease(reason, rules.hasReasonCodes());
  }

  public static Release createRivalRelease(ExecutionRules rules) {
    return createRelease(
        rules, ReleaseReason.RIVAL_ATTEMPT, Reason.create(ReasonCode.RIVAL_ATTEMPT_PENDING));
  }

  public static Release createSettledRelease(ExecutionRules rules) {
    return createRelease(rules, ReleaseReason.CANCELLED, Reason.create(ReasonCode.ATTEMPT_SETTLED));
  }

  public static Verdict.Builder startVerdict(ParsedAttempt attempt) {
    return Verdict.newBuilder()
        .setDecision(attempt.attempt().getDecision())
        .setAttemptId(attempt.id());
  }

  public static ByteString encodeVerdict(Verdict.Builder verdict) {
    return Result.newBuilder().setVerdict(verdict).build().toByteString();
  }

  public static ByteString encodeVote(Vote vote) {
    return Result.newBuilder().setVote(vote).build().toByteString();
  }

  public static ByteString encodeDeclinedVote(
      DecisionKey decision, ByteString attemptId, Release release) {
    return encodeVote(
        Vote.newBuilder()
            .setDecision(decision)
            .setAttemptId(attemptId)
            .setDeclined(release)
            .build());
  }

  /** Returns the kind of a serialized {@link Result}, from the tag of its only field. */
  public static Result.KindCase getKind(ByteString result) {
    return Result.KindCase.forNumber(WireFormat.getTagFieldNumber(result.byteAt(0)));
  }

  public static ByteString encodeAcknowledgement(ByteString batchDigest, int requestIndex) {
    return encodeAcknowledgement(batchDigest, requestIndex, /* membershipGeneration= */ 0);
  }

  public static ByteString encodeAcknowledgement(
      ByteString batchDigest, int requestIndex, int membershipGeneration) {
    return Result.newBuilder()
        .setAcknowledged(
            Acknowledged.newBuilder()
                .setBatchDigest(batchDigest)
                .setRequestIndex(requestIndex)
                .setMembershipGeneration(membershipGeneration))
        .build()
        .toByteString();
  }

  public static ByteString encodeRefusal(
      ByteString batchDigest, int requestIndex, Refusal refusal) {
    return Result.newBuilder()
        .setRefused(
            RefusedRequest.newBuilder()
                .setBatchDigest(batchDigest)
                .setRequestIndex(requestIndex)
                .setRefusal(refusal))
        .build()
        .toByteString();
  }
}
