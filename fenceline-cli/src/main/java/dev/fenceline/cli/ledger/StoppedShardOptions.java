package dev.fenceline.cli.ledger;

import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.cli.ProcessFile;
import dev.fenceline.ledger.GroupAssignments;
import dev.fenceline.ledger.LedgerDirectory;
import dev.fenceline.ledger.PeerResults;
import dev.fenceline.ledger.ReplicatedShardState;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.wire.FailoverResult;
import dev.fenceline.protocol.wire.Outage;
import dev.fenceline.transport.NettyNode;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that select groups of a shard whose data a command replaces. */
final class StoppedShardOptions {
  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Mixin DirectoryOption directoryOption;

  @Option(
      names = "--index",
      required = true,
      paramLabel = "I",
      description = "The shard's consumer index.")
  int index;

  @Option(
      names = "--group",
      required = true,
      split = ",",
      paramLabel = "G",
      description = "The groups.")
  List<Integer> groups = List.of();

  @Option(
      names = "--set-down",
      paramLabel = "RESOURCE",
      description = "An outage that the shard's data lacks. It applies before any command runs.")
  List<String> downResources = List.of();

  @Option(names = "--reason", paramLabel = "TEXT", description = "The reason for each --set-down.")
  String reason = "";

  @Option(
      names = "--set-up",
      paramLabel = "RESOURCE",
      description = "A resource whose outage in the shard's data has ended.")
  List<String> upResources = List.of();

  /** Set for a replaced host, where no operator checks the resulting outages. */
  boolean isUnattended;

  /** Throws if an unattended recovery would run commands on resources that may be down. */
  void checkOutagesKnown(int group, Optional<FailoverResult> replicated) throws IOException {
    Optional<String> cause = ReplicatedShardState.describeLostOutages(replicated);
    if (isUnattended && cause.isPresent()) {
      throw new IOException(
          "group=%d has no list of the resources that are down, because %s. Run `fenceline external %s --directory D --index %d --group %1$d` with a `--set-down` for each of them, and start the shard again"
              .formatted(
                  group,
                  cause.get(),
                  spec.name().equals("recover") ? "recover --commands skip" : spec.name(),
                  index));
    }
  }

  LedgerDirectory openLedgerDirectory(ClusterDirectory directory) {
    return new LedgerDirectory(directory, getShard(), new PeerResults(directory, getShard()));
  }

  Principal getShard() {
    return Principal.ofConsumer(index);
  }

  /** Throws unless the shard consumes the groups, and they have the resources of the outages. */
  ClusterDirectory openDirectory() {
    ClusterDirectory directory = NettyNode.fetchCurrentConfig(directoryOption.open(), getShard());
    List<Integer> consumedGroups = directory.getConfig().getMember(getShard()).consumedGroups();
    if (!consumedGroups.containsAll(groups)) {
      throw new ParameterException(
          spec.commandLine(),
          "--group is " + groups + ", but the shard consumes " + consumedGroups);
    }
    listOutageChanges().forEach(outage -> checkOutage(directory, outage));
    return directory;
  }

  /** Throws if {@code group} has several shards, since a change would reach only this journal. */
  List<Outage> listOutageChanges(ClusterDirectory directory, int group) throws IOException {
    List<Outage> changes =
        listOutageChanges().stream()
            .filter(outage -> directory.getConfig().getGroup(outage.getResource()) == group)
            .toList();
    if (!changes.isEmpty()
        && GroupAssignments.listShards(directory.getConfig(), group).size() > 1) {
      throw new IOException(
          "the shards of group=%d share their outages; omit --set-down and --set-up, and use `external set-down` or `set-up` once a shard runs. After a restore, wait until `group accept-restore` replaces the outages"
              .formatted(group));
    }
    return changes;
  }

  private List<Outage> listOutageChanges() {
    List<Outage> changes = new ArrayList<>();
    downResources.forEach(
        resource ->
            changes.add(
                Outage.newBuilder()
                    .setResource(resource)
                    .setIsDown(true)
                    .setReason(reason)
                    .build()));
    upResources.forEach(resource -> changes.add(Outage.newBuilder().setResource(resource).build()));
    return changes;
  }

  private void checkOutage(ClusterDirectory directory, Outage outage) {
    String resource = outage.getResource();
    Names.checkResource(resource);
    Names.checkText("reason", outage.getReason(), 0, Limits.MAX_TEXT_BYTES);
    int group = directory.getConfig().getGroup(resource);
    if (!groups.contains(group)) {
      throw new ParameterException(
          spec.commandLine(),
          "%s is in group=%d, but --group is %s".formatted(resource, group, groups));
    }
    if (outage.getIsDown() && upResources.contains(resource)) {
      throw new ParameterException(
          spec.commandLine(), resource + " is given for both --set-down and --set-up");
    }
  }

  /** Throws unless the shard is stopped, and keeps it from starting until the result is closed. */
  Closeable lockShard(ClusterDirectory directory) throws IOException {
    if (ProcessFile.findProcess(directory, getShard()).isPresent()) {
      throw new IOException(getShard() + " is running; stop it first");
    }
    return ProcessFile.lockOwnership(directory, getShard());
  }
}
