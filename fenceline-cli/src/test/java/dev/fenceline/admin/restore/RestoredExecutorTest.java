package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.CommandCursors;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.CommandReport;
import dev.fenceline.protocol.wire.CommandScope;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.FailoverAction;
import dev.fenceline.protocol.wire.FailoverResult;
import dev.fenceline.protocol.wire.FailoverState;
import dev.fenceline.protocol.wire.FailoverUpdate;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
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
  void reportsUnknownAlthoughNoSourceShowsAnExecutor() throws IOException {
    takeOver(EngineCluster.LEDGER, CommandCursors.LEDGER_CONSUMER);
    Planner.Run reinstated = commitCommand();
    cluster.recordBlocks(0);
    loseGroups(0);

    resumeGroups(List.of());

    assertApplied(0, reinstated);
    assertThat(listStates(reinstated)).containsExactly(CommandState.COMMAND_UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsTheExecutorUntilAnAcceptanceConfirmsTheReconciliation(boolean hasResumed)
      throws IOException {
    takeOver(APPLICATION, APPLICATION.index());
    cluster.recordBlocks(0);
    loseGroups(0);
    if (hasResumed) {
      resumeGroups(List.of());
      assertThat(retryTakeover().hasUnreconciledGroup()).isTrue();
      assertThat(retryTakeover().getState().getInstanceId()).isZero();
    }

    var acceptance = new RestoreAcceptance(cluster, directory, EngineCluster.parseFiles(List.of()));
    acceptance.confirmReconciledCommands();
    if (hasResumed) {
      acceptance.repeatAcceptance(0);
    } else {
      acceptance.acceptRestores(Set.of(), Set.of());
    }

    cluster.awaitMembership(0);
    assertThat(retryTakeover().getState().getInstanceId()).isOne();
  }

  /** No instance would ever advance that state, so commands would stay pending. */
  @Test
  void reinstatesNoStateThatASplitHasReplaced() {
    var executors = new RecordedExecutors();
    for (CommandScope scope : List.of(CommandScope.SCOPE_ALL, CommandScope.SCOPE_FILTERED)) {
      Result.Builder result = Result.newBuilder();
      result
          .getFailoverBuilder()
          .getStateBuilder()
          .setScope(scope)
          .setSharedConsumer(scope.getNumber());
      executors.addResult(result.build());
    }

    assertThat(executors.createSteps())
        .extracting(step -> step.getReinstateConsumer().getSharedConsumer())
        .containsExactly(CommandScope.SCOPE_FILTERED_VALUE);
  }

  private FailoverResult retryTakeover() {
    FailoverUpdate.Builder update = createUpdate(APPLICATION.index());
    FailoverState state = submitUpdate(APPLICATION, update).getState();
    return submitUpdate(
        APPLICATION,
        update
            .setAction(FailoverAction.FAILOVER_TAKE_OVER)
            .setRestartEpoch(state.getRestartEpoch())
            .setRevision(state.getRevision()));
  }

  private void takeOver(Principal sender, int sharedConsumer) {
    FailoverUpdate.Builder update = createUpdate(sharedConsumer);
    update
        .setRevision(submitUpdate(sender, update).getState().getRevision())
        .setAction(FailoverAction.FAILOVER_TAKE_OVER);
    assertThat(submitUpdate(sender, update).getState().getEpoch()).isOne();
  }

  private static FailoverUpdate.Builder createUpdate(int sharedConsumer) {
    return FailoverUpdate.newBuilder()
        .setSharedConsumer(sharedConsumer)
        .setInstanceId(1)
        .setScope(CommandScope.SCOPE_ALL);
  }

  private FailoverResult submitUpdate(Principal sender, FailoverUpdate.Builder update) {
    return cluster
        .executeRequest(0, sender, Request.newBuilder().setFailover(update))
        .getFirst()
        .result()
        .getFailover();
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
