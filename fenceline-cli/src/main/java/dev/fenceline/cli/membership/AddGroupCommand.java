package dev.fenceline.cli.membership;

import dev.fenceline.admin.membership.OperatorSession;
import dev.fenceline.cli.cluster.FreePorts;
import dev.fenceline.cli.cluster.GroupBundles;
import dev.fenceline.cli.cluster.GroupPlacement;
import dev.fenceline.cli.cluster.ReplacedHosts;
import dev.fenceline.cli.cluster.Sites;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterConfig.Member;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.GroupAdditions;
import dev.fenceline.protocol.config.MemberSecrets;
import dev.fenceline.protocol.crypto.CertificateAuthority;
import dev.fenceline.protocol.wire.MembershipChange;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Signs a {@code GroupAddition} and then its {@code GroupActivation}. */
@Command(
    name = "add",
    description =
        "Add a group with no zone, and its ledger shard. Run it again after an interruption.")
public final class AddGroupCommand extends ChangeCommand {
  @Option(
      names = "--hosts",
      paramLabel = "FILE",
      description = "A host list, as for `cluster init`. Default: loopback.")
  @Nullable Path hostFile;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description =
          "Each member gets its host's first unassigned ports from this one. Default: the cluster's"
              + " lowest.")
  int basePort;

  @Option(
      names = "--consumer",
      split = ",",
      paramLabel = "I",
      description =
          "The application consumers that stream the group. Default: those that have every group.")
  @Nullable Set<Integer> consumers;

  @Override
  void publishChanges(OperatorSession session) throws IOException, InterruptedException {
    if (!session.getConfig().getProtocolVersion().addsGroups()) {
      throw new IOException(
          "UPGRADE_PENDING: " + ProtocolVersion.V4.describeRequirement("`group add`"));
    }
    if (session.getConfig().getActiveGroupCount() == session.getConfig().groupCount()) {
      publishAddition(session);
    } else {
      printLine("Completing the interrupted addition, with the hosts and keys that it chose.");
    }
    new GroupBundles(session.getDirectory()).writeKeys();
    MembershipChange.Builder activation =
        session.waitUntil(
            () ->
                GroupAdditions.createActivation(
                    session.getConfig(), group -> session.readStatuses(group).join()),
            () ->
                "the group is signed, but cannot get a zone until the groups %s have applied that. Run the command again once they can commit"
                    .formatted(GroupAdditions.listCongruentGroups(session.getConfig())));
    session.publishChange(activation, null);
  }

  /** A group without a zone may not have been started yet. */
  @Override
  void waitUntilApplied(OperatorSession session) throws IOException, InterruptedException {
    session.waitUntilApplied(session.getConfig()::isGroupUsed);
  }

  @Override
  void finishChanges(OperatorSession session) {
    int group = session.getConfig().groupCount() - 1;
    if (hostFile != null) {
      printLine(Sites.describeTolerance(session.getConfig()));
    }
    Path bundleRoot = new GroupBundles(session.getDirectory()).getRoot();
    printLine(
        Files.isDirectory(bundleRoot)
            ? "Added group %d. Copy each directory in %s into the cluster directory of its host, and run `fenceline cluster start` there."
                .formatted(group, bundleRoot)
            : "Added group %d. `fenceline cluster start` starts it.".formatted(group));
  }

  private void publishAddition(OperatorSession session) throws IOException {
    ClusterDirectory directory = session.getDirectory();
    ClusterConfig config = session.getConfig();
    checkUsage(
        basePort >= 0 && basePort <= FreePorts.MAX_PORT,
        "--base-port=%d is not a port".formatted(basePort));
    boolean hasHostList = Files.isDirectory(ClusterDirectory.getBundleRoot(directory.getRoot()));
    checkUsage(
        hostFile != null || !hasHostList,
        "this cluster has a host list, so the group needs --hosts");
    Map<Principal, Member> members = GroupPlacement.placeMembers(config, hostFile, basePort);
    ReplacedHosts.checkHosts(directory, members.values().stream().map(Member::host).toList());
    for (Member member : members.values()) {
      checkUsage(
          hasHostList || InetAddress.getByName(member.host()).isLoopbackAddress(),
          "this cluster listens on loopback, so host %s could not reach it"
              .formatted(member.host()));
    }
    CertificateAuthority authority = directory.loadAuthority();
    List<MemberSecrets> secrets = new ArrayList<>();
    for (var member : members.entrySet()) {
      secrets.add(new MemberSecrets(member.getKey(), authority));
      member.setValue(member.getValue().withPublicKey(secrets.getLast().getPublicKey()));
    }
    MembershipChange.Builder change =
        GroupAdditions.createAddition(config, members, selectConsumers(config));
    new GroupBundles(directory.withConfig(session.checkChange(change))).formatData(hasHostList);
    session.publishChangeWithKeys(change, secrets);
  }

  private Collection<Integer> selectConsumers(ClusterConfig config) {
    List<Integer> applications =
        config.getPrincipals(Principal.Role.CONSUMER).stream()
            .filter(consumer -> config.getMember(consumer).port() == 0)
            .filter(
                consumer ->
                    consumers == null
                        ? config.getMember(consumer).consumedGroups().size() == config.groupCount()
                        : consumers.contains(consumer.index()))
            .map(Principal::index)
            .toList();
    checkUsage(
        consumers == null || applications.size() == consumers.size(),
        "--consumer=%s names one that is not an application consumer".formatted(consumers));
    return applications;
  }
}
