package dev.fenceline.admin.restore;

import static dev.fenceline.admin.restore.Planner.createLine;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.client.internal.query.Reversal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.AppliedEffectsAnswer;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.ZoneMoveRequest;
import dev.fenceline.protocol.wire.ZoneMoveStart;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** Restores around a move of {@code T01/z0} from group 0 to group 1, without a ledger shard. */
class MovedZoneRestoreTest extends MovedZoneTestBase {
  MovedZoneRestoreTest() {
    super(ProtocolVersion.LATEST);
  }

  @BeforeEach
  void removeShard() throws IOException {
    replaceShardWithApplication();
  }

  /** With {@code losesSource}, only the source's backup from after the purge survives. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void importsAPurgedZoneFromTheBlocksOfTheSource(boolean losesSource) throws IOException {
    Planner.Run run = planner.commitEffects(0, false, createLine(0));
    purgeCopy(moveZone(0, 1));
    restoreGroup(1, 1);
    if (losesSource) {
      restoreGroup(0, getSequence(0));
    }

    resumeGroups(List.of());

    assertThat(readResource(1, ZONE + "/account").getResource().getBalance()).isOne();
    assertThat(cluster.groups.get(1).readOutcome(run.getDecision()).getKind())
        .isEqualTo(OutcomeKind.COMMITTED);
  }

  @Test
  void signsNothingWithoutThePagesSoThatALaterBackupStaysUsable() throws IOException {
    EngineGroup target = losePages();

    assertRefused(
        List.of(), "UNREACHABLE: the move of T01/z0: the backup of group=1 lacks the zone");

    assertThat(cluster.getLog().listRestores(1)).isEmpty();
    assertThat(Restores.awaitsAcceptance(cluster.groups.get(1).engine.getLastReceipt())).isTrue();
    cluster.restoreGroup(target, target.blocks.size());
    resumeGroups(List.of());
    assertThat(readResource(1, ZONE + "/account").getResource().getBalance()).isOne();
  }

  @Test
  void restoresSourceAfterWaivedMove() throws IOException {
    losePages();
    cluster.acceptsLosses = true;
    assertThat(resumeGroups(List.of()).summary()).contains("ACCEPTED LOSS: 1:move-2");
    cluster.acceptsLosses = false;

    restoreGroup(0, getSequence(0));
    resumeGroups(List.of());

    assertThat(readResource(1, ZONE + "/account").getRefusal().getCode())
        .isEqualTo(ErrorCode.ZONE_MOVING);
    assertThat(readResource(0, ZONE + "/account").getRefusal().getCode())
        .isEqualTo(ErrorCode.ZONE_MOVED);
    assertThat(readResource(1, "T01/z1/account").hasResource()).isTrue();
    assertThatIOException()
        .isThrownBy(() -> moveZone(1, 2))
        .withMessageContaining("has lost T01/z0");
  }

  @Test
  void needsNoPagesOfAZoneThatHasLeftAgain() throws IOException {
    planner.commitEffects(0, false, createLine(0));
    purgeCopy(moveZone(0, 1));
    cluster.pruneBlocks();
    moveZone(1, 2);
    restoreGroup(1, 1);
    cluster.acceptsLosses = true;

    assertThat(resumeGroups(List.of()).summary()).doesNotContain("lacks the zone");
    assertThat(readResource(2, ZONE + "/account").getResource().getBalance()).isOne();
  }

  @Test
  void purgesWithoutABackupOfTheFormerTargetAfterTheZoneHasReturned() throws IOException {
    planner.commitEffects(0, false, createLine(0));
    ZoneMove first = moveZone(0, 1);
    ZoneMove second = moveZone(1, 2);
    assertThatThrownBy(() -> mover.purgeCopy(first, List.of())).hasMessageContaining("--backup");
    ZoneMove third = moveZone(2, 0);

    assertThat(mover.purgeCopy(first, List.of())).isFalse();

    for (ZoneMove move : List.of(second, third)) {
      assertThatThrownBy(() -> mover.purgeCopy(move, List.of())).hasMessageContaining("--backup");
      purgeCopy(move);
    }
    purgeCopy(first);
    assertThat(mover.purgeCopy(first, List.of())).isTrue();
    assertThat(readResource(0, ZONE + "/account").getResource().getBalance()).isOne();
  }

  @Test
  void refusesPurgeDuringAcceptance() throws IOException {
    ZoneMove move = moveZone(0, 1);
    restoreGroup(1, 1);
    cluster.awaitMembership(1);

    assertThatIOException()
        .isThrownBy(() -> purgeCopy(move))
        .withMessageContaining("group=1 was restored");
  }

  /** 300 commits need two pages of names. */
  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void keepsTheWinnersWhoseEffectsOnlyTheTargetHas(int commitCount) throws IOException {
    List<Planner.Run> runs =
        IntStream.range(0, commitCount).mapToObj(_ -> commitInOtherZone(createLine(0))).toList();
    moveZone(0, 1);
    restoreGroup(0, 1);

    resumeGroups(List.of());

    runs.forEach(this::assertKeepsWinner);
    assertThat(readResource(1, ZONE + "/account").getResource().getBalance())
        .isEqualTo(commitCount);
  }

