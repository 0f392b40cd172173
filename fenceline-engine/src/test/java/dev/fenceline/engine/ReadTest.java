package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.acquireLease;
import static dev.fenceline.engine.TestCluster.postLine;
import static dev.fenceline.engine.TestCluster.releaseLease;
import static dev.fenceline.engine.TestGroup.isCleared;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.engine.TestGroup.Reply;
import dev.fenceline.engine.query.Barrier;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.EffectFailure;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.FailureReason;
import dev.fenceline.protocol.wire.HistoryAnswer;
import dev.fenceline.protocol.wire.HistoryQuery;
import dev.fenceline.protocol.wire.HistoryRecord;
import dev.fenceline.protocol.wire.LeaseRecord;
import dev.fenceline.protocol.wire.OrderedRead;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceListQuery;
import dev.fenceline.protocol.wire.ResourceQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReadTest {
  private static final String HOME_BERTH = "T01/z0/berth";
  private static final String BERTH = "T01/z1/berth";
  private static final String CRANE = "T01/z1/crane";
  private static final Principal COORDINATOR = Principal.ofCoordinator(0);

  private final TestCluster cluster = new TestCluster();
  private final TestGroup home = cluster.getGroup(0);
  private final TestGroup participant = cluster.getGroup(1);

  @Test
  void hidesCommitBehindLowerProposalOnThatResourceAlone() throws RefusalException {
    cluster.commitRemotely(acquireLease(BERTH, 0, 10), acquireLease(CRANE, 0, 7));
    ResourceAnswer before = participant.readResource(BERTH);
    Attempt slow = cluster.createAttempt(acquireLease(BERTH, 50, 60));
    cluster.reserveAttempt(1, slow);
    Attempt fast =
        cluster.createAttempt(
            releaseLease(BERTH, 0),
            acquireLease(BERTH, 5, 20),
            postLine(BERTH, 3),
            releaseLease(CRANE, 0));
    cluster.finalizeVerdict(1, cluster.commitAttempt(fast, cluster.reserveAttempt(1, fast)));
    Query.Builder appliedQuery = Query.newBuilder().setAppliedEffects(fast.getDecision());
    Barrier barrier = participant.engine.createBarrier(COORDINATOR, appliedQuery.build());

    assertThat(participant.readResource(BERTH)).isEqualTo(before);
    assertThat(participant.appliedResults.getLast().getVersionsList())
        .containsExactly(0L, 0L, 0L, 2L);
    assertThat(isCleared(barrier)).isFalse();

    cluster.cancelAttempt(slow);
    assertThat(isCleared(barrier)).isTrue();
    assertThat(participant.appliedResults.getLast().getVersionsList())
        .containsExactly(2L, 2L, 2L, 0L);
    Applied merged = participant.readAnswer(appliedQuery).getAppliedEffects().getApplied(0);
    assertThat(merged.getVersionsList()).containsExactly(2L, 2L, 2L, 2L);
    assertThat(merged.getReleasedLeaseEndsList()).containsExactly(10L, 7L);
  }

  @Test
  void listsTheResourcesWithAVersionWhetherOrNotTheirRowsAreStored() {
    List<String> expected =
        IntStream.range(0, 2_400).mapToObj(index -> "T01/z0/r" + index).toList();
    for (int index = 0; index < expected.size(); index += 200) {
      cluster.commitEffects(
          expected.stream()
              .skip(index)
              .limit(200)
              .map(name -> postLine(name, 1))
              .toArray(Effect[]::new));
    }
    home.readResource("T01/z0/unused");

    List<String> listed = new ArrayList<>();
    for (int expectedCount : new int[] {1_000, 1_000, 400, 0}) {
      var query =
          ResourceListQuery.newBuilder().setAfterResource(listed.isEmpty() ? "" : listed.getLast());
      List<String> page =
          home.readAnswer(Query.newBuilder().setResourceList(query))
              .getResourceList()
              .getResourcesList();
      assertThat(page).hasSize(expectedCount);
      listed.addAll(page);
    }

    assertThat(listed).isEqualTo(expected);
    Query firstPage =
        Query.newBuilder().setResourceList(ResourceListQuery.getDefaultInstance()).build();
    assertThatThrownBy(() -> home.engine.createBarrier(COORDINATOR, firstPage))
        .hasMessageContaining("may not copy");
  }

  @Test
  void readsFewBlocksForAPartThatWasAppliedInMany() {
    List<Attempt> blockers = new ArrayList<>();
    Effect[] releases = new Effect[20];
    for (int index = 0; index < releases.length; index++) {
      cluster.commitRemotely(acquireLease(BERTH + index, 0, index + 1));
      blockers.add(cluster.createAttempt(postLine(BERTH + index, 1)));
      cluster.reserveAttempt(1, blockers.getLast());
      releases[index] = releaseLease(BERTH + index, 0);
    }
    Attempt attempt = cluster.createAttempt(releases);
    cluster.finalizeVerdict(1, cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt)));
    blockers.reversed().forEach(cluster::cancelAttempt);

    participant.store.outboxReadCount = 0;
    Applied merged =
        participant
            .readAnswer(Query.newBuilder().setAppliedEffects(attempt.getDecision()))
            .getAppliedEffects()
            .getApplied(0);
    assertThat(PartCodec.decodePart(merged.getPart().toByteArray())).containsExactly(releases);
    assertThat(merged.getVersionsList()).hasSize(releases.length).containsOnly(2L);
    assertThat(merged.getReleasedLeaseEndsList())
        .isEqualTo(LongStream.rangeClosed(1, releases.length).boxed().toList());
    assertThat(participant.store.outboxReadCount).isEqualTo(2);
  }

  @Test
  void namesTheBlockOfACommandInAPartsThirdResult() {
    List<Attempt> blockers =
        List.of(
            cluster.createAttempt(postLine(BERTH, 1)), cluster.createAttempt(postLine(CRANE, 1)));
    blockers.forEach(blocker -> cluster.reserveAttempt(1, blocker));
    Attempt attempt =
        cluster.createAttempt(
            postLine(BERTH + "-2", 1),
            postLine(BERTH, 1),
            new Effect.ExternalCommand(CRANE, "lift"));
    cluster.finalizeVerdict(1, cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt)));
    blockers.forEach(cluster::cancelAttempt);

    Query.Builder query = Query.newBuilder().setAppliedEffects(attempt.getDecision());
    List<Long> sequences =
        Stream.of(BERTH + "-2", BERTH, CRANE)
            .map(resource -> participant.readAnswer(query.setAppliedResource(resource)))
            .map(answer -> answer.getAppliedEffects().getResourceSequence())
            .toList();

    assertThat(sequences).doesNotContain(0L).doesNotHaveDuplicates().isSorted();
  }

  @Test
  void clearsBarriersWithoutWaitingForLaterReservations() throws RefusalException {
    Attempt earlier = cluster.createAttempt(acquireLease(BERTH, 0, 10));
    Reply verdict = cluster.commitAttempt(earlier, cluster.reserveAttempt(1, earlier));
    Barrier read = participant.engine.createBarrier(COORDINATOR, createQuery(BERTH));
    Barrier launch = participant.createLaunchBarrier(postLine(BERTH, 1));
    cluster.reserveAttempt(1, cluster.createAttempt(acquireLease(BERTH, 10, 20)));

    assertThat(List.of(read, launch)).noneMatch(TestGroup::isCleared);
    assertThat(isCleared(participant.createLaunchBarrier(postLine(CRANE, 1)))).isTrue();
    cluster.finalizeVerdict(1, verdict);
    assertThat(List.of(read, launch)).allMatch(TestGroup::isCleared);
  }

  @Test
  void holdsReadBarrierWhileAwaitedCommitIsQueued() throws RefusalException {
    Attempt earlier = cluster.createAttempt(acquireLease(BERTH, 0, 10));
    Reply vote = cluster.reserveAttempt(1, earlier);
    Barrier read = participant.engine.createBarrier(COORDINATOR, createQuery(BERTH));
    Attempt later = cluster.createAttempt(acquireLease(BERTH, 10, 20));
    cluster.reserveAttempt(1, later);
    cluster.finalizeVerdict(1, cluster.commitAttempt(earlier, vote));
    assertThat(isCleared(read)).isFalse();
    cluster.cancelAttempt(later);
    assertThat(isCleared(read)).isTrue();
  }

  @Test
  void speculatesWithoutChangingState() throws RefusalException {
    cluster.commitRemotely(acquireLease(BERTH, 0, 10));
    assertThat(speculateEffects(releaseLease(BERTH, 0), acquireLease(BERTH, 5, 15))).isNull();
    assertThat(
            speculateEffects(
                postLine(CRANE, 1), acquireLease(BERTH, 5, 15), postLine(CRANE, -2, 0)))
        .isEqualTo(
            EffectFailure.newBuilder()
                .setGroup(1)
                .setEffectIndex(1)
                .setReason(FailureReason.LEASE_OVERLAP)
                .build());
  }

  @Test
  void refusesInvalidParts() {
    byte[] valid = PartCodec.encodePart(List.of(postLine(BERTH, 1)));
    byte[] malformedName = valid.clone();
    malformedName[9] = (byte) 0xff;
    byte[] foreign = PartCodec.encodePart(List.of(postLine(HOME_BERTH, 1)));
    for (byte[] part :
        List.of(new byte[0], Arrays.copyOf(valid, valid.length - 1), malformedName, foreign)) {
      assertThatThrownBy(() -> speculatePart(part)).isInstanceOf(RefusalException.class);
    }
    assertThatThrownBy(
            () -> participant.engine.speculateParts(Principal.ofCoordinator(2), List.of(valid)))
        .hasMessageContaining("no grant");
  }

  @Test
  void boundsCacheUnderFloodOfUnknownResources() throws RefusalException {
    Engine engine =
        new TestCluster(Map.of(Setting.ENGINE_CACHE_BYTES, 1L << 20), 1).getGroup(1).engine;
    for (int index = 0; index < 50_000; index++) {
      engine.speculateParts(
          COORDINATOR, List.of(PartCodec.encodePart(List.of(postLine(BERTH + index, 1)))));
    }
    assertThat(engine.getCacheByteCount()).isLessThan(2L << 20);
  }

  @Test
  void refusesAResourceThatIsSplitAtItsFirstSlash() throws RefusalException {
    String header = "0300" + "0000";
    byte[] canonical =
        HexFormat.of().parseHex("0a00" + header + "0800" + "0162" + "06005430312f7a31" + "0000");
    byte[] split =
        HexFormat.of().parseHex("0d00" + header + "0500" + "047a312f62" + "0300543031" + "0000");
    assertThat(PartCodec.decodePart(split)).isEqualTo(PartCodec.decodePart(canonical));
    assertThat(speculatePart(canonical)).isNull();
    assertThatThrownBy(() -> speculatePart(split)).hasMessageContaining("not terminal/zone");
  }

  /** The longer names differ only between their first and last 8 bytes. */
  @ParameterizedTest
  @ValueSource(strings = {"-%d", "-leading-%08d-trailing"})
  void keepsResourcesWithEqualHashesApart(String suffixFormat) {
    // Only the low bits of a hash select a slot, so these names overflow one probe sequence.
    List<Effect> colliding = new ArrayList<>();
    for (int index = 0; colliding.size() < 12; index++) {
      Effect line = postLine(HOME_BERTH + suffixFormat.formatted(index), colliding.size() + 1);
      EffectCursor cursor = new EffectCursor(PartCodec.encodePart(List.of(line)));
      if (cursor.advance() && (cursor.getResourceHash() & 0xfff) == 0) {
        colliding.add(line);
      }
    }
    cluster.commitEffects(colliding.toArray(Effect[]::new));
    cluster.commitEffects(colliding.toArray(Effect[]::new));
    for (int index = 0; index < colliding.size(); index++) {
      assertThat(home.readResource(colliding.get(index).resource()).getBalance())
          .isEqualTo(2L * (index + 1));
    }
  }

  @Test
  void findsEveryOutcomeAsDecisionFiltersGrowAndRotate() {
    List<DecisionKey> decisions = new ArrayList<>();
    for (int batch = 0; batch < 48; batch++) {
      cluster.timeMs += batch < 12 ? 0 : 1000;
      List<DecisionKey> added =
          Stream.generate(cluster::createDecision).limit(batch < 12 ? 250 : 20).toList();
      home.executeBlock(
          List.of(
              home.createBatch(
                  COORDINATOR,
                  added.stream().map(TestCluster::createAbort).toArray(Request[]::new))));
      decisions.addAll(added);
      assertThat(decisions)
          .allMatch(
              decision ->
                  home.readAnswer(Query.newBuilder().setOutcome(decision))
                      .getOutcome()
                      .hasOutcome());
    }
    assertThat(
            home.readAnswer(Query.newBuilder().setOutcome(cluster.createDecision()))
                .getOutcome()
                .hasOutcome())
        .isFalse();
  }

  @Test
  void authorizesReaders() throws RefusalException {
    for (Principal reader : List.of(Principal.OPERATOR, Principal.ofConsumer(0), COORDINATOR)) {
      assertThat(isCleared(home.engine.createBarrier(reader, createQuery(HOME_BERTH)))).isTrue();
    }
    for (Principal reader : List.of(Principal.ofConsumer(1), Principal.ofCoordinator(2))) {
      assertThatThrownBy(() -> home.engine.createBarrier(reader, createQuery(HOME_BERTH)))
          .hasMessageContaining("no grant");
    }
    assertThatThrownBy(() -> home.engine.createBarrier(COORDINATOR, createQuery(BERTH)))
        .hasMessageContaining("not in group=0");
  }

  @Test
  void pagesHistoryAcrossChunks() {
    for (int amount = 1; amount <= 150; amount++) {
      cluster.commitEffects(postLine(HOME_BERTH, amount), postLine("T01/z0/other", 1));
    }
    HistoryAnswer page = home.readHistory(HOME_BERTH, 60, 80);
    assertThat(page.getHasMore()).isTrue();
    assertThat(page.getRecordsList())
        .hasSize(80)
        .allSatisfy(
            entry ->
                assertThat(PartCodec.decodePart(entry.getEffects().toByteArray()))
                    .containsExactly(postLine(HOME_BERTH, entry.getVersion())));
    assertThat(home.readHistory(HOME_BERTH, 140, 80).getHasMore()).isFalse();
    assertThat(home.readHistory(HOME_BERTH, -1, 80).getRecordsList()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"V2, 12, false", "V3, 9, true"})
  void endsAHistoryPageAtTheLimitOfExpandedTexts(
      RulesVersion rules, int expectedCount, boolean hasMore) {
    home.rules = rules;
    var effects = new Effect[60];
    Arrays.fill(effects, new Effect.PostLedgerLine(HOME_BERTH, 1, 0, "m".repeat(1000)));
    for (int count = 0; count < 12; count++) {
      cluster.commitEffects(effects);
    }
    Request.Builder read = Request.newBuilder();
    read.getReadBuilder()
        .getQueryBuilder()
        .getHistoryBuilder()
        .setResource(HOME_BERTH)
        .setLimit(100);

    List<Reply> replies = home.executeBlock(List.of(home.createBatch(COORDINATOR, read.build())));

    HistoryAnswer page = replies.getFirst().result().getRead().getAnswer().getHistory();
    assertThat(page.getRecordsCount()).isEqualTo(expectedCount);
    assertThat(page.getHasMore()).isEqualTo(hasMore);
  }

  @Test
  void countsTheEscapesOfControlCharactersInAHistoryPage() {
    var effects = new Effect[60];
    Arrays.fill(effects, new Effect.PostLedgerLine(HOME_BERTH, 1, 0, "\1".repeat(1000)));
    for (int count = 0; count < 3; count++) {
      cluster.commitEffects(effects);
    }

    HistoryAnswer page = home.readHistory(HOME_BERTH, 1, 100);

    assertThat(page.getRecordsCount()).isEqualTo(2);
    assertThat(page.getHasMore()).isTrue();
  }

  @Test
  void answersOrderedReadAtEndOfItsBlock() {
    Query query =
        Query.newBuilder()
            .setHistory(HistoryQuery.newBuilder().setResource(HOME_BERTH).setLimit(5))
            .build();
    Request read = Request.newBuilder().setRead(OrderedRead.newBuilder().setQuery(query)).build();
    Request commit =
        TestCluster.createCommit(cluster.createAttempt(postLine(HOME_BERTH, 1)), null, List.of());
    List<Reply> replies = home.executeBlock(List.of(home.createBatch(COORDINATOR, commit, read)));
    assertThat(replies.get(1).result().getRead().getAnswer().getHistory().getRecordsList())
        .extracting(HistoryRecord::getBranchId)
        .containsExactly(replies.get(0).getOutcome().getBranchId());
    assertThat(home.submitRequest(Principal.ofCoordinator(2), read).getErrorCode())
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void pagesLargeCalendarAsItGrowsAndShrinks() {
    SplittableRandom random = new SplittableRandom(1);
    TreeSet<Long> starts = new TreeSet<>();
    for (int round = 0; round < 120; round++) {
      List<Effect> effects = new ArrayList<>();
      for (int count = 0; count < 40; count++) {
        long start = random.nextLong(-1000, 1000) * 10;
        Long held = starts.ceiling(round % 2 == 0 ? start : 0);
        if (round >= 60 && count > 2 && held != null) {
          starts.remove(held);
          effects.add(releaseLease(HOME_BERTH, held));
        } else if (starts.add(start)) {
          effects.add(acquireLease(HOME_BERTH, start, start + 10));
        }
      }
      assertThat(cluster.commitEffects(effects.toArray(Effect[]::new)).getKind())
          .isEqualTo(OutcomeKind.COMMITTED);
      long from = random.nextLong(-1000, 1000) * 10;
      ResourceAnswer answer = home.readResource(HOME_BERTH, from + 9, Long.MAX_VALUE, 200);
      assertThat(answer.getLeasesList())
          .extracting(LeaseRecord::getStart)
          .isEqualTo(starts.tailSet(from).stream().limit(200).toList());
      assertThat(answer.getHasMoreLeases()).isEqualTo(starts.tailSet(from).size() > 200);
    }
    starts.forEach(start -> cluster.commitEffects(releaseLease(HOME_BERTH, start)));
    cluster.timeMs += 1000;
    home.executeBlock(List.of());
    assertThat(home.store.countRows(KeySpace.LEASE_PAGE)).isEqualTo(1);
  }

  private @Nullable EffectFailure speculatePart(byte[] part) throws RefusalException {
    return participant.engine.speculateParts(COORDINATOR, List.of(part))[0];
  }

  private @Nullable EffectFailure speculateEffects(Effect... effects) throws RefusalException {
    return speculatePart(PartCodec.encodePart(List.of(effects)));
  }

  private static Query createQuery(String resource) {
    return Query.newBuilder().setResource(ResourceQuery.newBuilder().setResource(resource)).build();
  }

  @Test
  void refusesAppliedEffectsOnATerminalWithoutAGrant() {
    DecisionKey decision = cluster.createDecision().toBuilder().setHome("T02/z0").build();
    cluster.commitAttempt(
        cluster.createAttempt(
            decision, List.of(List.of(TestCluster.postLine("T01/z0/account", 1)))));
    Query query = Query.newBuilder().setAppliedEffects(decision).build();
    Engine engine = cluster.getGroup(0).engine;
    assertThat(
            engine
                .answerQuery(Principal.ofCoordinator(1), query)
                .getAppliedEffects()
                .getAppliedCount())
        .isEqualTo(1);
    assertThat(engine.answerQuery(Principal.ofCoordinator(2), query).getRefusal().getCode())
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
  }
}
