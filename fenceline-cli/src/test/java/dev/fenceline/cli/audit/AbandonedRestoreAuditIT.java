package dev.fenceline.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.ScriptedReplicasFixture;
import dev.fenceline.testkit.fixture.SigningGroup;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AbandonedRestoreAuditIT extends ScriptedReplicasFixture {
  @ParameterizedTest
  @CsvSource({"2,0,serves a restore that was given up", "3,1,The group is suspended"})
  void reportsARestoreUnlessFiveReplicasServeTheOriginalHistory(
      int restoredCount, int expectedExitCode, String expectedText) {
    commitDecision(group, "kept");
    SigningGroup restored = group.createRestoredGroup(1);
    commitDecision(group, "later");
    sources.subList(0, restoredCount).forEach(source -> source.setGroup(restored));

    CommandResult audit = runOnCluster("audit");

    assertThat(audit.output() + audit.errors()).contains(expectedText);
    assertThat(audit.exitCode()).isEqualTo(expectedExitCode);
  }
}