  /** A lease retains the commit beyond its block, and beyond those of the move. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAWinnerWhoseBlocksArePruned(boolean isPrunedBeforeMove) throws IOException {
    long start = cluster.timeMs / 1000 + 100 * EngineCluster.RETENTION_SECONDS;
    Planner.Run run = commitInOtherZone(createLine(0), Planner.createLease(0, start));
    if (isPrunedBeforeMove) {
      cluster.pruneBlocks();
    }
    moveZone(0, 1);
    cluster.pruneBlocks();
    restoreGroup(0, 1);

    acceptOrThrow(Set.of("0:group-1", "0:group-2"));

    assertKeepsWinner(run);
  }

  @Test
  void keepsWhatACompensationNeedsOfTheMovedEffects() throws IOException {
    commitInOtherZone(Planner.createLease(0, 10));
    Effect release = new Effect.ReleaseLease(ZONE + "/berth", 10, "vessel");
    Planner.Run run =
        commitInOtherZone(
            new Effect.PostLedgerLine(otherZone + "/account", 1, 0, ""), release, createLine(0));
    Query.Builder query = Query.newBuilder().setAppliedEffects(run.getDecision());
    Applied original = cluster.groups.get(0).readAnswer(query).getAppliedEffects().getApplied(0);
    moveZone(0, 1);

    // The second plan inherits them.
    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      restoreGroup(0, 1);
      resumeGroups(saveHistory(run));

      AppliedEffectsAnswer answer = cluster.groups.get(0).readAnswer(query).getAppliedEffects();
      assertThat(answer.getIsRepaired()).isTrue();
      assertThat(Reversal.createReversal(0, answer.getMovedEffects()).steps())
          .hasSize(2)
          .isEqualTo(Reversal.createReversal(0, original).steps().subList(0, 2));
    }
  }

  @Test
  void callsNoPartMovedThatTheNamesOmit() throws IOException {
    Planner.Run run =
        requireCommit(
            planner.commitEffects(
                2, false, new Effect.PostLedgerLine(otherZone + "/account", 1, 0, "")));
    moveZone(0, 1);
    restoreGroup(0, 1);

    resumeGroups(List.of());

    // Without a repair in this answer, a compensation fails.
    Answer answer =
        cluster.groups.get(0).readAnswer(Query.newBuilder().setAppliedEffects(run.getDecision()));
    assertThat(answer.getAppliedEffects().hasRepair()).isTrue();
  }

  @Test
  void takesNoMovedEffectFromACancelledMove() throws IOException {
    Planner.Run run =
        commitInOtherZone(
            createLine(0), new Effect.PostLedgerLine(otherZone + "/account", 1, 0, ""));
    moveZone(0, 1);
    access.isStepLost = ZoneMoveRequest::hasSealDigest;
    ZoneMove cancelled =
        mover.startMove(ZoneMoveStart.newBuilder().setSelector(otherZone).setTarget(1).build());
    assertThatIOException().isThrownBy(() -> mover.finishMove(cancelled)).withMessage("timeout");
    mover.cancelMove(cancelled);
    restoreGroup(0, 1);

    resumeGroups(List.of());

    Answer answer =
        cluster.groups.get(0).readAnswer(Query.newBuilder().setAppliedEffects(run.getDecision()));
    assertThat(
            PartCodec.decodePart(
                answer.getAppliedEffects().getMovedEffects().getPart().toByteArray()))
        .containsExactly(createLine(0));
  }

  @Test
  void compensatesAPartThatHasMovedIntoAGroupWithAMissingOne() throws IOException {
    Planner.Run run = requireCommit(planner.commitEffects(2, false, createLine(0), createLine(1)));
    restoreGroup(1, 1);
    resumeGroups(List.of());
    moveZone(0, 1);
    Effect reversal =
        new Effect.PostLedgerLine(ZONE + "/account", -1, Effect.PostLedgerLine.NO_MINIMUM, "");
    planner.routing = access.getConfig().getShardMap();

    planner.startAttempt(
        Restores.getCompensation(run.getDecision()), false, List.of(List.of(reversal)));
    planner.deliverMessages(_ -> true);

    assertThat(readResource(1, ZONE + "/account").getResource().getBalance()).isZero();
  }

  /** The backup has a reservation in the zone, and commits that wait behind it. */
  @CartesianTest
  void appliesNoEffectTwiceInAZoneThatHasReturned(
      @Values(ints = {0, 1, 40}) int queuedCount,
      @Values(booleans = {false, true}) boolean isInterrupted)
      throws IOException {
    commitInOtherZone(Planner.createLease(0, 20));
    Effect release = new Effect.ReleaseLease(ZONE + "/berth", 20, "vessel");
    planner.startDecision(
        2,
        true,
        List.of(List.of(createLine(2), createLine(0), Planner.createLease(0, 10), release)));
    planner.deliverMessages(message -> !message.request().hasCertifiedResults());
    List<Planner.Message> delayed = List.copyOf(planner.messages);
    planner.messages.clear();
    for (int index = 0; index < queuedCount; index++) {
      cluster.timeMs += 2_000;
      commitInOtherZone(createLine(0));
    }
    int keptSequence = getSequence(0);
    planner.messages.addAll(delayed);
    planner.deliverMessages(_ -> true);
    moveZone(0, 1);
    moveZone(1, 0);
    List<Answer> expected =
        List.of(readResource(0, ZONE + "/account"), readResource(0, ZONE + "/berth"));
    assertThat(expected.getFirst().getResource().getBalance()).isEqualTo(1 + queuedCount);
    restoreGroup(0, keptSequence);
    if (isInterrupted) {
      interruptAcceptance(List.of(), RestoreRequest::hasSettleAttempt);
    }

    resumeGroups(List.of());

    cluster.appendBlock(0);
    assertThat(List.of(readResource(0, ZONE + "/account"), readResource(0, ZONE + "/berth")))
        .isEqualTo(expected);
  }

