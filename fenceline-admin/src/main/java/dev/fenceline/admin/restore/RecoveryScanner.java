package dev.fenceline.admin.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.DecisionState;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.GroupPlan;
import dev.fenceline.protocol.wire.InspectedReservation;
import dev.fenceline.protocol.wire.MissingPart;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RecoveryPlan;
import dev.fenceline.protocol.wire.RecoveryRecord;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.Vote;
import dev.fenceline.protocol.wire.WinnerPart;
import dev.fenceline.protocol.wire.ZoneDecision;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import dev.fenceline.protocol.wire.ZoneRecords;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Reads the sources of a recovery, and keeps what they hold of the decisions that need a step. */
final class RecoveryScanner {
  private record Inquiry(int group, ScannedDecision.OpenAttempt open) {}

  private final RecoverySources sources;
  private final RecoverySession session;
  private final ClusterConfig config;
  private final ShardMap shardMap;
  private final Map<DecisionKey, ScannedDecision> decisions = new LinkedHashMap<>();
  private final UndeclaredAttempts undeclaredAttempts = new UndeclaredAttempts();
  private final Set<Integer> recordedMoveIds = new HashSet<>();

  RecoveryScanner(RecoverySources sources) throws IOException {
    this.sources = sources;
    session = sources.session;
    config = session.getConfig();
    shardMap = session.readShardMap();
  }

  /**
   * A commit moves from a reservation to a queue and then into a block, so this order misses none.
   */
  RecoveryScan scanSources() throws IOException {
    for (int group : sources.heads.keySet()) {
      scanReservations(group);
    }
    for (CertifiedChain chain : sources.chains.values()) {
      chain
          .listOpenAttempts()
          .forEach(attempt -> getDecision(attempt.attempt().getDecision()).addAttempt(attempt));
      chain
          .listOpenVotes()
          .forEach(vote -> undeclaredAttempts.addHomeVote(getDecision(vote.getDecision()), vote));
    }
    resolveAttempts();
    for (int group : sources.heads.keySet()) {
      scanUnappliedCommits(group);
    }
    sources.files.visitCertificates(this::addCertificate);
    for (RecoveryPlan plan : sources.earlier.plans) {
      plan.getGroupsList().forEach(this::addEarlierParts);
      Stream.concat(
              plan.getVotedOutcomesList().stream(),
              plan.getGroupsList().stream().flatMap(group -> group.getOutcomesList().stream()))
          .forEach(
              pinned -> {
                noteLateOutcome(pinned.getDecision(), pinned.getIsLate());
                addRecordedOutcome(
                    pinned.getDecision(), pinned.getOutcome(), /* isInHome= */ false);
              });
      plan.getDroppedOutcomesList().stream()
          .filter(dropped -> sources.chains.containsKey(getHomeGroup(dropped.getDecision())))
          .forEach(dropped -> addDroppedOutcome(dropped.getDecision(), dropped.getOutcome()));
    }
    for (int group : sources.heads.keySet()) {
      sources.visitResults(group, (source, result) -> addResult(source, group, result));
    }
    Set<Integer> prunedGroups = sources.checkGroups();
    for (int group : prunedGroups) {
      scanRetainedResults(group);
    }
    RecoveryRecord recovery = sources.describeRecovery(sources.checkMovedCommits(recordedMoveIds));
    sources.files.visitBranches(this::addBranch);
    RecoveryScan scan =
        new RecoveryScan(
            config, describeSuspendedGroups(), decisions, recovery, !prunedGroups.isEmpty());
    readHomeStates();
    readPartStates(scan);
    undeclaredAttempts.reportUnknownOutcomes(scan, sources.report);
    return scan;
  }

  /** An audit can precede protocol version 5, which lists them. */
  private void scanRetainedResults(int group) throws IOException {
    if (session.getLog().getProtocolVersion().usesEveryRestoreSource()) {
      GroupScanner.scanRetainedResults(
          inspection -> session.access.awaitResult(session.submitInspection(group, inspection)),
          result -> addResult(RecoverySource.ofGroup(group), group, result));
    }
  }

  private void scanReservations(int group) throws IOException {
    for (InspectedReservation reservation : session.listReservations(group)) {
      ParsedAttempt attempt = ParsedAttempt.parseAttempt(config, reservation.getAttempt());
      if (sources.chains.keySet().stream()
          .anyMatch(suspended -> attempt.findFence(suspended) != null)) {
        ScannedDecision.OpenAttempt open =
            getDecision(attempt.attempt().getDecision()).addAttempt(attempt);
        open.reservingGroups.add(group);
        open.addVote(group, StreamBlock.parseResult(reservation.getVote()).getVote());
      }
    }
  }

