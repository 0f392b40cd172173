package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.RepairIds;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.PartReference;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Restores random groups from random backups, repeatedly and amid delayed messages. Every decision
 * that any source knows must keep its outcome, and each missing effect must be reported and stay
 * missing. Only the effects of a decision's winner are applied, in commit order.
 */
class RandomRestoreTest {
  /** What the planner gives to each acceptance. */
  private enum Supply {
    NOTHING,
    SOME_CERTIFICATES,
    ALL_EFFECTS
  }

  private record CommitPart(int group, DecisionKey decision, long timestamp) {}

  private static final int ROUND_COUNT = 3;

  @TempDir Path directory;

  private final EngineCluster cluster = new EngineCluster();
  private final Planner planner = new Planner(cluster);
  private final Set<String> reportedNames = new HashSet<>();

  /** By group, the first block of a backup that is within retention. */
  private final Map<Integer, Integer> minimumSequences = new HashMap<>();

  /** The parts that an acceptance has marked as missing. */
  private final Set<CommitPart> missingParts = new HashSet<>();

  private SplittableRandom random;
  private Supply supply;
  private int firstRetainedRunIndex;
  private boolean appendsBlockBeforeAcceptance;
  private boolean hasRefusedAcceptances;
  private boolean hasLateFiles;
  private boolean hasFeasibleFiles;
  private boolean usesSeparateDirectories;
  private boolean interruptsAcceptances;

