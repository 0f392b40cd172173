package dev.fenceline.testkit.simulation.invariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.PartReference;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.Vote;
import dev.fenceline.protocol.wire.ZoneMovePhase;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import dev.fenceline.testkit.simulation.invariant.Violations.Invariant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Follows every group's committed blocks, and checks each result against the reference model. */
public final class CommittedState {
  /**
   * A decision's first certified outcome.
   *
   * @param effects the winner's, by resource; empty unless committed
   * @param coordinator the sender of the deciding attempt; -1 for an abort
   * @param blockIndex the number of blocks, of all groups, that committed before its block
   */
  record Decided(
      DecisionKey decision,
      DecisionOutcome outcome,
      Map<String, List<Effect>> effects,
      int coordinator,
      long blockIndex) {}

  private record VoteKey(ByteString attemptId, int group) {}

  private final Membership membership;
  private final Violations violations;
  private final RequestMonitor requests;
  private final List<List<BlockResults>> chains = new ArrayList<>();

  /** By receipt: the number of blocks, of all groups, that committed before that block. */
  private final Map<ByteString, Long> blockIndexes = new HashMap<>();

  private final Map<DecisionKey, Decided> decisions = new LinkedHashMap<>();
  private final Map<String, ResourceHistory> resources = new TreeMap<>();
  private final Map<VoteKey, Vote> votes = new HashMap<>();
  private final Map<ByteString, Receipt> homeVoteReceipts = new HashMap<>();
  private final Set<ByteString> releasedAttempts = new HashSet<>();
  private final Map<ReleaseReason, Integer> releaseCounts = new EnumMap<>(ReleaseReason.class);
  private final Set<List<Long>> epochs = new HashSet<>();

  private final LeaseEndMonitor leaseEnds;

  /** The moves whose targets have committed their activation. */
  private final Set<Integer> activatedMoveIds = new HashSet<>();

  private final Set<Integer> sealedMoveIds = new HashSet<>();

  private long blockCount;

  CommittedState(Membership membership, Violations violations, RequestMonitor requests) {
    this.membership = membership;
    this.violations = violations;
    this.requests = requests;
    this.leaseEnds = new LeaseEndMonitor(membership.getConfig(), violations);
    addChains(membership.getConfig());
    membership.addListener(this::addChains);
  }

  private void addChains(ClusterConfig config) {
    while (chains.size() < config.groupCount()) {
      chains.add(new ArrayList<>());
    }
  }

  /** Returns a group's committed blocks; the block with sequence 1 has index 0. */
  public List<BlockResults> getChain(int group) {
    return Collections.unmodifiableList(chains.get(group));
  }

  public @Nullable DecisionOutcome findOutcome(DecisionKey decision) {
    Decided decided = decisions.get(decision);
    return decided == null ? null : decided.outcome();
  }

  /** Lists the commits, other than compensations, that acquire a lease beyond {@code time}. */
  public List<DecisionKey> listCommitsWithLeaseAfter(long time) {
    return decisions.values().stream()
        .filter(decided -> findLastLeaseEnd(decided) > time)
        .map(Decided::decision)
        .filter(decision -> !decision.getIsCompensation())
        .toList();
  }

  public List<DecisionOutcome> listOutcomes() {
    return decisions.values().stream().map(Decided::outcome).toList();
  }

  public Map<ReleaseReason, Integer> getReleaseCounts() {
    return Collections.unmodifiableMap(releaseCounts);
  }

  /** Returns the number of epochs, of all groups, that have a committed block. */
  public long getEpochCount() {
    return epochs.size();
  }

  public long getBlockCount() {
    return blockCount;
  }

  public long getLatestVersion(String resource) {
    return getResource(resource).getLatest().number();
  }

  public List<Effect.AcquireLease> listLeases(String resource) {
    return List.copyOf(getResource(resource).getLatest().leases().values());
  }

  public List<TimeWindow> listBlockedWindows(String resource) {
    return List.copyOf(getResource(resource).getLatest().blockedWindows());
  }

  public List<String> listResources(int group) {
    return resources.keySet().stream()
        .filter(name -> membership.getConfig().getShardMap().listOwners(name).contains(group))
        .toList();
  }