  /** The command dies at {@code lastStep}, while a commit precedes each of its earlier steps. */
  @ParameterizedTest
  @EnumSource(names = {"RECORD_COMMITS", "IMPORT_PAGE", "SEAL_DIGEST"})
  void appliesNoEffectTwiceAfterAnInterruptedMove(ZoneMoveRequest.StepCase lastStep)
      throws IOException {
    List<Planner.Run> runs = new ArrayList<>();
    access.isStepLost =
        step -> {
          if (runs.size() < 12 && !step.hasActivate() && !step.hasSealDigest()) {
            runs.add(commitInOtherZone(createLine(0)));
          }
          return step.getStepCase() == lastStep;
        };
    assertThatIOException().isThrownBy(() -> moveZone(0, 1)).withMessage("timeout");
    restoreGroup(0, 1);

    resumeGroups(List.of());
    for (Planner.Run run : runs) {
      planner.retryDecision(run, false, List.of(List.of(createLine(0))));
      planner.deliverMessages(_ -> true);
    }
    repairParts(saveHistory(runs.toArray(Planner.Run[]::new)));

    assertThat(readResource(0, ZONE + "/account").getResource().getBalance())
        .isEqualTo(runs.size());
  }

  /** One commit precedes the export, and one follows it. */
  @Test
  void keepsTheWinnersOfAMoveThatIsInterruptedAfterItsActivation() throws IOException {
    List<Planner.Run> runs = new ArrayList<>(List.of(commitInOtherZone(createLine(0))));
    boolean[] isActivated = {false};
    access.isStepLost =
        step -> {
          if (step.hasSealDigest() && runs.size() == 1) {
            runs.add(commitInOtherZone(createLine(0)));
          }
          isActivated[0] |= step.hasActivate();
          return isActivated[0] && !step.hasActivate();
        };
    assertThatIOException().isThrownBy(() -> moveZone(0, 1)).withMessage("timeout");
    restoreGroup(0, 1);

    resumeGroups(List.of());

    runs.forEach(this::assertKeepsWinner);
    assertThat(readResource(1, ZONE + "/account").getResource().getBalance()).isEqualTo(2);
  }