  /**
   * Asks each running home for its verdict on the open attempts, and each running voter for its
   * vote.
   */
  private void resolveAttempts() throws IOException {
    List<Inquiry> inquiries = new ArrayList<>();
    for (ScannedDecision decision : decisions.values()) {
      for (ScannedDecision.OpenAttempt open : decision.attempts.values()) {
        open.attempt.attempt().getFencesList().stream()
            .map(GroupFence::getGroup)
            .filter(group -> sources.heads.containsKey(group) && !sources.chains.containsKey(group))
            .filter(group -> !open.reservingGroups.contains(group))
            .filter(group -> open.attempt.isParallel() || group == open.attempt.homeGroup())
            .forEach(group -> inquiries.add(new Inquiry(group, open)));
      }
    }
    for (List<Inquiry> page : RecoverySession.splitIntoPages(inquiries)) {
      Iterator<CompletableFuture<Certificate>> replies =
          page.stream().map(this::submitInquiry).toList().iterator();
      for (Inquiry inquiry : page) {
        try {
          addResolution(
              inquiry,
              StreamBlock.parseResult(
                  session.awaitAnswer(replies.next()).answer().getResolution()));
        } catch (IOException exception) {
          // A participant refuses while it may still vote. The attempt then stays open.
          if (inquiry.group() == inquiry.open().attempt.homeGroup()) {
            throw exception;
          }
          RecoverySession.requireRefusal(exception, FencelineException.Code.UNAVAILABLE);
        }
      }
    }
  }

  private CompletableFuture<Certificate> submitInquiry(Inquiry inquiry) {
    RestoreRequest.Builder step = RestoreRequest.newBuilder();
    step.getResolveAttemptBuilder()
        .setNonce(session.access.createNonce())
        .setAttempt(inquiry.open().attempt.bytes());
    return session.access.submitStep(inquiry.group(), step.build());
  }

  private void addResolution(Inquiry inquiry, Result result) throws IOException {
    if (result.hasVote() && inquiry.group() == inquiry.open().attempt.homeGroup()) {
      inquiry.open().reservingGroups.add(inquiry.group());
    }
    addResult(RecoverySource.ofGroup(inquiry.group()), inquiry.group(), result);
  }

  private void scanUnappliedCommits(int group) throws IOException {
    RecoverySource source = RecoverySource.ofGroup(group);
    for (int suspended : sources.chains.keySet()) {
      session
          .inspectGroup(group, suspended)
          .answer()
          .getVotedCommitsList()
          .forEach(commit -> getDecision(commit.getDecision()).addAppliedCommit(commit));
      session.listQueuedParts(group, suspended).forEach(part -> addPart(source, part));
    }
  }

  private void addResult(RecoverySource source, int group, Result result) throws IOException {
    Verdict verdict = result.getVerdict();
    if (result.hasApplied()) {
      Applied applied = result.getApplied();
      if (decisions.containsKey(applied.getDecision())
          || sources.mayBeLost(getHomeGroup(applied.getDecision()), applied.getCommitTimestamp())) {
        addPart(source, Restores.describePart(group, applied));
      }
    } else if (verdict.hasOutcome()) {
      reportOutcome(source, verdict);
      noteLateOutcome(verdict.getDecision(), verdict.getIsLate());
      addRecordedOutcome(verdict.getDecision(), verdict.getOutcome(), /* isInHome= */ true);
    } else if (verdict.hasRelease()) {
      addRelease(verdict.getDecision(), verdict.getAttemptId(), verdict.getRelease().getReason());
    } else if (result.hasVote()) {
      Vote vote = result.getVote();
      undeclaredAttempts.addVote(group, vote);
      Optional.ofNullable(decisions.get(vote.getDecision()))
          .map(decision -> decision.attempts.get(vote.getAttemptId()))
          .ifPresent(open -> open.addVote(group, vote));
    } else if (result.getRestore().hasReinstatedState()) {
      for (Result saved : SavedRecord.listResults(result.getRestore().getReinstatedState())) {
        addResult(source, group, saved);
      }
    } else if (result.getRestore().hasRecordedMissingPart()) {
      addMissingPart(group, result.getRestore().getRecordedMissingPart());
    } else if (result.getZoneMove().hasRecordedCommits()) {
      ZoneMoveStatus status = result.getZoneMove();
      if (status.getRecordedCommits().getIsLast()) {
        recordedMoveIds.add(status.getMoveId());
      }
      addMovedCommits(source, status, status.getRecordedCommits().getCommitsList());
    } else if (result.getZoneMove().hasImportedPage()) {
      ZoneMoveStatus status = result.getZoneMove();
      ZoneRecords records = ZoneRecords.parseFrom(status.getImportedPage().getRecords());
      addMovedCommits(source, status, records.getCommitsList());
      addMovedOutcomes(status, records);
    }
  }

