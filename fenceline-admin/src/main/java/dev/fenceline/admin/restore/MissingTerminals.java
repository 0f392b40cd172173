package dev.fenceline.admin.restore;

import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.WinnerPart;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the terminals that an edit of the cluster file added after a backup, as release 0.1.0
 * required. No signed change brings them back, and the group would refuse their lost decisions.
 */
final class MissingTerminals {
  private MissingTerminals() {}

  /** Throws, with the commands that add them, if {@code group} lacks any. */
  static void checkTerminals(RecoverySession session, int group) throws IOException {
    List<String> unsignedNames =
        session.getConfig().terminals().keySet().stream()
            .filter(name -> !MembershipChanges.isTerminalSigned(session.getConfig(), name))
            .sorted()
            .toList();
    // Every backup has a terminal of the first cluster file, and none is ever removed.
    if (session.getConfig().terminals().size() == 1
        || hasTerminals(session, group, unsignedNames)) {
      return;
    }
    List<String> commands = new ArrayList<>();
    for (String name : unsignedNames) {
      if (!hasTerminals(session, group, List.of(name))) {
        commands.add(formatAddition(session.getConfig(), name));
      }
    }
    throw new IOException(
        "group=%d stays suspended, because its backup lacks terminals that an edit has added to the cluster file. Run %s, and then this command again"
            .formatted(group, String.join(" and ", commands)));
  }

  /** A group refuses to inspect a decision whose home is in an unknown terminal. */
  private static boolean hasTerminals(RecoverySession session, int group, List<String> names)
      throws IOException {
    DecisionKey.Builder decision =
        DecisionKey.newBuilder()
            .setName("inspection")
            .setDate(session.getConfig().getSetting(Setting.DATE_GRANULARITY_SECONDS));
    List<WinnerPart> parts =
        names.stream()
            .map(name -> WinnerPart.newBuilder().setDecision(decision.setHome(name + "/z")).build())
            .toList();
    try {
      session.readStates(group, parts);
      return true;
    } catch (IOException exception) {
      if (exception.getCause() instanceof FencelineException refusal
          && isUnknownTerminal(refusal)) {
        return false;
      }
      throw exception;
    }
  }

  /** A backup from before protocol version 4 refuses with text until it orders the switch. */
  private static boolean isUnknownTerminal(FencelineException refusal) {
    return refusal.getReasonCode().isEmpty()
        ? refusal.getCode() == FencelineException.Code.INVALID_ARGUMENT
            && String.valueOf(refusal.getMessage()).contains("unknown terminal")
        : refusal.getReasonCode().equals(ReasonCode.UNKNOWN_TERMINAL.name());
  }

  private static String formatAddition(ClusterConfig config, String name) {
    ClusterConfig.Terminal terminal = Objects.requireNonNull(config.terminals().get(name));
    Stream<String> options =
        Stream.of(
                terminal.groups().stream().map(group -> "--groups " + group),
                terminal.zoneOverrides().entrySet().stream()
                    .map(zone -> "--zone " + zone.getKey() + "=" + zone.getValue()),
                config.getPrincipals(Principal.Role.COORDINATOR).stream()
                    .filter(coordinator -> config.isGranted(coordinator, name))
                    .map(coordinator -> "--grant " + coordinator.index()))
            .flatMap(stream -> stream);
    return options.collect(Collectors.joining(" ", "`fenceline terminal add " + name + " ", "`"));
  }
}
