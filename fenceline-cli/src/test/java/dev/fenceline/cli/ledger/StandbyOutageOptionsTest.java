package dev.fenceline.cli.ledger;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.cli.CommandResult;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StandbyOutageOptionsTest {
  @Test
  void refusesAnOutageThatOnlyOneOfSeveralShardsWouldGet(@TempDir Path root) {
    runCommand(
            "cluster",
            "init",
            "--directory",
            root,
            "--groups=1",
            "--terminals=1",
            "--coordinators=1",
            "--base-port=0",
            "--ledger-standbys")
        .getOutput();

    CommandResult result =
        runCommand(
            "external",
            "recover",
            "--directory",
            root,
            "--index=1",
            "--group=0",
            "--commands=skip",
            "--through-sequence=0",
            "--set-down=T01/quay/crane");

    assertThat(result.exitCode()).isOne();
    assertThat(result.errors()).contains("share their outages");
  }
}
