package dev.fenceline.engine;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.wire.Acknowledged;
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

  static Release createInvalidRelease(RefusalException cause) {
    return createRelease(ReleaseReason.INVALID_ATTEMPT, cause.getRefusal().getMessage());
  }

  static ByteString encodeVerdict(Verdict.Builder verdict) {
    return Result.newBuilder().setVerdict(verdict).build().toByteString();
  }

  static ByteString encodeVote(Vote.Builder vote) {
    return Result.newBuilder().setVote(vote).build().toByteString();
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