  /**
   * The marks of a late outcome's parts are newer than its timestamp, so any backup can lack them.
   */
  private void noteLateOutcome(DecisionKey key, boolean isLate) {
    if (isLate) {
      getDecision(key).isLate = true;
    }
  }

  private boolean hasResumedSince(int group, int generation) {
    return session.getLog().listRecoveries().stream()
        .filter(recovery -> recovery.getStartGeneration() > generation)
        .flatMap(recovery -> recovery.getRestoresList().stream())
        .anyMatch(restore -> restore.getGroup() == group);
  }

  private void addMovedCommits(
      RecoverySource source, ZoneMoveStatus status, List<WinnerPart> commits) {
    CertifiedChain chain = sources.chains.get(status.getSource());
    for (WinnerPart commit : commits) {
      long timestamp = commit.getCommitTimestamp();
      if (chain != null
          && sources.mayBeLost(status.getSource(), timestamp)
          && !chain.containsPart(commit.getDecision(), timestamp)) {
        sources.report.addEffects(status.getSource(), source, commit);
        getDecision(commit.getDecision()).addAppliedCommit(commit);
        // No group serves the copy of a cancelled move.
        if (session.getLog().findZoneSeal(status.getMoveId()) != null) {
          getDecision(commit.getDecision()).moveNames.add(commit);
        }
      }
    }
  }

  /** The pages have the outcomes of the zone's own decisions, also if the move is cancelled. */
  private void addMovedOutcomes(ZoneMoveStatus status, ZoneRecords records) {
    // An acceptance of release 0.3.0 has dropped the outcomes in the pages of a cancelled move.
    if (session.getLog().findZoneSeal(status.getMoveId()) == null
        && hasResumedSince(status.getSource(), status.getMoveId())) {
      return;
    }
    for (ZoneDecision record : records.getDecisionsList()) {
      if (record.hasOriginal()) {
        addRecordedOutcome(
            record.getDecision(), record.getOriginal().getOutcome(), /* isInHome= */ false);
      }
      if (record.hasCompensation()) {
        addRecordedOutcome(
            Restores.getCompensation(record.getDecision()),
            record.getCompensation().getOutcome(),
            /* isInHome= */ false);
      }
    }
  }

  private void addPart(RecoverySource source, WinnerPart part) {
    DecisionKey key = part.getDecision();
    int homeGroup = getHomeGroup(key);
    boolean mayBeLost = sources.mayBeLost(homeGroup, part.getCommitTimestamp());
    if (mayBeLost && part.getPart().getGroup() != homeGroup) {
      sources.report.addEffects(homeGroup, source, part);
    }
    if (decisions.containsKey(key) || (mayBeLost && !isInChain(key, part.getCommitTimestamp()))) {
      getDecision(key).addAppliedCommit(part);
    }
  }

  private void addRecordedOutcome(DecisionKey key, DecisionOutcome outcome, boolean isInHome) {
    if (decisions.containsKey(key)
        || mayLackPart(key, outcome)
        || (!isInHome && mayLackOutcome(key, outcome))) {
      getDecision(key).recordedOutcome = outcome;
    }
  }

  private void addRelease(DecisionKey key, ByteString attemptId, ReleaseReason reason) {
    ScannedDecision decision = decisions.get(key);
    if (decision != null) {
      decision.releases.merge(
          attemptId,
          reason,
          (known, added) -> known == ReleaseReason.OUT_OF_RETENTION ? added : known);
    }
  }

  /** Each recovery names all parts that its suspended groups lack. */
  private void addMissingPart(int group, MissingPart missing) {
    if (sources.chains.containsKey(group)) {
      getDecision(missing.getDecision());
    }
    addRecordedOutcome(missing.getDecision(), missing.getOutcome(), /* isInHome= */ false);
  }

