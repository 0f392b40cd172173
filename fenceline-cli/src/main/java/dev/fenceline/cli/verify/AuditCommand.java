package dev.fenceline.cli.verify;

import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.cli.PrincipalOption;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.evidence.EvidenceFiles;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.testkit.check.audit.Auditor;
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
      "Evidence is saved in D/evidence and sent to the forked group's replicas and its consumer. Exits with 1 if a group has forked."
    })
public final class AuditCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;
  @Mixin PrincipalOption principalOption;

  @Option(
      names = "--history",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Also search these histories.")
  List<Path> historyFiles = new ArrayList<>();

  @Option(
      names = "--certificate",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Also compare these certificates.")
  List<Path> certificateFiles = new ArrayList<>();

  @Option(
      names = "--evidence",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Also verify these evidence files.")
  List<Path> evidenceFiles = new ArrayList<>();

  @Option(names = "--offline", description = "Use only files. It needs no key and no network.")
  boolean isOffline;

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = directoryOption.open();
    PrintWriter output = spec.commandLine().getOut();
    Auditor auditor =
        new Auditor(
            directory, warning -> spec.commandLine().getErr().println("warning: " + warning));
    searchFiles(auditor);
    if (!isOffline) {
      auditor.searchCluster(principalOption.selectPrincipal(directory));
    }
    for (Fork fork : auditor.listForks()) {
      output.println("ALARM: " + fork.formatAlarm());
      output.println(
          "  evidence: "
              + EvidenceFiles.saveFork(
                  directory.getRoot().resolve(EvidenceFiles.DIRECTORY_NAME), fork));
    }
    if (!auditor.listForks().isEmpty()) {
      return 1;
    }
    if (!isOffline && auditor.getReplicaCount() == 0) {
      throw new IOException("no replica answers; --offline searches only files");
    }
    output.printf(
        "No conflict in %d proofs; %d of %d replicas answered.%n",
        auditor.getProofCount(),
        auditor.getReplicaCount(),
        directory.getConfig().groupCount() * Quorums.GROUP_SIZE);
    return 0;
  }

  private void searchFiles(Auditor auditor) throws IOException {
    for (Path file : evidenceFiles) {
      try {
        auditor.addEvidenceFile(file);
      } catch (InvalidCertificateException exception) {
        throw new IOException(
            file + " is not valid evidence: " + exception.getMessage(), exception);
      }
    }
    auditor.searchSavedEvidence();
    for (Path file : certificateFiles) {
      try {
        auditor.addCertificate(file.toString(), CertificateCommand.readCertificate(file));
      } catch (InvalidCertificateException exception) {
        throw new IOException(file + " is not a certificate: " + exception.getMessage(), exception);
      }
    }
    for (Path file : historyFiles) {
      auditor.searchHistory(file);
    }
  }
}
