package dev.fenceline.client.internal.group;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.ZoneMoveRequest;
import java.util.function.Predicate;

/** One step of a zone move. It completes with the certificate of the step's own reply. */
public final class ZoneMoveCall extends OrderedCall<Certificate> {
  /** Requires a {@code step} with a new nonce. */
  public ZoneMoveCall(GroupSessions sessions, int group, ZoneMoveRequest step) {
    super(sessions, group, Request.newBuilder().setZoneMove(step), createMatcher(step));
  }

  @Override
  protected void onResult(Result result, Certificate certificate) {
    complete(certificate);
  }

  private static Predicate<Result> createMatcher(ZoneMoveRequest step) {
    ByteString digest =
        Digests.computeDigest(Digests.Domain.ZONE_MOVE_REQUEST, step.toByteString());
    return result -> result.getZoneMove().getRequestDigest().equals(digest);
  }
}
