package dev.fenceline.admin.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.AcceptedRestore;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.PartReference;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RestoreAnswer;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.ResultOrigin;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.WinnerPart;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Merges what the holders have of a restore's loss. The external service comes first and normally
 * has nearly everything, so only a 64-bit key is kept for each of its outcomes and parts.
 */
final class LostDecisions {
  /** A part that the external service has applied to some of its resources. */
  private record PartialPart(Applied applied, long missingEffectCount) {}

  /** A lost commit, with the parts that are known by group. */
  private record Winner(WinnerPart commit, Map<Integer, PartReference> parts) {
    Verdict reconstructVerdict() {
      return Verdict.newBuilder()
          .setDecision(commit.getDecision())
          .setOutcome(
              DecisionOutcome.newBuilder()
                  .setKind(OutcomeKind.COMMITTED)
                  .setBranchId(commit.getBranchId())
                  .setBranch(Candidate.newBuilder().addAllParts(parts.values()))
                  .setCommitTimestamp(commit.getCommitTimestamp()))
          .build();
    }
  }

  final EarlierAcceptances earlierAcceptances;
  final AbsentReports absentReports = new AbsentReports();
  final ExpiredReservations expiredReservations = new ExpiredReservations();
  final SupersededParts supersededParts;

  private final ClusterConfig config;
  private final int group;
  private final Receipt head;
  private final long keptTimestamp;
  private final LongOpenHashSet boundDecisions;
  private final LossReport report;
  private final LongOpenHashSet recordedOutcomes = new LongOpenHashSet();
  private final LongOpenHashSet recordedReleases = new LongOpenHashSet();
  private final LongOpenHashSet recordedPartTimestamps = new LongOpenHashSet();
  private final Map<Long, PartialPart> partialParts = new HashMap<>();

  /** By group, the commit timestamps of the parts that {@link #addRemotePart} has taken. */
  private final Map<Integer, LongOpenHashSet> remotePartTimestamps = new HashMap<>();

  /** The certified outcomes that the external service lacks. */
  private final Map<DecisionKey, DecisionOutcome> outcomes = new LinkedHashMap<>();

  /** The lost commits whose outcome the external service lacks. */
  private final Map<DecisionKey, Winner> winners = new LinkedHashMap<>();

  /**
   * By branch id, the winners' parts in the restored group that the external service lacks. One
   * without a part reference is from an incomplete branch, and may not exist.
   */
  private final Map<ByteString, WinnerPart> absentParts = new LinkedHashMap<>();

  /** By commit timestamp, the absent parts whose effects a history has supplied. */
  private final Map<Long, Applied> suppliedParts = new HashMap<>();

  /**
   * The commits before the backup, with a part in the restored group, that another home may have
   * imported: the verdict of an import does not name the winning attempt.
   */
  private final Map<DecisionKey, WinnerPart> earlierParts = new LinkedHashMap<>();

  /** By resource, the commit timestamps of the {@link #suppliedParts} that write it. */
  private final Map<String, NavigableSet<Long>> suppliedWrites = new HashMap<>();

  /** The restart epoch of the last history in which the backup or the record shows a resumption. */
  private long resumedEpoch;

  /** The restart epochs of the resumptions in the record, which also has their marks. */
  private final LongOpenHashSet recordedResumptions = new LongOpenHashSet();

  /** By branch id, the restores whose absent reports keep a history from supplying the part. */
  private final Map<ByteString, List<AcceptedRestore>> requiredReports = new HashMap<>();

  /** The signed restores that a record or another group knows, without their cuts. */
  private final Set<AcceptedRestore> signedRestores = new LinkedHashSet<>();

  /** The commits by votes in the files whose attempts the restored group may have released. */
  private final Set<DecisionOutcome> releasedCommits = new HashSet<>();

  /** The decisions that an unfinished import has given an outcome. */
  private final Set<DecisionKey> importedDecisions = new HashSet<>();

  private long highestTimestamp;
  private long recordedSequence;

