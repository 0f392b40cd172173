package dev.fenceline.testkit.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.restore.RepairIds;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.testkit.fixture.SampleBranch;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Group 1 has lost its part of {@code original}, and has marked it as missing. */
final class RepairedPartTest extends CheckTestBase {
  private final Effect line = new Effect.PostLedgerLine(account, 1, 0, "");
  private final SampleBranch original =
      createBranch(
          "run1-lost",
          new Effect.AcquireLease(berth, 20, 30, "vessel"),
          line,
          new Effect.ExternalCommand(account, "notify"));
  private final SampleBranch repair = createRepair(original, line);
  private final Result mark = createMark(original, original.createVerdict(3, 3000), repair);

  @BeforeEach
  void loseThePart() {
    calls.add(createCommit(original, 0, 20, commitAtHome(original, 3000, 3)));
  }

  @Test
  void passesWithARepairedPartThatTwoPlansHaveMarked() throws Exception {
    remote.appendBlock(mark);
    assertViolates(Promise.P1, "commit_timestamp=3000, which group=1 has not applied");

    commitRepair(repair, original.getId());
    remote.appendBlock(mark);

    assertThat(assertPasses().toString()).contains("without their commands");
    List<CheckSummary> summaries =
        List.of(
            checkShard(OPTIONS.withShard(0, 2), writeHistory(calls)),
            checkShard(OPTIONS.withShard(1, 2), writeHistory(List.of())));
    assertThat(SummaryMerger.mergeSummaries(summaries).getViolations()).isEmpty();
  }

  @Test
  void failsP1UntilALostRepairIsRepaired() throws Exception {
    Result verdict = createRepairVerdict(repair, original.getId(), 3500);
    SampleBranch secondRepair = createRepair(repair, line);
    remote.appendBlock(verdict);
    remote.appendBlock(mark, createMark(repair, verdict, secondRepair));
    assertViolates(Promise.P1, "commit_timestamp=3500, which group=1 has not applied");

    commitRepair(secondRepair, original.getId());

    assertPasses();
  }

  @Test
  void failsP1IfAPlannerHasUsedTheNameOfTheRepair() throws Exception {
    remote.appendBlock(mark);
    commitRepair(repair, repair.getId());
    assertViolates(Promise.P1, "commit_timestamp=3000, which group=1 has not applied");
  }

  @Test
  void failsP3IfThePartAndItsRepairAreBothApplied() throws Exception {
    remote.appendBlock(mark);
    commitRepair(repair, original.getId());
    remote.appendBlock(original.createApplied(1, 3000, 4, 4));
    assertViolates(Promise.P3, "or it is applied twice");
  }

  @Test
  void failsP3OnARepairWithOtherEffects() throws Exception {
    remote.appendBlock(mark);
    commitRepair(
        createRepair(original, new Effect.PostLedgerLine(account, 2, 0, "")), original.getId());
    assertViolates(Promise.P3, "has other effects than its part");
  }

  @Test
  void failsP3OnARepairOfAnEffectThatAMoveHasCopied() throws Exception {
    Result.Builder moved = mark.toBuilder();
    moved
        .getRestoreBuilder()
        .getRecordedMissingPartBuilder()
        .addMovedSelectors(account.substring(0, account.lastIndexOf('/')));
    remote.appendBlock(moved.build());
    commitRepair(repair, original.getId());

    assertViolates(Promise.P3, "repeats an effect that the move of");
  }

  @Test
  void takesOnlyALateVerdictForTheRecordOfAnEarlierOutcome() throws Exception {
    remote.appendBlock(mark);
    commitRepair(repair, original.getId());
    Result.Builder abort = Result.newBuilder();
    abort
        .getVerdictBuilder()
        .setDecision(repair.decision().toBuilder().setName("late"))
        .setIsLate(true)
        .getOutcomeBuilder()
        .setKind(OutcomeKind.ABORTED)
        .setSequence(1);
    remote.appendBlock(abort.build());
    assertPasses();

    abort.getVerdictBuilder().setIsLate(false).getDecisionBuilder().setName("repeated");
    remote.appendBlock(abort.build());
    assertViolates(Promise.P1, "repeats an outcome");
  }

  private SampleBranch createRepair(SampleBranch lost, Effect effect) {
    return new SampleBranch(
        config,
        RepairIds.createRepairId(config, lost.decision(), 1).orElseThrow(),
        List.of(effect));
  }

  private static Result createMark(SampleBranch lost, Result verdict, SampleBranch repair) {
    Result.Builder result = Result.newBuilder();
    result
        .getRestoreBuilder()
        .getRecordedMissingPartBuilder()
        .setDecision(lost.decision())
        .setOutcome(verdict.getVerdict().getOutcome())
        .setRepair(repair.decision());
    return result.build();
  }

  private Result createRepairVerdict(SampleBranch branch, ByteString attemptId, long timestamp) {
    Result.Builder result =
        branch.createVerdict(remote.getHeadSequence() + 1, timestamp).toBuilder();
    result.getVerdictBuilder().getOutcomeBuilder().setAttemptId(attemptId);
    return result.build();
  }

  private void commitRepair(SampleBranch branch, ByteString attemptId) {
    remote.appendBlock(
        createRepairVerdict(branch, attemptId, 4000), branch.createApplied(1, 4000, 3));
  }
}
