package dev.fenceline.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.client.BranchId;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Candidate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The zones a and b start in group 0 and c in group 1. Then a moves to group 1. */
final class LaunchedIdSearchTest {
  private static final DecisionId ID = new DecisionId("T01/a", 0, "call");
  private static final ShardMap MOVED =
      new ShardMap(
          Map.of("T01", new ClusterConfig.Terminal(List.of(0), Map.of("c", 1))),
          List.of(new ZoneMove(1, "T01/a", 0, 1, ZoneMove.State.COMPLETED)));

  /** Each letter is the zone of one effect. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "cac", "ab", "ba", "bcaacb", "abababababababab"})
  void findsTheIdOfALaunchFromBeforeAMove(String zones) {
    assertFindsOwnId(zones);
  }

  @Test
  void findsTheIdOfALargeBranchWithFewSwitches() {
    assertFindsOwnId("b".repeat(100) + "a".repeat(56) + "b".repeat(100));
  }

  @Test
  @ExpectedToFail(
      value = "The record lacks the order across parts",
      withExceptions = AssertionError.class)
  void findsTheIdOfALargeBranchWithManySwitches() {
    assertFindsOwnId("ab".repeat(20));
  }

  @Test
  void findsNoIdOfOtherEffectsOrAnotherOrderWithinAZone() {
    List<Effect> effects = createEffects("aab");
    assertThat(searchId(effects, createEffects("abb"))).isEmpty();
    assertThat(searchId(effects, effects.reversed())).isEmpty();
  }

  @Test
  void findsNoIdWithoutTheRecordedEffects() {
    BranchId id = computeId(createEffects("ab"), MOVED);
    assertThat(
            new LaunchedIdSearch(Set.of(ID), List.of(id)).findLaunchedId(ID, id, List.of(), MOVED))
        .isEmpty();
  }

  @Test
  void refusesASearchBeyondItsQueueAsRetryable() {
    Executor executor = LaunchedIdSearch.createExecutor();
    var started = new CompletableFuture<Boolean>();
    var released = new CompletableFuture<Boolean>();
    executor.execute(
        () -> {
          started.complete(true);
          released.join();
        });
    started.join();
    IntStream.range(0, LaunchedIdSearch.MAX_QUEUED_COUNT).forEach(_ -> executor.execute(() -> {}));

    assertThatThrownBy(() -> executor.execute(() -> {}))
        .isInstanceOfSatisfying(
            FencelineException.class, failure -> assertThat(failure.isRetryable()).isTrue());
    released.complete(true);
  }

  private static void assertFindsOwnId(String zones) {
    List<Effect> effects = createEffects(zones);
    assertThat(searchId(effects, effects)).contains(computeId(effects, MOVED.truncateTo(0)));
  }

  private static Optional<BranchId> searchId(List<Effect> committed, List<Effect> launched) {
    List<Effect> recorded =
        splitEffects(committed, MOVED).values().stream().flatMap(List::stream).toList();
    return new LaunchedIdSearch(Set.of(ID), List.of(computeId(launched, MOVED.truncateTo(0))))
        .findLaunchedId(ID, computeId(committed, MOVED), recorded, MOVED);
  }

  private static List<Effect> createEffects(String zones) {
    return IntStream.range(0, zones.length())
        .<Effect>mapToObj(
            index -> new Effect.PostLedgerLine("T01/" + zones.charAt(index) + "/x", index, 0, ""))
        .toList();
  }

  private static SortedMap<Integer, List<Effect>> splitEffects(List<Effect> effects, ShardMap map) {
    return effects.stream()
        .collect(
            Collectors.groupingBy(
                effect -> map.getGroup(effect.resource()), TreeMap::new, Collectors.toList()));
  }

  private static BranchId computeId(List<Effect> effects, ShardMap map) {
    Candidate.Builder branch = Candidate.newBuilder();
    splitEffects(effects, map)
        .forEach(
            (group, part) ->
                branch.addParts(
                    Restores.describePart(group, ByteString.copyFrom(PartCodec.encodePart(part)))));
    return new BranchId(Digests.computeBranchId(ID.toKey(), branch.build()));
  }
}
