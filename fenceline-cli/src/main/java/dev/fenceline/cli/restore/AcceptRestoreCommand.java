package dev.fenceline.cli.restore;

import dev.fenceline.admin.restore.LateOutcomes;
import dev.fenceline.admin.restore.LostCertificates;
import dev.fenceline.admin.restore.NetworkRecoveryAccess;
import dev.fenceline.admin.restore.PartStatus;
import dev.fenceline.admin.restore.RecoveryReport;
import dev.fenceline.admin.restore.RestoreAcceptance;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.AcceptedRestore;
import dev.fenceline.protocol.wire.Receipt;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Ends the suspension of the groups that were restored from backups. */
@Command(
    name = "accept-restore",
    description = {
      "Accept the restore of this and every other suspended group: import the lost decisions that survive in the external service, in other groups and in the given files, and resume the groups.",
      "It is safe to run again after an interruption. Needs the operator's key."
    })
public final class AcceptRestoreCommand extends RecoveryCommand {
  @Option(
      names = "--accept-loss",
      paramLabel = "G:SOURCE",
      description =
          "Resume group G although this source is incomplete. A refusal prints each value with its consequence, such as a second winner. A group or a shard that does not answer cannot be given up.")
  Set<String> waiverIds = new TreeSet<>();

  @Option(
      names = "--exclude-group",
      paramLabel = "F",
      description =
          "Give up a group whose fork the directory's evidence proves. No group accepts its certificates again.")
  Set<Integer> excludedGroups = new TreeSet<>();

  @Option(
      names = "--backup",
      paramLabel = "PATH",
      description =
          "A backup that `restore` has cut back. Its results supply the blocks that an earlier restore has kept.")
  List<Path> backups = new ArrayList<>();

  @Option(
      names = "--commands-reconciled",
      description =
          "Let the executors run commands again. The restore may have lost commands that have run, so first compare the equipment with the restored state, and stop the planners from retrying those. It also works after the group has resumed.")
  boolean areCommandsReconciled;

  @Override
  void runCommand(ClusterDirectory directory, NetworkRecoveryAccess access) throws IOException {
    for (Path backup : backups) {
      access.addBackup(backup);
    }
    var acceptance = new RestoreAcceptance(access, directory.getRoot(), files);
    if (areCommandsReconciled) {
      acceptance.confirmReconciledCommands();
    }
    if (excludedGroups.contains(group)
        || access.getVerifier().getConfig().log().isExcluded(group)) {
      throw new IOException("group=" + group + " is excluded because of a fork, and cannot resume");
    }
    Receipt head = acceptance.readHead(group);
    if (head.getRestoresCount() == 0) {
      throw new IOException("group=" + group + " has not been restored from a backup");
    }
    if (acceptance.isRecoveryPending(group)) {
      printReport(acceptance.acceptRestores(waiverIds, excludedGroups));
      warnOfHeldExecutors(access.getVerifier().getConfig());
      return;
    }
    PrintWriter output = spec.commandLine().getOut();
    output.println(Restores.describeRestore(group, Restores.getLastRestore(head)));
    acceptance.repeatAcceptance(group).stream()
        .filter(part -> part.state() != PartStatus.State.REPAIRED)
        .forEach(part -> output.println("  " + part.formatLine()));
    if (!files.isEmpty()) {
      LostCertificates.recordLostCertificates(
          directory, access, head, files, spec.commandLine().getErr());
      printLateOutcomes(acceptance.importLateCertificates());
    }
    output.printf("The restore is already accepted, and group %d has resumed.%n", group);
  }

  private void printReport(RecoveryReport report) throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    report
        .listRestoredGroups()
        .forEach(
            head ->
                output.println(
                    Restores.describeRestore(head.getGroup(), Restores.getLastRestore(head))));
    report.printSummary(output);
    if (report.isRefused()) {
      throw new IOException(
          "group=" + group + " stays suspended, because " + describeRefusal(report.listProblems()));
    }
    if (report.isContinued() && !files.isEmpty()) {
      spec.commandLine()
          .getErr()
          .println(
              "warning: an earlier command has signed the plan with its own files, so these supply only outcomes. `fenceline group repair` takes further histories");
    }
    report
        .listRestoredGroups()
        .forEach(
            head ->
                output.printf("Accepted the restore. Group %d has resumed.%n", head.getGroup()));
  }

  private static String describeRefusal(List<RecoveryReport.Problem> problems) {
    if (problems.stream().anyMatch(RecoveryReport.Problem::isConflict)) {
      return "a source contradicts a restore; restore again as the CONFLICT line says";
    }
    return "a source is unreachable or incomplete; remove the cause and run this command again";
  }

  private void warnOfHeldExecutors(ClusterConfig config) {
    if (config.getPrincipals(Principal.Role.CONSUMER).size() == config.listLedgerShards().size()) {
      return;
    }
    for (AcceptedRestore restore : config.log().listRecoveries().getLast().getRestoresList()) {
      if (config.log().getReconciledRestartEpoch(restore.getGroup()) < restore.getRestartEpoch()) {
        spec.commandLine()
            .getOut()
            .printf(
                "No executor runs the commands of group %d, since the restore may have lost some that have run. Reconcile the equipment, and then run `fenceline group accept-restore --group %1$d --commands-reconciled`.%n",
                restore.getGroup());
      }
    }
  }

  private void printLateOutcomes(LateOutcomes late) throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    late.formatLines().forEach(line -> output.println("  " + line));
    late.listMissingParts().forEach(part -> output.println("  " + part.formatLine()));
    if (!late.listRefusals().isEmpty()) {
      throw new IOException(
          "group=%d has resumed, but %d certified outcomes are not imported"
              .formatted(group, late.listRefusals().size()));
    }
  }
}
