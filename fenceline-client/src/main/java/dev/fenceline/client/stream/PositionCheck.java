package dev.fenceline.client.stream;

import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.DeliveryException.Code;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.Readiness;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.Restore;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Holds a stream's position, and compares it with what the group proves and reports. Each check
 * throws {@link DeliveryException}, and no 2 replicas can make it do so.
 */
final class PositionCheck {
  private final Principal principal;
  private final StreamMode mode;
  private Position position;
  private boolean isConfirmed;

  /** The position's sequence when the current poll began. */
  private long polledSequence;

  /** The replicas that have not executed {@code polledSequence}. */
  private final BitSet behindReplicas = new BitSet();

  /** Any 3 replicas include an honest one, whose head declares the group's restores. */
  private final BitSet answeredReplicas = new BitSet();

  private Position newestHead;
  private boolean isAcknowledgementPending;
  private long replayEndSequence;

  /** The start position, or the last acknowledgement of another process. */
  private long explainedSequence;

  /** Each replica's latest report of the sequence that this consumer has acknowledged. */
  private final Map<Integer, Long> acknowledgedSequences = new TreeMap<>();

  PositionCheck(Principal principal, Position position, StreamMode mode) {
    this.mode = mode;
    this.principal = principal;
    this.position = position;
    this.newestHead = Position.createStart(position.getGroup());
    this.polledSequence = position.getSequence();
    this.explainedSequence = position.getSequence();
    this.isAcknowledgementPending = isRegisteredSubscription();
  }

  Position getPosition() {
    return position;
  }

  /** Returns whether a proof has shown that the position is in the group's history. */
  boolean isConfirmed() {
    return isConfirmed;
  }

  /** Returns whether enough replicas have answered for the stream to request blocks. */
  boolean isReady() {
    return !mode.isSubscription() || (hasHonestAnswer() && !isAcknowledgementPending);
  }

  /** Moves to {@code next}, over proven blocks of which {@code first} follows the position. */
  void advancePosition(Receipt first, Position next) {
    checkHash(Digests.formatHex(first.getParentReceiptHash()));
    position = next;
  }

  /** Returns to a position that {@link #advancePosition} has left. */
  void rewindPosition(Position previous) {
    position = previous;
  }

  /** Returns whether the stream must not follow a group whose newest receipt is {@code head}. */
  boolean isSuspended(Receipt head) {
    return head.getIsSuspended() && mode.isSubscription();
  }

  DeliveryException createSuspensionFailure(Receipt head) {
    return createFailure(
        Code.RESTORE_PENDING,
        "%s; it has kept the blocks through sequence=%d, and this consumer is at sequence=%d"
            .formatted(
                Restores.describeSuspension(position.getGroup()),
                Restores.getLastRestore(head).getKeptSequence(),
                position.getSequence()));
  }

  /** Checks that no restore in {@code head} has discarded the position. */
  void checkRestores(Receipt head) {
    replayEndSequence = mode.getReplayEndSequence(head);
    Restore loss = Restores.findLoss(head, position.getEpoch(), position.getSequence());
    if (loss != null && (mode.isSubscription() || position.getReceiptHash().isPresent())) {
      throw new DeliveryException(
          Code.COMMITS_LOST,
          position.getGroup(),
          "a restore to sequence=%d has discarded position %s"
              .formatted(loss.getKeptSequence(), position),
          new Position(
              position.getGroup(),
              loss.getKeptSequence(),
              loss.getRestartEpoch(),
              Digests.formatHex(loss.getKeptReceiptHash())),
          null);
    }
  }

  void onPollStarted() {
    if (polledSequence != position.getSequence()) {
      polledSequence = position.getSequence();
      behindReplicas.clear();
    }
  }

  /** Checks an active replica's answer to the current poll. {@code head} is its proven head. */
  void checkStatus(int replicaIndex, ReplicaStatus status, Position head) {
    answeredReplicas.set(replicaIndex);
    if (head.isAfter(newestHead)) {
      newestHead = head;
    }
    if (hasHonestAnswer() && newestHead.getSequence() == position.getSequence()) {
      checkHash(newestHead.getReceiptHash().orElse(""));
    }
    // Any 5 replicas include an honest one that signed, and so executed, each certified block.
    // A restored group is behind too, and its next block proves the restore.
    behindReplicas.set(
        replicaIndex, status.getExecutedSequence() < polledSequence && !status.hasPendingRestore());
    if (behindReplicas.cardinality() >= Quorums.QUORUM) {
      throw createFailure(
          Code.POSITION_BEYOND_HEAD,
          "the position has sequence=%d, but the group's head is sequence=%d"
              .formatted(polledSequence, newestHead.getSequence()));
    }
    if (isRegisteredSubscription()) {
      acknowledgedSequences.put(replicaIndex, Readiness.getAcknowledgedSequence(status, principal));
    }
    if (isAcknowledgementPending) {
      checkAcknowledgements();
    }
  }

  /**
   * Returns true once for each acknowledgement that 3 replicas report, and that is after both the
   * start position and {@code sentSequence}. Only another process can have sent it.
   */
  boolean checkForeignAcknowledgement(long sentSequence) {
    List<Long> later = listAcknowledgementsAfter(Math.max(explainedSequence, sentSequence));
    if (later.size() < Quorums.WEAK_QUORUM) {
      return false;
    }
    explainedSequence = Collections.min(later);
    return true;
  }

  private boolean isRegisteredSubscription() {
    return mode.isSubscription() && principal.role() == Principal.Role.CONSUMER;
  }

  private List<Long> listAcknowledgementsAfter(long sequence) {
    return acknowledgedSequences.values().stream()
        .filter(acknowledged -> acknowledged > Math.max(sequence, replayEndSequence))
        .toList();
  }

  private boolean hasHonestAnswer() {
    return answeredReplicas.cardinality() >= Quorums.WEAK_QUORUM;
  }

  private void checkAcknowledgements() {
    List<Long> later = listAcknowledgementsAfter(position.getSequence());
    if (later.size() >= Quorums.WEAK_QUORUM) {
      throw createFailure(
          Code.POSITION_ACKNOWLEDGED,
          "%s has acknowledged sequence=%d, but resumes after sequence=%d; its storage is empty or outdated, or another process uses its keys"
              .formatted(principal, Collections.min(later), position.getSequence()));
    }
    isAcknowledgementPending = acknowledgedSequences.size() - later.size() < Quorums.QUORUM;
  }

  private void checkHash(String provenHash) {
    if (!position.getReceiptHash().orElse(provenHash).equals(provenHash)) {
      throw createFailure(
          Code.HISTORY_MISMATCH,
          "position %s is from another history; the group's block there has receipt_hash=%s"
              .formatted(position, provenHash));
    }
    isConfirmed = true;
  }

  private DeliveryException createFailure(Code code, String message) {
    return new DeliveryException(code, position.getGroup(), message);
  }
}
