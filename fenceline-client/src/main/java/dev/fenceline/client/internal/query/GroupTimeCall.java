package dev.fenceline.client.internal.query;

import com.google.protobuf.ByteString;
import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.client.internal.group.OrderedCall;
import dev.fenceline.protocol.batch.IssuedTimestamps;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.GroupTimeQuery;
import dev.fenceline.protocol.wire.OrderedRead;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.TimestampProof;

/** Certifies a group's clock through its log, once that has reached the timestamp of a proof. */
final class GroupTimeCall extends OrderedCall<TimestampProof> {
  private final GroupSessions sessions;
  private final TimestampProof minimum;

  /** {@code minimum} is the default instance if any time will do. */
  GroupTimeCall(GroupSessions sessions, int group, ByteString nonce, TimestampProof minimum) {
    this(sessions, group, createRead(nonce), minimum);
  }

  private GroupTimeCall(
      GroupSessions sessions, int group, OrderedRead read, TimestampProof minimum) {
    super(sessions, group, Request.newBuilder().setRead(read), QuorumRead.createMatcher(read));
    this.sessions = sessions;
    this.minimum = minimum;
  }

  @Override
  protected void prepareSubmission() {
    if (minimum.hasVerdict()) {
      sessions.getSession(getAwaitedGroup()).submitter.requireTimestamp(minimum);
    }
  }

  @Override
  protected void onResult(Result result, Certificate certificate) {
    long timestamp = IssuedTimestamps.getIssuedTimestamp(result);
    if (timestamp >= minimum.getTimestamp()) {
      complete(TimestampProof.newBuilder().setTimestamp(timestamp).setVerdict(certificate).build());
    } else {
      // The block had no budget for the proof, or the group has yet to learn a signer's key.
      OrderedRead read = createRead(result.getRead().getRequestDigest());
      submitNextRequest(Request.newBuilder().setRead(read), QuorumRead.createMatcher(read));
    }
  }

  private static OrderedRead createRead(ByteString nonce) {
    return OrderedRead.newBuilder()
        .setQuery(Query.newBuilder().setGroupTime(GroupTimeQuery.getDefaultInstance()))
        .setNonce(nonce)
        .build();
  }
}
