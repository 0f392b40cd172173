package dev.fenceline.cli.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.cli.PrincipalOption;
import dev.fenceline.gateway.status.HealthCheck;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.json.Json;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "health",
    description = "Exit with 1 unless every group can commit and every consumer is current.")
final class HealthCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;
  @Mixin PrincipalOption principalOption;

  @Option(
      names = "--timeout-seconds",
      paramLabel = "S",
      description =
          "How long to wait for a healthy cluster. A consumer acknowledges every 5 s. Default: 10.")
  int timeoutSeconds = 10;

  @Option(names = "--json", description = "Print JSON.")
  boolean isJson;

  @Override
  public Integer call() throws InterruptedException {
    if (timeoutSeconds < 1) {
      throw new ParameterException(
          spec.commandLine(), "--timeout-seconds=" + timeoutSeconds + " must be at least 1");
    }
    ClusterDirectory directory = directoryOption.open();
    List<String> alarms =
        new ArrayList<>(
            HealthCheck.checkCluster(
                directory,
                principalOption.selectPrincipal(directory),
                Duration.ofSeconds(timeoutSeconds)));
    alarms.addAll(KeptKeys.listAlarms(directory));
    PrintWriter output = spec.commandLine().getOut();
    if (isJson) {
      ObjectNode json = Json.MAPPER.createObjectNode().put("is_healthy", alarms.isEmpty());
      alarms.forEach(json.putArray("alarms")::add);
      output.println(Json.formatIndented(json));
    } else if (alarms.isEmpty()) {
      output.println("Every group can commit, and every consumer is current.");
    } else {
      // An alarm can quote a ledger shard.
      alarms.forEach(alarm -> output.println("ALARM: " + alarm.replaceAll("\\p{Cc}", "?")));
    }
    return alarms.isEmpty() ? 0 : 1;
  }
}
