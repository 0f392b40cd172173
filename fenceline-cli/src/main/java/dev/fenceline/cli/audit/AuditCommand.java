package dev.fenceline.cli.audit;

import dev.fenceline.admin.audit.Auditor;
import dev.fenceline.admin.restore.NetworkRecoveryAccess;
import dev.fenceline.admin.restore.RestoreAcceptance;
import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.cli.PrincipalOption;
import dev.fenceline.cli.verify.CertificateFiles;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.evidence.EvidenceFiles;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Searches for conflicting certificates. */
@Command(
    name = "audit",
    description = {
      "Search replicas, the external service and files for conflicting certificates.",
      "Evidence is saved in D/evidence and sent to the forked group's replicas and its consumer. Exits with 1 if a group has forked.",
      "It also exits with 1 if a restored group awaits acceptance, and lists what others hold of its loss."
    })
public final class AuditCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;
  @Mixin PrincipalOption principalOption;
  @Mixin CertificateFiles files;

  @Option(
      names = "--evidence",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Also verify these evidence files.")
  List<Path> evidenceFiles = new ArrayList<>();

  @Option(names = "--offline", description = "Use only files. It needs no key and no network.")
  boolean isOffline;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory directory = directoryOption.open();
    if (!isOffline) {
      directory =
          NettyNode.fetchCurrentConfig(directory, principalOption.selectPrincipal(directory));
    }
    PrintWriter output = spec.commandLine().getOut();
    Auditor auditor =
        new Auditor(
            directory, warning -> spec.commandLine().getErr().println("warning: " + warning));
    searchFiles(auditor);
    if (isOffline) {
      auditor.finishOffline();
    } else {
      auditor.searchCluster(principalOption.selectPrincipal(directory));
    }
    for (Fork fork : auditor.listForks()) {
      output.println("ALARM: " + fork.formatAlarm());
      output.println(
          "  evidence: "
              + EvidenceFiles.saveFork(
                  directory.getRoot().resolve(EvidenceFiles.DIRECTORY_NAME), fork));
    }
    printRestores(directory, auditor, output);
    auditor.listFailures().forEach(spec.commandLine().getErr()::println);
    if (!auditor.listForks().isEmpty() || !auditor.getPendingRestores().isEmpty()) {
      return 1;
    }
    if (!isOffline && auditor.getReplicaCount() == 0) {
      throw new IOException("no replica answers; --offline searches only files");
    }
    if (!auditor.listFailures().isEmpty()) {
      throw new IOException("the audit is incomplete, so a fork or a lost commit is not ruled out");
    }
    output.printf(
        "No conflict in %d proofs; %d of %d replicas answered.%n",
        auditor.getProofCount(),
        auditor.getReplicaCount(),
        directory.getConfig().groupCount() * Quorums.GROUP_SIZE);
    return 0;
  }

  private void searchFiles(Auditor auditor) throws IOException {
    auditor.searchSavedEvidence();
    for (Path file : evidenceFiles) {
      try {
        auditor.addEvidenceFile(file);
      } catch (InvalidCertificateException exception) {
        throw new IOException(
            file + " is not valid evidence: " + exception.getMessage(), exception);
      }
    }
    files.visitCertificates(auditor::addCertificate);
  }

  private void printRestores(ClusterDirectory directory, Auditor auditor, PrintWriter output) {
    for (Receipt head : auditor.listHeads()) {
      if (head.getRestoresCount() > 0
          && !auditor.getPendingRestores().containsKey(head.getGroup())) {
        output.println(
            "Accepted: "
                + Restores.describeRestore(head.getGroup(), Restores.getLastRestore(head)));
      }
    }
    auditor
        .getPendingRestores()
        .forEach(
            (group, restore) ->
                output.println("ALARM: " + Restores.describeRestore(group, restore)));
    auditor.getPendingRestores().keySet().stream()
        .findFirst()
        .ifPresent(group -> printLoss(directory, group, output));
    auditor
        .getPendingRestores()
        .keySet()
        .forEach(
            group ->
                output.println(
                    "  The group is suspended until the operator runs: fenceline group accept-restore --group "
                        + group));
  }

  /** Prints what survives of the loss of {@code group} and of every other suspended group. */
  private void printLoss(ClusterDirectory directory, int group, PrintWriter output) {
    if (!principalOption.selectPrincipal(directory).equals(Principal.OPERATOR)) {
      output.println("  Listing the loss needs the operator's key.");
      return;
    }
    try (var access = new NetworkRecoveryAccess(directory, group, Auditor.TIMEOUT)) {
      new RestoreAcceptance(access, directory.getRoot(), files)
          .previewRecovery()
          .printSummary(output);
    } catch (IOException exception) {
      output.println("  The loss cannot be listed: " + exception.getMessage());
    }
  }
}
