package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.RestoreRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;

/** The steps and assertions that the scenarios on an {@link EngineCluster} share. */
abstract class RecoveryTestBase {
  @TempDir Path directory;

  final EngineCluster cluster;
  final Planner planner;

  RecoveryTestBase() {
    this(new EngineCluster());
  }

  RecoveryTestBase(EngineCluster cluster) {
    this.cluster = cluster;
    planner = new Planner(cluster);
  }

  /** Gives the planner its certificate, while no group hears from another. */
  Planner.Run certifyEffects(int homeGroup, boolean isParallel, Effect... effects) {
    Planner.Run run = planner.startDecision(homeGroup, isParallel, List.of(List.of(effects)));
    planner.deliverMessages(message -> !message.request().hasCertifiedResults());
    assertThat(run.certificate).isPresent();
    return run;
  }

  /** Restores each of {@code groups} from a backup without blocks. */
  void loseGroups(int... groups) {
    IntStream.of(groups).forEach(group -> restoreGroup(group, 0));
  }

  void restoreGroup(int group, int keptSequence) {
    cluster.restoreGroup(cluster.groups.get(group), keptSequence);
  }

  int getSequence(int group) {
    return cluster.groups.get(group).blocks.size();
  }

  List<String> saveHistory(Planner.Run... runs) throws IOException {
    return planner.writeHistory(directory, List.of(runs), /* hasEffects= */ true);
  }

  List<String> saveCertificates(Planner.Run... runs) throws IOException {
    return planner.writeHistory(directory, List.of(runs), /* hasEffects= */ false);
  }

  /** Continues in an operator's directory without reports or plans. */
  void replaceDirectory() throws IOException {
    directory = Files.createTempDirectory(directory, "operator");
  }

  EngineCluster.Acceptance resumeGroups(List<String> files) throws IOException {
    EngineCluster.Acceptance acceptance = cluster.acceptRestores(directory, files);
    assertThat(acceptance.hasResumed()).as(acceptance.summary()).isTrue();
    return acceptance;
  }

  /**
   * Its failure is no {@link AssertionError}, so a test that is expected to fail does not pass on
   * it.
   */
  void acceptOrThrow(Set<String> waiverIds) throws IOException {
    EngineCluster.Acceptance acceptance = cluster.acceptRestores(directory, List.of(), waiverIds);
    if (!acceptance.hasResumed()) {
      throw new IllegalStateException(acceptance.summary());
    }
  }

  /** Returns {@code run}, or throws like {@link #acceptOrThrow} unless it has committed. */
  Planner.Run requireCommit(Planner.Run run) {
    if (readOutcome(run).getKind() != OutcomeKind.COMMITTED) {
      throw new IllegalStateException(run.getDecision() + " has not committed");
    }
    return run;
  }

  /** Runs an acceptance that dies at the first step that {@code isLast} selects. */
  void interruptAcceptance(List<String> files, Predicate<RestoreRequest> isLast) {
    cluster.isStepLost = (_, step) -> isLast.test(step);
    assertThatIOException()
        .isThrownBy(() -> cluster.acceptRestores(directory, files))
        .withMessageContaining("timeout");
    cluster.isStepLost = (_, _) -> false;
  }

  List<PartStatus.State> repairParts(List<String> files) throws IOException {
    return LateRepairs.repairParts(cluster, directory, EngineCluster.parseFiles(files), _ -> true)
        .stream()
        .map(PartStatus::state)
        .toList();
  }

  /** Sends the request with which a compensation begins, and returns the repair's outcome. */
  OutcomeKind abortRepair(int group, Planner.Run original) {
    Request.Builder request = Request.newBuilder();
    request.getAbortBuilder().setDecision(original.getDecision()).setAbortsRepair(true);
    return cluster
        .executeRequest(group, Principal.ofCoordinator(0), request)
        .getFirst()
        .result()
        .getVerdict()
        .getOutcome()
        .getKind();
  }

  DecisionOutcome readOutcome(Planner.Run run) {
    return cluster.groups.get(run.attempt.homeGroup()).readOutcome(run.getDecision());
  }

  /** Returns the sum of the applied {@link Planner#createLine} effects in {@code group}. */
  long readBalance(int group) {
    Query.Builder query = Query.newBuilder();
    query.getResourceBuilder().setResource(Planner.createLine(group).resource());
    return cluster.groups.get(group).readAnswer(query).getResource().getBalance();
  }

  void assertRefused(List<String> files, String expectedNote) throws IOException {
    EngineCluster.Acceptance acceptance = cluster.acceptRestores(directory, files);
    assertThat(acceptance.summary()).contains(expectedNote);
    assertThat(acceptance.hasResumed()).isFalse();
  }

  /** Asserts that no waiver resumes a group while {@code group} is down. */
  void assertRefusedWithoutGroup(int group, List<String> files) throws IOException {
    cluster.isStepLost = (recipient, _) -> recipient == group;
    cluster.acceptsLosses = true;
    assertRefused(files, "UNREACHABLE: group=" + group);
    cluster.isStepLost = (_, _) -> false;
    cluster.acceptsLosses = false;
  }

  void assertKeepsWinner(Planner.Run run) {
    planner.resolveReservations();
    assertThat(readOutcome(run).getBranchId()).isEqualTo(run.attempt.getBranchId(0));
  }

  void assertApplied(int group, Planner.Run run) {
    assertThat(countResults(group, run)).isOne();
  }

  void assertUnapplied(int group, Planner.Run run) {
    assertThat(countResults(group, run)).isZero();
  }

  void assertMissing(int group, Planner.Run run) {
    assertUnapplied(group, run);
    Answer answer =
        cluster
            .groups
            .get(group)
            .readAnswer(Query.newBuilder().setAppliedEffects(run.getDecision()));
    assertThat(
            answer.getRefusal().getCode() == ErrorCode.EFFECTS_LOST
                || answer.getAppliedEffects().getIsRemainderMissing())
        .as("%s", answer)
        .isTrue();
    assertThat(answer.getAppliedEffects().getIsRepaired()).isFalse();
  }

  private long countResults(int group, Planner.Run run) {
    return EngineGroup.streamResults(cluster.groups.get(group).blocks)
        .filter(result -> result.getApplied().getDecision().equals(run.getDecision()))
        .count();
  }
}