  /** {@code head} and {@code inspection} are from the suspended group. */
  LostDecisions(ClusterConfig config, Receipt head, RestoreAnswer inspection, LossReport report) {
    this.boundDecisions = new LongOpenHashSet(inspection.getBoundDecisionsList());
    boundDecisions.addAll(inspection.getProgress().getUnboundDecisionsList());
    this.config = config;
    this.group = head.getGroup();
    this.head = head;
    this.keptTimestamp = inspection.getProgress().getKeptTimestamp();
    this.report = report;
    this.earlierAcceptances = new EarlierAcceptances(group, Restores.getKeptRestartEpoch(head));
    this.supersededParts = new SupersededParts(earlierAcceptances);
    this.resumedEpoch = Restores.getKeptRestartEpoch(head);
  }

  /**
   * A report precedes its change, so {@code changes} names no resumption that is still unwritten.
   */
  void readEarlierAcceptances(List<MembershipChange> changes) throws IOException {
    earlierAcceptances.readReports(report.getFile());
    absentReports.compareWithLog(changes, earlierAcceptances);
    for (AcceptedRestore restore : signedRestores) {
      if (!earlierAcceptances.hasFile(restore.getGroup(), restore.getRestartEpoch())) {
        absentReports.addSignedRestore(restore.getGroup(), restore.getRestartEpoch());
      }
    }
  }

  /** Takes a signed restore, if it lies between the backup and the restore of {@code suspended}. */
  void addSignedRestore(Receipt suspended, long restartEpoch) {
    if (restartEpoch > Restores.getKeptRestartEpoch(suspended)
        && restartEpoch < Restores.getRestartEpoch(suspended)) {
      signedRestores.add(
          AcceptedRestore.newBuilder()
              .setGroup(suspended.getGroup())
              .setRestartEpoch(restartEpoch)
              .build());
    }
  }

  static WinnerPart describePart(int group, Applied applied) {
    return WinnerPart.newBuilder()
        .setDecision(applied.getDecision())
        .setBranchId(applied.getBranchId())
        .setCommitTimestamp(applied.getCommitTimestamp())
        .setPart(Restores.describePart(group, applied.getPart()))
        .build();
  }

  /**
   * Returns whether the last restore discarded the block that recorded the outcome in {@code
   * verdict}. An outcome from before an earlier restore was imported or given up at that time.
   */
  boolean isLostOutcome(Verdict verdict) {
    DecisionOutcome outcome = verdict.getOutcome();
    return (verdict.hasOutcome() && isBound(verdict.getDecision()))
        || (Restores.isLost(
                Restores.getLastRestore(head), outcome.getEpoch(), outcome.getSequence())
            && outcome.getEpoch() >= Restores.getKeptRestartEpoch(head));
  }

  private boolean isLostCommit(DecisionKey decision, long timestamp) {
    return isHome(decision) && (timestamp > keptTimestamp || isBound(decision));
  }

  private boolean isBound(DecisionKey decision) {
    return boundDecisions.contains(Restores.computeFingerprint(decision));
  }

  /** Takes a block of the restored group from the external service, before any other holder. */
  void addRecordedBlock(String holder, LedgerHistory.RecordedBlock block) {
    block.results().forEach(result -> addRecordedResult(holder, result, block.isCertified()));
    if (block.isLost()) {
      recordedSequence = block.origin().getSequence();
      addSignedRestore(head, block.origin().getRestartEpoch());
      block.results().stream()
          .filter(Result::hasRestore)
          .forEach(result -> addRecordedStep(block.origin(), result.getRestore()));
    }
  }

  private void addRecordedStep(ResultOrigin origin, RestoreAnswer answer) {
    if (answer.hasMissingPart()) {
      supersededParts.addDecision(answer.getMissingPart());
    }
    if (answer.getResumeTimestamp() != 0) {
      resumedEpoch = origin.getRestartEpoch();
      recordedResumptions.add(resumedEpoch);
      supersededParts.addResumption(answer.getResumeTimestamp());
    }
  }