  /** Returns the version of {@code resource} after the committed blocks up to {@code sequence}. */
  long getVersionAt(String resource, int group, long sequence) {
    List<BlockResults> chain = chains.get(group);
    int count = (int) Math.min(sequence, chain.size());
    long blockIndex =
        count == 0
            ? -1
            : Objects.requireNonNull(blockIndexes.get(chain.get(count - 1).getReceipt()));
    return getResource(resource).getVersions().stream()
            .filter(version -> version.blockIndex() <= blockIndex)
            .count()
        - 1;
  }

  /** Lists the ids of a branch under every routing so far, or none if no zone has been sealed. */
  List<ByteString> listMovedBranchIds(DecisionKey decision, List<Effect> effects) {
    ShardMap shardMap = membership.getConfig().getShardMap();
    for (int id : sealedMoveIds) {
      shardMap = shardMap.withCompletedMove(id);
    }
    List<ByteString> ids = new ArrayList<>();
    for (int version = 0; !sealedMoveIds.isEmpty() && version <= shardMap.getVersion(); version++) {
      ShardMap routing = shardMap.truncateTo(version);
      Candidate.Builder branch = Candidate.newBuilder();
      effects.stream()
          .collect(
              Collectors.groupingBy(
                  effect -> routing.getGroup(effect.resource()), TreeMap::new, Collectors.toList()))
          .forEach(
              (group, part) ->
                  branch.addParts(
                      Restores.describePart(
                          group, ByteString.copyFrom(PartCodec.encodePart(part)))));
      ids.add(Digests.computeBranchId(decision, branch.build()));
    }
    return ids;
  }

  Map<DecisionKey, Decided> getDecisions() {
    return decisions;
  }

  ResourceHistory getResource(String resource) {
    return resources.computeIfAbsent(resource, _ -> new ResourceHistory());
  }

  /** Receives each block that any replica commits. */
  void observeBlock(Principal replica, Receipt receipt, BlockResults block)
      throws InvalidProtocolBufferException {
    long sequence = receipt.getSequence();
    List<BlockResults> chain = chains.get(replica.group());

    if (sequence <= chain.size()) {
      violations.check(
          chain.get((int) sequence - 1).equals(block),
          Invariant.AGREEMENT,
          "%s committed a second block at sequence=%d",
          replica,
          sequence);
      return;
    }

    ByteString parentHash =
        chain.isEmpty()
            ? ByteString.EMPTY
            : Digests.computeDigest(Digests.Domain.RECEIPT, chain.getLast().getReceipt());
    violations.check(
        sequence == chain.size() + 1 && receipt.getParentReceiptHash().equals(parentHash),
        Invariant.AGREEMENT,
        "%s committed sequence=%d, which does not extend sequence=%d",
        replica,
        sequence,
        chain.size());
    chain.add(block);
    blockIndexes.put(block.getReceipt(), blockCount);
    epochs.add(List.of((long) receipt.getGroup(), receipt.getEpoch()));
    for (ByteString bytes : block.getResultsList()) {
      Result result = Result.parseFrom(bytes);
      switch (result.getKindCase()) {
        case VERDICT -> observeVerdict(receipt, result.getVerdict());
        case VOTE -> observeVote(receipt, result.getVote());
        case APPLIED -> observeApplied(receipt, result.getApplied());
        case ZONE_MOVE -> observeZoneMove(result.getZoneMove());
        default -> {}
      }
      if (result.hasVerdict()) {
        DecisionKey.Builder original = result.getVerdict().getDecision().toBuilder();
        leaseEnds.observeVerdict(
            receipt.getGroup(),
            result.getVerdict(),
            decisions.get(original.setIsCompensation(false).build()));
      }
    }
    blockCount++;
  }

  private void observeZoneMove(ZoneMoveStatus status) {
    if (status.getPhase() == ZoneMovePhase.ZONE_SEALED) {
      sealedMoveIds.add(status.getMoveId());
    } else if (status.getPhase() == ZoneMovePhase.ZONE_ACTIVE) {
      activatedMoveIds.add(status.getMoveId());
      violations.check(
          sealedMoveIds.contains(status.getMoveId()),
          Invariant.ATOMICITY,
          "move %d is activated without a seal",
          status.getMoveId());
    }
  }