  /** An earlier acceptance may have resumed without the certificates of the runs before this. */
  private int firstBindingRunIndex;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("fenceline.restoreSeedCount", 120));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryKnownOutcomeAndReportsEveryMissingEffect(long seed) throws IOException {
    random = new SplittableRandom(seed);
    supply = Supply.values()[random.nextInt(Supply.values().length)];
    if (hasFeasibleFiles) {
      supply = Supply.ALL_EFFECTS;
    }
    cluster.hasLegacyRecords = random.nextInt(4) == 0;
    if (random.nextInt(3) == 0) {
      runWorkload(100);
      planner.resolveReservations();
      cluster.pruneBlocks();
      cluster.groups.forEach(group -> minimumSequences.put(group.group, group.blocks.size()));
      firstRetainedRunIndex = planner.runs.size();
    }
    boolean expectsNoLoss = supply == Supply.ALL_EFFECTS;
    for (int round = 0; round < ROUND_COUNT; round++) {
      if (hasLateFiles) {
        supply =
            round == 0
                ? Supply.values()[random.nextInt(2)]
                : Supply.values()[1 + random.nextInt(2)];
        expectsNoLoss = false;
        firstBindingRunIndex = planner.runs.size();
        settleUndecidedRuns();
      }
      runWorkload(random.nextInt(50, 300));
      List<Integer> lostGroups =
          random
              .ints(random.nextInt(1, 4), 0, EngineCluster.GROUP_COUNT)
              .distinct()
              .boxed()
              .toList();
      for (int group : lostGroups) {
        restoreGroup(group);
      }
      Map<DecisionKey, ByteString> winners = collectKnownWinners();
      runWorkload(random.nextInt(20));
      acceptRestores(lostGroups.getFirst());
      planner.resolveReservations();
      winners.putAll(collectAppliedWinners());
      checkOutcomes(winners);
      if (hasLateFiles) {
        collectUndecidedParts();
      }
      planner.runs.stream().skip(firstRetainedRunIndex).forEach(this::checkEffects);
      cluster.groups.forEach(this::checkAppliedResults);

      if (expectsNoLoss) {
        assertThat(reportedNames).isEmpty();
      }
    }
  }

  @Test
  void resumesAfterTwoSuccessiveBackupsOfAnUnfinishedImport() throws IOException {
    appendsBlockBeforeAcceptance = true;
    keepsEveryKnownOutcomeAndReportsEveryMissingEffect(75);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryKnownOutcomeAfterRefusedAcceptances(long seed) throws IOException {
    hasRefusedAcceptances = true;
    keepsEveryKnownOutcomeAndReportsEveryMissingEffect(seed);
  }

  /**
   * A later acceptance gets files that the first one lacked, whose decisions may have ended anew.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void appliesNoSupersededEffectFromLateFiles(long seed) throws IOException {
    hasLateFiles = true;
    keepsEveryKnownOutcomeAndReportsEveryMissingEffect(seed);
  }

  /** Every acceptance gets every file, and ledger lines are feasible in any state. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void importsEveryFeasiblePartThatEachAcceptanceWasGiven(long seed) throws IOException {
    hasFeasibleFiles = true;
    keepsEveryKnownOutcomeAndReportsEveryMissingEffect(seed);
  }

  /**
   * An odd seed loses the files of the plans, and an even one copies those that an acceptance asks
   * for.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void appliesEachEffectOnceInSeparateDirectories(long seed) throws IOException {
    usesSeparateDirectories = true;
    hasLateFiles = seed % 2 == 1;
    hasFeasibleFiles = !hasLateFiles;
    keepsEveryKnownOutcomeAndReportsEveryMissingEffect(seed);
  }

  /**
   * Messages and new decisions arrive between the steps, and the first command dies at any of them.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryKnownOutcomeAfterInterruptionsUnderLoad(long seed) throws IOException {
    interruptsAcceptances = true;
    keepsEveryKnownOutcomeAndReportsEveryMissingEffect(seed);
  }

  /** The parts of a certified commit that its home has resumed without must stay missing. */
  private void collectUndecidedParts() {
    for (Planner.Run run : planner.runs.stream().skip(firstRetainedRunIndex).toList()) {
      DecisionKey decision = run.getDecision();
      if (run.certificate.isPresent()
          && readOutcome(decision).getKind() == OutcomeKind.OUTCOME_KIND_UNSPECIFIED) {
        long timestamp = Planner.parseOutcome(run.certificate.get()).getCommitTimestamp();
        cluster.groups.forEach(
            group -> missingParts.add(new CommitPart(group.group, decision, timestamp)));
      }
    }
  }

  /** Aborts or retries some of the decisions that a restore has left undecided. */
  private void settleUndecidedRuns() {
    Set<DecisionKey> decisions = new HashSet<>();
    for (Planner.Run run : planner.runs.stream().skip(firstRetainedRunIndex).toList()) {
      if (decisions.add(run.getDecision())
          && readOutcome(run.getDecision()).getKind() == OutcomeKind.OUTCOME_KIND_UNSPECIFIED) {
        switch (random.nextInt(4)) {
          case 0 -> planner.abortDecision(run);
          case 1 -> planner.retryDecision(run, random.nextBoolean(), run.branches);
          case 2 -> planner.retryDecision(run, random.nextBoolean(), List.of(createBranch()));
          default -> {}
        }
      }
    }
  }

  private DecisionOutcome readOutcome(DecisionKey decision) {
    return cluster.groups.get(cluster.config.getGroup(decision.getHome())).readOutcome(decision);
  }

  /** One decision in 8 stalls, so that later commits wait in queues and in the backlog. */
  private void runWorkload(int stepCount) {
    int recordPercent = random.nextBoolean() ? 0 : 4;
    for (int step = 0; step < stepCount; step++) {
      int choice = random.nextInt(100);
      if (choice < recordPercent) {
        cluster.recordBlocks(random.nextInt(EngineCluster.GROUP_COUNT));
      } else if (choice == 99) {
        cluster.timeMs += 1_100;
      } else if (choice < 15 || planner.messages.isEmpty()) {
        startDecision();
      } else {
        int index = random.nextInt(planner.messages.size());
        if (planner.runs.indexOf(planner.messages.get(index).run()) % 8 != 0
            || random.nextInt(8) == 0) {
          planner.deliverMessage(index);
        }
      }
    }
  }

  private void startDecision() {
    List<List<Effect>> branches =
        Stream.generate(this::createBranch).limit(random.nextInt(1, 3)).distinct().toList();
    planner.startDecision(
        random.nextInt(EngineCluster.GROUP_COUNT), random.nextBoolean(), branches);
  }

  private List<Effect> createBranch() {
    return random
        .ints(random.nextInt(1, 5), 0, EngineCluster.GROUP_COUNT)
        .mapToObj(
            group ->
                random.nextInt(4) == 0 && !hasFeasibleFiles
                    ? Planner.createLease(group, random.nextInt(20))
                    : Planner.createLine(group))
        .toList();
  }

  private List<Planner.Run> listSavedRuns() {
    return IntStream.range(firstRetainedRunIndex, planner.runs.size())
        .filter(
            index ->
                supply == Supply.ALL_EFFECTS
                    || (supply == Supply.SOME_CERTIFICATES && index % 3 == 0))
        .mapToObj(planner.runs::get)
        .filter(run -> run.certificate.isPresent())
        .toList();
  }

  private void restoreGroup(int group) throws IOException {
    EngineGroup lost = cluster.groups.get(group);
    if (hasRefusedAcceptances) {
      restoreRandomBackup(lost);
      cluster.isLedgerDown = true;
      assertThat(cluster.acceptRestores(directory, List.of()).hasResumed()).isFalse();
      cluster.isLedgerDown = false;
      runWorkload(random.nextInt(20));
    }
    restoreRandomBackup(lost);
  }

  private void restoreRandomBackup(EngineGroup lost) {
    int keptSequence =
        random.nextInt(minimumSequences.getOrDefault(lost.group, 0), lost.blocks.size() + 1);
    cluster.restoreGroup(lost, keptSequence);
  }

  private void acceptRestores(int group) throws IOException {
    if (appendsBlockBeforeAcceptance) {
      cluster.appendBlock(group);
    }
    List<String> files =
        planner.writeHistory(directory, listSavedRuns(), supply == Supply.ALL_EFFECTS);
    if (interruptsAcceptances) {
      interruptAcceptance(files);
    }
    EngineCluster.Acceptance acceptance =
        usesSeparateDirectories
            ? acceptInNewDirectory(files)
            : cluster.acceptRestores(directory, files);
    assertThat(acceptance.hasResumed()).as(acceptance.summary()).isTrue();
    reportedNames.addAll(acceptance.missingNames());
  }

  private void interruptAcceptance(List<String> files) throws IOException {
    cluster.isStepLost =
        (_, _) -> {
          runWorkload(random.nextInt(3));
          if (random.nextInt(100) == 0) {
            throw new CancellationException();
          }
          return false;
        };
    try {
      reportedNames.addAll(cluster.acceptRestores(directory, files).missingNames());
    } catch (CancellationException _) {
      runWorkload(random.nextInt(20));
    }
    cluster.isStepLost = (_, _) -> false;
  }

  private EngineCluster.Acceptance acceptInNewDirectory(List<String> files) throws IOException {
    List<Path> plans;
    try (Stream<Path> paths = Files.walk(directory)) {
      plans = paths.filter(path -> path.toString().endsWith(".pb")).toList();
    }
    Path operatorDirectory = Files.createTempDirectory(directory, "operator");
    cluster.acceptsLosses = hasLateFiles;
    EngineCluster.Acceptance acceptance = cluster.acceptRestores(operatorDirectory, files);
    if (acceptance.hasResumed()) {
      return acceptance;
    }
    for (Path plan : plans) {
      Path copy = operatorDirectory.resolve("restores").resolve(plan.getFileName());
      if (acceptance.summary().contains(copy.toString()) && Files.notExists(copy)) {
        Files.copy(plan, copy);
      }
    }
    return cluster.acceptRestores(operatorDirectory, files);
  }

  /** Returns the branch id of each decision that a source knows; an empty one for a rejection. */
  private Map<DecisionKey, ByteString> collectKnownWinners() throws IOException {
    Map<DecisionKey, ByteString> winners = new HashMap<>();
    for (EngineGroup group : cluster.groups) {
      addWinners(group.blocks, true, winners);
      addWinners(cluster.records.get(group.group), !cluster.isLegacyRecord(group.group), winners);
    }
    listSavedRuns().stream()
        .filter(run -> planner.runs.indexOf(run) >= firstBindingRunIndex)
        .forEach(
            run ->
                winners.put(
                    run.getDecision(),
                    Planner.parseOutcome(run.certificate.orElseThrow()).getBranchId()));
    return winners;
  }

  /** These include the commits that were only queued during the acceptance. */
  private Map<DecisionKey, ByteString> collectAppliedWinners() {
    Map<DecisionKey, ByteString> winners = new HashMap<>();
    cluster.groups.forEach(group -> addWinners(group.blocks, false, winners));
    return winners;
  }

  private static void addWinners(
      List<BlockResults> blocks, boolean hasVerdicts, Map<DecisionKey, ByteString> winners) {
    EngineGroup.streamResults(blocks)
        .forEach(
            result -> {
              if (result.hasApplied()) {
                winners.put(result.getApplied().getDecision(), result.getApplied().getBranchId());
              } else if (hasVerdicts && result.getVerdict().hasOutcome()) {
                winners.put(
                    result.getVerdict().getDecision(),
                    result.getVerdict().getOutcome().getBranchId());
              }
            });
  }

  private void checkOutcomes(Map<DecisionKey, ByteString> winners) {
    for (Planner.Run run : planner.runs.subList(firstRetainedRunIndex, planner.runs.size())) {
      ByteString branchId = winners.get(run.getDecision());
      if (branchId != null) {
        DecisionOutcome outcome =
            cluster.groups.get(run.attempt.homeGroup()).readOutcome(run.getDecision());
        assertThat(outcome.getKind())
            .as("%s", run.attempt.attempt())
            .isIn(
                branchId.isEmpty()
                    ? listNegativeOutcomes(run.getDecision())
                    : List.of(OutcomeKind.COMMITTED));
        assertThat(outcome.getBranchId()).as(run.getDecision().getName()).isEqualTo(branchId);
      }
    }
  }

  private List<OutcomeKind> listNegativeOutcomes(DecisionKey decision) {
    return planner.abortedDecisions.contains(decision)
        ? List.of(OutcomeKind.REJECTED, OutcomeKind.ABORTED)
        : List.of(OutcomeKind.REJECTED);
  }

  private void checkAppliedResults(EngineGroup group) {
    Map<String, Long> lastTimestamps = new HashMap<>();
    for (Result result :
        EngineGroup.streamResults(group.blocks).filter(Result::hasApplied).toList()) {
      Applied applied = result.getApplied();
      DecisionKey decision = applied.getDecision();
      long timestamp = applied.getCommitTimestamp();
      String description = "%s in group=%d".formatted(decision.getName(), group.group);
      assertThat(missingParts)
          .as("%s was missing", description)
          .doesNotContain(new CommitPart(group.group, decision, timestamp));
      if (planner.runs.stream()
          .limit(firstRetainedRunIndex)
          .noneMatch(run -> run.getDecision().equals(decision))) {
        DecisionOutcome outcome = readOutcome(decision);
        assertThat(outcome.getBranchId()).as(description).isEqualTo(applied.getBranchId());
        assertThat(outcome.getCommitTimestamp()).as(description).isEqualTo(timestamp);
      }
      List<Effect> effects = PartCodec.decodePart(applied.getPart().toByteArray());
      for (int index = 0; index < effects.size(); index++) {
        if (applied.getVersions(index) != 0) {
          String resource = effects.get(index).resource();
          assertThat(timestamp)
              .as("the commit order of %s", description)
              .isGreaterThanOrEqualTo(lastTimestamps.getOrDefault(resource, 0L));
          lastTimestamps.put(resource, timestamp);
        }
      }
    }
  }

  private void checkEffects(Planner.Run run) {
    DecisionKey decision = run.getDecision();
    DecisionOutcome outcome = cluster.groups.get(run.attempt.homeGroup()).readOutcome(decision);
    if (outcome.getKind() != OutcomeKind.COMMITTED
        || (hasLateFiles && !run.attempt.branchIds().contains(outcome.getBranchId()))) {
      return;
    }
    Candidate branch =
        run.attempt.attempt().getCandidates(run.attempt.branchIds().indexOf(outcome.getBranchId()));
    for (PartReference part : branch.getPartsList()) {
      EngineGroup group = cluster.groups.get(part.getGroup());
      long appliedCount = countAppliedEffects(group, decision);
      int effectCount = PartCodec.decodePart(cluster.partsByDigest.get(part.getDigest())).size();
      String description = "%s in group=%d".formatted(decision.getName(), group.group);
      assertThat(appliedCount).as(description).isLessThanOrEqualTo(effectCount);
      if (appliedCount < effectCount) {
        assertThat(reportedNames).as(description).contains(decision.getName());
        Answer answer = group.readAnswer(Query.newBuilder().setAppliedEffects(decision));
        // A compensation omits an unapplied part, with or without a mark.
        if (appliedCount == 0 || answer.getRefusal().getCode() == ErrorCode.EFFECTS_LOST) {
          missingParts.add(new CommitPart(group.group, decision, outcome.getCommitTimestamp()));
        }
        // The home cannot tell which other group had a part that no holder names.
        // A client infers that loss from the outcome.
        boolean isInferred =
            group.group != run.attempt.homeGroup()
                && Restores.isBranchIncomplete(decision, outcome);
        assertThat(
                answer.getRefusal().getCode() == ErrorCode.EFFECTS_LOST
                    || answer.getAppliedEffects().getIsRemainderMissing()
                    || isInferred)
            .as("%s is marked as missing", description)
            .isTrue();
      }
    }
  }

  /** Counts the effects of {@code decision} and those of its repair. */
  private long countAppliedEffects(EngineGroup group, DecisionKey decision) {
    List<DecisionKey> decisions =
        List.of(
            decision,
            RepairIds.createRepairId(cluster.config, decision, group.group).orElseThrow());
    return EngineGroup.streamResults(group.blocks)
        .filter(result -> decisions.contains(result.getApplied().getDecision()))
        .flatMap(result -> result.getApplied().getVersionsList().stream())
        .filter(version -> version != 0)
        .count();
  }
}
