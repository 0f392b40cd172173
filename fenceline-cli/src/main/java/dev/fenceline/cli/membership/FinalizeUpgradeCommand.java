package dev.fenceline.cli.membership;

import dev.fenceline.admin.membership.OperatorSession;
import dev.fenceline.admin.upgrade.MemberVersions;
import dev.fenceline.admin.zone.NetworkZoneMoveAccess;
import dev.fenceline.admin.zone.ZoneMover;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.MembershipChanges;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Signs the {@code VersionChange}, once every member supports it. */
@Command(
    name = "finalize-upgrade",
    description =
        "Switch the cluster to a new protocol version. Afterwards no earlier release can join it.")
public final class FinalizeUpgradeCommand extends ChangeCommand {
  private static final int MAX_LISTED_MEMBERS = 20;

  @Option(
      names = "--version",
      required = true,
      paramLabel = "N",
      description = "The new protocol version.")
  int versionNumber;

  @Option(
      names = "--ignore-member",
      paramLabel = "MEMBER",
      split = ",",
      description =
          "Switch although this member is down or old. It counts as faulty until it runs this release.")
  List<String> ignoredNames = new ArrayList<>();

  @Override
  void publishChanges(OperatorSession session) throws IOException {
    checkUsage(
        versionNumber > ProtocolVersion.V3.getNumber()
            && versionNumber <= ProtocolVersion.LATEST.getNumber(),
        "--version=%d; this release switches to versions %d to %d"
            .formatted(
                versionNumber, ProtocolVersion.V4.getNumber(), ProtocolVersion.LATEST.getNumber()));
    ProtocolVersion target = ProtocolVersion.fromNumber(versionNumber);
    for (String name : ignoredNames) {
      Principal member = Principal.parseName(name);
      checkUsage(
          member != null && session.getConfig().members().containsKey(member),
          "--ignore-member " + Names.quote(name) + " is not a member");
    }
    ProtocolVersion current = session.getConfig().getProtocolVersion();
    if (current.isAtLeast(target)) {
      printLine("The cluster already has protocol version " + current.getNumber() + ".");
      return;
    }
    MemberVersions members = MemberVersions.readVersions(session.getDirectory());
    List<String> obstacles =
        members.listBlockingMembers(target).stream()
            .filter(member -> !ignoredNames.contains(member.toString()))
            .limit(MAX_LISTED_MEMBERS)
            .map(
                member ->
                    member
                        + (members.versions().containsKey(member)
                            ? " runs an earlier release"
                            : " does not answer"))
            .toList();
    if (!obstacles.isEmpty()) {
      throw new IOException(
          "nothing is signed, because %s. `fenceline cluster upgrade-status` lists all members. Start them on this release, or pass --ignore-member"
              .formatted(String.join(", ", obstacles)));
    }
    members.checkQuorums(target);
    for (ProtocolVersion version : current.listUpgradesTo(target)) {
      session.publishChange(MembershipChanges.createVersionChange(version), null);
    }
  }

  @Override
  void runAfterSession(ClusterDirectory directory) throws IOException {
    if (!directory.getConfig().log().listZoneMoves().isEmpty()) {
      printLine("Copying the names of the commits in moved zones, which a restore needs...");
      try (var access = new NetworkZoneMoveAccess(directory, getTimeout())) {
        var options =
            new ZoneMover.Options(
                ZoneMover.Options.DEFAULT_BYTES_PER_SECOND, Duration.ZERO, getTimeout());
        new ZoneMover(access, options, (_, _) -> {}).copyMissingNames();
      }
    }
  }
}
