package dev.fenceline.admin.restore;

import dev.fenceline.admin.receipt.CertificateSource;
import dev.fenceline.admin.receipt.KnownRestores;
import dev.fenceline.admin.receipt.LostReceipts;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.wire.Receipt;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Set;
import java.util.TreeSet;

/** Records certificates that the operator supplies after a group has resumed. */
public final class LostCertificates {
  private LostCertificates() {}

  /**
   * Keeps the given certificates of lost blocks verifiable after their key set expires, and marks
   * each restore that has lost one of them as recorded.
   */
  public static void recordLostCertificates(
      ClusterDirectory directory,
      RecoveryAccess access,
      Receipt head,
      CertificateSource files,
      PrintWriter warnings)
      throws IOException {
    Receipt completeHead =
        KnownRestores.addRestores(directory.withConfig(access.getVerifier().getConfig()), head);
    Set<Long> restartEpochs = new TreeSet<>();
    try (var lostReceipts = new LostReceipts(directory.getRoot(), head.getGroup())) {
      files.visitCertificates(
          (source, certificate) -> {
            try {
              access.verifySavedCertificate(certificate);
              restartEpochs.addAll(lostReceipts.addCertificate(completeHead, certificate));
            } catch (InvalidCertificateException exception) {
              warnings.printf(
                  "warning: %s has an %s certificate: %s%n",
                  source, exception.getVerdict(), exception.getMessage());
            }
          });
      for (long restartEpoch : restartEpochs) {
        lostReceipts.addRestore(restartEpoch);
      }
    }
    if (restartEpochs.isEmpty()) {
      warnings.printf(
          "warning: nothing is recorded, because no file has a valid certificate of a lost block of group=%d%n",
          head.getGroup());
    }
  }
}
