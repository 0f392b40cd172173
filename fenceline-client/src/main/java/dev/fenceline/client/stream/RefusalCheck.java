package dev.fenceline.client.stream;

import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.DeliveryException.Code;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.StreamPage;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Ends a stream once 3 replicas, and so an honest one, refuse it for the same permanent reason. */
final class RefusalCheck {
  private final Principal principal;

  /** The latest refusal of each replica at the current position. */
  private final Map<Integer, StreamPage> refusals = new TreeMap<>();

  RefusalCheck(Principal principal) {
    this.principal = principal;
  }

  void clearRefusals() {
    refusals.clear();
  }

  /** Throws {@link DeliveryException}, whose message has no text from a replica. */
  void checkRefusal(int replicaIndex, StreamPage page, Position position, Receipt head) {
    ErrorCode code = page.getRefusal().getCode();
    refusals.put(replicaIndex, page);
    List<Long> prunedSequences =
        refusals.values().stream()
            .filter(refusal -> refusal.getRefusal().getCode() == code)
            .map(StreamPage::getPrunedSequence)
            .toList();
    if (prunedSequences.size() < Quorums.WEAK_QUORUM) {
      return;
    }
    int group = position.getGroup();
    if (code == ErrorCode.PERMISSION_DENIED) {
      throw new DeliveryException(
          Code.PERMISSION_DENIED,
          group,
          principal.role() == Principal.Role.CONSUMER
              ? principal + " is not a consumer of the group"
              : principal + " lacks a grant for a terminal of the group");
    }
    if (code == ErrorCode.DATE_OUT_OF_RETENTION) {
      // The lowest of 3 claims is at most an honest replica's.
      long prunedSequence = Math.max(position.getSequence() + 1, Collections.min(prunedSequences));
      throw new DeliveryException(
          Code.POSITION_PRUNED,
          group,
          "the position has sequence=%d, but the blocks through sequence=%d are pruned"
              .formatted(position.getSequence(), prunedSequence),
          new Position(group, prunedSequence, Restores.getRestartEpoch(head), ""),
          null);
    }
  }
}