  /** Returns -1 between a seal and its activation. */
  private int getServingGroup(String name) {
    ShardMap shardMap = membership.getConfig().getShardMap();
    int group = shardMap.getOriginalGroup(name);
    for (ZoneMove move : shardMap.listMoves(name)) {
      if (sealedMoveIds.contains(move.id())) {
        group = activatedMoveIds.contains(move.id()) ? move.target() : -1;
      }
    }
    return group;
  }

  private void observeVote(Receipt receipt, Vote vote) {
    if (vote.hasDeclined()) {
      return;
    }
    Vote first = votes.putIfAbsent(new VoteKey(vote.getAttemptId(), receipt.getGroup()), vote);
    if (first == null) {
      leaseEnds.observeVote(receipt.getGroup(), vote);
      ParsedAttempt attempt = checkFence(receipt, vote.getDecision(), vote.getAttemptId());
      if (attempt != null && attempt.isParallel()) {
        if (attempt.homeGroup() == receipt.getGroup()) {
          homeVoteReceipts.put(attempt.id(), receipt);
        }
        recordVotedCommit(attempt);
      }
    } else {
      violations.check(
          first.equals(vote),
          Invariant.AGREEMENT,
          "group=%d changed its vote from %s to %s",
          receipt.getGroup(),
          first,
          vote);
    }
  }

  /** Returns the attempt, or null if no coordinator sent it. */
  private @Nullable ParsedAttempt checkFence(Receipt receipt, DecisionKey decision, ByteString id) {
    ParsedAttempt attempt = requests.findAttempt(id);
    if (attempt == null) {
      violations.check(
          false, Invariant.CHOICE, "%s accepted an attempt that no coordinator sent", decision);
      return null;
    }
    GroupFence fence = attempt.findFence(receipt.getGroup());
    violations.check(
        fence != null && fence.getEpoch() == receipt.getEpoch(),
        Invariant.FENCE,
        "group=%d accepted an attempt of %s with fence %s in epoch=%d",
        receipt.getGroup(),
        decision,
        fence,
        receipt.getEpoch());
    return attempt;
  }

  private void observeVerdict(Receipt receipt, Verdict verdict) {
    DecisionKey decision = verdict.getDecision();
    Decided known = decisions.get(decision);
    if (verdict.hasRelease() && releasedAttempts.add(verdict.getAttemptId())) {
      releaseCounts.merge(verdict.getRelease().getReason(), 1, Integer::sum);
      // After pruning, the home answers for every attempt that its date is out of retention.
      violations.check(
          known == null
              || !known.outcome().getAttemptId().equals(verdict.getAttemptId())
              || verdict.getRelease().getReason() == ReleaseReason.OUT_OF_RETENTION,
          Invariant.ATOMICITY,
          "the attempt that decided %s is released",
          decision);
    } else if (verdict.hasOutcome() && known != null) {
      violations.check(
          known.outcome().equals(verdict.getOutcome()),
          Invariant.AGREEMENT,
          "%s has the outcomes %s and %s",
          decision,
          known.outcome(),
          verdict.getOutcome());
    } else if (verdict.hasOutcome()) {
      DecisionOutcome outcome = verdict.getOutcome();
      recordOutcome(
          homeVoteReceipts.getOrDefault(outcome.getAttemptId(), receipt), decision, outcome);
    }
  }