  /**
   * Takes the lost outcomes, the missing parts and the released reservations of an earlier plan.
   */
  private void addEarlierParts(GroupPlan plan) {
    plan.getLostOutcomesList().forEach(key -> getDecision(key).mayHaveUnknownWinner = true);
    if (sources.chains.containsKey(plan.getGroup())) {
      // An infeasible remainder is marked, but is not among the plan's missing parts.
      plan.getPartialPartsList().forEach(part -> getDecision(part.getDecision()));
    }
    for (MissingPart missing : plan.getMissingPartsList()) {
      addMissingPart(plan.getGroup(), missing);
      ScannedDecision decision = decisions.get(missing.getDecision());
      if (decision != null) {
        decision.addParts(
            missing.getOutcome().getBranchId(), missing.getOutcome().getBranch().getPartsList());
        // A plan whose backup already had the repair omits its effects.
        decision.plannedParts.merge(
            plan.getGroup(),
            new ScannedDecision.PlannedPart(missing, plan.getRestore().getRestartEpoch()),
            (earlier, later) -> later.missing().getPart().isEmpty() ? earlier : later);
      }
    }

    plan.getSettlementsList().stream()
        .filter(settlement -> !settlement.hasOutcome())
        .forEach(
            release ->
                addRelease(release.getDecision(), release.getAttemptId(), ReleaseReason.CANCELLED));
  }

  private void addCertificate(String fileName, Certificate certificate) throws IOException {
    Verdict verdict;
    try {
      verdict = session.access.verifySavedCertificate(certificate).result().getVerdict();
    } catch (InvalidCertificateException exception) {
      sources.reportInvalidFile(fileName, exception);
      return;
    }
    List<Receipt> receipts = RecoverySources.listReceipts(certificate);
    if (!verdict.hasOutcome()
        || !receipts.stream().allMatch(receipt -> sources.heads.containsKey(receipt.getGroup()))) {
      return;
    }
    DecisionKey key = verdict.getDecision();
    DecisionOutcome outcome = verdict.getOutcome();
    reportOutcome(RecoverySource.ofFile(fileName), verdict);
    if (receipts.stream().anyMatch(sources.earlier::mayBeDropped)) {
      addDroppedOutcome(key, outcome);
      return;
    }
    noteLateOutcome(key, verdict.getIsLate());
    if (outcome.getIsVoted()
        && sources.chains.values().stream()
            .anyMatch(chain -> receipts.stream().anyMatch(chain::dropsBlock))) {
      getDecision(key).hasLostVote = true;
    }
    if (decisions.containsKey(key) || mayLackOutcome(key, outcome) || mayLackPart(key, outcome)) {
      getDecision(key).savedOutcomes.add(outcome);
    }
  }

  private void addDroppedOutcome(DecisionKey key, DecisionOutcome outcome) {
    if (!isInChain(key, outcome.getCommitTimestamp())) {
      getDecision(key).droppedOutcomes.add(outcome);
    }
  }

  private void addBranch(DecisionKey key, ByteString branchId, List<Effect> effects) {
    ScannedDecision decision = decisions.get(key);
    if (decision != null) {
      SuppliedBranch.splitEffects(config, key, branchId, effects)
          .ifPresent(
              supplied -> {
                decision.addParts(branchId, supplied.branch().getPartsList());
                decision.suppliedParts.putAll(supplied.partsByDigest());
              });
    }
  }

  private boolean mayLackOutcome(DecisionKey key, DecisionOutcome outcome) {
    long timestamp = outcome.getCommitTimestamp();
    return sources.mayBeLost(
            getHomeGroup(key),
            outcome.getKind() == OutcomeKind.COMMITTED ? timestamp : Long.MAX_VALUE)
        && !isInChain(key, timestamp);
  }

  private boolean isInChain(DecisionKey key, long commitTimestamp) {
    CertifiedChain chain = sources.chains.get(getHomeGroup(key));
    return chain != null && chain.containsOutcome(key, commitTimestamp);
  }

  private boolean mayLackPart(DecisionKey key, DecisionOutcome outcome) {
    return sources.chains.entrySet().stream()
        .anyMatch(
            chain ->
                mayHaveLostPart(chain.getKey(), key, outcome)
                    && !chain.getValue().containsPart(key, outcome.getCommitTimestamp()));
  }

  private boolean mayHaveLostPart(int group, DecisionKey key, DecisionOutcome outcome) {
    return sources.mayBeLost(group, outcome.getCommitTimestamp())
        && (Restores.findPart(outcome, group).isPresent()
            || Restores.isBranchIncomplete(key, outcome));
  }

  private void reportOutcome(RecoverySource source, Verdict verdict) {
    DecisionOutcome outcome = verdict.getOutcome();
    sources.chains.forEach(
        (group, chain) -> {
          boolean isLost =
              group == getHomeGroup(verdict.getDecision())
                  ? !verdict.hasRecordingGroup() && chain.isOutcomeLost(outcome)
                  : mayHaveLostPart(group, verdict.getDecision(), outcome);
          if (isLost && !source.equals(RecoverySource.ofGroup(group))) {
            sources.report.addOutcome(group, source, verdict);
          }
        });
  }

