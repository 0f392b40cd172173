package dev.fenceline.protocol.evidence;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;
import java.util.Map;

/** Decides whether a restore of the group explains a conflict between two certified receipts. */
final class RestoreExemption {
  /** Supplies the current configuration, since the operator's key can change. */
  private final CertificateVerifier verifier;

  RestoreExemption(CertificateVerifier verifier) {
    this.verifier = verifier;
  }

  /** Returns whether the receipts are on opposite sides of a cut below {@code sequence}. */
  boolean isAcrossCut(Receipt first, Receipt second, long sequence) {
    return isSeparated(first, second, sequence) || isSeparated(second, first, sequence);
  }

  /**
   * Returns whether one of two signed receipts is provisional, and the other is from an epoch that
   * may have replaced the kept blocks. The acceptance refuses such a restore.
   */
  static boolean mayReplaceKeptBlocks(Receipt first, Receipt second) {
    return followsKeptEpoch(first, second) || followsKeptEpoch(second, first);
  }

  private static boolean followsKeptEpoch(Receipt restored, Receipt other) {
    return Restores.isProvisional(restored)
        && other.getEpoch() > Restores.getLastRestore(restored).getKeptEpoch();
  }

  /**
   * Returns whether {@code restored} declares a restore that did not keep {@code sequence}, and
   * {@code other} is outside the history which that restore began.
   */
  boolean isSeparated(Receipt restored, Receipt other, long sequence) {
    return restored.getRestoresList().stream()
        .anyMatch(restore -> isDiscarded(restore, other, sequence) && isValid(restored, restore));
  }

  /**
   * Like {@link #isSeparated}, for the restores that {@code restored} omits. The operator's
   * signature of its oldest restore covers the hash of the receipt that declares the earlier ones.
   *
   * @param keptReceipts by hash
   * @throws OmittedRestoresException if the answer depends on a receipt that is absent
   */
  boolean isSeparatedByOmittedRestore(
      Receipt restored, Receipt other, long sequence, Map<ByteString, Receipt> keptReceipts)
      throws OmittedRestoresException {
    if (!Restores.mayOmitRestoreAfter(restored, other.getEpoch())
        || !isValid(restored, restored.getRestores(0))) {
      return false;
    }
    Receipt receipt = restored;
    while (Restores.mayOmitRestoreAfter(receipt, other.getEpoch())) {
      Restore oldest = receipt.getRestores(0);
      receipt = keptReceipts.get(oldest.getKeptReceiptHash());
      if (receipt == null) {
        throw new OmittedRestoresException(restored.getGroup(), oldest);
      }
      if (receipt.getRestoresList().stream()
          .anyMatch(restore -> isDiscarded(restore, other, sequence))) {
        return true;
      }
    }
    return false;
  }

  private boolean isDiscarded(Restore restore, Receipt other, long sequence) {
    return sequence > restore.getKeptSequence()
        && (other.getEpoch() < restore.getRestartEpoch() || isDiscardedBy(other, restore));
  }

  /**
   * Returns whether {@code receipt} follows a later restore, of a backup without {@code restore}.
   */
  private boolean isDiscardedBy(Receipt receipt, Restore restore) {
    return Restores.getRestartEpoch(receipt) > restore.getRestartEpoch()
        && receipt.getRestoresList().stream()
            .noneMatch(declared -> declared.getRestartEpoch() == restore.getRestartEpoch())
        && isValid(receipt, Restores.getLastRestore(receipt));
  }

  /** A receipt that awaits the operator's signature certifies nothing that could conflict. */
  private boolean isValid(Receipt receipt, Restore restore) {
    return receipt.getEpoch() >= restore.getRestartEpoch()
        && (Restores.awaitsAcceptance(receipt)
            || Restores.isAccepted(
                verifier.getConfig(), verifier.getKeyring(), receipt.getGroup(), restore));
  }
}
