package dev.fenceline.cli.restore;

import dev.fenceline.admin.restore.IgnoredGroups;
import dev.fenceline.admin.restore.LossReport;
import dev.fenceline.admin.restore.LostCertificates;
import dev.fenceline.admin.restore.NetworkHolderAccess;
import dev.fenceline.admin.restore.RestoreAcceptance;
import dev.fenceline.admin.restore.RestoreSession;
import dev.fenceline.admin.restore.RestoreSession.Inspection;
import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.cli.verify.CertificateFiles;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.LockFile;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Restore;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Ends the suspension of a group that was restored from a backup. */
@Command(
    name = "accept-restore",
    description = {
      "Accept a group's restore: import the lost decisions that survive in the external service, in other groups and in the given files, and resume the group.",
      "It is safe to run again after an interruption. Needs the operator's key."
    })
public final class AcceptRestoreCommand implements Callable<Integer> {
  private static final String LOCK_FILE_NAME = "restore.lock";

  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;
  @Mixin CertificateFiles files;

  @Option(names = "--group", required = true, paramLabel = "G", description = "The group.")
  int group;

  @Option(
      names = "--ignore-unreachable",
      description =
          "Resume even if a group or a consumer cannot be read completely. A decision that only it holds can then get a second winner, and such a consumer stops.")
  boolean ignoresUnreachable;

  @Option(
      names = "--timeout-ms",
      paramLabel = "MS",
      description = "For each request. Default: ${DEFAULT-VALUE}.")
  long timeoutMs = 20_000;

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = directoryOption.open();
    int groupCount = directory.getConfig().groupCount();
    if (group < 0 || group >= groupCount) {
      throw new ParameterException(
          spec.commandLine(), "--group=%d; expected 0 to %d".formatted(group, groupCount - 1));
    }
    if (timeoutMs <= 0) {
      throw new ParameterException(
          spec.commandLine(), "--timeout-ms=" + timeoutMs + " is not positive");
    }
    PrintWriter output = spec.commandLine().getOut();
    try (LockFile _ = acquireLock(directory);
        var access =
            new NetworkHolderAccess(directory.reloadFiles(), Duration.ofMillis(timeoutMs))) {
      RestoreSession session = new RestoreSession(access);
      Inspection restored = session.inspectGroup(group);
      if (restored.receipt().getRestoresCount() == 0) {
        throw new IOException("group=" + group + " has not been restored from a backup");
      }
      output.println(Restores.describeRestore(group, restored.getRestore()));
      RestoreAcceptance acceptance = new RestoreAcceptance(session, restored);
      if (restored.receipt().getIsSuspended()) {
        acceptLoss(directory, acceptance, restored.getRestore());
        output.printf("Accepted the restore. Group %d has resumed.%n", group);
      } else {
        if (!files.isEmpty()) {
          spec.commandLine()
              .getErr()
              .println(
                  "warning: the files are not imported, because the group has already resumed");
        }
        acceptance.repeatAcceptance();
        if (!files.isEmpty()) {
          LostCertificates.recordLostCertificates(
              directory, access, restored.receipt(), files, spec.commandLine().getErr());
        }
        IgnoredGroups.markMissingParts(session, restored, directory.getRoot(), output);
        output.printf("The restore is already accepted, and group %d has resumed.%n", group);
      }
    }
    return 0;
  }

  /** An acceptance leaves work to those of the suspended groups, which must start after it. */
  private LockFile acquireLock(ClusterDirectory directory) throws IOException {
    LockFile lock = LockFile.tryAcquire(directory.getRoot(), LOCK_FILE_NAME);
    while (lock == null) {
      spec.commandLine()
          .getErr()
          .println("Waiting for another accept-restore in " + directory.getRoot() + "...");
      lock = LockFile.tryAcquire(directory.getRoot(), LOCK_FILE_NAME, Duration.ofMinutes(1));
    }
    return lock;
  }

  private void acceptLoss(ClusterDirectory directory, RestoreAcceptance acceptance, Restore restore)
      throws IOException {
    try (LossReport report = new LossReport(directory.getRoot(), "accept", group, restore)) {
      boolean hasResumed =
          acceptance.acceptLoss(files, ignoresUnreachable, report, spec.commandLine().getErr());
      report.printSummary(spec.commandLine().getOut());
      if (report.hasConflict()) {
        throw new IOException(
            "group="
                + group
                + " stays suspended, because a holder contradicts this restore; restore it again as the CONFLICT line says");
      }
      if (!hasResumed) {
        throw new IOException(
            "group="
                + group
                + " stays suspended, because a holder is unreachable or incomplete; remove the cause and run this command again, or add --ignore-unreachable");
      }
    }
  }
}