  /** Returns the last lost block that the external service has supplied, or 0. */
  long getRecordedSequence() {
    return recordedSequence;
  }

  void addRecordedRelease(Verdict verdict) {
    recordedReleases.add(computeAttemptFingerprint(verdict.getAttemptId()));
  }

  /** Returns whether a holder has a release of the attempt of {@code outcome}. */
  boolean hasRecordedRelease(DecisionOutcome outcome) {
    return recordedReleases.contains(computeAttemptFingerprint(outcome.getAttemptId()));
  }

  private static long computeAttemptFingerprint(ByteString attemptId) {
    return attemptId.size() < Long.BYTES ? 0 : attemptId.asReadOnlyByteBuffer().getLong();
  }

  private void addRecordedResult(String holder, Result result, boolean isCertified) {
    Verdict verdict = result.getVerdict();
    if (result.hasApplied()) {
      addRecordedPart(holder, result.getApplied(), isCertified);
    } else if (verdict.hasRelease()) {
      addRecordedRelease(verdict);
    } else if (isLostOutcome(verdict)
        && recordedOutcomes.add(Restores.computeFingerprint(verdict.getDecision()))) {
      // An entry of release 0.1.0 has the part without the verdict, which a later block may repeat.
      winners.remove(verdict.getDecision());
      reportOutcome(holder, verdict);
      addAbsentPart(verdict);
    }
  }

  /**
   * Takes a verdict that its home has recorded, and ignores it unless the restore affects it.
   *
   * @param homeRestartEpoch that of the home's history if the home is running, and otherwise 0
   */
  void addVerdict(String holder, Verdict verdict, long homeRestartEpoch) {
    DecisionOutcome outcome = verdict.getOutcome();
    // A group without a part can vote until the attempt expires, long after the commit timestamp.
    long maxVoteDelayMs =
        mayHavePart(verdict)
            ? 0
            : config.getSetting(Setting.MAX_ATTEMPT_LIFETIME_MS)
                + config.getSetting(Setting.CLOCK_TOLERANCE_MS);
    if (!isHome(verdict.getDecision())
        && outcome.getIsVoted()
        && outcome.getCommitTimestamp() + TimeUnit.MILLISECONDS.toMicros(maxVoteDelayMs)
            > keptTimestamp) {
      report.addVotedCommit(Restores.describeCommit(verdict), homeRestartEpoch);
    }
    addSavedVerdict(holder, verdict);
  }

  /** Takes a verdict of a file, without which another home can still resume. */
  void addSavedVerdict(String holder, Verdict verdict) {
    DecisionOutcome outcome = verdict.getOutcome();
    if (!isHome(verdict.getDecision())) {
      if (reportRemoteCommit(holder, verdict)) {
        addAbsentPart(verdict);
      } else if (!verdict.getAttemptId().equals(outcome.getAttemptId())
          && Restores.findPart(outcome, group).isPresent()) {
        earlierParts.put(verdict.getDecision(), Restores.describeCommit(verdict));
      }
    } else if (isLostOutcome(verdict)) {
      addLostOutcome(holder, verdict);
    }
  }

  /** Reports an outcome of another home, and returns true, if it may have a lost part. */
  boolean reportRemoteCommit(String holder, Verdict verdict) {
    boolean isAffected =
        verdict.getOutcome().getCommitTimestamp() > keptTimestamp && mayHavePart(verdict);
    if (isAffected) {
      reportOutcome(holder, verdict);
    }
    return isAffected;
  }

  /**
   * Takes a certified outcome of the restored group that no kept block has. {@link #addAbsentParts}
   * adds its part, unless another outcome replaces it.
   */
  void addLostOutcome(String holder, Verdict verdict) {
    reportOutcome(holder, verdict);
    if (!recordedOutcomes.contains(Restores.computeFingerprint(verdict.getDecision()))) {
      // Two differ only if a restore lies between them, and the later one was acted on last.
      outcomes.merge(
          verdict.getDecision(),
          verdict.getOutcome(),
          BinaryOperator.maxBy(
              Comparator.comparingLong(DecisionOutcome::getEpoch)
                  .thenComparingLong(DecisionOutcome::getSequence)));
    }
  }

