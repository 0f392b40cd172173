package dev.fenceline.client.internal.query;

import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.client.internal.group.OrderedCall;
import dev.fenceline.protocol.restore.RepairIds;
import dev.fenceline.protocol.wire.AbortRequest;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;

/** Aborts the repair of a missing part. Completes with the repair's id and its final outcome. */
final class RepairAbortCall extends OrderedCall<Verdict> {
  RepairAbortCall(GroupSessions sessions, int group, DecisionKey original, long nonce) {
    super(
        sessions,
        group,
        Request.newBuilder()
            .setAbort(
                AbortRequest.newBuilder()
                    .setDecision(original)
                    .setNonce(nonce)
                    .setAbortsRepair(true)),
        result ->
            result.getVerdict().getAttemptId().equals(RepairIds.computeAbortId(original, nonce)));
  }

  @Override
  protected void onResult(Result result, Certificate certificate) {
    complete(result.getVerdict());
  }
}
