package dev.fenceline.testkit.simulation.invariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.delivery.DeliveredBranch;
import dev.fenceline.client.delivery.DeliveredEffect;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import dev.fenceline.testkit.simulation.invariant.ChainContents.OutcomeId;
import dev.fenceline.testkit.simulation.invariant.Violations.Invariant;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a run with restores. It derives what must hold from the committed blocks and from the
 * sources that each recovery had, and never reads a plan.
 */
public final class RestoreOracle {
  /** A signed plan has dropped each block of {@code group} before that epoch, except these. */
  private record Cut(int group, long restartEpoch, Set<ByteString> survivingReceipts) {}

  private record PartId(DecisionKey decision, int group) {}

  private final Membership membership;
  private final Violations violations;
  private final List<List<BlockResults>> chains = new ArrayList<>();
  private final Map<ByteString, Map<Integer, List<Effect>>> partsByBranchId = new HashMap<>();
  private final List<Cut> cuts = new ArrayList<>();
  private final Set<Integer> restoredGroups = new TreeSet<>();

  /** By receipt, the restart epoch of the first plan that has reinstated the block. */
  private final Map<ByteString, Long> reinstatementEpochs = new HashMap<>();

  /** By group, the restart epoch of each restore that no plan covers yet. */
  private final Map<Integer, Long> unplannedEpochs = new TreeMap<>();

  /** What a plan had to give a restored home. That plan is a source of every later one. */
  private final Map<DecisionKey, OutcomeId> pinnedOutcomes = new LinkedHashMap<>();

  /** What the sources of the last plan had. */
  private final Map<DecisionKey, OutcomeId> knownOutcomes = new LinkedHashMap<>();

  /** Whether the last report on each part since its group's restore has called it repaired. */
  private final Map<PartId, Boolean> namedParts = new HashMap<>();

  private final Set<String> deliveredEffectIds = new LinkedHashSet<>();

  /** By move id, the commit timestamp of each effect that the zone had at the seal. */
  private final Map<Integer, Map<String, Long>> sealedEffects = new HashMap<>();

  /** Every certified outcome that a planner has got. */
  private final Map<Certificate, Verdict> certificates = new LinkedHashMap<>();

  /** The operator has accepted that the effects which these moves have copied can apply again. */
  private final Set<Integer> waivedMoveIds = new HashSet<>();

  /** The late certificates since the last plan that count unless their date has been pruned. */
  private final List<Verdict> expiredLateVerdicts = new ArrayList<>();

  /** A group may have pruned the decisions with a lower date. */
  private long retainedDate;

  public RestoreOracle(Membership membership, Violations violations) {
    this.membership = membership;
    this.violations = violations;
    for (int group = 0; group < membership.getConfig().groupCount(); group++) {
      chains.add(new ArrayList<>());
    }
  }

  /** Returns the current history of {@code group}; the block with sequence 1 has index 0. */
  public List<BlockResults> getChain(int group) {
    return Collections.unmodifiableList(chains.get(group));
  }

  /** {@code parts} has the effects by group. */
  public void observeBranch(ByteString branchId, Map<Integer, List<Effect>> parts) {
    partsByBranchId.put(branchId, parts);
  }

  void observeBlock(Principal replica, Receipt receipt, BlockResults block) {
    List<BlockResults> chain = chains.get(replica.group());
    int index = (int) receipt.getSequence() - 1;
    if (index < chain.size()
        && Restores.getRestartEpoch(receipt)
            > Restores.getRestartEpoch(parseReceipt(chain.getLast().getReceipt()))) {
      chain.subList(index, chain.size()).clear();
    }
    if (index == chain.size()) {
      chain.add(block);
      observeSeals(receipt, block);
    }
    violations.check(
        index < chain.size() && chain.get(index).equals(block),
        Invariant.AGREEMENT,
        "%s committed another block at sequence=%d",
        replica,
        receipt.getSequence());
  }

  private void observeSeals(Receipt receipt, BlockResults block) {
    ShardMap shardMap = membership.getConfig().getShardMap();
    for (ByteString result : block.getResultsList()) {
      ZoneMoveStatus status = StreamBlock.parseResult(result).getZoneMove();
      for (ZoneMove move : shardMap.moves()) {
        if (move.id() == status.getMoveId()
            && move.source() == receipt.getGroup()
            && status.getSeal().getEpoch() == receipt.getEpoch()
            && status.getSeal().getSequence() == receipt.getSequence()) {
          sealedEffects.put(
              move.id(),
              // checkSafety reports the violations of this chain.
              new ChainContents(new Violations(), shardMap, List.of(chains.get(move.source())))
                  .collectCommitTimestamps(resource -> shardMap.isMovedBy(resource, move)));
        }
      }
    }
  }

