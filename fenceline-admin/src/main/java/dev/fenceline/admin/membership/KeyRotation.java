package dev.fenceline.admin.membership;

import dev.fenceline.admin.receipt.ExpiringReceipts;
import dev.fenceline.admin.receipt.LostReceipts;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.config.KeyReplacement;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.ReplacementSteps;
import dev.fenceline.protocol.evidence.EvidenceFiles;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;

/** The steps that replace a member's keys. */
public final class KeyRotation {
  private KeyRotation() {}

  /** Returns whether the key of {@code principal} is retired, and its pin is not signed. */
  public static boolean lacksPin(ClusterConfig config, Principal principal) {
    KeyReplacement last = config.log().findLastReplacement(principal.group());
    return last != null && last.pin() == null && last.replica().equals(principal);
  }

  /**
   * Saves the receipts of the key sets that a new key of {@code replica} expires, and returns
   * whether some are missing. That throws unless {@code acceptsGap}.
   */
  public static boolean saveExpiringReceipts(
      ClusterDirectory directory, Principal replica, Duration timeout, boolean acceptsGap)
      throws IOException, InterruptedException {
    try {
      ExpiringReceipts.saveRequiredReceipts(directory, replica, timeout);
      ExpiringReceipts.checkLostReceipts(directory, replica);
      return false;
    } catch (ExpiringReceipts.ReceiptGapException exception) {
      if (!acceptsGap) {
        throw exception;
      }
      return true;
    }
  }

  /**
   * Returns the change that gives {@code principal} the entry {@code member}, which has a new key.
   * Throws {@link ConfigException} if it is invalid, or if a replica's group cannot spare it.
   */
  public static MembershipChange.Builder createChange(
      OperatorSession session, Principal principal, ClusterConfig.Member member)
      throws IOException {
    ClusterConfig config = session.getConfig();
    MembershipChange.Builder change;
    if (principal.role() == Principal.Role.REPLICA) {
      change =
          ReplacementSteps.createReplacement(
              config,
              principal,
              member,
              session.readStatuses(principal.group()).join(),
              System.currentTimeMillis());
      change
          .getMemberBuilder()
          .setLostReceiptsDigest(
              LostReceipts.publishRecord(session.getDirectory().getRoot(), principal.group()));
    } else {
      change = MembershipChanges.createMemberChange(config, principal, member);
    }
    session.checkChange(change);
    return change;
  }

  /** New keys would make the evidence unverifiable for whoever has not saved it. */
  public static void checkNotForked(OperatorSession session, int group) {
    CertificateVerifier verifier = session.createVerifier();
    var detector = new ForkDetector(verifier, _ -> {});
    EvidenceFiles.loadSavedForks(
            session.getDirectory().getRoot().resolve(EvidenceFiles.DIRECTORY_NAME), verifier)
        .forEach(detector::addFork);
    for (ReplicaStatus status : session.readStatuses(group).join().values()) {
      status.getEvidenceList().forEach(detector::observeEvidence);
    }
    if (detector.isForked(group)) {
      throw new ConfigException(
          "group=%d has forked, and replacing its keys would invalidate the evidence; `fenceline audit` shows it"
              .formatted(group));
    }
  }

  public static void pinReceipt(OperatorSession session, Principal replica)
      throws IOException, InterruptedException {
    KeyReplacement replacement =
        Objects.requireNonNull(session.getConfig().log().findLastReplacement(replica.group()));
    session.publishChange(
        session.waitUntil(
            () ->
                ReplacementSteps.createPin(
                    replacement, session.readStatuses(replica.group()).join()),
            () ->
                "the key of %s is retired, but group=%d has not committed in epoch=%d; its quorum may need that replica, so start it with the new keys on its existing data, and run this command again"
                    .formatted(replica, replica.group(), replacement.startEpoch())),
        null);
  }
}