  /** Takes a result of an unfinished import, whose sources this run may lack. */
  void addImportedResult(Result result) {
    Verdict verdict = result.getVerdict();
    DecisionOutcome outcome = verdict.getOutcome();
    if (!verdict.hasOutcome()
        || recordedOutcomes.contains(Restores.computeFingerprint(verdict.getDecision()))) {
      return;
    }
    importedDecisions.add(verdict.getDecision());
    if (outcome.getKind() == OutcomeKind.COMMITTED && outcome.getAttemptId().isEmpty()) {
      addWinner(Restores.describeCommit(verdict), outcome.getBranch().getPartsList());
    } else {
      outcomes.put(verdict.getDecision(), outcome);
    }
  }

  /** Takes a commit that a participant has derived from votes. */
  void addVotedCommit(WinnerPart commit) {
    if (isLostCommit(commit.getDecision(), commit.getCommitTimestamp())) {
      addWinner(commit, List.of());
    }
  }

  /** Takes parts of the lost commit {@code commit}. */
  void addWinner(WinnerPart commit, List<PartReference> parts) {
    highestTimestamp = Math.max(highestTimestamp, commit.getCommitTimestamp());
    if (!recordedOutcomes.contains(Restores.computeFingerprint(commit.getDecision()))) {
      Winner winner =
          winners.computeIfAbsent(commit.getDecision(), _ -> new Winner(commit, new TreeMap<>()));
      if (winner.commit().getBranchId().equals(commit.getBranchId())) {
        parts.forEach(part -> winner.parts().put(part.getGroup(), part));
      }
    }
  }

  /**
   * Keeps the later outcome of each decision that has a certificate and another applied winner.
   *
   * @param acceptedEpoch the restart epoch of the group's last earlier acceptance, or 0
   */
  void removeReplacedOutcomes(long acceptedEpoch) {
    for (Winner winner : List.copyOf(winners.values())) {
      DecisionKey decision = winner.commit().getDecision();
      long timestamp = winner.commit().getCommitTimestamp();
      DecisionOutcome outcome = outcomes.get(decision);
      if (outcome != null && outcome.getCommitTimestamp() != timestamp) {
        // A restore of a participant can also void a commit that only votes have proved.
        if (outcome.getKind() == OutcomeKind.COMMITTED
            ? outcome.getCommitTimestamp() < timestamp
            : outcome.getEpoch() < acceptedEpoch) {
          outcomes.remove(decision);
        } else {
          winners.remove(decision);
        }
      }
    }
  }

  /**
   * Takes a saved commit by votes whose attempt the restored group may have released, and the
   * absent reports that concern it.
   */
  void addReleasedCommit(Verdict verdict, List<AcceptedRestore> restores) {
    if (verdict.getOutcome().equals(outcomes.get(verdict.getDecision()))) {
      releasedCommits.add(verdict.getOutcome());
      restores.forEach(report::addAbsentReport);
    }
  }

  /**
   * Adds the absent parts of {@link #listOtherOutcomes}, after every holder.
   *
   * @param isReachable selects the other groups that have answered
   */
  void addAbsentParts(IntPredicate isReachable) {
    for (Verdict verdict : listOtherOutcomes()) {
      DecisionKey decision = verdict.getDecision();
      DecisionOutcome certified = outcomes.get(decision);
      // The group has resumed without this outcome, and later commits have ignored its effects.
      if (certified == null
          ? earlierAcceptances.mayHaveIgnored(Restores.describeCommit(verdict))
          : checkUnreportedLoss(certified)
              || earlierAcceptances.hasResumedWithout(certified)
              || releasedCommits.contains(certified)) {
        supersededParts.addSupersededCommit(decision);
        omitIfParticipantIsUnreachable(verdict, isReachable);
      } else if (certified != null && certified.getEpoch() < resumedEpoch) {
        supersededParts.addDecision(decision);
      }
    }
    listOtherOutcomes().forEach(this::addAbsentPart);
  }

