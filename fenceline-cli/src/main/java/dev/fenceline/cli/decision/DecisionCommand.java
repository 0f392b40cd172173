package dev.fenceline.cli.decision;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.client.Branch;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.Compensation;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.DecisionLookup;
import dev.fenceline.client.Explanation;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.gateway.api.RequestJson;
import dev.fenceline.gateway.api.ResultJson;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.json.JsonFields;
import dev.fenceline.protocol.wire.CommandAnswer;
import dev.fenceline.protocol.wire.CommandState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that act on one decision. */
@Command(
    name = "decision",
    description = "Commit, abort, look up, explain or compensate a decision.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      DecisionCommand.Commit.class,
      DecisionCommand.Abort.class,
      DecisionCommand.Show.class,
      DecisionCommand.Explain.class,
      DecisionCommand.Commands.class,
      DecisionCommand.Compensate.class
    })
public final class DecisionCommand {
  abstract static class NamedDecisionCommand extends ClientCommand {
    @Option(
        names = "--home",
        required = true,
        paramLabel = "TERMINAL/ZONE",
        description = "The zone that owns the decision.")
    String home;

    @Option(
        names = "--name",
        required = true,
        paramLabel = "NAME",
        description = "The decision's name.")
    String name;

    @Option(
        names = "--date",
        paramLabel = "DATE",
        description =
            "A UTC day such as 2030-01-31, or Unix seconds. Without it, the home and name identify the decision for as long as it is retained.")
    String date = RequestJson.IMPLICIT_DATE;

    DecisionId getDecisionId(FencelineClient client) {
      return date.equals(RequestJson.IMPLICIT_DATE)
          ? client.createDecisionId(home, name)
          : new DecisionId(home, TimeArguments.parseDate(date), name);
    }
  }

  @Command(
      name = "commit",
      description =
          "Commit the first feasible branch. Exits with 0 if a branch of FILE has committed.")
  static final class Commit extends NamedDecisionCommand {
    @Parameters(
        paramLabel = "FILE",
        description =
            "JSON of the form {\"branches\": [{\"effects\": [...]}]}, or - for standard input.")
    String file;

    @Option(
        names = "--certificate-format",
        paramLabel = "N",
        description =
            "The highest certificate format to accept: 1 or 2. Default: 2, or 1 under protocol version 3.")
    @Nullable Integer certificateFormat;

    @Override
    ClientOptions createClientOptions() {
      ClientOptions options = super.createClientOptions();
      return certificateFormat == null
          ? options
          : options.withCertificateFormat(CertificateFormat.fromVersion(certificateFormat));
    }

    @Override
    boolean isOperatorCommand() {
      return false;
    }

    @Override
    int runCommand(FencelineClient client) throws IOException {
      JsonNode document =
          Json.parseValue(
              file.equals("-") ? System.in.readAllBytes() : Files.readAllBytes(Path.of(file)));
      List<Branch> branches =
          RequestJson.parseBranches(new JsonFields(document).checkNames(List.of("branches")));
      Outcome outcome = client.commit(getDecisionId(client), branches).join();
      if (outcome instanceof Outcome.Conflict conflict) {
        spec.commandLine().getErr().println(conflict.formatMessage());
      }
      return printResult(ResultJson.formatOutcome(outcome), outcome instanceof Outcome.Committed);
    }
  }

  @Command(
      name = "abort",
      description = "Abort an undecided decision. Exits with 0 if the outcome is ABORTED.")
  static final class Abort extends NamedDecisionCommand {
    @Override
    boolean isOperatorCommand() {
      return false;
    }

    @Override
    int runCommand(FencelineClient client) {
      Outcome outcome = client.abort(getDecisionId(client)).join();
      return printResult(ResultJson.formatOutcome(outcome), outcome instanceof Outcome.Aborted);
    }
  }

  @Command(name = "show", description = "Print a decision's outcome and certificate.")
  static final class Show extends NamedDecisionCommand {
    @Option(
        names = "--effects",
        description = "Also print the winner's effects, and whether it was compensated.")
    boolean includesEffects;

    @Override
    int runCommand(FencelineClient client) {
      DecisionId id = getDecisionId(client);
      return printResult(
          includesEffects
              ? ResultJson.formatDecisionEffects(id, client.lookUpEffects(id).join())
              : ResultJson.formatLookup(id, client.lookUpDecision(id).join()),
          true);
    }
  }

  @Command(
      name = "explain",
      description =
          "Say why a decision waits or was rejected. Exits with 1 if its outcome is unknown.")
  static final class Explain extends NamedDecisionCommand {
    @Override
    int runCommand(FencelineClient client) {
      Explanation explanation = client.explainDecision(getDecisionId(client)).join();
      explanation.reasons().forEach(spec.commandLine().getOut()::println);
      return explanation.isUnknown() ? 1 : 0;
    }
  }

  @Command(
      name = "commands",
      description =
          "Print what became of a decision's commands on a resource. Exits with 0 if all were executed.")
  static final class Commands extends NamedDecisionCommand {
    @Parameters(paramLabel = "RESOURCE", description = "terminal/zone/name")
    String resource;

    @Option(
        names = "--wait-ms",
        paramLabel = "MS",
        description = "How long to wait for a state other than PENDING. Default: 0.")
    long waitMs;

    @Override
    int runCommand(FencelineClient client) throws IOException {
      Names.checkResource(resource);
      if (waitMs < 0 || waitMs > Duration.ofDays(1).toMillis()) {
        throw new IllegalArgumentException("--wait-ms is " + waitMs + "; expected 0 to 86400000");
      }
      DecisionLookup lookup = client.lookUpDecision(getDecisionId(client)).join();
      if (!(lookup.outcome().orElse(null) instanceof Outcome.Committed commit)) {
        throw new IOException(ResultJson.describeMissingCommit(lookup));
      }
      ClusterDirectory directory = directoryOption.open();
      try (var ledger =
          new LedgerClient(directory, selectPrincipal(directory), Duration.ofMillis(timeoutMs))) {
        CommandAnswer answer =
            ledger.awaitCommandState(commit, resource, Duration.ofMillis(waitMs)).join();
        if (answer.getState() == CommandState.COMMAND_NOT_FOUND) {
          throw new IOException(
              "the winning branch has no command on resource " + Names.quote(resource));
        }
        return printResult(
            ResultJson.formatCommandAnswer(answer),
            answer.getState() == CommandState.COMMAND_EXECUTED);
      }
    }
  }

  @Command(
      name = "compensate",
      description =
          "Reverse a committed decision's leases and ledger lines, at most once. Exits with 0 if none remains.")
  static final class Compensate extends NamedDecisionCommand {
    @Option(
        names = "--remainder",
        description = "Skip the leases and blocked windows that later decisions have changed.")
    boolean isRemainder;

    @Override
    boolean isOperatorCommand() {
      return false;
    }

    @Override
    int runCommand(FencelineClient client) {
      DecisionId id = getDecisionId(client);
      Compensation compensation =
          (isRemainder ? client.compensateRemainder(id) : client.compensate(id)).join();
      Compensation.Status status = compensation.status();
      return printResult(
          ResultJson.formatCompensation(compensation),
          status == Compensation.Status.REVERSED
              || status == Compensation.Status.NOTHING_TO_REVERSE);
    }
  }
}
