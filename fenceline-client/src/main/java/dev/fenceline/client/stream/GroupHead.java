package dev.fenceline.client.stream;

import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.util.BitSet;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The newest proven receipt of one group. The operator can abandon a restore until its acceptance,
 * and its proofs stay valid, so only the replicas' latest statuses show whether it is current.
 */
public final class GroupHead {
  /** Orders by epoch first, since a restore lowers the sequence. */
  private static final Comparator<Receipt> ORDER =
      Comparator.comparingLong(Receipt::getEpoch).thenComparingLong(Receipt::getSequence);

  /** A restore without an operator signature, and the statuses since its first proof. */
  private static final class UnsignedRestore {
    final BitSet servingReplicas = new BitSet();
    final BitSet otherHistoryReplicas = new BitSet();
    Receipt head = Receipt.getDefaultInstance();
  }

  private final LongSupplier loggedRestartEpoch;

  /** By restart epoch. Each is newer than {@code acceptedHead}. */
  private final NavigableMap<Long, UnsignedRestore> unsignedRestores = new TreeMap<>();

  /** The newest receipt that awaits no acceptance. */
  private Receipt acceptedHead = Receipt.getDefaultInstance();

  /** {@code loggedRestartEpoch} returns the group's restart epoch in the membership log. */
  public GroupHead(LongSupplier loggedRestartEpoch) {
    this.loggedRestartEpoch = loggedRestartEpoch;
  }

  /** Returns the newest receipt, or the default instance. It is of no unconfirmed restore. */
  public Receipt getReceipt() {
    UnsignedRestore restore = findNewestRestore();
    return restore != null && isConfirmed(restore) ? restore.head : acceptedHead;
  }

  /** Returns whether a proven restore is neither confirmed nor abandoned yet. */
  public boolean isUndecided() {
    UnsignedRestore restore = findNewestRestore();
    return restore != null && !isConfirmed(restore);
  }

  /** Returns whether {@code receipt} is of an unsigned restore that 5 replicas do not serve. */
  public boolean isAbandoned(Receipt receipt) {
    UnsignedRestore restore = unsignedRestores.get(Restores.getRestartEpoch(receipt));
    return restore != null && isAbandoned(restore);
  }

  /** Returns whether the replica's latest status contradicts the restore of {@link #getReceipt}. */
  boolean servesOtherHistory(int replicaIndex) {
    UnsignedRestore restore = findNewestRestore();
    return restore != null && restore.otherHistoryReplicas.get(replicaIndex);
  }

  public void addReceipt(Receipt proven) {
    if (Restores.awaitsAcceptance(proven)) {
      UnsignedRestore restore =
          unsignedRestores.computeIfAbsent(
              Restores.getRestartEpoch(proven), unused -> new UnsignedRestore());
      restore.head = BinaryOperator.maxBy(ORDER).apply(restore.head, proven);
    } else {
      acceptedHead = BinaryOperator.maxBy(ORDER).apply(acceptedHead, proven);
    }
    unsignedRestores.values().removeIf(restore -> ORDER.compare(restore.head, acceptedHead) <= 0);
  }

  /** Records the history of an active replica. {@code head} is the receipt that it has proven. */
  public void addStatus(int replicaIndex, ReplicaStatus status, Receipt head) {
    long pendingEpoch = status.getPendingRestore().getRestartEpoch();
    long servedRestartEpoch = Math.max(Restores.getRestartEpoch(head), pendingEpoch);
    // From the start of an acceptance, the membership log excludes the earlier history.
    boolean isExcluded = Math.max(head.getEpoch(), pendingEpoch) < loggedRestartEpoch.getAsLong();
    unsignedRestores.forEach(
        (restartEpoch, restore) -> {
          boolean isServing = servedRestartEpoch == restartEpoch;
          restore.servingReplicas.set(replicaIndex, isServing);
          restore.otherHistoryReplicas.set(replicaIndex, !isServing && !isExcluded);
        });
  }

  private @Nullable UnsignedRestore findNewestRestore() {
    for (UnsignedRestore restore : unsignedRestores.descendingMap().values()) {
      if (!isAbandoned(restore)) {
        return restore;
      }
    }
    return null;
  }

  private boolean isConfirmed(UnsignedRestore restore) {
    return restore.servingReplicas.cardinality() >= Quorums.WEAK_QUORUM || isLogged(restore);
  }

  private boolean isAbandoned(UnsignedRestore restore) {
    return restore.otherHistoryReplicas.cardinality() >= Quorums.QUORUM && !isLogged(restore);
  }

  private boolean isLogged(UnsignedRestore restore) {
    return Restores.getRestartEpoch(restore.head) == loggedRestartEpoch.getAsLong();
  }
}
