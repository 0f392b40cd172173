package dev.fenceline.gateway.api;

import com.google.protobuf.ByteString;
import dev.fenceline.client.BranchId;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Candidate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Finds the id that a winner's recorded effects had under another version of the shard map. If a
 * move has split a part, the record lacks the order across the new parts, so the search tries their
 * interleavings, those with the fewest switches between parts first.
 */
final class LaunchedIdSearch {
  /** Covers every order of 16 effects in two parts. */
  private static final int MAX_STEP_COUNT = 1 << 22;

  static final int MAX_QUEUED_COUNT = 256;

  /** One part of a launch: the effects that are still to be ordered, by recorded part. */
  private record LaunchedPart(
      int group, Collection<ArrayDeque<Effect>> sources, List<Effect> ordered) {}

  private final Set<DecisionId> decisions;
  private final List<BranchId> expectedIds;
  private int stepCount;

  /** {@code decisions} has the decision with each date that its launch may have had. */
  LaunchedIdSearch(Set<DecisionId> decisions, List<BranchId> expectedIds) {
    this.decisions = decisions;
    this.expectedIds = expectedIds;
  }

  /**
   * Returns an executor with at most one thread. Beyond its queue it throws a retryable failure.
   */
  static Executor createExecutor() {
    return new ThreadPoolExecutor(
        0,
        1,
        1,
        TimeUnit.MINUTES,
        new ArrayBlockingQueue<>(MAX_QUEUED_COUNT),
        Thread.ofPlatform().name("launched-id-search").daemon().factory(),
        (_, _) -> {
          throw new FencelineException(
              FencelineException.Code.RESOURCE_EXHAUSTED,
              MAX_QUEUED_COUNT + " retries with branch_ids from before a zone move are queued");
        });
  }

  /**
   * Returns one of the expected ids that has the same effects as the winner. An empty result proves
   * nothing, since the search is bounded.
   */
  Optional<BranchId> findLaunchedId(
      DecisionId winner, BranchId winnerId, List<Effect> effects, ShardMap shardMap) {
    List<List<Integer>> routings =
        shardMap.listRoutings().reversed().stream()
            .map(map -> effects.stream().map(effect -> map.getGroup(effect.resource())).toList())
            .distinct()
            .toList();
    // Under the routing of the commit, each part has one source and so one order.
    var recorded = new LaunchedIdSearch(Set.of(winner), List.of(winnerId));
    List<Integer> committedRouting =
        routings.stream()
            .filter(each -> recorded.searchRouting(effects, each, each, 0).isPresent())
            .findFirst()
            .orElse(null);
    for (int count = 0; committedRouting != null && count < effects.size(); count++) {
      for (List<Integer> routing : routings) {
        Optional<BranchId> id = searchRouting(effects, routing, committedRouting, count);
        if (id.isPresent()) {
          return id;
        }
      }
    }
    return Optional.empty();
  }

  private Optional<BranchId> searchRouting(
      List<Effect> effects,
      List<Integer> routing,
      List<Integer> committedRouting,
      int switchCount) {
    SortedMap<Integer, SortedMap<Integer, ArrayDeque<Effect>>> sourcesByGroup = new TreeMap<>();
    for (int index = 0; index < effects.size(); index++) {
      sourcesByGroup
          .computeIfAbsent(routing.get(index), _ -> new TreeMap<>())
          .computeIfAbsent(committedRouting.get(index), _ -> new ArrayDeque<>())
          .add(effects.get(index));
    }
    List<LaunchedPart> parts = new ArrayList<>();
    sourcesByGroup.forEach(
        (group, sources) ->
            parts.add(new LaunchedPart(group, sources.values(), new ArrayList<>())));
    return searchOrders(parts, 0, new ArrayDeque<>(), switchCount);
  }

  /** Tries each order that leaves an unfinished source exactly {@code switchCount} more times. */
  private Optional<BranchId> searchOrders(
      List<LaunchedPart> parts, int partIndex, ArrayDeque<Effect> lastSource, int switchCount) {
    if (switchCount < 0 || stepCount++ >= MAX_STEP_COUNT) {
      return Optional.empty();
    }
    if (partIndex == parts.size()) {
      return switchCount == 0 ? matchParts(parts) : Optional.empty();
    }
    LaunchedPart part = parts.get(partIndex);
    if (part.sources().stream().allMatch(ArrayDeque::isEmpty)) {
      return searchOrders(parts, partIndex + 1, lastSource, switchCount);
    }
    for (ArrayDeque<Effect> source : part.sources()) {
      if (!source.isEmpty()) {
        @SuppressWarnings("ReferenceEquality")
        boolean isSwitch = !lastSource.isEmpty() && source != lastSource;
        part.ordered().add(source.pop());
        Optional<BranchId> id =
            searchOrders(parts, partIndex, source, switchCount - (isSwitch ? 1 : 0));
        source.push(part.ordered().removeLast());
        if (id.isPresent()) {
          return id;
        }
      }
    }
    return Optional.empty();
  }

  private Optional<BranchId> matchParts(List<LaunchedPart> parts) {
    Candidate.Builder branch = Candidate.newBuilder();
    for (LaunchedPart part : parts) {
      stepCount += part.ordered().size();
      try {
        byte[] bytes = PartCodec.encodePart(part.ordered());
        branch.addParts(Restores.describePart(part.group(), ByteString.copyFrom(bytes)));
      } catch (IllegalArgumentException _) {
        // No launch can have had a part of this size.
        return Optional.empty();
      }
    }
    return decisions.stream()
        .map(id -> new BranchId(Digests.computeBranchId(id.toKey(), branch.build())))
        .filter(expectedIds::contains)
        .findFirst();
  }
}
