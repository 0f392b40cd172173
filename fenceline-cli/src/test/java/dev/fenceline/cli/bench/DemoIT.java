package dev.fenceline.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.cli.CommandResult;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class DemoIT {
  @Test
  void fencesTheStaleBranchAndCommitsTheRival() {
    CommandResult demo = CommandResult.runCommand("demo");
    assertThat(demo.exitCode()).as(demo.toString()).isZero();
    assertThat(demo.output())
        .containsSubsequence(
            "Killing the leader",
            "STALE_EPOCH",
            "COMMITTED in epoch",
            "is ACTIVE",
            "multi-group",
            "\"outcome\" : \"COMMITTED\"",
            "The demo passed");
    String directory = demo.errors().replaceFirst("(?s).*? in (\\S*fenceline-demo-\\d+).*", "$1");
    assertThat(Path.of(directory).getParent()).isDirectory();
    assertThat(Path.of(directory)).doesNotExist();
  }
}
