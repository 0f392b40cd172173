package dev.fenceline.cli.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.admin.upgrade.MemberVersions;
import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.json.Json;
import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "upgrade-status",
    description =
        "Show the cluster's protocol version, and the highest that each member supports. Needs the operator's key.")
final class UpgradeStatusCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;

  @Option(names = "--json", description = "Print JSON.")
  boolean isJson;

  @Override
  public Integer call() {
    MemberVersions members = MemberVersions.readVersions(directoryOption.open());
    if (members.versions().isEmpty()) {
      spec.commandLine()
          .getErr()
          .println("No replica answers, so the protocol version is unknown.");
      return 1;
    }
    PrintWriter output = spec.commandLine().getOut();
    if (isJson) {
      output.println(Json.formatIndented(formatJson(members)));
    } else {
      printTable(output, members);
    }
    return 0;
  }

  private static ObjectNode formatJson(MemberVersions members) {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("protocol_version", members.config().getProtocolVersion().getNumber())
            .put("latest_version", ProtocolVersion.LATEST.getNumber());
    ArrayNode blocking = json.putArray("blocking_members");
    members
        .listBlockingMembers(ProtocolVersion.LATEST)
        .forEach(member -> blocking.add(member.toString()));
    ArrayNode entries = json.putArray("members");
    for (Principal member : members.listMembers()) {
      entries
          .addObject()
          .put("member", member.toString())
          .put("supported_version", members.versions().get(member));
    }
    return json;
  }

  private static void printTable(PrintWriter output, MemberVersions members) {
    output.printf("%-18s SUPPORTS%n", "MEMBER");
    for (Principal member : members.listMembers()) {
      String absence = member.role() == Principal.Role.REPLICA ? "no answer" : "not connected";
      output.printf(
          "%-18s %s%n",
          member, Objects.toString(members.versions().get(member), "unknown: " + absence));
    }
    int current = members.config().getProtocolVersion().getNumber();
    int latest = ProtocolVersion.LATEST.getNumber();
    output.printf("The cluster runs protocol version %d.%n", current);
    List<Principal> blocking = members.listBlockingMembers(ProtocolVersion.LATEST);
    if (!blocking.isEmpty()) {
      output.printf(
          "Members to start on a release with version %d: %d.%n", latest, blocking.size());
    } else if (current < latest) {
      output.printf("To switch, run `fenceline cluster finalize-upgrade --version %d`.%n", latest);
    }
  }
}