  private SortedMap<Integer, RecoveryScan.SuspendedGroup> describeSuspendedGroups() {
    SortedMap<Integer, RecoveryScan.SuspendedGroup> groups = new TreeMap<>();
    sources.chains.forEach(
        (group, chain) ->
            groups.put(
                group,
                new RecoveryScan.SuspendedGroup(
                    chain.head.receipt(),
                    chain.head.answer().getProgress().getKeptTimestamp(),
                    chain.getResumedRestartEpoch(),
                    !sources.earlier.hasUnknownAcceptance(
                        group, Restores.getKeptRestartEpoch(chain.head.receipt())),
                    chain.listReinstatedHeads(),
                    chain.listPartialParts())));
    return groups;
  }

  private void readHomeStates() throws IOException {
    for (int group : sources.heads.keySet()) {
      List<ScannedDecision> homed =
          decisions.values().stream().filter(decision -> decision.homeGroup == group).toList();
      Iterator<DecisionState> states =
          session
              .readStates(
                  group,
                  homed.stream()
                      .flatMap(decision -> Stream.of(decision.key, decision.getCounterpart()))
                      .map(key -> WinnerPart.newBuilder().setDecision(key).build())
                      .toList())
              .iterator();
      for (ScannedDecision decision : homed) {
        decision.homeState = states.next();
        decision.counterpartState = states.next();
      }
    }
  }

  private void readPartStates(RecoveryScan scan) throws IOException {
    Map<Integer, List<WinnerPart>> partsByGroup = new TreeMap<>();
    for (ScannedDecision decision : decisions.values()) {
      DecisionOutcome outcome = ProvenOutcomes.findOutcome(scan, decision);
      if (outcome != null && outcome.getKind() == OutcomeKind.COMMITTED) {
        // The lost blocks had released the reservations of a late outcome, so none counts as its
        // part.
        WinnerPart commit =
            decision.isLate
                ? WinnerPart.newBuilder()
                    .setDecision(decision.key)
                    .setCommitTimestamp(outcome.getCommitTimestamp())
                    .build()
                : Restores.describeCommit(
                    Verdict.newBuilder().setDecision(decision.key).setOutcome(outcome).build());
        DecisionOutcome completed = decision.completeBranch(outcome);
        List<Integer> groups = listPartGroups(decision, completed);
        groups.forEach(group -> decision.partStates.put(group, DecisionState.getDefaultInstance()));
        // The scan misses a part whose block is pruned, so any group may retain one.
        (Restores.isBranchIncomplete(decision.key, completed) ? sources.heads.keySet() : groups)
            .forEach(
                group -> partsByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(commit));
      }
    }
    for (Map.Entry<Integer, List<WinnerPart>> parts : partsByGroup.entrySet()) {
      CertifiedChain chain = sources.chains.get(parts.getKey());
      Iterator<DecisionState> states =
          session.readStates(parts.getKey(), parts.getValue()).iterator();
      for (WinnerPart part : parts.getValue()) {
        DecisionState.Builder state = states.next().toBuilder();
        // An audit precedes the reinstatement of the chain.
        if (chain != null && chain.containsPart(part.getDecision(), part.getCommitTimestamp())) {
          state.setHasPart(true);
        }
        ScannedDecision decision = getDecision(part.getDecision());
        decision.addRetention(state.build());
        decision.partStates.replace(parts.getKey(), state.build());
      }
    }
  }

  /**
   * A part that no source names is in a group that has lost it, in this restore or an earlier one.
   */
  private List<Integer> listPartGroups(ScannedDecision decision, DecisionOutcome outcome) {
    boolean isIncomplete = Restores.isBranchIncomplete(decision.key, outcome);
    return sources.heads.keySet().stream()
        .filter(
            group ->
                Restores.findPart(outcome, group).isPresent()
                    || (isIncomplete
                        && (sources.mayBeLost(group, outcome.getCommitTimestamp())
                            || decision.plannedParts.containsKey(group)
                            || sources.earlier.hasUnknownAcceptance(group, 0))))
        .toList();
  }

  private ScannedDecision getDecision(DecisionKey key) {
    return decisions.computeIfAbsent(key, _ -> new ScannedDecision(key, getHomeGroup(key)));
  }

  private int getHomeGroup(DecisionKey key) {
    return shardMap.getGroup(key.getHome());
  }
}
