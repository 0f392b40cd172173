package dev.fenceline.cli.membership;

import com.google.protobuf.ByteString;
import dev.fenceline.admin.membership.OperatorSession;
import dev.fenceline.ledger.LedgerDirectory;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.config.MemberSecrets;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.wire.MembershipChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The parent of the commands that change a cluster's members. */
@Command(
    name = "member",
    description = "Add, edit and revoke members, and replace their keys, while the cluster runs.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      MemberCommand.Add.class,
      MemberCommand.Edit.class,
      RotateCommand.class,
      MemberCommand.Revoke.class,
      MemberCommand.Sync.class
    })
public final class MemberCommand {
  @Command(name = "add", description = "Add a coordinator or a consumer, with new keys.")
  static final class Add extends MemberChangeCommand {
    @Mixin AddressOptions address;
    @Mixin AccessOptions access;

    @Override
    void publishChanges(OperatorSession session) throws IOException {
      Principal principal = getMember();
      ClusterConfig config = session.getConfig();
      checkUsage(
          access.terminals != null || access.groups != null,
          "a coordinator needs --terminals, and a consumer --groups");
      // It holds the new key from before the change is signed until the bundle is complete.
      Path marker = session.getDirectory().getRoot().resolve(memberName + ".adding");
      if (!config.members().containsKey(principal)) {
        MemberSecrets secrets = generateSecrets(session.getDirectory());
        var member =
            new ClusterConfig.Member(
                secrets.getPublicKey(), "localhost", 0, 0, Set.of(), List.of());
        ClusterConfig.Member added =
            address.applyTo(config, principal, access.applyTo(principal, member));
        checkSingleShard(config, added);
        MembershipChange.Builder change =
            MembershipChanges.createMemberChange(config, principal, added);
        session.checkChange(change);
        DurableFiles.replaceFile(marker, secrets.getPublicKey().toByteArray());
        session.publishChange(change, secrets);
      } else {
        checkUsage(
            Files.exists(marker)
                && config
                    .getPublicKey(principal)
                    .equals(ByteString.copyFrom(Files.readAllBytes(marker))),
            principal + " is already a member");
        printLine("Completing the interrupted addition, with the key and options that it chose.");
      }
      ClusterDirectory directory = session.getDirectory();
      writeBundle(directory);
      if (session.getConfig().listLedgerShards().contains(principal)) {
        // An empty journal would repeat the commands of any earlier shard of its groups.
        List<Integer> groups = session.getConfig().getMember(principal).consumedGroups();
        printLine(
            "%s starts only after a recovery on its host. %s"
                .formatted(
                    principal, new LedgerDirectory(directory, principal).describeRecovery(groups)));
      }
      Files.delete(marker);
      DurableFiles.syncFile(directory.getRoot());
    }
  }

  @Command(name = "edit", description = "Change a member's grants, groups or address.")
  static final class Edit extends MemberChangeCommand {
    @Mixin ShardHoldOption shardHold;
    @Mixin AddressOptions address;
    @Mixin AccessOptions access;

    @Override
    void publishChanges(OperatorSession session) throws IOException {
      ClusterConfig config = session.getConfig();
      ClusterConfig.Member member = config.getMember(getMember());
      ClusterConfig.Member edited =
          address.applyTo(config, getMember(), access.applyTo(getMember(), member));
      checkSingleShard(config, edited);
      // An unchanged entry is published too: the file may have an edit that no group has applied.
      session.publishChange(
          GrantPositions.addPositions(
              session,
              shardHold.applyTo(
                  config, MembershipChanges.createMemberChange(config, getMember(), edited))),
          null);
    }
  }

  @Command(
      name = "revoke",
      description = "Remove a coordinator or a consumer. Its key is never accepted again.")
  static final class Revoke extends MemberChangeCommand {
    @Mixin ShardHoldOption shardHold;

    @Override
    void publishChanges(OperatorSession session) throws IOException {
      if (!session.getConfig().members().containsKey(getMember())) {
        throw new ConfigException(
            memberName
                + " is not a member. If its entry was deleted by hand, restore it in this"
                + " directory, so that its key can be retired");
      }
      session.publishChange(
          shardHold.applyTo(
              session.getConfig(),
              MembershipChanges.createMemberChange(session.getConfig(), getMember(), null)),
          null);
    }
  }

  @Command(
      name = "sync",
      description =
          "Exchange changes between the cluster file and every group. Any member's key suffices.")
  static final class Sync extends ChangeCommand {
    @Override
    boolean isSigning() {
      return false;
    }

    @Override
    Principal selectPrincipal(ClusterDirectory directory) {
      return directory.getConfig().members().keySet().stream()
          .filter(directory::hasKeys)
          .max(Comparator.comparingInt(Principal::encode))
          .orElse(Principal.OPERATOR);
    }

    @Override
    void publishChanges(OperatorSession session) {}
  }
}
