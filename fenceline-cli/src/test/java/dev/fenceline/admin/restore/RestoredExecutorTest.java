package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.CommandCursors;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.CommandReport;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.FailoverAction;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.Request;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who answers for commands after a restore from a backup that precedes an executor's start. */
class RestoredExecutorTest extends RecoveryTestBase {
  private static final Principal APPLICATION = Principal.ofConsumer(1);
  private static final String CRANE = "T01/z0/crane";

  RestoredExecutorTest() {
    super(
        new EngineCluster(
            ProtocolVersion.LATEST,
            Map.of(
                APPLICATION,
                new ClusterConfig.Member(ByteString.EMPTY, "", 0, 0, Set.of(), List.of(0)))));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsTheExecutorAsTheSourceOfResults(int restoreCount) throws IOException {
    Planner.Run kept = commitCommand();
    int keptSequence = getSequence(0);
    takeOver(APPLICATION, APPLICATION.index());
    Planner.Run reinstated = commitCommand();

    for (int index = 0; index < restoreCount; index++) {
      cluster.recordBlocks(0);
      restoreGroup(0, keptSequence);
      resumeGroups(List.of());
    }

    assertThat(listStates(kept)).containsExactly(CommandState.COMMAND_UNKNOWN);
    assertThat(listStates(reinstated)).containsExactly(CommandState.COMMAND_UNKNOWN);
    cluster.timeMs += 60_000;
    cluster.reportTime(0);
    assertThat(listStates(commitCommand())).containsExactly(CommandState.COMMAND_PENDING);
  }

  @Test
  void leavesTheAnswerToTheShardIfNoExecutorHasStarted() throws IOException {
    takeOver(EngineCluster.LEDGER, CommandCursors.LEDGER_CONSUMER);
    Planner.Run reinstated = commitCommand();
    cluster.recordBlocks(0);
    loseGroups(0);

    resumeGroups(List.of());

    assertApplied(0, reinstated);
    assertThat(listStates(reinstated)).isEmpty();
  }

  private void takeOver(Principal sender, int sharedConsumer) {
    Request.Builder request = Request.newBuilder();
    request
        .getFailoverBuilder()
        .setSharedConsumer(sharedConsumer)
        .setInstanceId(1)
        .setAction(FailoverAction.FAILOVER_TAKE_OVER);
    assertThat(
            cluster
                .executeRequest(0, sender, request)
                .getFirst()
                .result()
                .getFailover()
                .getState()
                .getEpoch())
        .isOne();
  }

  private Planner.Run commitCommand() {
    return planner.commitEffects(0, false, new Effect.ExternalCommand(CRANE, "lift"));
  }

  private List<CommandState> listStates(Planner.Run run) {
    Query.Builder query =
        Query.newBuilder().setAppliedEffects(run.getDecision()).setAppliedResource(CRANE);
    return cluster
        .groups
        .get(0)
        .readAnswer(query)
        .getAppliedEffects()
        .getCommandReportsList()
        .stream()
        .map(CommandReport::getState)
        .toList();
  }
}