  @Test
  void keepsTheWinnersAfterARestoreOfTheTargetAndThenOfTheSource() throws IOException {
    Planner.Run run = commitInOtherZone(createLine(0));
    moveZone(0, 1);
    restoreGroup(1, 1);
    resumeGroups(List.of());
    restoreGroup(0, 1);

    resumeGroups(List.of());

    assertKeepsWinner(run);
  }

  @Test
  void recordsNoNamesAfterARestoreHasLostTheSeal() throws IOException {
    ZoneMoveRequest.Builder step = ZoneMoveRequest.newBuilder().setMoveId(moveZone(0, 1).id());
    restoreGroup(0, 1);
    resumeGroups(List.of());
    step.getRecordCommitsBuilder().addCommitsBuilder().setCommitTimestamp(1);

    Certificate reply = access.submitSteps(1, List.of(step.build())).getFirst();

    assertThat(VoteCertificates.parseAnyFormat(reply).result().getZoneMove().hasRecordedCommits())
        .isFalse();
  }

  @CartesianTest
  void repairsOnlyTheEffectsOutsideTheZone(
      @Values(booleans = {false, true}) boolean isHomeMoved,
      @Values(booleans = {false, true}) boolean isHistoryLate)
      throws IOException {
    Effect[] effects = {createLine(0), new Effect.PostLedgerLine(otherZone + "/account", 1, 0, "")};
    Planner.Run run =
        isHomeMoved ? planner.commitEffects(0, false, effects) : commitInOtherZone(effects);
    moveZone(0, 1);
    restoreGroup(0, 1);

    resumeGroups(isHistoryLate ? List.of() : saveHistory(run));

    assertThat(repairParts(saveHistory(run))).containsExactly(PartStatus.State.REPAIRED);
    assertThat(readResource(0, otherZone + "/account").getResource().getBalance()).isOne();
    assertThat(readResource(1, ZONE + "/account").getResource().getBalance()).isOne();
  }

  @Test
  void keepsAnOutcomeThatOnlyThePagesOfAnOpenMoveHave() throws IOException {
    Planner.Run run = loseCopiedCommit();

    assertKeepsWinner(run);
    assertMissing(0, run);
  }

  @Test
  void keepsNoVersionOfACancelledCopy() throws IOException {
    loseCopiedCommit();

    moveZone(0, 1);

    assertThat(readResource(1, ZONE + "/account").getResource().getVersion()).isZero();
    // The next move lists the zone's resources, and gives each at least version 1.
    moveZone(1, 2);
    assertThat(readResource(2, ZONE + "/account").getResource().getVersion()).isZero();
  }

  /** The backup precedes the repair, and with {@code keepsMark} follows the first plan. */
  @CartesianTest
  void repairsOnlyTheRestOfARepairThatAMoveHasCopied(
      @Values(booleans = {false, true}) boolean keepsMark, @Values(ints = {1, 2}) int restoreCount)
      throws IOException {
    Planner.Run run =
        commitInOtherZone(
            createLine(0), new Effect.PostLedgerLine(otherZone + "/account", 1, 0, ""));
    restoreGroup(0, 1);
    resumeGroups(keepsMark ? saveCertificates(run) : saveHistory(run));
    int keptSequence = keepsMark ? getSequence(0) : 1;
    repairParts(saveHistory(run));
    moveZone(0, 1);

    for (int index = 0; index < restoreCount; index++) {
      restoreGroup(0, keptSequence);
      assertThat(resumeGroups(saveHistory(run)).summary()).doesNotContain("aborted");
    }

    // Only the last restore's repairs commit on request.
    boolean isOutdated = keepsMark && restoreCount == 2;
    assertThat(repairParts(saveHistory(run)))
        .containsExactly(isOutdated ? PartStatus.State.OUTDATED : PartStatus.State.REPAIRED);
    assertThat(readResource(0, otherZone + "/account").getResource().getBalance())
        .isEqualTo(isOutdated ? 0 : 1);
    assertThat(readResource(1, ZONE + "/account").getResource().getBalance()).isOne();
    // A compensation reverses the moved effects, and the repair of the rest.
    AppliedEffectsAnswer answer = readAppliedEffects(run);
    assertThat(PartCodec.decodePart(answer.getMovedEffects().getPart().toByteArray()))
        .containsExactly(createLine(0));
    assertThat(answer.getIsRepaired()).isEqualTo(!isOutdated);
    if (!isOutdated) {
      Query.Builder query = Query.newBuilder().setAppliedEffects(answer.getRepair());
      Applied rest = cluster.groups.get(0).readAnswer(query).getAppliedEffects().getApplied(0);
      assertThat(PartCodec.decodePart(rest.getPart().toByteArray()))
          .extracting(Effect::resource)
          .containsExactly(otherZone + "/account");
    }
  }

