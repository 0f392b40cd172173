package dev.fenceline.cli.decision;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.json.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that makes calls with one client. An invalid argument is reported as bad usage. */
abstract class ClientCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;

  @Option(names = "--timeout-ms", paramLabel = "MS", description = "Default: ${DEFAULT-VALUE}.")
  long timeoutMs = 20_000;

  @Option(
      names = "--coordinator",
      paramLabel = "I",
      description =
          "The coordinator to act as. Default: the first whose keys are in D, or the operator for a read.")
  @Nullable Integer coordinatorIndex;

  /** Returns the exit code. */
  abstract int runCommand(FencelineClient client) throws IOException;

  /** Returns whether the operator's key, which may read everything, is enough. */
  boolean isOperatorCommand() {
    return true;
  }

  ClientOptions createClientOptions() {
    return ClientOptions.DEFAULTS.withTimeout(Duration.ofMillis(timeoutMs));
  }

  @Override
  public final Integer call() throws IOException {
    ClusterDirectory directory = directoryOption.open();
    try (FencelineClient client =
        FencelineClient.open(
            directory.getRoot(), selectPrincipal(directory), createClientOptions())) {
      return runCommand(client);
    } catch (ConfigException exception) {
      throw exception;
    } catch (IllegalArgumentException exception) {
      throw new ParameterException(spec.commandLine(), exception.getMessage(), exception);
    } catch (CompletionException exception) {
      Throwable cause = exception.getCause();
      if (cause instanceof IllegalArgumentException
          || (cause instanceof FencelineException refusal
              && refusal.getCode() == FencelineException.Code.INVALID_ARGUMENT)) {
        throw new ParameterException(spec.commandLine(), cause.getMessage(), exception);
      }
      throw exception;
    }
  }

  /** Prints {@code json}, and returns the exit code for {@code isSuccess}. */
  int printResult(JsonNode json, boolean isSuccess) {
    spec.commandLine().getOut().println(Json.formatIndented(json));
    return isSuccess ? 0 : 1;
  }

  Principal selectPrincipal(ClusterDirectory directory) {
    if (coordinatorIndex != null) {
      return Principal.ofCoordinator(coordinatorIndex);
    }
    return Stream.concat(
            Stream.of(Principal.OPERATOR).filter(operator -> isOperatorCommand()),
            directory.getConfig().getPrincipals(Principal.Role.COORDINATOR).stream())
        .filter(directory::hasKeys)
        .findFirst()
        .orElseThrow(
            () ->
                new ConfigException(
                    directory.getKeyDirectory()
                        + " has no key of a coordinator"
                        + (isOperatorCommand() ? " or of the operator" : "")));
  }
}