  /**
   * Leaves out a superseded commit that only a file has, if its outcome could commit a reservation
   * that the import cannot disable.
   */
  private void omitIfParticipantIsUnreachable(Verdict verdict, IntPredicate isReachable) {
    DecisionKey decision = verdict.getDecision();
    if (winners.containsKey(decision)
        || importedDecisions.contains(decision)
        || isBound(decision)
        || earlierAcceptances.isPartMissing(Restores.describeCommit(verdict))) {
      return;
    }
    for (PartReference part : verdict.getOutcome().getBranch().getPartsList()) {
      if (part.getGroup() != group && !isReachable.test(part.getGroup())) {
        outcomes.remove(decision);
        report.addUnimportedOutcome(
            "a file",
            verdict,
            "its home may have resumed without it, and the unreachable group=%d could still apply a part"
                .formatted(part.getGroup()));
        return;
      }
    }
  }

  /**
   * Returns whether a restore without a report has lost the commit {@code outcome}. It requires
   * that report unless the backup or the record shows a resumption without the commit.
   */
  private boolean checkUnreportedLoss(DecisionOutcome outcome) {
    if (outcome.getKind() != OutcomeKind.COMMITTED) {
      return false;
    }
    List<AcceptedRestore> restores =
        absentReports.listLosingRestores(group, outcome.getEpoch(), outcome.getSequence());
    if (outcome.getEpoch() >= resumedEpoch) {
      restores.forEach(report::addAbsentReport);
    }
    return !restores.isEmpty();
  }

  /** Takes a commit that is left to its suspended home, and the absent reports that concern it. */
  void addDeferredCommit(DecisionOutcome outcome, List<AcceptedRestore> restores) {
    if (!restores.isEmpty()
        && !absentParts.containsKey(outcome.getBranchId())
        && !recordedPartTimestamps.contains(outcome.getCommitTimestamp())) {
      requiredReports.put(outcome.getBranchId(), restores);
    }
  }

  /**
   * Supersedes each part that an absent report may give up, before {@link #addBranch}. Returns
   * those that only a history or a reservation can supply.
   */
  List<WinnerPart> supersedeDoubtfulParts() {
    for (PartialPart partial : partialParts.values()) {
      if (supersedeIfDoubtful(describePart(group, partial.applied()))) {
        requireReports(partial.applied().getBranchId());
      }
    }
    return absentParts.values().stream().filter(this::supersedeIfDoubtful).toList();
  }

  private boolean supersedeIfDoubtful(WinnerPart part) {
    int homeGroup = config.getGroup(part.getDecision().getHome());
    List<AcceptedRestore> restores =
        absentReports.listSupersedingRestores(group, homeGroup, part.getCommitTimestamp()).stream()
            .filter(
                restore ->
                    restore.getGroup() != group
                        || !recordedResumptions.contains(restore.getRestartEpoch()))
            .toList();
    if (restores.isEmpty() || supersededParts.containsPart(part)) {
      return false;
    }
    supersededParts.addDoubtfulPart(part);
    requiredReports.put(part.getBranchId(), restores);
    return true;
  }

  /** Names each absent report that keeps the available part of {@code branchId} from applying. */
  void requireReports(ByteString branchId) {
    requiredReports.getOrDefault(branchId, List.of()).forEach(report::addAbsentReport);
  }

  /** Takes a part that another group has committed, and ignores it unless its outcome is lost. */
  void addRemotePart(String holder, WinnerPart part) {
    if (isLostCommit(part.getDecision(), part.getCommitTimestamp())) {
      report.addEffects(holder, LossReport.Finding.EFFECTS, part);
      remotePartTimestamps
          .computeIfAbsent(part.getPart().getGroup(), _ -> new LongOpenHashSet())
          .add(part.getCommitTimestamp());
      addWinner(part, List.of(part.getPart()));
    }
  }