  /** Pins a known issue: without moved effects and a repair, a compensation fails. */
  @Test
  void recordsNoMovedEffectsOnceMovesHaveCopiedBothAPartAndItsRepair() throws IOException {
    Planner.Run run =
        requireCommit(
            planner.commitEffects(
                2,
                false,
                createLine(0),
                new Effect.PostLedgerLine(otherZone + "/account", 1, 0, "")));
    moveZone(0, 1);
    restoreGroup(0, 1);
    resumeGroups(saveHistory(run));
    assertThat(readAppliedEffects(run).getIsRepaired()).isTrue();
    mover.finishMove(
        mover.startMove(ZoneMoveStart.newBuilder().setSelector(otherZone).setTarget(1).build()));
    restoreGroup(0, 1);

    resumeGroups(saveHistory(run));

    assertThat(readResource(1, otherZone + "/account").getResource().getBalance()).isOne();
    assertThat(readAppliedEffects(run))
        .isEqualTo(AppliedEffectsAnswer.newBuilder().setIsRemainderMissing(true).build());
  }

  private AppliedEffectsAnswer readAppliedEffects(Planner.Run run) {
    Query.Builder query = Query.newBuilder().setAppliedEffects(run.getDecision());
    return cluster.groups.get(0).readAnswer(query).getAppliedEffects();
  }

  @Test
  void advisesNoSecondCommitOfMovedEffectsAfterAnotherRestore() throws IOException {
    commitInOtherZone(createLine(0));
    moveZone(0, 1);
    restoreGroup(0, 1);
    resumeGroups(List.of());
    restoreGroup(0, 1);

    assertThat(resumeGroups(List.of()).summary())
        .contains("any effects in T01/z0, so never commit those again");
  }

  @Test
  void callsNoPartMovedThatWasLostBeforeTheMove() throws IOException {
    Planner.Run run = commitInOtherZone(createLine(0));
    restoreGroup(0, 1);
    acceptOrThrow(Set.of("0:move-2"));
    int keptSequence = getSequence(0);
    new RestoreAcceptance(cluster, directory, EngineCluster.parseFiles(saveCertificates(run)))
        .importLateCertificates();
    moveZone(0, 1);
    restoreGroup(0, keptSequence);

    cluster.acceptsLosses = true;
    String summary = cluster.acceptRestores(directory, saveCertificates(run)).summary();

    assertThat(summary).doesNotContain("never commit those again");
  }

  /** Restores the source of a move that has copied a commit, but is not sealed. */
  private Planner.Run loseCopiedCommit() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, createLine(0));
    access.isStepLost = ZoneMoveRequest::hasSealDigest;
    assertThatIOException().isThrownBy(() -> moveZone(0, 1)).withMessage("timeout");
    access.isStepLost = _ -> false;
    restoreGroup(0, 1);
    resumeGroups(List.of());
    return run;
  }

  /** Restores the target from before the move, and returns it as it was. */
  private EngineGroup losePages() throws IOException {
    planner.commitEffects(0, false, createLine(0));
    purgeCopy(moveZone(0, 1));
    cluster.pruneBlocks();
    EngineGroup target = cluster.groups.get(1);
    restoreGroup(1, 1);
    return target;
  }
}