  /** Returns the commit timestamp of each effect that a completed move has copied, by its id. */
  private Map<String, Long> collectCopiedEffects(Set<Integer> ignoredMoveIds) {
    Map<String, Long> copied = new TreeMap<>();
    sealedEffects.forEach(
        (moveId, effects) -> {
          if (membership.getConfig().log().findZoneSeal(moveId) != null
              && !ignoredMoveIds.contains(moveId)) {
            copied.putAll(effects);
          }
        });
    return copied;
  }

  public void observeCertificate(Certificate certificate) {
    certificates.put(
        certificate, VoteCertificates.parseAnyFormat(certificate).result().getVerdict());
  }

  public void observeMoveWaiver(int moveId) {
    waivedMoveIds.add(moveId);
  }

  /**
   * Exempts the decisions with a date below {@code date} from the checks of outcomes and losses.
   */
  public void raiseRetainedDate(long date) {
    retainedDate = Math.max(retainedDate, date);
  }

  /**
   * Takes a certificate that a finished command has not refused. The command skips a pruned
   * decision, which only a date below {@code retentionStart} can have.
   */
  public void observeLateCertificate(Certificate certificate, long retentionStart) {
    Verdict verdict = Objects.requireNonNull(certificates.get(certificate));
    if (verdict.getDecision().getDate() < retentionStart) {
      expiredLateVerdicts.add(verdict);
    } else {
      addKnownOutcome(verdict.getDecision(), OutcomeId.fromOutcome(verdict.getOutcome()));
    }
  }

  /**
   * {@code backupChain} is the group's history at the time of the backup. It can exceed {@code
   * keptSequence}, or lack kept blocks that the replicas have yet to commit.
   */
  public void observeRestore(
      int group, long restartEpoch, List<BlockResults> backupChain, long keptSequence) {
    checkSafety();
    List<BlockResults> kept = backupChain.stream().limit(keptSequence).toList();
    chains.set(group, new ArrayList<>(kept));
    unplannedEpochs.put(group, restartEpoch);
    restoredGroups.add(group);
    namedParts.keySet().removeIf(part -> part.group() == group);
  }

  /**
   * Takes the sources of a plan at the moment of its signature.
   *
   * @param readRecord returns the blocks of a group that the external service can show
   */
  public void observePlan(
      IntFunction<List<BlockResults>> readRecord, Map<Certificate, Verdict> files) {
    List<List<BlockResults>> records =
        unplannedEpochs.keySet().stream().map(readRecord::apply).toList();
    ChainContents kept = readContents(chains);
    ChainContents recorded = readContents(records);
    knownOutcomes.clear();
    expiredLateVerdicts.clear();
    Stream.of(pinnedOutcomes, kept.outcomes, recorded.outcomes)
        .forEach(source -> source.forEach(this::addKnownOutcome));
    files.forEach(
        (certificate, verdict) -> {
          if (!isDropped(certificate)) {
            addKnownOutcome(verdict.getDecision(), OutcomeId.fromOutcome(verdict.getOutcome()));
          }
        });
    knownOutcomes.forEach(
        (decision, outcome) -> {
          if (unplannedEpochs.containsKey(membership.getConfig().getGroup(decision.getHome()))
              && !kept.verdicts.containsKey(decision)
              && !recorded.verdicts.containsKey(decision)) {
            pinnedOutcomes.put(decision, outcome);
          }
        });
    unplannedEpochs.forEach(
        (group, restartEpoch) -> addCut(group, restartEpoch, readRecord.apply(group)));
    unplannedEpochs.clear();
  }

  /**
   * A block that an earlier plan has reinstated survives, unless both the backup and {@code record}
   * end before the history of that plan.
   */
  private void addCut(int group, long restartEpoch, List<BlockResults> record) {
    Set<ByteString> surviving = new HashSet<>();
    Stream.concat(chains.get(group).stream(), record.stream())
        .forEach(block -> surviving.add(block.getReceipt()));
    long lastKeptEpoch =
        surviving.stream()
            .mapToLong(receipt -> Restores.getRestartEpoch(parseReceipt(receipt)))
            .filter(epoch -> epoch < restartEpoch)
            .max()
            .orElse(0);
    reinstatementEpochs.forEach(
        (receipt, epoch) -> {
          if (epoch <= lastKeptEpoch) {
            surviving.add(receipt);
          }
        });
    record.forEach(block -> reinstatementEpochs.putIfAbsent(block.getReceipt(), restartEpoch));
    cuts.add(new Cut(group, restartEpoch, surviving));
  }