  boolean hasRemotePart(int otherGroup, WinnerPart commit) {
    LongOpenHashSet timestamps = remotePartTimestamps.get(otherGroup);
    return timestamps != null && timestamps.contains(commit.getCommitTimestamp());
  }

  /** Takes a branch of a history, after every holder. Its id proves its effects. */
  void addBranch(DecisionKey decision, ByteString branchId, List<Effect> effects) {
    if (!effects.isEmpty()) {
      requireReports(branchId);
    }
    WinnerPart winner = absentParts.get(branchId);
    if (winner == null && winners.containsKey(decision)) {
      winner = winners.get(decision).commit();
    }
    if (winner == null || !winner.getBranchId().equals(branchId)) {
      return;
    }
    Applied.Builder applied =
        Applied.newBuilder()
            .setDecision(decision)
            .setBranchId(branchId)
            .setCommitTimestamp(winner.getCommitTimestamp());
    Map<Integer, Applied> parts = new TreeMap<>();
    effects.stream()
        .collect(Collectors.groupingBy(effect -> config.getGroup(effect.resource())))
        .forEach(
            (partGroup, partEffects) ->
                parts.put(
                    partGroup,
                    applied
                        .setPart(ByteString.copyFrom(PartCodec.encodePart(partEffects)))
                        .build()));
    List<PartReference> references =
        parts.entrySet().stream()
            .map(entry -> describePart(entry.getKey(), entry.getValue()).getPart())
            .toList();
    if (Digests.computeBranchId(decision, Candidate.newBuilder().addAllParts(references).build())
        .equals(branchId)) {
      if (isHome(decision)) {
        addWinner(winner, references);
      }
      absentParts.remove(branchId);
      if (parts.containsKey(group)
          && !recordedPartTimestamps.contains(winner.getCommitTimestamp())) {
        if (supersededParts.containsPart(winner) || earlierAcceptances.mayHaveMissed(winner)) {
          absentParts.put(
              branchId,
              winner.toBuilder().setPart(describePart(group, parts.get(group)).getPart()).build());
        } else {
          suppliedParts.put(winner.getCommitTimestamp(), parts.get(group));
        }
      }
    }
  }

  /** Prepares {@link #removeOvertakenParts}, after the last {@link #addBranch}. */
  void indexSuppliedWrites() {
    suppliedParts.forEach(
        (timestamp, part) ->
            streamWrites(part)
                .forEach(
                    write ->
                        suppliedWrites
                            .computeIfAbsent(write.resource(), _ -> new TreeSet<>())
                            .add(timestamp)));
  }

  /**
   * Makes each supplied part absent that would follow {@code recorded} on a resource, against the
   * commit order. Only a history that has resumed or imported without the part has such a result.
   */
  void removeOvertakenParts(Applied recorded) {
    if (suppliedWrites.isEmpty()) {
      return;
    }
    List<Effect> effects = PartCodec.decodePart(recorded.getPart().toByteArray());
    for (int index = 0; index < recorded.getVersionsCount(); index++) {
      NavigableSet<Long> timestamps = suppliedWrites.get(effects.get(index).resource());
      if (timestamps != null && recorded.getVersions(index) != 0) {
        Set<Long> overtaken = timestamps.headSet(recorded.getCommitTimestamp());
        for (long timestamp : overtaken) {
          Applied part = suppliedParts.remove(timestamp);
          if (part != null) {
            supersededParts.addDecision(part.getDecision());
            absentParts.put(part.getBranchId(), describePart(group, part));
          }
        }
        overtaken.clear();
      }
    }
  }

  /**
   * Returns the outcomes that the external service lacks: certified ones, or else reconstructed.
   */
  List<Verdict> listOtherOutcomes() {
    List<Verdict> verdicts = new ArrayList<>();
    outcomes.forEach(
        (decision, outcome) ->
            verdicts.add(Verdict.newBuilder().setDecision(decision).setOutcome(outcome).build()));
    winners.values().stream()
        .filter(winner -> !outcomes.containsKey(winner.commit().getDecision()))
        .forEach(winner -> verdicts.add(winner.reconstructVerdict()));
    return verdicts;
  }

