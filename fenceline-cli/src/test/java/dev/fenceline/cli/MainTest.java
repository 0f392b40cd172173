package dev.fenceline.cli;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class MainTest {
  @Test
  void everyCommandHasHelp() {
    checkHelp(Main.createCommandLine(), List.of());
  }

  @Test
  void badUsageExitsWith2() {
    for (CommandResult result :
        List.of(
            runCommand(),
            runCommand("cluster"),
            runCommand("clutser"),
            runCommand("cluster", "status"))) {
      assertThat(result.exitCode()).isEqualTo(2);
      assertThat(result.output()).isEmpty();
      assertThat(result.errors()).startsWith("fenceline: ");
    }
  }

  @Test
  void failureExitsWith1AndOneLine(@TempDir Path directory) {
    CommandResult result = runCommand("cluster", "status", "--directory", directory);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errors()).hasLineCount(1).contains("cluster.json does not exist");
  }

  @Test
  void namesAMissingInputFile(@TempDir Path directory) {
    Path file = directory.resolve("absent.json");
    CommandResult result =
        runCommand("certificate", "verify", "--directory", "../docs/certificate-vectors", file);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errors()).isEqualToIgnoringNewLines("fenceline: " + file + " does not exist");
  }

  @Test
  void failsIfItsOutputCannotBeWritten() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "--version")
            .redirectOutput(new File("/dev/full"))
            .start();

    assertThat(process.getErrorStream().readAllBytes()).asString().contains("standard output");
    assertThat(process.waitFor()).isEqualTo(1);
  }

  private static void checkHelp(CommandLine command, List<String> path) {
    List<String> arguments = new ArrayList<>(path);
    arguments.add("--help");
    assertThat(runCommand(arguments.toArray()).getOutput()).contains("Usage: fenceline");
    command
        .getSubcommands()
        .forEach(
            (name, subcommand) -> {
              List<String> subcommandPath = new ArrayList<>(path);
              subcommandPath.add(name);
              checkHelp(subcommand, subcommandPath);
            });
  }
}
