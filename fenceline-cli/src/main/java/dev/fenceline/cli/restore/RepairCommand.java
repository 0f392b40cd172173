package dev.fenceline.cli.restore;

import dev.fenceline.admin.restore.LateRepairs;
import dev.fenceline.admin.restore.NetworkRecoveryAccess;
import dev.fenceline.admin.restore.PartStatus;
import dev.fenceline.admin.restore.RestoreAcceptance;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.restore.Restores;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;

/** Commits the effects that a restore has lost, from the planners' histories. */
@Command(
    name = "repair",
    description = {
      "Commit again, each at most once and without commands, the parts that accept-restore has named as missing in a group. The histories supply their effects.",
      "Exits with 1 while a repair is infeasible or has no history. Needs the operator's key."
    })
public final class RepairCommand extends RecoveryCommand {

  @Override
  void runCommand(ClusterDirectory directory, NetworkRecoveryAccess access) throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    if (new RestoreAcceptance(access, directory.getRoot(), files)
        .readHead(group)
        .getIsSuspended()) {
      throw new IOException(Restores.describeSuspension(group));
    }
    List<PartStatus> parts =
        LateRepairs.repairParts(access, directory.getRoot(), files, other -> other == group);
    parts.forEach(part -> output.println(part.formatLine()));
    output.printf(
        "The recovery plans of group %d name %d lost parts, of which %d are repaired.%n",
        group,
        parts.size(),
        parts.stream().filter(part -> part.state() == PartStatus.State.REPAIRED).count());
    long pendingCount = parts.stream().filter(PartStatus::isRepairPending).count();
    if (pendingCount > 0) {
      throw new IOException(
          pendingCount
              + " repairs are infeasible or have no history; remove the cause and run this command again, or abort them");
    }
  }
}
