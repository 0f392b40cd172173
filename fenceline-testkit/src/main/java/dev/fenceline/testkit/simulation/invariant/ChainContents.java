package dev.fenceline.testkit.simulation.invariant;

import com.google.protobuf.ByteString;
import dev.fenceline.client.delivery.DeliveredEffect;
import dev.fenceline.client.stream.AppliedCursor;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.ZoneDecision;
import dev.fenceline.protocol.wire.ZonePage;
import dev.fenceline.protocol.wire.ZoneRecords;
import dev.fenceline.testkit.simulation.invariant.Violations.Invariant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The outcomes and the applied effects in one history of each group. */
final class ChainContents {
  /** What identifies an outcome, whether it is certified or reconstructed. */
  record OutcomeId(OutcomeKind kind, ByteString branchId, long commitTimestamp) {
    static OutcomeId fromOutcome(DecisionOutcome outcome) {
      return new OutcomeId(outcome.getKind(), outcome.getBranchId(), outcome.getCommitTimestamp());
    }

    @Override
    public String toString() {
      return kind + " with commit_timestamp=" + commitTimestamp;
    }
  }

  /** The effects of one commit on one resource. */
  record AppliedVersion(DecisionKey decision, long commitTimestamp, List<Effect> effects) {}

  /** By resource and version. */
  final Map<String, SortedMap<Long, AppliedVersion>> versions = new TreeMap<>();

  /** By effect id. */
  final Map<String, Long> commitTimestamps = new HashMap<>();

  /** The outcomes that the homes have recorded. */
  final Map<DecisionKey, OutcomeId> verdicts = new LinkedHashMap<>();

  /** The same, and those that only an applied part shows. */
  final Map<DecisionKey, OutcomeId> outcomes = new LinkedHashMap<>();

  /** The {@link #formatEffectId ids} of the applied effects. */
  final Set<String> effectIds = new LinkedHashSet<>();

  final Map<String, List<DeliveredEffect>> effectsByResource = new TreeMap<>();

  /** The reversals in moved zones, whose original effects the constructor does not check. */
  final List<Effect> movedReversals = new ArrayList<>();

  private final ShardMap shardMap;
  private final Violations violations;

  ChainContents(Violations violations, ShardMap shardMap, List<List<BlockResults>> chains) {
    this.shardMap = shardMap;
    this.violations = violations;
    chains.stream()
        .flatMap(List::stream)
        .flatMap(block -> block.getResultsList().stream())
        .map(StreamBlock::parseResult)
        .forEach(this::addResult);
  }

  /**
   * The workload gives each effect its own amount, holder or command, which its reversal shares.
   */
  static String formatEffectId(Effect effect, boolean isReversal) {
    return (isReversal ? "the reversal of " : "")
        + switch (effect) {
          case Effect.PostLedgerLine line -> "line-" + Math.abs(line.amount());
          case Effect.AcquireLease lease -> lease.holder();
          case Effect.ReleaseLease release -> release.holder();
          case Effect.WindowEffect window -> "window-" + window.start();
          case Effect.ExternalCommand command -> command.command();
          case Effect.ExpectVersion expectation -> "version-" + expectation.version();
        }
        + " on "
        + effect.resource();
  }

  private void addResult(Result result) {
    Verdict verdict = result.getVerdict();
    if (verdict.hasOutcome()) {
      addVerdict(verdict.getDecision(), verdict.getOutcome());
    } else if (result.hasApplied()) {
      addApplied(result.getApplied());
    } else if (shardMap.moves().stream()
        .anyMatch(
            move ->
                move.id() == result.getZoneMove().getMoveId()
                    && move.state() == ZoneMove.State.COMPLETED)) {
      addImportedOutcomes(result.getZoneMove().getImportedPage());
    }
  }

