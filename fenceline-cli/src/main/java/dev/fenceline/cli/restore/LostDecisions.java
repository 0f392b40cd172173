package dev.fenceline.cli.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.PartReference;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RestoreAnswer;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.WinnerPart;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Merges what the holders have of a restore's loss. The external service comes first and normally
 * has nearly everything, so only a 64-bit key is kept for each of its outcomes and parts.
 */
final class LostDecisions {
  /** A part that the external service has applied to some of its resources. */
  private record PartialPart(Applied applied, long missingEffectCount) {}

  private final ClusterConfig config;
  private final int group;
  private final Receipt head;
  private final long keptTimestamp;
  private final LongOpenHashSet boundDecisions;
  private final LossReport report;
  private final LongOpenHashSet recordedOutcomes = new LongOpenHashSet();
  private final LongOpenHashSet recordedPartTimestamps = new LongOpenHashSet();
  private final Map<Long, PartialPart> partialParts = new HashMap<>();

  /** The certified outcomes that the external service lacks. */
  private final Map<DecisionKey, DecisionOutcome> outcomes = new LinkedHashMap<>();

  /** By group, the parts of the lost commits whose outcome the external service lacks. */
  private final Map<DecisionKey, Map<Integer, WinnerPart>> knownParts = new LinkedHashMap<>();

  /** By branch id, the winners' parts in the restored group that the external service lacks. */
  private final Map<ByteString, WinnerPart> absentParts = new LinkedHashMap<>();

  /** By commit timestamp, the absent parts whose effects a history has supplied. */
  private final Map<Long, Applied> suppliedParts = new HashMap<>();

  private long highestTimestamp;
  private long recordedSequence;

  /** {@code head} and {@code inspection} are from the suspended group. */
  LostDecisions(ClusterConfig config, Receipt head, RestoreAnswer inspection, LossReport report) {
    this.boundDecisions = new LongOpenHashSet(inspection.getBoundDecisionsList());
    this.config = config;
    this.group = head.getGroup();
    this.head = head;
    this.keptTimestamp = inspection.getProgress().getKeptTimestamp();
    this.report = report;
  }

  static WinnerPart describePart(int group, Applied applied) {
    return WinnerPart.newBuilder()
        .setDecision(applied.getDecision())
        .setBranchId(applied.getBranchId())
        .setCommitTimestamp(applied.getCommitTimestamp())
        .setPart(
            PartReference.newBuilder()
                .setGroup(group)
                .setDigest(Digests.computeDigest(Digests.Domain.PART, applied.getPart())))
        .build();
  }

  /**
   * Returns whether the last restore discarded the block that recorded the outcome in {@code
   * verdict}. An outcome from before an earlier restore was imported or given up at that time.
   */
  boolean isLostOutcome(Verdict verdict) {
    DecisionOutcome outcome = verdict.getOutcome();
    int restoreCount = head.getRestoresCount();
    return (verdict.hasOutcome() && isBound(verdict.getDecision()))
        || (Restores.isLost(
                Restores.getLastRestore(head), outcome.getEpoch(), outcome.getSequence())
            && (restoreCount == 1
                || outcome.getEpoch() >= head.getRestores(restoreCount - 2).getRestartEpoch()));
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
    recordedSequence = block.isLost() ? block.origin().getSequence() : recordedSequence;
  }

  /** Returns the last lost block that the external service has supplied, or 0. */
  long getRecordedSequence() {
    return recordedSequence;
  }

  private void addRecordedResult(String holder, Result result, boolean isCertified) {
    Verdict verdict = result.getVerdict();
    if (result.hasApplied()) {
      addRecordedPart(holder, result.getApplied(), isCertified);
    } else if (isLostOutcome(verdict)
        && recordedOutcomes.add(Restores.computeFingerprint(verdict.getDecision()))) {
      reportOutcome(holder, verdict);
    }
  }

  /** Takes any certified verdict, and ignores it unless the restore affects it. */
  void addVerdict(String holder, Verdict verdict) {
    DecisionOutcome outcome = verdict.getOutcome();
    if (!isHome(verdict.getDecision())) {
      if (outcome.getCommitTimestamp() > keptTimestamp && findPart(outcome.getBranch()) != null) {
        reportOutcome(holder, verdict);
      }
    } else if (isLostOutcome(verdict)) {
      reportOutcome(holder, verdict);
      if (!recordedOutcomes.contains(Restores.computeFingerprint(verdict.getDecision()))) {
        // Two differ only if several restores lie between them, and the later one was acted on
        // last.
        outcomes.merge(
            verdict.getDecision(),
            outcome,
            BinaryOperator.maxBy(Comparator.comparingLong(DecisionOutcome::getEpoch)));
      }
    }
  }

