package dev.fenceline.admin.receipt;

import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReceiptPin;
import dev.fenceline.protocol.wire.Restore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the restores before a pin that has no restart epoch, as pins from before rules version 3 do
 * not. See "Replaced keys" in docs/certificates.md. It is thread-safe.
 */
public final class OlderPins implements CertificateVerifier.OlderPinCheck {
  private static final class UndecidedCertificateException extends InvalidCertificateException {
    private static final long serialVersionUID = 1;

    UndecidedCertificateException(ReceiptPin pin, Receipt signed, String cause) {
      super(
          "the keys of epoch=%d end with another receipt, at sequence=%d, unless a restore before that pin has lost this block. The pin is from before release 0.2.0 and does not say, and %s"
              .formatted(signed.getEpoch(), pin.getSequence(), cause));
    }

    @Override
    public String getVerdict() {
      return "undecided";
    }
  }

  /** The directory's restores, the pinned receipt and its children under the new key. */
  private record SavedEvidence(List<Restore> restores, Receipt pinned, List<Receipt> children) {}

  private record GroupRestore(int group, Restore restore) {}

  private final ClusterDirectory directory;
  private final Map<ReceiptPin, SavedEvidence> evidenceByPin = new HashMap<>();
  private final Set<GroupRestore> certifiedRestores = ConcurrentHashMap.newKeySet();

  public OlderPins(ClusterDirectory directory) {
    this.directory = directory;
  }

  /** Adds the restores of a group's certified {@code head}, even one that awaits acceptance. */
  public void addHead(Receipt head) {
    head.getRestoresList()
        .forEach(restore -> certifiedRestores.add(new GroupRestore(head.getGroup(), restore)));
  }

  @Override
  public boolean isLostBeforePin(ClusterConfig config, ReceiptPin pin, Receipt signed)
      throws InvalidCertificateException {
    return isLostBeforePin(config, pin, signed, _ -> false);
  }

  /**
   * Returns the check for the external service's record of the blocks that a restore has lost.
   * {@code firstReceipt} is that of the block after the restore point. Only under the rules of a
   * release before 0.2.0, which set no {@code kept_epoch}, can that block have recorded an older
   * pin.
   */
  public CertificateVerifier.OlderPinCheck createRecordCheck(Receipt firstReceipt) {
    Restore restore = Restores.getLastRestore(firstReceipt);
    return (config, pin, signed) ->
        isLostBeforePin(
            config,
            pin,
            signed,
            loss -> !restore.hasKeptEpoch() && loss.getKeptSequence() == restore.getKeptSequence());
  }

  /** {@code mayPrecedePin} selects the restores that count although their cut is at the pin. */
  private synchronized boolean isLostBeforePin(
      ClusterConfig config, ReceiptPin pin, Receipt signed, Predicate<Restore> mayPrecedePin)
      throws InvalidCertificateException {
    SavedEvidence evidence;
    try {
      evidence = loadEvidence(directory.withConfig(config), pin);
    } catch (IOException exception) {
      throw new UndecidedCertificateException(
          pin, signed, "the saved receipts are unreadable: " + exception);
    }
    List<Restore> declaredLosses =
        certifiedRestores.stream()
            .filter(certified -> certified.group() == pin.getGroup())
            .map(GroupRestore::restore)
            .filter(restore -> isLost(restore, signed))
            .toList();
    if (followsRestoreAfter(evidence.pinned(), signed)
        || Stream.concat(evidence.restores().stream(), declaredLosses.stream())
            .filter(restore -> isLost(restore, signed))
            .anyMatch(restore -> KnownRestores.precedesReplacement(restore, pin))) {
      return true;
    }
    // The signed receipt's own history has then changed its keys at the pin, whatever came later.
    if (evidence.children().stream().anyMatch(child -> !followsRestoreAfter(child, signed))) {
      return false;
    }
    if (declaredLosses.stream()
        .filter(mayPrecedePin)
        .anyMatch(restore -> KnownRestores.isCutPinned(restore, pin))) {
      return true;
    }
    if (Stream.concat(evidence.restores().stream(), declaredLosses.stream())
        .anyMatch(restore -> KnownRestores.isCutPinned(restore, pin))) {
      throw new UndecidedCertificateException(
          pin,
          signed,
          "a restore has its cut exactly at the pin, so the keys may have changed before or after it; look up the outcome to get a new certificate");
    }
    throw new UndecidedCertificateException(
        pin,
        signed,
        "neither the cluster file nor the saved receipts show it; run `fenceline certificate save-receipts`");
  }

  private static boolean isLost(Restore restore, Receipt signed) {
    return Restores.isLost(restore, signed.getEpoch(), signed.getSequence());
  }

  private static boolean followsRestoreAfter(Receipt receipt, Receipt signed) {
    return Long.compareUnsigned(signed.getEpoch(), Restores.getRestartEpoch(receipt)) < 0;
  }

  private SavedEvidence loadEvidence(ClusterDirectory current, ReceiptPin pin) throws IOException {
    SavedEvidence evidence = evidenceByPin.get(pin);
    if (evidence == null) {
      var file = new ReceiptFile(current, pin.getGroup());
      List<Receipt> children = new ArrayList<>();
      file.visitReceipts(
          saved -> {
            if (saved.receipt().getParentReceiptHash().equals(pin.getReceiptHash())
                && saved.receipt().getEpoch() >= pin.getStartEpoch()) {
              children.add(saved.receipt());
            }
          });
      evidence =
          new SavedEvidence(
              KnownRestores.listRestores(current, pin.getGroup()),
              file.findReceipt(pin.getReceiptHash()),
              children);
      evidenceByPin.put(pin, evidence);
    }
    return evidence;
  }
}