  private void addImportedOutcomes(ZonePage page) {
    for (ZoneDecision record :
        KeySpace.parseRow(ZoneRecords.parser(), page.getRecords().toByteArray())
            .getDecisionsList()) {
      if (record.hasOriginal()) {
        addVerdict(record.getDecision(), record.getOriginal().getOutcome());
      }
      if (record.hasCompensation()) {
        addVerdict(
            Restores.getCompensation(record.getDecision()), record.getCompensation().getOutcome());
      }
    }
  }

  private void addVerdict(DecisionKey decision, DecisionOutcome outcome) {
    verdicts.put(decision, OutcomeId.fromOutcome(outcome));
    addOutcome(decision, OutcomeId.fromOutcome(outcome));
  }

  private void addApplied(Applied applied) {
    DecisionKey decision = applied.getDecision();
    addOutcome(
        decision,
        new OutcomeId(OutcomeKind.COMMITTED, applied.getBranchId(), applied.getCommitTimestamp()));
    for (DeliveredEffect delivered : AppliedCursor.decodeBranch(applied).effects()) {
      effectsByResource
          .computeIfAbsent(delivered.effect().resource(), _ -> new ArrayList<>())
          .add(delivered);
      String id = formatEffectId(delivered.effect(), decision.getIsCompensation());
      commitTimestamps.put(id, applied.getCommitTimestamp());
      versions
          .computeIfAbsent(delivered.effect().resource(), _ -> new TreeMap<>())
          .computeIfAbsent(
              delivered.version(),
              _ -> new AppliedVersion(decision, applied.getCommitTimestamp(), new ArrayList<>()))
          .effects()
          .add(delivered.effect());
      violations.check(
          effectIds.add(id), Invariant.AT_MOST_ONCE, "%s applied %s again", decision, id);
      // After a zone move, the effect can be in another chain than its reversal.
      boolean isMoved = !shardMap.listMoves(delivered.effect().resource()).isEmpty();
      if (isMoved && decision.getIsCompensation()) {
        movedReversals.add(delivered.effect());
      }
      violations.check(
          effectIds.contains(formatEffectId(delivered.effect(), /* isReversal= */ false))
              || isMoved,
          Invariant.ATOMICITY,
          "%s applied %s, which is not applied",
          decision,
          id);
    }
  }

  private void addOutcome(DecisionKey decision, OutcomeId outcome) {
    OutcomeId first = outcomes.computeIfAbsent(decision, _ -> outcome);
    violations.check(
        first.equals(outcome),
        Invariant.KNOWN_OUTCOME,
        "%s is both %s and %s",
        decision,
        first,
        outcome);
  }

  /** Returns, by effect id, those of the effects on the selected resources. */
  Map<String, Long> collectCommitTimestamps(Predicate<String> isSelected) {
    Map<String, Long> timestamps = new HashMap<>();
    versions.forEach(
        (resource, applied) -> {
          for (AppliedVersion version :
              isSelected.test(resource) ? applied.values() : List.<AppliedVersion>of()) {
            version
                .effects()
                .forEach(
                    effect ->
                        timestamps.put(
                            formatEffectId(effect, version.decision().getIsCompensation()),
                            version.commitTimestamp()));
          }
        });
    return timestamps;
  }

  /** Replays the versions of {@code resource}, which must be consecutive, ordered and feasible. */
  void checkVersions(String resource) {
    ResourceHistory.Version latest = new ResourceHistory().getLatest();
    for (Map.Entry<Long, AppliedVersion> entry :
        Objects.requireNonNull(versions.get(resource)).entrySet()) {
      AppliedVersion applied = entry.getValue();
      ResourceHistory.Version next =
          latest.applyEffects(applied.decision(), applied.commitTimestamp(), 0, applied.effects());
      if (next == null
          || next.number() != entry.getKey()
          || next.commitTimestamp() < latest.commitTimestamp()) {
        violations.check(
            false,
            Invariant.COMMIT_ORDER,
            "version=%d of %s is %s, which cannot follow %s",
            entry.getKey(),
            resource,
            applied,
            latest);
        return;
      }
      latest = next;
    }
  }
}
