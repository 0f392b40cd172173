package dev.fenceline.cli.decision;

import dev.fenceline.cli.membership.AddGroupCommand;
import dev.fenceline.cli.restore.AcceptRestoreCommand;
import dev.fenceline.cli.restore.RepairCommand;
import dev.fenceline.client.ClusterOperations;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The operator's commands for one group. */
@Command(
    name = "group",
    description =
        "Add a group, hand over its leadership, resume its pruning, accept its restore, or repair its lost parts.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      AddGroupCommand.class,
      GroupCommand.Handover.class,
      GroupCommand.ResumePruning.class,
      AcceptRestoreCommand.class,
      RepairCommand.class
    })
public final class GroupCommand {
  @Command(
      name = "handover",
      description =
          "Make the leader hand over, and decline to lead for 10 minutes. Needs the operator's key.")
  static final class Handover extends ClientCommand {
    @Option(names = "--group", required = true, paramLabel = "G", description = "The group.")
    int group;

    @Override
    int runCommand(FencelineClient client) {
      long epoch = client.getOperations().requestHandover(group).join();
      spec.commandLine()
          .getOut()
          .printf(
              "Group %d is in epoch %d, which %s leads.%n",
              group, epoch, Principal.ofReplica(group, Quorums.getLeaderIndex(epoch)));
      return 0;
    }
  }

  @Command(
      name = "resume-pruning",
      description =
          "Resume the pruning that a forward clock jump paused. Check the clocks first. Needs the operator's key.")
  static final class ResumePruning extends ClientCommand {
    @Option(names = "--group", required = true, paramLabel = "G", description = "The group.")
    int group;

    @Override
    int runCommand(FencelineClient client) throws IOException {
      long pausedAtSequence = readPausedSequence(client.getOperations());
      if (pausedAtSequence == 0) {
        spec.commandLine().getOut().printf("Pruning is not paused in group %d.%n", group);
      } else {
        client.getOperations().resumePruning(group, pausedAtSequence).join();
        spec.commandLine()
            .getOut()
            .printf(
                "Resumed the pruning that group %d paused at sequence %d.%n",
                group, pausedAtSequence);
      }
      return 0;
    }

    /** Returns a value that 3 replicas report, so that an honest one is among them. */
    private long readPausedSequence(ClusterOperations operations) throws IOException {
      var replies =
          IntStream.range(0, Quorums.GROUP_SIZE)
              .mapToObj(
                  index -> operations.readStatus(group, index, false, Duration.ofMillis(timeoutMs)))
              .toList();
      Map<Long, Integer> counts = new HashMap<>();
      int failureCount = 0;
      for (CompletableFuture<ReplicaStatus> reply : replies) {
        try {
          long sequence = reply.join().getPruningPausedAtSequence();
          if (counts.merge(sequence, 1, Integer::sum) >= Quorums.WEAK_QUORUM) {
            return sequence;
          }
        } catch (CompletionException exception) {
          failureCount++;
        }
      }
      throw new IOException(
          "no %d replicas of group %d agree on the state of pruning; %d did not answer"
              .formatted(Quorums.WEAK_QUORUM, group, failureCount));
    }
  }
}
