package dev.fenceline.cli.membership;

import dev.fenceline.cli.ProcessFile;
import dev.fenceline.ledger.GroupAssignments;
import dev.fenceline.ledger.LedgerDirectory;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.MemberSecrets;
import dev.fenceline.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Parameters;

/** A change of one member. */
abstract class MemberChangeCommand extends ChangeCommand {
  @Parameters(
      paramLabel = "MEMBER",
      description = "replica-GROUP-INDEX, coordinator-I, consumer-I or operator.")
  String memberName = "";

  final Principal getMember() {
    Principal member = Principal.parseName(memberName);
    checkUsage(
        member != null,
        Names.quote(memberName)
            + " is not replica-GROUP-INDEX, coordinator-I, consumer-I or operator");
    return Objects.requireNonNull(member);
  }

  final MemberSecrets generateSecrets(ClusterDirectory directory) {
    return new MemberSecrets(getMember(), directory.loadAuthority());
  }

  /** Writes a cluster directory with only the cluster file and the member's new keys. */
  final ClusterDirectory writeBundle(ClusterDirectory directory) throws IOException {
    ClusterDirectory bundle =
        directory.getBundle(directory.getRoot().resolve("members").resolve(memberName));
    deleteUnusedJournals(bundle.getRoot());
    DurableFiles.deleteRecursively(bundle.getKeyDirectory());
    directory.copyKeys(bundle, List.of(getMember()));
    bundle.saveBundleFiles(getMember());
    printLine("The new keys of %s are in %s.".formatted(memberName, bundle.getRoot()));
    return bundle;
  }

  /** Throws if {@code entry} gives a group a second ledger shard before the group has claims. */
  void checkSingleShard(ClusterConfig config, ClusterConfig.Member entry) {
    if (config.getProtocolVersion().hasConsumerFailover()) {
      return;
    }
    for (int group : entry.port() == 0 ? List.<Integer>of() : entry.consumedGroups()) {
      for (Principal shard : GroupAssignments.listShards(config, group)) {
        checkUsage(
            shard.equals(getMember()),
            "group=%d has the ledger shard %s, and a second one would run its commands again; take the group from %2$s first, or run `fenceline cluster finalize-upgrade --version 4` to make this one a standby"
                .formatted(group, shard));
      }
    }
  }

  /**
   * Deletes the empty journals that an older {@code member add} has left in a shard's bundle. On
   * the shard's host they would replace the real ones, and it would repeat its commands.
   */
  private void deleteUnusedJournals(Path bundleRoot) throws IOException {
    if (!Files.exists(ClusterDirectory.getClusterFile(bundleRoot))) {
      return;
    }
    ClusterDirectory bundle = ClusterDirectory.open(bundleRoot);
    Principal member = getMember();
    if (bundle.getConfig().listLedgerShards().contains(member)
        && Files.exists(bundle.getDataDirectory(member))
        && ProcessFile.listPrincipals(bundle).isEmpty()
        && new LedgerDirectory(bundle, member).isUnused()) {
      DurableFiles.deleteRecursively(bundle.getDataRoot());
    }
  }
}