  /**
   * Returns, in commit order, the known parts that have effects which no recorded result covers.
   */
  Collection<Applied> listIncompleteParts() {
    Map<Long, Applied> parts = new TreeMap<>(suppliedParts);
    partialParts.forEach((timestamp, partial) -> parts.put(timestamp, partial.applied()));
    return parts.values();
  }

  /** Returns the winners' parts in the restored group whose effects no holder has. */
  List<WinnerPart> listAbsentParts() {
    return List.copyOf(absentParts.values());
  }

  /** Returns the parts that another group's acceptance may have marked in a lost block. */
  List<WinnerPart> listEarlierParts() {
    return List.copyOf(earlierParts.values());
  }

  /** Makes one of {@link #listEarlierParts} an absent part, after the last {@link #addBranch}. */
  void addReservedEarlierPart(WinnerPart part) {
    earlierParts.remove(part.getDecision());
    if (!recordedPartTimestamps.contains(part.getCommitTimestamp())) {
      absentParts.put(part.getBranchId(), part);
    }
  }

  /** Returns the commits among {@link #listOtherOutcomes} that have an unknown part. */
  List<WinnerPart> listIncompleteBranches() {
    return listOtherOutcomes().stream()
        .filter(verdict -> Restores.isBranchIncomplete(verdict.getDecision(), verdict.getOutcome()))
        .map(Restores::describeCommit)
        .toList();
  }

  long getHighestTimestamp() {
    return highestTimestamp;
  }

  private void addRecordedPart(String holder, Applied applied, boolean isCertified) {
    long timestamp = applied.getCommitTimestamp();
    highestTimestamp = Math.max(highestTimestamp, timestamp);
    absentParts.remove(applied.getBranchId());
    if (recordedPartTimestamps.add(timestamp)) {
      WinnerPart part = describePart(group, applied);
      report.addEffects(
          holder,
          isCertified ? LossReport.Finding.EFFECTS : LossReport.Finding.UNCERTIFIED_EFFECTS,
          part);
      if (isLostCommit(applied.getDecision(), timestamp)) {
        addWinner(part, List.of(part.getPart()));
      }
    }
    if (applied.getVersionsList().contains(0L)) {
      PartialPart partial = partialParts.remove(timestamp);
      long missingCount =
          (partial == null ? streamWrites(applied).count() : partial.missingEffectCount())
              - applied.getVersionsList().stream().filter(version -> version != 0).count();
      if (missingCount > 0) {
        partialParts.put(timestamp, new PartialPart(applied, missingCount));
      }
    }
  }

  private void reportOutcome(String holder, Verdict verdict) {
    DecisionOutcome outcome = verdict.getOutcome();
    report.addOutcome(holder, verdict.getDecision(), outcome);
    highestTimestamp = Math.max(highestTimestamp, outcome.getCommitTimestamp());
  }

  private void addAbsentPart(Verdict verdict) {
    DecisionOutcome outcome = verdict.getOutcome();
    if (mayHavePart(verdict) && !recordedPartTimestamps.contains(outcome.getCommitTimestamp())) {
      WinnerPart.Builder part = Restores.describeCommit(verdict).toBuilder();
      Restores.findPart(outcome, group).ifPresent(part::setPart);
      absentParts.put(outcome.getBranchId(), part.build());
    }
  }

  private boolean mayHavePart(Verdict verdict) {
    return Restores.findPart(verdict.getOutcome(), group).isPresent()
        || Restores.isBranchIncomplete(verdict.getDecision(), verdict.getOutcome());
  }

  private boolean isHome(DecisionKey decision) {
    return config.getGroup(decision.getHome()) == group;
  }

  private static Stream<Effect> streamWrites(Applied applied) {
    return PartCodec.decodePart(applied.getPart().toByteArray()).stream()
        .filter(effect -> !(effect instanceof Effect.ExpectVersion));
  }
}
