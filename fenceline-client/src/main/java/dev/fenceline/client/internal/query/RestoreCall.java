package dev.fenceline.client.internal.query;

import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.client.internal.group.OrderedCall;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.Result;

/** One step of the acceptance of a restore. */
final class RestoreCall extends OrderedCall<Certificate> {
  RestoreCall(GroupSessions sessions, int group, RestoreRequest step) {
    super(sessions, group, Request.newBuilder().setRestore(step), result -> isReply(step, result));
  }

  @Override
  protected void onResult(Result result, Certificate certificate) {
    complete(certificate);
  }

  /** An imported outcome's verdict names the request, so no verdict of a lost block replaces it. */
  private static boolean isReply(RestoreRequest step, Result result) {
    return Restores.computeRequestDigest(step)
        .equals(
            result.hasVerdict()
                ? result.getVerdict().getAttemptId()
                : result.getRestore().getRequestDigest());
  }
}
