package dev.fenceline.protocol.restore;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.MissingPart;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.PartReference;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.WinnerPart;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Interprets the restores that a receipt declares. See docs/restore.md. */
public final class Restores {
  /** A receipt declares its group's most recent restores, up to this number. */
  public static final int MAX_RESTORES_PER_RECEIPT = 8;

  private Restores() {}

  /** Returns the restart epoch of the history that {@code receipt} is in, or 0 for the original. */
  public static long getRestartEpoch(Receipt receipt) {
    return getLastRestore(receipt).getRestartEpoch();
  }

  /** Returns the restart epoch of the history that has the last kept block, or 0. */
  public static long getKeptRestartEpoch(Receipt head) {
    int restoreCount = head.getRestoresCount();
    return restoreCount < 2 ? 0 : head.getRestores(restoreCount - 2).getRestartEpoch();
  }

  /** Returns the default instance if {@code receipt} declares no restore. */
  public static Restore getLastRestore(Receipt receipt) {
    int restoreCount = receipt.getRestoresCount();
    return restoreCount == 0 ? Restore.getDefaultInstance() : receipt.getRestores(restoreCount - 1);
  }

  /**
   * Returns whether a group with these signed restores may have effects that are in none of its
   * blocks, because it has restarted empty and imported a backup's state.
   */
  public static boolean mayHaveImportedState(List<Restore> restores) {
    return restores.stream()
        .dropWhile(restore -> restore.getKeptSequence() == 0)
        .anyMatch(restore -> restore.getKeptSequence() == 0);
  }

  /** Returns whether {@code restore} discarded the block with this epoch and sequence. */
  public static boolean isLost(Restore restore, long epoch, long sequence) {
    return epoch < restore.getRestartEpoch() && sequence > restore.getKeptSequence();
  }

  /**
   * Returns the earliest restore of {@code head} that discarded the block with this epoch and
   * sequence, or null if none did.
   */
  public static @Nullable Restore findLoss(Receipt head, long epoch, long sequence) {
    for (Restore restore : head.getRestoresList()) {
      if (isLost(restore, epoch, sequence)) {
        return restore;
      }
    }
    return null;
  }

  /**
   * Returns whether {@code head} may omit a restore that followed {@code epoch}, as one too many.
   */
  public static boolean mayOmitRestoreAfter(Receipt head, long epoch) {
    return head.getRestoresCount() == MAX_RESTORES_PER_RECEIPT
        && epoch < head.getRestores(0).getRestartEpoch();
  }

  /** Returns a pending restore that 3 replicas report, so that one is honest, or else null. */
  public static @Nullable Restore findPendingRestore(List<ReplicaStatus> statuses) {
    Map<Long, Integer> countsByEpoch = new HashMap<>();
    for (ReplicaStatus status : statuses) {
      if (status.hasPendingRestore()
          && countsByEpoch.merge(status.getPendingRestore().getRestartEpoch(), 1, Integer::sum)
              >= Quorums.WEAK_QUORUM) {
        return status.getPendingRestore();
      }
    }
    return null;
  }

  /** Returns the signature with which the operator's {@code keyring} accepts {@code restore}. */
  public static ByteString signAcceptance(Keyring keyring, int group, Restore restore) {
    return keyring.sign(Keyring.Domain.RESTORE, encodeAcceptance(group, restore));
  }

  /**
   * Returns whether a current or retired operator key has signed {@code restore} for {@code group}.
   * Receipts outlive the key, and would otherwise become evidence of a fork.
   */
  public static boolean isAccepted(
      ClusterConfig config, Keyring keyring, int group, Restore restore) {
    ClusterConfig.Member operator = config.getMember(Principal.OPERATOR);
    return Stream.concat(Stream.of(operator.publicKey()), operator.retiredPublicKeys().stream())
        .anyMatch(
            key ->
                keyring.verifyWithKey(
                    Principal.OPERATOR,
                    key,
                    Keyring.Domain.RESTORE,
                    encodeAcceptance(group, restore),
                    restore.getOperatorSignature()));
  }

  /**
   * Throws if {@code receipt} cannot certify a result of {@code kind}. A restore that the operator
   * has not accepted raises no fork alarm, so nothing that a party acts on may follow from it.
   */
  public static void checkResult(Receipt receipt, Result.KindCase kind)
      throws InvalidCertificateException {
    if (awaitsAcceptance(receipt)
        && kind != Result.KindCase.REFUSED
        && kind != Result.KindCase.ACKNOWLEDGED
        && kind != Result.KindCase.RESTORE) {
      throw new InvalidCertificateException(ReasonCode.RECEIPT_PROVISIONAL, kind.getNumber());
    }
  }

  /** Returns whether the last restore that {@code receipt} declares has no signature yet. */
  public static boolean awaitsAcceptance(Receipt receipt) {
    return receipt.getRestoresCount() > 0
        && getLastRestore(receipt).getOperatorSignature().isEmpty();
  }

  /**
   * Returns whether the signatures of {@code receipt} certify no earlier block's results either,
   * because the acceptance has yet to check that the group has not replaced the kept blocks.
   */
  public static boolean isProvisional(Receipt receipt) {
    return awaitsAcceptance(receipt) && getLastRestore(receipt).hasKeptEpoch();
  }

