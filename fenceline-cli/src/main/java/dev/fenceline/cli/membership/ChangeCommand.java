package dev.fenceline.cli.membership;

import dev.fenceline.admin.membership.OperatorSession;
import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.wire.SignedChange;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that signs membership changes. It exits with 0 once every group has applied them. */
abstract class ChangeCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;

  @Option(
      names = "--timeout-ms",
      paramLabel = "MS",
      description = "For each step. Default: ${DEFAULT-VALUE}.")
  long timeoutMs = 60_000;

  abstract void publishChanges(OperatorSession session) throws IOException, InterruptedException;

  /** Runs after the wait for the groups, even if one of them has not applied the changes. */
  void finishChanges(OperatorSession session) throws IOException, InterruptedException {}

  /** Runs without the membership lock, once every group has applied the changes. */
  void runAfterSession(ClusterDirectory directory) throws IOException {}

  void waitUntilApplied(OperatorSession session) throws IOException, InterruptedException {
    session.waitUntilApplied();
    printLine("Every group has applied generation " + session.getConfig().getGeneration() + ".");
  }

  boolean isSigning() {
    return true;
  }

  Principal selectPrincipal(ClusterDirectory directory) {
    return Principal.OPERATOR;
  }

  @Override
  public final Integer call() throws IOException, InterruptedException {
    ClusterDirectory directory = directoryOption.open();
    try (var session = new OperatorSession(directory, selectPrincipal(directory), getTimeout())) {
      session.fetchChanges(isSigning());
      int generation = session.getConfig().getGeneration();
      publishChanges(session);
      for (SignedChange change : session.getConfig().log().listChangesAfter(generation)) {
        printLine(
            "Generation %d: %s.".formatted(++generation, MembershipChanges.describeChange(change)));
      }
      try {
        waitUntilApplied(session);
      } finally {
        finishChanges(session);
      }
      directory = session.getDirectory();
    }
    runAfterSession(directory);
    return 0;
  }

  final Duration getTimeout() {
    return Duration.ofMillis(timeoutMs);
  }

  final void printLine(String line) {
    spec.commandLine().getOut().println(line);
  }

  final void checkUsage(boolean isValid, String problem) {
    if (!isValid) {
      throw new ParameterException(spec.commandLine(), problem);
    }
  }
}