  /** Takes a part that another group has committed, and ignores it unless its outcome is lost. */
  void addRemotePart(String holder, WinnerPart part) {
    if (isLostCommit(part.getDecision(), part.getCommitTimestamp())) {
      report.addEffects(holder, LossReport.Finding.EFFECTS, part);
      addKnownPart(part);
    }
  }

  /** Takes a branch of a history, after every holder. Its id proves its effects. */
  void addBranch(DecisionKey decision, ByteString branchId, List<Effect> effects) {
    WinnerPart winner = absentParts.get(branchId);
    if (winner == null && knownParts.containsKey(decision)) {
      winner = knownParts.get(decision).values().iterator().next();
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
    List<WinnerPart> described =
        parts.entrySet().stream()
            .map(entry -> describePart(entry.getKey(), entry.getValue()))
            .toList();
    if (Digests.computeBranchId(decision, createBranch(described)).equals(branchId)) {
      if (isHome(decision)) {
        described.forEach(this::addKnownPart);
      }
      absentParts.remove(branchId);
      if (parts.containsKey(group)
          && !recordedPartTimestamps.contains(winner.getCommitTimestamp())) {
        suppliedParts.put(winner.getCommitTimestamp(), parts.get(group));
      }
    }
  }

  /**
   * Returns the outcomes that the external service lacks: certified ones, or else reconstructed.
   */
  Map<DecisionKey, DecisionOutcome> listOtherOutcomes() {
    Map<DecisionKey, DecisionOutcome> listed = new LinkedHashMap<>(outcomes);
    knownParts.forEach(
        (decision, parts) -> {
          WinnerPart part = parts.values().iterator().next();
          listed.putIfAbsent(
              decision,
              DecisionOutcome.newBuilder()
                  .setKind(OutcomeKind.COMMITTED)
                  .setBranchId(part.getBranchId())
                  .setBranch(createBranch(parts.values()))
                  .setCommitTimestamp(part.getCommitTimestamp())
                  .build());
        });
    return listed;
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

  /** Returns a part of each reconstructed winner that may also have an unknown one in the group. */
  List<WinnerPart> listIncompleteBranches() {
    List<WinnerPart> incomplete = new ArrayList<>();
    knownParts.forEach(
        (decision, parts) -> {
          WinnerPart part = parts.values().iterator().next();
          if (!outcomes.containsKey(decision)
              && !parts.containsKey(group)
              && !Digests.computeBranchId(decision, createBranch(parts.values()))
                  .equals(part.getBranchId())) {
            incomplete.add(part);
          }
        });
    return incomplete;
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
        addKnownPart(part);
      }
    }
    if (applied.getVersionsList().contains(0L)) {
      PartialPart partial = partialParts.remove(timestamp);
      long missingCount =
          (partial == null ? countWrites(applied) : partial.missingEffectCount())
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
    PartReference part = findPart(outcome.getBranch());
    if (part != null && !recordedPartTimestamps.contains(outcome.getCommitTimestamp())) {
      absentParts.put(
          outcome.getBranchId(),
          Restores.describeCommit(verdict).toBuilder().setPart(part).build());
    }
  }

  private void addKnownPart(WinnerPart part) {
    highestTimestamp = Math.max(highestTimestamp, part.getCommitTimestamp());
    if (!recordedOutcomes.contains(Restores.computeFingerprint(part.getDecision()))) {
      knownParts
          .computeIfAbsent(part.getDecision(), _ -> new TreeMap<>())
          .put(part.getPart().getGroup(), part);
    }
  }

  private boolean isHome(DecisionKey decision) {
    return config.getGroup(decision.getHome()) == group;
  }

  private @Nullable PartReference findPart(Candidate branch) {
    return branch.getPartsList().stream()
        .filter(part -> part.getGroup() == group)
        .findFirst()
        .orElse(null);
  }

  private static Candidate createBranch(Collection<WinnerPart> parts) {
    return Candidate.newBuilder()
        .addAllParts(parts.stream().map(WinnerPart::getPart).toList())
        .build();
  }

  private static long countWrites(Applied applied) {
    return PartCodec.decodePart(applied.getPart().toByteArray()).stream()
        .filter(effect -> !(effect instanceof Effect.ExpectVersion))
        .count();
  }
}