  /**
   * The last vote that a commit needs is its commit point. This rule is independent of the
   * product's.
   */
  private void recordVotedCommit(ParsedAttempt attempt) {
    Vote homeVote = votes.get(new VoteKey(attempt.id(), attempt.homeGroup()));
    for (int index = 0; homeVote != null && index < attempt.getCandidateCount(); index++) {
      Candidate candidate = attempt.attempt().getCandidates(index);
      List<CandidateStatus> statuses = new ArrayList<>();
      LongSummaryStatistics proposals = new LongSummaryStatistics();
      for (PartReference part : candidate.getPartsList()) {
        Vote vote = votes.get(new VoteKey(attempt.id(), part.getGroup()));
        if (vote != null
            && (part.getGroup() == attempt.homeGroup()
                || !Objects.requireNonNull(attempt.findFence(part.getGroup()))
                    .getIsVoteSkipped())) {
          statuses.add(vote.getCandidates(index).getStatus());
          proposals.accept(vote.getProposedTimestamp());
        }
      }
      if (statuses.contains(CandidateStatus.INFEASIBLE)) {
        continue;
      }
      long timestamp = Math.max(proposals.getMax(), homeVote.getProposedTimestamp());
      if (Collections.frequency(statuses, CandidateStatus.RESERVED) == candidate.getPartsCount()
          && timestamp <= attempt.computeTimestampLimit(proposals.getMin())) {
        Receipt homeReceipt = Objects.requireNonNull(homeVoteReceipts.get(attempt.id()));
        DecisionOutcome.Builder outcome =
            DecisionOutcome.newBuilder()
                .setKind(OutcomeKind.COMMITTED)
                .setAttemptId(attempt.id())
                .setBranchId(attempt.getBranchId(index))
                .setCandidateIndex(index)
                .setBranch(candidate)
                .setCommitTimestamp(timestamp)
                .setEpoch(homeReceipt.getEpoch())
                .setSequence(homeReceipt.getSequence())
                .setIsVoted(true);

        observeVerdict(
            homeReceipt,
            Verdict.newBuilder()
                .setDecision(attempt.attempt().getDecision())
                .setOutcome(outcome)
                .build());
      }
      return;
    }
  }

  private void recordOutcome(Receipt receipt, DecisionKey decision, DecisionOutcome outcome) {
    violations.check(
        outcome.getEpoch() == receipt.getEpoch() && outcome.getSequence() == receipt.getSequence(),
        Invariant.FENCE,
        "the outcome %s does not name its block %s",
        outcome,
        receipt);
    if (outcome.getKind() == OutcomeKind.ABORTED) {
      violations.check(
          requests.isAbortRequested(decision),
          Invariant.CHOICE,
          "%s is aborted without a request",
          decision);
      decisions.put(decision, new Decided(decision, outcome, Map.of(), -1, blockCount));
      return;
    }
    ParsedAttempt attempt = checkFence(receipt, decision, outcome.getAttemptId());
    if (attempt == null) {
      return;
    }
    violations.check(
        !releasedAttempts.contains(attempt.id()),
        Invariant.ATOMICITY,
        "a released attempt decided %s",
        decision);
    List<Effect> effects =
        outcome.getKind() == OutcomeKind.COMMITTED ? checkWinner(attempt, outcome) : List.of();
    decisions.put(
        decision,
        new Decided(
            decision,
            outcome,
            ResourceHistory.groupByResource(effects),
            attempt.attempt().getCoordinator(),
            blockCount));
  }

  private List<Effect> checkWinner(ParsedAttempt attempt, DecisionOutcome outcome) {
    DecisionKey decision = attempt.attempt().getDecision();
    int index = outcome.getCandidateIndex();
    List<Effect> effects = requests.findEffects(outcome.getBranch());
    violations.check(
        effects != null
            && attempt.branchIds().get(index).equals(outcome.getBranchId())
            && attempt.attempt().getCandidates(index).equals(outcome.getBranch()),
        Invariant.CHOICE,
        "the winner of %s is not candidate %d of its attempt",
        decision,
        index);
    for (PartReference part : outcome.getBranch().getPartsList()) {
      Vote vote = votes.get(new VoteKey(attempt.id(), part.getGroup()));
      violations.check(
          part.getGroup() == attempt.homeGroup()
              || (vote != null
                  && vote.getCandidates(index).getStatus() == CandidateStatus.RESERVED),
          Invariant.ATOMICITY,
          "%s committed without a reservation in group=%d",
          decision,
          part.getGroup());
    }
    return effects == null ? List.of() : effects;
  }

  static long findLastLeaseEnd(Decided decided) {
    return decided.effects().values().stream()
        .flatMap(List::stream)
        .mapToLong(
            effect ->
                switch (effect) {
                  case Effect.AcquireLease lease -> lease.end();
                  case Effect.BlockResource block -> block.end();
                  default -> 0;
                })
        .reduce(0, Math::max);
  }

