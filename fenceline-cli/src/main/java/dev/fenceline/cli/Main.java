package dev.fenceline.cli;

import dev.fenceline.server.process.ServerJvm;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code fenceline} command. It exits with 0 on success, 1 on failure and 2 on bad usage. */
@Command(
    name = "fenceline",
    description = "A Byzantine fault-tolerant commit service for speculative plan branches.",
    synopsisSubcommandLabel = "COMMAND")
public final class Main {
  private static final List<String> SERVER_COMMANDS =
      List.of("replica", "faulty-replica", "ledger", "gateway");

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help and exit.")
  boolean isHelpRequested;

  @Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Show the version and exit.")
  boolean isVersionRequested;

  private Main() {}

  public static void main(String[] arguments) throws IOException {
    // Replicas put formatted numbers into certified refusals, so their digits must be the same.
    Locale.setDefault(Locale.ROOT);
    Optional<String> encodingError = ArgumentEncoding.findError(arguments);
    if (encodingError.isPresent()) {
      System.err.println("fenceline: " + encodingError.get());
      System.exit(ExitCode.USAGE);
    }
    if (arguments.length > 0 && SERVER_COMMANDS.contains(arguments[0])) {
      ServerJvm.configureWarmUp();
    }
    CommandLine commandLine = createCommandLine(arguments);
    PrintWriter output = commandLine.getOut();
    int exitCode = commandLine.setOut(output).execute(arguments);
    // Both streams discard their I/O errors. The first call also flushes.
    if (output.checkError() || System.out.checkError()) {
      System.err.println("fenceline: cannot write to standard output, so the output is incomplete");
      exitCode = Math.max(exitCode, ExitCode.SOFTWARE);
    }
    System.exit(exitCode);
  }

  /**
   * Builds only the subcommand that {@code arguments} name, since building one loads its classes.
   */
  public static CommandLine createCommandLine(String... arguments) {
    var commandLine = new CommandLine(new Main());
    commandLine
        .getCommandSpec()
        .version(
            "fenceline "
                + Objects.requireNonNullElse(
                    Main.class.getPackage().getImplementationVersion(), "(development build)"));
    List<Class<?>> selected =
        Subcommands.CLASSES.stream()
            .filter(
                type ->
                    arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
            .toList();
    (selected.isEmpty() ? Subcommands.CLASSES : selected).forEach(commandLine::addSubcommand);
    return commandLine
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionStrategy(Main::executeCommand)
        .setParameterExceptionHandler(Main::reportUsageError)
        .setExecutionExceptionHandler(Main::reportFailure);
  }

  /** A command that fails may have written files too. */
  private static int executeCommand(ParseResult parseResult) {
    try {
      return new CommandLine.RunLast().execute(parseResult);
    } finally {
      parseResult
          .asCommandLineList()
          .forEach(command -> transferDataFiles(command, command.getCommandSpec()));
    }
  }

  private static void transferDataFiles(CommandLine command, CommandSpec spec) {
    for (CommandSpec mixin : spec.mixins().values()) {
      transferDataFiles(command, mixin);
      if (mixin.userObject() instanceof DirectoryOption option && option.openedDataRoot != null) {
        try {
          DataOwnership.transferFiles(option.openedDataRoot);
        } catch (IOException exception) {
          throw new CommandLine.ExecutionException(
              command,
              "cannot change the owner of a file",
              new IOException(
                  "cannot give the files in %s to its owner: %s"
                      .formatted(option.openedDataRoot, exception)));
        }
      }
    }
  }

  private static int reportUsageError(ParameterException exception, String[] arguments) {
    CommandLine command = exception.getCommandLine();
    command.getErr().println("fenceline: " + exception.getMessage());
    boolean needsSubcommand =
        !command.getSubcommands().isEmpty() && !(command.getCommand() instanceof Callable<?>);
    if (needsSubcommand) {
      command.usage(command.getErr());
    } else if (!UnmatchedArgumentException.printSuggestions(exception, command.getErr())) {
      command
          .getErr()
          .println("Run `" + command.getCommandSpec().qualifiedName() + " --help` for usage.");
    }
    return ExitCode.USAGE;
  }

  private static int reportFailure(
      Exception exception, CommandLine command, ParseResult parseResult) {
    Throwable failure = Failures.unwrapFailure(exception);
    boolean isDefect =
        failure instanceof NullPointerException
            || failure instanceof IndexOutOfBoundsException
            || failure instanceof ClassCastException;
    command.getErr().println("fenceline: " + Failures.describeFailure(failure));
    if (isDefect || System.getenv("FENCELINE_DEBUG") != null) {
      exception.printStackTrace(command.getErr());
    }
    return ExitCode.SOFTWARE;
  }
}
