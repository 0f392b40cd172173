package dev.fenceline.engine;

import com.google.protobuf.ByteString;
import com.google.protobuf.WireFormat;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.wire.Acknowledged;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.Refusal;
import dev.fenceline.protocol.wire.RefusedRequest;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.Vote;

/** Builds serialized results and their common fields. */
final class Results {

  static final Release EXPIRED = createRelease(ReleaseReason.EXPIRED, "");

  static final Release RIVAL_ATTEMPT =
      createRelease(
          ReleaseReason.RIVAL_ATTEMPT,
          "the home group awaits the votes on another attempt with this home and name");

  private Results() {}

  static Release createRelease(ReleaseReason reason, String message) {
    return Release.newBuilder().setReason(reason).setMessage(message).build();
  }

  static Release createStaleEpochRelease(GroupFence fence, long epoch) {
    return createRelease(
        ReleaseReason.STALE_EPOCH,
        "the attempt names epoch="
            + fence.getEpoch()
            + " of group="
            + fence.getGroup()
            + ", which is in epoch="
            + epoch);
  }

  static Release createInvalidRelease(GroupState state, RefusalException cause) {
    Release release = createRelease(ReleaseReason.INVALID_ATTEMPT, cause.getRefusal().getMessage());
    return state.groupConfig != null && state.rules.hasMembershipLog()
        ? release.toBuilder().setGeneration(state.groupConfig.getGeneration()).build()
        : release;
  }

  static Verdict.Builder startVerdict(ParsedAttempt attempt) {
    return Verdict.newBuilder()
        .setDecision(attempt.attempt().getDecision())
        .setAttemptId(attempt.id());
  }

  static ByteString encodeVerdict(Verdict.Builder verdict) {
    return Result.newBuilder().setVerdict(verdict).build().toByteString();
  }

  static ByteString encodeVote(Vote vote) {
    return Result.newBuilder().setVote(vote).build().toByteString();
  }

  static ByteString encodeDeclinedVote(
      DecisionKey decision, ByteString attemptId, Release release) {
    return encodeVote(
        Vote.newBuilder()
            .setDecision(decision)
            .setAttemptId(attemptId)
            .setDeclined(release)
            .build());
  }

  /** Returns the kind of a serialized {@link Result}, from the tag of its only field. */
  static Result.KindCase getKind(ByteString result) {
    return Result.KindCase.forNumber(WireFormat.getTagFieldNumber(result.byteAt(0)));
  }

  static ByteString encodeAcknowledgement(ByteString batchDigest, int requestIndex) {
    return Result.newBuilder()
        .setAcknowledged(
            Acknowledged.newBuilder().setBatchDigest(batchDigest).setRequestIndex(requestIndex))
        .build()
        .toByteString();
  }

  static ByteString encodeRefusal(ByteString batchDigest, int requestIndex, Refusal refusal) {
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
