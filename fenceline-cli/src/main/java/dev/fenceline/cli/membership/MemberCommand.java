package dev.fenceline.cli.membership;

import dev.fenceline.ledger.LedgerDirectory;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.config.MemberSecrets;
import dev.fenceline.protocol.config.MembershipChanges;
import java.io.IOException;
import java.nio.file.Files;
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
      checkUsage(!config.members().containsKey(principal), principal + " is already a member");
      checkUsage(
          access.terminals != null || access.groups != null,
          "a coordinator needs --terminals, and a consumer --groups");
      MemberSecrets secrets = generateSecrets(session.getDirectory());
      var member =
          new ClusterConfig.Member(secrets.getPublicKey(), "localhost", 0, 0, Set.of(), List.of());
      session.publishChange(
          MembershipChanges.createMemberChange(
              config,
              principal,
              address.applyTo(config, principal, access.applyTo(principal, member))),
          secrets);
      ClusterDirectory directory = session.getDirectory();
      ClusterDirectory bundle = writeBundle(directory);
      ClusterDirectory shardDirectory =
          Files.isDirectory(ClusterDirectory.getBundleRoot(directory.getRoot()))
              ? bundle
              : directory;
      if (session.getConfig().listLedgerShards().contains(principal)
          && !Files.exists(shardDirectory.getDataDirectory(principal))) {
        new LedgerDirectory(shardDirectory, principal).format();
      }
    }
  }

  @Command(name = "edit", description = "Change a member's grants, groups or address.")
  static final class Edit extends MemberChangeCommand {
    @Mixin AddressOptions address;
    @Mixin AccessOptions access;

    @Override
    void publishChanges(OperatorSession session) throws IOException {
      ClusterConfig config = session.getConfig();
      ClusterConfig.Member member = config.getMember(getMember());
      ClusterConfig.Member edited =
          address.applyTo(config, getMember(), access.applyTo(getMember(), member));
      // An unchanged entry is published too: the file may have an edit that no group has applied.
      session.publishChange(
          MembershipChanges.createMemberChange(config, getMember(), edited), null);
    }
  }

  @Command(
      name = "revoke",
      description = "Remove a coordinator or a consumer. Its key is never accepted again.")
  static final class Revoke extends MemberChangeCommand {
    @Override
    void publishChanges(OperatorSession session) throws IOException {
      if (!session.getConfig().members().containsKey(getMember())) {
        throw new ConfigException(
            memberName
                + " is not a member. If its entry was deleted by hand, restore it in this directory, so that its key can be retired");
      }
      session.publishChange(
          MembershipChanges.createMemberChange(session.getConfig(), getMember(), null), null);
    }
  }

  @Command(
      name = "sync",
      description =
          "Exchange changes between the cluster file and every group. Any member's key suffices.")
  static final class Sync extends ChangeCommand {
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
