package dev.fenceline.cli.verify;

import dev.fenceline.admin.receipt.CertificateSource;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.testkit.history.Call;
import dev.fenceline.testkit.history.HistoryReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that supply certificates, singly or in histories. */
public final class CertificateFiles implements CertificateSource {
  private interface CallVisitor {
    void visitCall(Path file, Call call) throws IOException;
  }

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
      description = "Also use these certificates.")
  List<Path> certificateFiles = new ArrayList<>();

  public boolean isEmpty() {
    return historyFiles.isEmpty() && certificateFiles.isEmpty();
  }

  @Override
  public void visitCertificates(CertificateVisitor visitor) throws IOException {
    for (Path file : certificateFiles) {
      try {
        visitor.visitCertificate(file.toString(), CertificateCommand.readCertificate(file));
      } catch (InvalidCertificateException exception) {
        throw new IOException(file + " is not a certificate: " + exception.getMessage(), exception);
      }
    }
    visitCalls(
        (file, call) -> {
          Certificate certificate =
              switch (call) {
                case Call.Commit commit -> commit.outcome().certificate();
                case Call.Abort abort -> abort.outcome().certificate();
                case Call.ReadOutcome read -> read.outcome().certificate();
                default -> null;
              };
          if (certificate != null) {
            visitor.visitCertificate(file.toString(), certificate);
          }
        });
  }

  @Override
  public void visitBranches(BranchVisitor visitor) throws IOException {
    visitCalls(
        (_, call) -> {
          if (call instanceof Call.Commit commit) {
            visitBranches(commit.decision(), commit.branches(), visitor);
          } else if (call instanceof Call.Launch launch) {
            visitBranches(launch.decision(), launch.branches(), visitor);
          }
        });
  }

  private static void visitBranches(
      DecisionKey decision, List<Call.Branch> branches, BranchVisitor visitor) {
    branches.forEach(branch -> visitor.visitBranch(decision, branch.id(), branch.effects()));
  }

  private void visitCalls(CallVisitor visitor) throws IOException {
    for (Path file : historyFiles) {
      try (HistoryReader reader = new HistoryReader(file)) {
        for (Call call = reader.readCall(); call != null; call = reader.readCall()) {
          visitor.visitCall(file, call);
        }
      }
    }
  }
}
