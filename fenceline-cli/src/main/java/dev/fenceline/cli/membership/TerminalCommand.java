package dev.fenceline.cli.membership;

import dev.fenceline.admin.membership.OperatorSession;
import dev.fenceline.protocol.AmbiguousNames;
import dev.fenceline.protocol.InputRules;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.TerminalAddition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The parent of the commands that change a cluster's terminals. */
@Command(
    name = "terminal",
    description = "Add a terminal while the cluster runs.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = TerminalCommand.Add.class)
public final class TerminalCommand {
  @Command(name = "add", description = "Add a terminal on existing groups, and grant it.")
  static final class Add extends ChangeCommand {
    @Parameters(paramLabel = "NAME", description = "The terminal's name.")
    String name = "";

    @Option(
        names = "--groups",
        required = true,
        split = ",",
        paramLabel = "G",
        description = "The groups that hold its zones.")
    List<Integer> groups = new ArrayList<>();

    @Option(names = "--zone", paramLabel = "ZONE=G", description = "Assigns one zone to a group.")
    Map<String, Integer> zoneOverrides = new TreeMap<>();

    @Option(
        names = "--grant",
        split = ",",
        paramLabel = "I",
        description = "The coordinators that may act on it.")
    Set<Integer> coordinators = new TreeSet<>();

    @Option(
        names = "--end-streams",
        description =
            "Accept that coordinators without the grant can no longer stream these groups.")
    boolean endsStreams;

    @Override
    void publishChanges(OperatorSession session) throws IOException, InterruptedException {
      InputRules.throwIfPresent(AmbiguousNames.describeName("terminal", name));
      coordinators.forEach(index -> session.getConfig().getMember(Principal.ofCoordinator(index)));
      MembershipChange.Builder change = MembershipChange.newBuilder();
      TerminalAddition.Builder terminal =
          change
              .getTerminalBuilder()
              .setName(name)
              .addAllGroups(groups)
              .addAllCoordinators(coordinators);
      zoneOverrides.forEach(
          (zone, group) -> terminal.addZoneOverridesBuilder().setZone(zone).setGroup(group));
      ClusterConfig changed = session.checkChange(change);
      List<Integer> affected = listAffectedReaders(session.getConfig(), changed);
      checkUsage(
          endsStreams || affected.isEmpty(),
          "an effect stream needs every terminal of its group, so this would end those of the coordinators "
              + affected
              + "; add them to --grant, choose other --groups, or pass --end-streams");
      session.publishChange(GrantPositions.addPositions(session, change), null);
    }

    private static List<Integer> listAffectedReaders(ClusterConfig before, ClusterConfig after) {
      return before.getPrincipals(Principal.Role.COORDINATOR).stream()
          .filter(
              coordinator ->
                  IntStream.range(0, before.groupCount())
                      .anyMatch(
                          group ->
                              before.hasGrantInGroup(coordinator, group)
                                  && before.isGrantedGroup(coordinator, group)
                                  && !after.isGrantedGroup(coordinator, group)))
          .map(Principal::index)
          .toList();
    }
  }
}