  private void observeApplied(Receipt receipt, Applied applied) {
    Decided decided = decisions.get(applied.getDecision());
    if (decided == null
        || !decided.outcome().getBranchId().equals(applied.getBranchId())
        || decided.outcome().getCommitTimestamp() != applied.getCommitTimestamp()) {
      violations.check(
          false,
          Invariant.VISIBILITY,
          "group=%d applied an uncommitted branch of %s",
          receipt.getGroup(),
          applied.getDecision());
      return;
    }
    List<Effect> effects = PartCodec.decodePart(applied.getPart().toByteArray());
    Map<String, Long> versions = new TreeMap<>();
    for (int index = 0; index < effects.size(); index++) {
      if (applied.getVersions(index) != 0) {
        versions.put(effects.get(index).resource(), applied.getVersions(index));
      }
    }
    Map<String, List<Effect>> effectsByResource = ResourceHistory.groupByResource(effects);
    versions.forEach(
        (resource, version) -> {
          List<Effect> resourceEffects = effectsByResource.getOrDefault(resource, List.of());
          violations.check(
              getServingGroup(resource) == receipt.getGroup()
                  && resourceEffects.equals(decided.effects().get(resource)),
              Invariant.VISIBILITY,
              "%s applied effects on %s that its winner lacks",
              decided.decision(),
              resource);
          appendVersion(decided, resource, version, resourceEffects);
        });
  }

  private void appendVersion(Decided decided, String resource, long number, List<Effect> effects) {
    DecisionKey decision = decided.decision();
    long timestamp = decided.outcome().getCommitTimestamp();
    ResourceHistory history = getResource(resource);
    ResourceHistory.Version latest = history.getLatest();
    violations.check(
        history.findVersion(decision) == Long.MAX_VALUE,
        Invariant.ATOMICITY,
        "%s applied twice to %s",
        decision,
        resource);
    violations.check(
        number == latest.number() + 1 && timestamp >= latest.commitTimestamp(),
        Invariant.COMMIT_ORDER,
        "%s: version=%d with timestamp=%d follows version=%d with timestamp=%d",
        resource,
        number,
        timestamp,
        latest.number(),
        latest.commitTimestamp());
    ResourceHistory.Version next = latest.applyEffects(decision, timestamp, blockCount, effects);
    if (next == null) {
      violations.check(
          false,
          Invariant.COMMIT_ORDER,
          "%s applied %s, which is infeasible on %s",
          decision,
          effects,
          latest);
    } else {
      history.appendVersion(next);
    }
  }

  /** Describes a committed effect that is not applied yet, or returns null if there is none. */
  public @Nullable String findUnappliedEffect() {
    return decisions.values().stream()
        .map(this::findUnappliedEffect)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  @Nullable String findUnappliedEffect(Decided decided) {
    for (Map.Entry<String, List<Effect>> entry : decided.effects().entrySet()) {
      if (ResourceHistory.changesResource(entry.getValue())
          && getResource(entry.getKey()).findVersion(decided.decision()) == Long.MAX_VALUE) {
        return "%s is not applied to %s".formatted(decided.decision().getName(), entry.getKey());
      }
    }
    return null;
  }

  /** Checks the expected versions of resources that a winner reads and does not change. */
  void checkReadOnlyExpectations() {
    for (Decided decided : decisions.values()) {
      long timestamp = decided.outcome().getCommitTimestamp();
      decided
          .effects()
          .forEach(
              (resource, effects) -> {
                if (ResourceHistory.changesResource(effects)) {
                  return;
                }
                List<ResourceHistory.Version> versions = getResource(resource).getVersions();
                long expected = ((Effect.ExpectVersion) effects.getFirst()).version();
                violations.check(
                    expected < versions.size()
                        && versions.get((int) expected).commitTimestamp() <= timestamp
                        && (expected + 1 == versions.size()
                            || versions.get((int) expected + 1).commitTimestamp() >= timestamp),
                    Invariant.COMMIT_ORDER,
                    "%s expected version=%d of %s, which is not the version at timestamp=%d",
                    decided.decision(),
                    expected,
                    resource,
                    timestamp);
              });
    }
  }
}
