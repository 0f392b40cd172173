package dev.fenceline.cli.membership;

import dev.fenceline.admin.membership.KeyRotation;
import dev.fenceline.admin.membership.OperatorSession;
import dev.fenceline.admin.receipt.ReceiptDownload;
import dev.fenceline.cli.Failures;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.cli.cluster.StolenTokens;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.config.MemberSecrets;
import dev.fenceline.protocol.wire.MembershipChange;
import java.io.IOException;
import java.util.List;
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
          "The host is compromised: move a replica that still answers without its data, or revoke a coordinator's named tokens.")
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
      session.ignoreReplica(principal);
      KeyRotation.checkNotForked(session, principal.group());
      if (!KeyRotation.lacksPin(session.getConfig(), principal)) {
        saveExpiringReceipts(session.getDirectory(), principal);
        replaceKey(session, principal);
      } else if (!session.getDirectory().hasKeys(principal)) {
        lacksNewKeys = true;
        printLine("Signing only the pin of the interrupted replacement, whose keys are not here.");
        KeyRotation.pinReceipt(session, principal);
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
      KeyRotation.pinReceipt(session, principal);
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
    boolean hasGap =
        KeyRotation.saveExpiringReceipts(directory, replica, getTimeout(), acceptsReceiptGap);
    checkUsage(
        hasGap == acceptsReceiptGap,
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
    MembershipChange.Builder change = KeyRotation.createChange(session, principal, member);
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
    if (discardsData) {
      StolenTokens.revokeTokens(session.getDirectory(), List.of(principal), this::printLine);
    }
    session.publishChange(change, secrets);
  }
}