  /** Returns whether {@code head} declares, or may omit, the last cut of {@code receipt}. */
  public static boolean mayShareCut(Receipt head, Receipt receipt) {
    ByteString keptHash = getLastRestore(receipt).getKeptReceiptHash();
    return mayOmitRestoreAfter(head, receipt.getEpoch())
        || head.getRestoresList().stream()
            .anyMatch(restore -> restore.getKeptReceiptHash().equals(keptHash));
  }

  /** Returns the receipt that the signatures of a verified {@code proof} cover. */
  public static Receipt parseSignedReceipt(CommitProof proof) {
    return parseVerifiedReceipt(proof.getReceipts(proof.getReceiptsCount() - 1));
  }

  /** Returns the receipt of the block that a verified {@code proof} certifies. */
  public static Receipt parseFirstReceipt(CommitProof proof) {
    return parseVerifiedReceipt(proof.getReceipts(0));
  }

  /** Parses a receipt of a verified proof. */
  public static Receipt parseVerifiedReceipt(ByteString receipt) {
    try {
      return Receipt.parseFrom(receipt);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException("a verified receipt is malformed", exception);
    }
  }

  /**
   * Returns the index of the candidate of {@code attempt} that {@code outcome} commits, or -1. An
   * outcome that was reconstructed from applied effects names its branch, but no attempt.
   */
  public static int findReconstructedWinner(DecisionOutcome outcome, ParsedAttempt attempt) {
    for (int index = 0;
        outcome.getAttemptId().isEmpty() && index < attempt.getCandidateCount();
        index++) {
      if (attempt.getBranchId(index).equals(outcome.getBranchId())) {
        return index;
      }
    }
    return -1;
  }

  /**
   * Returns whether {@code outcome} commits a branch and lists only some of its parts, as one that
   * was reconstructed from the surviving parts can. The others may be in any group.
   */
  public static boolean isBranchIncomplete(DecisionKey decision, DecisionOutcome outcome) {
    return outcome.getKind() == OutcomeKind.COMMITTED
        && outcome.getAttemptId().isEmpty()
        && !Digests.computeBranchId(decision, outcome.getBranch()).equals(outcome.getBranchId());
  }

  /** Returns the reference by which a branch names the encoded {@code part}. */
  public static PartReference describePart(int group, ByteString part) {
    return PartReference.newBuilder()
        .setGroup(group)
        .setDigest(Digests.computeDigest(Digests.Domain.PART, part))
        .build();
  }

  /** Returns the commit of {@code applied}, with its part in {@code group}. */
  public static WinnerPart describePart(int group, Applied applied) {
    return WinnerPart.newBuilder()
        .setDecision(applied.getDecision())
        .setBranchId(applied.getBranchId())
        .setCommitTimestamp(applied.getCommitTimestamp())
        .setPart(describePart(group, applied.getPart()))
        .build();
  }

  /**
   * Lists the effects that the repair of {@code missing} commits. Throws if its part is malformed.
   */
  public static List<Effect> listRepairEffects(MissingPart missing) {
    return PartCodec.decodePart(missing.getPart().toByteArray()).stream()
        .filter(effect -> !(effect instanceof Effect.ExternalCommand))
        .filter(
            effect ->
                missing.getMovedSelectorsList().stream()
                    .noneMatch(selector -> ZoneMove.matchesName(selector, effect.resource())))
        .toList();
  }

  public static DecisionKey getCompensation(DecisionKey decision) {
    return decision.toBuilder().setIsCompensation(true).build();
  }

  /** Returns the part in {@code group} that {@code outcome} lists. */
  public static Optional<PartReference> findPart(DecisionOutcome outcome, int group) {
    return outcome.getBranch().getPartsList().stream()
        .filter(part -> part.getGroup() == group)
        .findFirst();
  }

  /** Returns the digest by which a {@code RestoreAnswer} names its request. */
  public static ByteString computeRequestDigest(RestoreRequest request) {
    return Digests.computeDigest(Digests.Domain.ORDERED_READ, request.toByteString());
  }

  /** Returns the commit in {@code verdict}, without a part. */
  public static WinnerPart describeCommit(Verdict verdict) {
    DecisionOutcome outcome = verdict.getOutcome();
    return WinnerPart.newBuilder()
        .setDecision(verdict.getDecision())
        .setBranchId(outcome.getBranchId())
        .setCommitTimestamp(outcome.getCommitTimestamp())
        .setAttemptId(outcome.getAttemptId())
        .build();
  }

  /** Returns a 64-bit hash of {@code decision}. */
  public static long computeFingerprint(DecisionKey decision) {
    return Digests.computeBranchId(decision, Candidate.getDefaultInstance())
        .asReadOnlyByteBuffer()
        .getLong();
  }

  /** Returns one line that identifies a restore. */
  public static String describeRestore(int group, Restore restore) {
    return "group=%d was restored from a backup with restart_epoch=%d, and has lost any block after sequence=%d"
        .formatted(group, restore.getRestartEpoch(), restore.getKeptSequence());
  }

  /** Returns one line that tells a caller or an operator why {@code group} does not answer. */
  public static String describeSuspension(int group) {
    return Reason.create(ReasonCode.GROUP_SUSPENDED, group).formatText();
  }

  private static ByteString encodeAcceptance(int group, Restore restore) {
    return ByteString.copyFrom(
            ByteBuffer.allocate(Integer.BYTES + 2 * Long.BYTES)
                .putInt(group)
                .putLong(restore.getRestartEpoch())
                .putLong(restore.getKeptSequence())
                .array())
        .concat(restore.getKeptReceiptHash());
  }
}
