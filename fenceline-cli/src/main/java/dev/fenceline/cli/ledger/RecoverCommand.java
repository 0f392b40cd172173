package dev.fenceline.cli.ledger;

import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.internal.NettyClients;
import dev.fenceline.client.stream.ConsumerEndpoint;
import dev.fenceline.client.stream.HeadKind;
import dev.fenceline.ledger.GroupAssignments;
import dev.fenceline.ledger.LedgerDirectory.RecoveryRequest;
import dev.fenceline.ledger.ReplicatedShardState;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.FailoverResult;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.Outage;
import dev.fenceline.protocol.wire.Receipt;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Lets a shard start again after its journal was lost, damaged or replaced by an old copy. */
@Command(
    name = "recover",
    sortOptions = false,
    description =
        "Let a stopped shard start again after its data was lost, damaged or outdated. Run it on"
            + " the shard's host, as the shard's user.")
final class RecoverCommand implements Callable<Integer> {
  private static final Duration HEAD_TIMEOUT = Duration.ofSeconds(30);

  @Spec CommandSpec spec;
  @Mixin StoppedShardOptions options;

  @Option(
      names = "--commands",
      required = true,
      paramLabel = "skip|execute",
      description =
          "What to do with the commands that may have run already. With skip, their state is"
              + " UNKNOWN. With execute, they may run twice.")
  String commandPolicy = "";

  @Option(
      names = "--through-sequence",
      paramLabel = "N",
      description =
          "The last block that the shard may have delivered, or 0 if no shard has delivered any."
              + " Default and maximum: the last block that a shard has claimed, or the group's"
              + " head.")
  @Nullable Long throughSequence;

  @Option(
      names = "--rebuild",
      description = "Also discard the intact data, and start at the first block.")
  boolean isRebuild;

  @Override
  public Integer call() throws IOException {
    checkOptions();
    ClusterDirectory directory = options.openDirectory();
    Principal shard = options.getShard();
    try (var _ = options.lockShard(directory);
        ConsumerEndpoint consumer = NettyClients.openConsumer(directory, shard, _ -> {})) {
      for (int group : options.groups) {
        RecoveryRequest request = createRequest(directory, consumer, group);
        LedgerStatus status = options.openLedgerDirectory(directory).recoverGroup(group, request);
        spec.commandLine()
            .getOut()
            .println(
                LedgerJson.addOutages(
                    Json.MAPPER
                        .createObjectNode()
                        .put("group", group)
                        .put("kept_sequence", status.getSequence())
                        .put(
                            "through_sequence",
                            status.getRecoveriesList().getLast().getThroughSequence())
                        .put(
                            "has_peer_results",
                            status.getRecoveriesList().getLast().hasInheritedResults())
                        .put("skips_commands", request.skipsCommands()),
                    status.getOutagesList()));
      }
    }
    spec.commandLine()
        .getErr()
        .println(
            "Outage changes after kept_sequence are lost, unless the group has stored them. Check"
                + " `outages` before you start the shard. To correct them, repeat this command with"
                + " --set-down or --set-up, unless the group has standbys.");
    return 0;
  }

  private RecoveryRequest createRequest(
      ClusterDirectory directory, ConsumerEndpoint consumer, int group) throws IOException {
    List<Outage> outageChanges = options.listOutageChanges(directory, group);
    long maxSequence = Objects.requireNonNullElse(throughSequence, Long.MAX_VALUE);
    Receipt head = maxSequence == 0 ? null : readHead(consumer, group);
    boolean skipsCommands = commandPolicy.equals("skip");
    Optional<FailoverResult> replicated =
        head == null || head.getIsSuspended()
            ? Optional.empty()
            : ReplicatedShardState.readState(directory.getConfig(), consumer, group);
    // With several shards, the acceptance of a restore supplies the outages.
    if (head == null
        || !head.getIsSuspended()
        || GroupAssignments.listShards(directory.getConfig(), group).size() < 2) {
      options.checkOutagesKnown(group, replicated);
    }
    long lastSequence = head == null ? 0 : head.getSequence();
    if (replicated.isPresent()) {
      long claimedSequence = ReplicatedShardState.getLastClaimedSequence(replicated.get());
      lastSequence = skipsCommands ? claimedSequence : Math.max(lastSequence, claimedSequence);
    }
    return new RecoveryRequest(
        skipsCommands,
        Math.min(maxSequence, lastSequence),
        head,
        !isRebuild,
        outageChanges,
        replicated.orElse(FailoverResult.getDefaultInstance()).getState());
  }

  private static Receipt readHead(ConsumerEndpoint consumer, int group) throws IOException {
    Position head = consumer.readHead(group, HeadKind.CERTIFIED_OR_SUSPENDED, HEAD_TIMEOUT).join();
    return head.getSequence() == 0
        ? Receipt.getDefaultInstance()
        : Receipt.parseFrom(CommitProof.parseFrom(head.getProof().orElseThrow()).getReceipts(0));
  }

  private void checkOptions() {
    String problem = null;
    if (!List.of("skip", "execute").contains(commandPolicy)) {
      problem = "--commands is " + Names.quote(commandPolicy) + "; expected skip or execute";
    } else if (throughSequence != null
        && (throughSequence < 0 || (throughSequence > 0 && options.groups.size() > 1))) {
      problem = "--through-sequence must be 0, or positive with a single --group";
    }
    if (problem != null) {
      throw new ParameterException(spec.commandLine(), problem);
    }
  }
}
