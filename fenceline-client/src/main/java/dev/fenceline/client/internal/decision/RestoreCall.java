package dev.fenceline.client.internal.decision;

import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.Result;

/** One step of the acceptance of a restore. */
final class RestoreCall extends OrderedCall<Certificate> {
  RestoreCall(ClientContext context, int group, RestoreRequest step) {
    super(context, group, Request.newBuilder().setRestore(step), result -> isReply(step, result));
  }

  @Override
  void onResult(Result result, Certificate certificate) {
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
