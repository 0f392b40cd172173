package dev.fenceline.protocol.evidence;

import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;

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
   * Returns whether {@code restored} declares a restore that did not keep {@code sequence}, and
   * {@code other} is outside the history which that restore began. A restore that it no longer
   * declares may have kept nothing.
   */
  boolean isSeparated(Receipt restored, Receipt other, long sequence) {
    if (Restores.mayOmitRestoreAfter(restored, other.getEpoch())
        && restored.getRestoresList().stream().allMatch(restore -> isValid(restored, restore))) {
      return true;
    }
    for (Restore restore : restored.getRestoresList()) {
      if (sequence > restore.getKeptSequence()
          && (other.getEpoch() < restore.getRestartEpoch() || isDiscardedBy(other, restore))
          && isValid(restored, restore)) {
        return true;
      }
    }
    return false;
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
