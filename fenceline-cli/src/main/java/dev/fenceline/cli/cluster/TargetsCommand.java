package dev.fenceline.cli.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.admin.membership.OperatorSession;
import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Principal.Role;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ConfigFiles;
import dev.fenceline.protocol.json.Json;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "targets",
    description =
        "List the current members as Prometheus targets, for file_sd_configs. Needs the operator's or a coordinator's keys.")
final class TargetsCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description =
          "Replace this file atomically, instead of printing. A failure leaves it unchanged.")
  @Nullable Path output;

  @Option(
      names = "--offline",
      description = "List the members that the directory knows, without keys or a running cluster.")
  boolean isOffline;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory directory = directoryOption.open();
    ClusterConfig config = isOffline ? directory.getConfig() : fetchConfig(directory);
    ArrayNode targets = JsonNodeFactory.instance.arrayNode();
    config
        .getPrincipals(Role.REPLICA)
        .forEach(member -> addTarget(targets, config, member, "replica"));
    config.listLedgerShards().forEach(member -> addTarget(targets, config, member, "ledger"));
    config
        .getPrincipals(Role.COORDINATOR)
        .forEach(member -> addTarget(targets, config, member, "gateway"));
    String text = Json.formatIndented(targets);
    if (output == null) {
      spec.commandLine().getOut().println(text);
    } else {
      ConfigFiles.writePublicFile(output.toAbsolutePath(), text + "\n");
    }
    return 0;
  }

  private static ClusterConfig fetchConfig(ClusterDirectory directory)
      throws IOException, InterruptedException {
    Principal principal =
        Stream.concat(
                Stream.of(Principal.OPERATOR),
                directory.getConfig().getPrincipals(Role.COORDINATOR).stream())
            .filter(directory::hasKeys)
            .findFirst()
            .orElseThrow(
                () ->
                    new IOException(
                        directory.getRoot()
                            + " holds neither the operator's nor a coordinator's keys; see --offline"));
    try (var session = new OperatorSession(directory, principal, TIMEOUT)) {
      session.fetchChanges(/* isExclusive= */ false);
      return session.getConfig();
    }
  }

  private static void addTarget(
      ArrayNode targets, ClusterConfig config, Principal principal, String kind) {
    ClusterConfig.Member member = config.getMember(principal);
    int port = principal.role() == Role.COORDINATOR ? member.port() : member.metricsPort();
    if (port != 0) {
      ObjectNode target = targets.addObject();
      target.putArray("targets").add(NetUtil.toSocketAddressString(member.host(), port));
      target
          .putObject("labels")
          .put("job", "fenceline-" + kind)
          .put("member", principal.toString());
    }
  }
}
