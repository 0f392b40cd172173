package dev.fenceline.cli.ledger;

import dev.fenceline.client.internal.NettyClients;
import dev.fenceline.client.stream.StateCopier;
import dev.fenceline.ledger.LedgerDirectory;
import dev.fenceline.ledger.ReplicatedShardState;
import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.wire.FailoverResult;
import dev.fenceline.protocol.wire.Outage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Lets a shard start although the blocks that it lacks are pruned. */
@Command(
    name = "copy-state",
    description =
        "Replace a stopped shard's data by a verified copy of the groups' current state. It runs no"
            + " earlier command. Run it on the shard's host, as the shard's user.")
final class CopyStateCommand implements Callable<Integer> {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);

  @Spec CommandSpec spec;
  @Mixin StoppedShardOptions options;

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = options.openDirectory();
    try (var _ = options.lockShard(directory)) {
      for (int group : options.groups) {
        LedgerDirectory ledgerDirectory = options.openLedgerDirectory(directory);
        try (GroupState state = ledgerDirectory.createCopyStore(group)) {
          copyGroup(directory, ledgerDirectory, group, state);
        }
      }
    }
    spec.commandLine()
        .getErr()
        .println(
            "Only the outages that the group has stored, or else those in this shard's own intact"
                + " data, are kept. Check `outages` before you start the shard. To correct them,"
                + " repeat this command with --set-down or --set-up, unless the group has"
                + " standbys.");
    return 0;
  }

  private void copyGroup(
      ClusterDirectory directory, LedgerDirectory ledgerDirectory, int group, GroupState state)
      throws IOException {
    List<Outage> outageChanges = options.listOutageChanges(directory, group);
    StateCopier.Copy copy =
        NettyClients.readState(
            directory.getRoot(),
            options.getShard(),
            group,
            REQUEST_TIMEOUT,
            /* isForShard= */ true,
            state);
    Optional<FailoverResult> replicated;
    try (var consumer = NettyClients.openConsumer(directory, options.getShard(), _ -> {})) {
      replicated = ReplicatedShardState.readState(directory.getConfig(), consumer, group);
    }
    options.checkOutagesKnown(group, replicated);
    List<Outage> outages =
        ledgerDirectory.installCopy(
            copy,
            state,
            outageChanges,
            replicated.orElse(FailoverResult.getDefaultInstance()).getState());
    spec.commandLine()
        .getOut()
        .println(
            LedgerJson.addOutages(
                Json.MAPPER
                    .createObjectNode()
                    .put("group", group)
                    .put("sequence", copy.position().getSequence())
                    .put("resource_count", state.getResourceCount())
                    .put("outage_count", outages.size()),
                outages));
  }
}
