package dev.fenceline.cli.membership;

import dev.fenceline.admin.membership.OperatorSession;
import dev.fenceline.admin.receipt.ExpiringReceipts;
import dev.fenceline.admin.receipt.LostReceipts;
import dev.fenceline.admin.receipt.ReceiptDownload;
import dev.fenceline.cli.Failures;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.config.KeyReplacement;
import dev.fenceline.protocol.config.MemberSecrets;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.ReplacementSteps;
import dev.fenceline.protocol.evidence.EvidenceFiles;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "rotate",
    description =
        "Give a member new keys, and optionally a new host. It restarts a process that runs from D.")
final class RotateCommand extends MemberChangeCommand {
  @Mixin AddressOptions address;

  @Option(
      names = "--discard-data",
      description =
          "Move a replica that still answers without its data, because its host is compromised.")
  boolean discardsData;

  @Option(
      names = "--accept-receipt-gap",
      description =
          "Expire a key set although some of its receipts were pruned or lost before they were saved. Certificates before the gap stop verifying.")
  boolean acceptsReceiptGap;

  private boolean wasRunning;

  /** Whether another copy of the directory began the replacement, and has its private keys. */
  private boolean lacksNewKeys;

  @Override
  void publishChanges(OperatorSession session) throws IOException, InterruptedException {
    Principal principal = getMember();
    if (principal.role() != Principal.Role.REPLICA) {
      replaceKey(session, principal);
      if (!principal.equals(Principal.OPERATOR)) {
        writeBundle(session.getDirectory());
      }
    } else {
      KeyReplacement last = session.getConfig().log().findLastReplacement(principal.group());
      session.ignoreReplica(principal);
      checkNotForked(session, principal.group());
      if (last == null || last.pin() != null || !last.replica().equals(principal)) {
        saveExpiringReceipts(session.getDirectory(), principal);
        replaceKey(session, principal);
      } else if (!session.getDirectory().hasKeys(principal)) {
        lacksNewKeys = true;
        printLine("Signing only the pin of the interrupted replacement, whose keys are not here.");
        pinReceipt(session, principal);
        return;
      } else {
        printLine(
            "Completing the interrupted replacement, with the key and address that it chose.");
      }
      // The pin needs a commit, and with 2 faulty members the quorum needs the new key.
      ClusterDirectory bundle = writeBundle(session.getDirectory());
      if (wasRunning) {
        try (LocalCluster cluster = LocalCluster.openDetached(session.getDirectory())) {
          cluster.startMember(principal);
        }
      } else {
        printLine(
            "Waiting for the pin. If that takes over 5 s, start %s with the new keys now."
                .formatted(principal));
      }
      pinReceipt(session, principal);
      bundle.withConfig(session.getConfig()).saveBundleFiles(principal);
    }
  }

  @Override
  void finishChanges(OperatorSession session) throws IOException, InterruptedException {
    if (lacksNewKeys) {
      throw new ConfigException(
          "the replacement is complete, but %s lacks the new keys of %s, so it has written no bundle. Run this command again to replace the keys once more, or use the bundle of the directory that began the replacement and run `fenceline certificate save-receipts`"
              .formatted(session.getDirectory().getRoot(), memberName));
    }
    if (wasRunning) {
      try (LocalCluster cluster = LocalCluster.openDetached(session.getDirectory())) {
        cluster.start(List.of(getMember()));
      }
      printLine("Restarted " + memberName + ".");
    }
    if (getMember().role() == Principal.Role.REPLICA) {
      printLine("Saving the receipts that link earlier certificates to the pin.");
      try {
        printLine(
            ReceiptDownload.saveReceipts(
                session.getDirectory(), Principal.OPERATOR, getMember().group(), getTimeout()));
      } catch (IOException | CompletionException exception) {
        throw new IOException(
            "the replacement and its pin are signed, so a repetition would replace the key again; run `fenceline certificate save-receipts` instead. The receipts are not saved: "
                + Failures.describeFailure(exception),
            exception);
      }
    }
  }

  /** {@code --accept-receipt-gap} covers only receipts that the replicas no longer have. */
  private void saveExpiringReceipts(ClusterDirectory directory, Principal replica)
      throws IOException, InterruptedException {
    try {
      ExpiringReceipts.saveRequiredReceipts(directory, replica, getTimeout());
      ExpiringReceipts.checkLostReceipts(directory, replica);
    } catch (ExpiringReceipts.ReceiptGapException exception) {
      if (acceptsReceiptGap) {
        return;
      }
      throw exception;
    }
    checkUsage(
        !acceptsReceiptGap,
        "every receipt that this replacement needs is saved; repeat it without --accept-receipt-gap");
  }

  private void replaceKey(OperatorSession session, Principal principal)
      throws IOException, InterruptedException {
    ClusterConfig config = session.getConfig();
    MemberSecrets secrets = generateSecrets(session.getDirectory());
    ClusterConfig.Member member =
        address
            .applyTo(config, principal, config.getMember(principal))
            .withPublicKey(secrets.getPublicKey());
    MembershipChange.Builder change =
        principal.role() == Principal.Role.REPLICA
            ? ReplacementSteps.createReplacement(
                config,
                principal,
                member,
                session.readStatuses(principal.group()).join(),
                System.currentTimeMillis())
            : MembershipChanges.createMemberChange(config, principal, member);
    if (principal.role() == Principal.Role.REPLICA) {
      change
          .getMemberBuilder()
          .setLostReceiptsDigest(
              LostReceipts.publishRecord(session.getDirectory().getRoot(), principal.group()));
    }
    session.checkChange(change);
    try (LocalCluster cluster = LocalCluster.openDetached(session.getDirectory())) {
      wasRunning = cluster.getProcess(principal).isPresent();
      if (principal.role() == Principal.Role.REPLICA
          && !member.host().equals(config.getMember(principal).host())
          && !wasRunning
          && !discardsData
          && session.isAnswering(principal)) {
        throw new ConfigException(
            ("%s is running, and with an empty disk on %s it would be one more faulty member. Stop it, copy its data directory there, "
                    + "and run this command again. If its host is compromised, pass --discard-data")
                .formatted(principal, member.host()));
      }
      cluster.stopMember(principal);
    }
    session.publishChange(change, secrets);
  }

  /** New keys would make the evidence unverifiable for whoever has not saved it. */
  private static void checkNotForked(OperatorSession session, int group) {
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

  private static void pinReceipt(OperatorSession session, Principal replica)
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
