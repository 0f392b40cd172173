package dev.fenceline.cli.restore;

import dev.fenceline.admin.restore.LateRepairs;
import dev.fenceline.admin.restore.PartStatus;
import dev.fenceline.admin.restore.RecoveryAccess;
import dev.fenceline.admin.restore.RestoreAcceptance;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.restore.Restores;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Commits the effects that a restore has lost, from the planners' histories. */
@Command(
    name = "repair",
    description = {
      "Commit again, each at most once and without commands, the parts that accept-restore has named as missing in a group. The histories supply their effects.",
      "Exits with 1 while a repair is infeasible, has no history or needs --confirm. Needs the operator's key."
    })
public final class RepairCommand extends RecoveryCommand {
  @Option(
      names = "--confirm",
      arity = "1..*",
      paramLabel = "NAME",
      description =
          "Repairs from before the group's last restore whose parts you have not replaced. That restore may have lost an abort, so no other such repair commits.")
  Set<String> confirmedNames = new HashSet<>();

  @Override
  void runCommand(ClusterDirectory directory, RecoveryAccess access) throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    if (new RestoreAcceptance(access, directory.getRoot(), files)
        .readHead(group)
        .getIsSuspended()) {
      throw new IOException(Restores.describeSuspension(group));
    }
    List<PartStatus> parts =
        LateRepairs.repairParts(
            access, directory.getRoot(), files, other -> other == group, confirmedNames);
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
              + " repairs are infeasible, have no history or need --confirm; remove the cause and run this command again, or abort them");
    }
  }
}