  public int getPinnedOutcomeCount() {
    return pinnedOutcomes.size();
  }

  private void addKnownOutcome(DecisionKey decision, OutcomeId outcome) {
    OutcomeId first = knownOutcomes.computeIfAbsent(decision, _ -> outcome);
    violations.check(
        first.equals(outcome),
        Invariant.KNOWN_OUTCOME,
        "the sources have %s as both %s and %s",
        decision,
        first,
        outcome);
  }

  private boolean isDropped(Certificate certificate) {
    return VoteCertificates.splitCertificate(certificate).stream()
        .anyMatch(part -> isDropped(part.getProof().getReceipts(0)));
  }

  private boolean isDropped(ByteString bytes) {
    Receipt receipt = parseReceipt(bytes);
    return cuts.stream()
        .anyMatch(
            cut ->
                cut.group() == receipt.getGroup()
                    && receipt.getEpoch() < cut.restartEpoch()
                    && !cut.survivingReceipts().contains(bytes));
  }

  private static Receipt parseReceipt(ByteString bytes) {
    try {
      return Receipt.parseFrom(bytes);
    } catch (InvalidProtocolBufferException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Takes one line of the output of an acceptance or a repair. */
  public void observeNamedPart(DecisionKey decision, int group, boolean isRepaired) {
    namedParts.put(new PartId(decision, group), isRepaired);
  }

  public void observeDelivery(DeliveredBranch branch) {
    for (DeliveredEffect delivered : branch.effects()) {
      String id =
          ChainContents.formatEffectId(delivered.effect(), branch.decision().isCompensation());
      violations.check(
          deliveredEffectIds.add(id), Invariant.AT_MOST_ONCE, "the consumer received %s again", id);
    }
  }

  private ChainContents readContents(List<List<BlockResults>> histories) {
    return new ChainContents(violations, membership.getConfig().getShardMap(), histories);
  }

  private ChainContents checkSafety() {
    ChainContents contents = readContents(chains);
    Map<String, Long> copiedEffects = collectCopiedEffects(Set.of());
    contents.movedReversals.forEach(
        reversal -> checkMovedReversal(contents, copiedEffects, reversal));
    collectCopiedEffects(waivedMoveIds)
        .forEach(
            (id, timestamp) ->
                violations.check(
                    timestamp.equals(contents.commitTimestamps.getOrDefault(id, timestamp)),
                    Invariant.AT_MOST_ONCE,
                    "%s is applied again after a move has copied it",
                    id));
    // The chains lack the versions that only a move's pages have kept.
    contents.versions.keySet().stream()
        .filter(
            resource ->
                membership.getConfig().getShardMap().listMoves(resource).stream()
                    .noneMatch(move -> restoredGroups.contains(move.source())))
        .forEach(contents::checkVersions);
    knownOutcomes.forEach(
        (decision, known) ->
            checkOutcome(decision, known, contents.outcomes.getOrDefault(decision, known)));
    violations.throwFirst();
    return contents;
  }

  /**
   * Requires that no group is suspended or has a reservation, and that any consumer has caught up.
   *
   * @param retentionStart no decision from this date on is exempt, even if a group has pruned it
   */
  public void checkSettledState(boolean hasConsumer, long retentionStart) {
    retainedDate = Math.min(retainedDate, retentionStart);
    expiredLateVerdicts.stream()
        .filter(verdict -> verdict.getDecision().getDate() >= retainedDate)
        .forEach(
            verdict ->
                addKnownOutcome(
                    verdict.getDecision(), OutcomeId.fromOutcome(verdict.getOutcome())));
    ChainContents contents = checkSafety();
    Stream.of(knownOutcomes, contents.outcomes)
        .forEach(
            source ->
                source.forEach(
                    (decision, known) ->
                        checkOutcome(decision, known, contents.verdicts.get(decision))));
    certificates.forEach(
        (certificate, verdict) -> {
          if (!isDropped(certificate)) {
            checkOutcome(
                verdict.getDecision(),
                OutcomeId.fromOutcome(verdict.getOutcome()),
                contents.verdicts.get(verdict.getDecision()));
          }
        });
    Set<String> appliedIds = new HashSet<>(contents.effectIds);
    appliedIds.addAll(collectCopiedEffects(Set.of()).keySet());
    contents.verdicts.forEach(
        (decision, outcome) ->
            partsByBranchId
                .getOrDefault(outcome.branchId(), Map.of())
                .forEach(
                    (group, part) ->
                        part.forEach(
                            effect -> checkEffect(contents, appliedIds, decision, group, effect))));
    if (hasConsumer) {
      Stream.concat(contents.effectIds.stream(), deliveredEffectIds.stream())
          .forEach(
              id ->
                  violations.check(
                      contents.effectIds.contains(id) && deliveredEffectIds.contains(id),
                      Invariant.VISIBILITY,
                      "%s is only %s",
                      id,
                      deliveredEffectIds.contains(id) ? "delivered" : "applied"));
    }
    violations.throwFirst();
  }

  /** Lists the resources with an applied effect. */
  public Set<String> listResources() {
    return readContents(chains).effectsByResource.keySet();
  }

  /**
   * Requires a settled state in which no restore has lost a block that a zone's move has copied.
   */
  public void checkResource(ResourceState state) {
    List<DeliveredEffect> applied =
        readContents(chains).effectsByResource.getOrDefault(state.resource(), List.of());
    long balance = 0;
    Set<String> holders = new TreeSet<>();
    for (DeliveredEffect delivered :
        applied.stream().sorted(Comparator.comparingLong(DeliveredEffect::version)).toList()) {
      switch (delivered.effect()) {
        case Effect.PostLedgerLine line -> balance += line.amount();
        case Effect.AcquireLease lease -> holders.add(lease.holder());
        case Effect.ReleaseLease release -> holders.remove(release.holder());
        default -> {}
      }
    }
    violations.check(
        state.version() == applied.stream().map(DeliveredEffect::version).distinct().count()
            && state.balance() == balance
            && state.leases().stream()
                .map(ResourceState.Lease::holder)
                .collect(Collectors.toSet())
                .equals(holders),
        Invariant.VISIBILITY,
        "a read returned %s after the effects %s",
        state,
        applied);
    violations.throwFirst();
  }

  private void checkMovedReversal(
      ChainContents contents, Map<String, Long> copiedEffects, Effect reversal) {
    String id = ChainContents.formatEffectId(reversal, /* isReversal= */ false);
    violations.check(
        contents.effectIds.contains(id) || copiedEffects.containsKey(id),
        Invariant.ATOMICITY,
        "a compensation reversed %s, which is not applied",
        id);
  }

  private void checkOutcome(DecisionKey decision, OutcomeId known, @Nullable OutcomeId actual) {
    violations.check(
        known.equals(actual) || (actual == null && decision.getDate() < retainedDate),
        Invariant.KNOWN_OUTCOME,
        "a source has %s as %s, but it is %s",
        decision,
        known,
        actual == null ? "undecided" : actual);
  }

  private void checkEffect(
      ChainContents contents,
      Set<String> appliedIds,
      DecisionKey decision,
      int group,
      Effect effect) {
    if (decision.getDate() < retainedDate) {
      return;
    }
    String id = ChainContents.formatEffectId(effect, /* isReversal= */ false);
    // Neither a repair nor a compensation has commands.
    boolean isCommand = effect instanceof Effect.ExternalCommand;
    if (!appliedIds.contains(id)) {
      Boolean isRepaired = namedParts.get(new PartId(decision, group));
      violations.check(
          isRepaired != null && (isCommand || !isRepaired),
          Invariant.NAMED_LOSS,
          "%s of %s is missing, but its part is %s",
          id,
          decision,
          isRepaired == null ? "not named" : "named as repaired");
      return;
    }
    DecisionKey compensation = decision.toBuilder().setIsCompensation(true).build();
    OutcomeId outcome = contents.verdicts.get(compensation);
    if (!isCommand && outcome != null && outcome.kind() == OutcomeKind.COMMITTED) {
      violations.check(
          appliedIds.contains(ChainContents.formatEffectId(effect, /* isReversal= */ true))
              || membership.getConfig().getShardMap().listOwners(effect.resource()).stream()
                  .anyMatch(owner -> namedParts.containsKey(new PartId(compensation, owner))),
          Invariant.NAMED_LOSS,
          "%s is compensated, but %s remains, and no part of the compensation is named",
          decision,
          id);
    }
  }
}
