package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.acquireLease;
import static dev.fenceline.engine.TestCluster.postLine;
import static dev.fenceline.engine.TestCluster.releaseLease;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.extractor.Extractors.byName;

import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.engine.TestGroup.Reply;
import dev.fenceline.engine.query.Barrier;
import dev.fenceline.engine.query.ResourceScan;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.LeaseRecord;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ScanAnswer;
import dev.fenceline.protocol.wire.ScanQuery;
import dev.fenceline.protocol.wire.ScanSelection;
import dev.fenceline.protocol.wire.ScannedResource;
import dev.fenceline.protocol.wire.SettlementProgress;
import dev.fenceline.protocol.wire.SignedBatch;
import dev.fenceline.protocol.wire.TimestampProof;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages of snapshots, on a replica with a large cache and on one with none. */
class ResourceScanTest {
  private static final String BERTH = "T01/z0/berth";
  private static final String ACCOUNT = "T01/z0/account";
  private static final String REMOTE_BERTH = "T01/z1/berth";
  private static final Principal READER = Principal.ofCoordinator(0);

  private TestCluster cluster = new TestCluster();

  @ParameterizedTest
  @ValueSource(longs = {0, 3, 600_000})
  void listsPrefixWithAnyCache(long flushIntervalMs) throws RefusalException {
    cluster = new TestCluster(Map.of(Setting.RESOURCE_FLUSH_INTERVAL_MS, flushIntervalMs), 1);
    Random random = new Random(1);
    Set<String> names =
        new TreeSet<>(Comparator.comparingInt(String::length).thenComparing(Function.identity()));
    for (int block = 0; block < 20; block++) {
      List<Effect> effects = new ArrayList<>();
      for (int index = 0; index < 60; index++) {
        String suffix = Integer.toString(random.nextInt(1 << random.nextInt(1, 14)), 3);
        String name = "T0" + random.nextInt(1, 3) + "/z0/" + suffix;
        names.add(name);
        effects.add(postLine(name, 1));
      }
      cluster.commitEffects(effects.toArray(Effect[]::new));
    }

    for (String prefix : List.of("T01/", "T02/z0/1", "T01/z0/20", "T01/z0/1012", "T01/z3")) {
      assertThat(readPages(0, createQuery(0, prefix).setResourceLimit(200)))
          .extracting(ScannedResource::getResource)
          .containsExactlyElementsOf(
              names.stream().filter(name -> name.startsWith(prefix)).toList());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void returnsTheStateOfEveryEarlierTimestamp(long seed) throws RefusalException {
    Random random = new Random(seed);
    Map<ScanQuery, List<ResourceAnswer>> expectedStates = new LinkedHashMap<>();
    for (int index = 0; index < 150; index++) {
      long start = 10L * random.nextInt(12);
      Effect acquisition = acquireLease(BERTH, start, start + random.nextInt(1, 11));
      Effect line = postLine(ACCOUNT, random.nextInt(100));
      if (getGroup(0).readResource(BERTH, start, start + 1, 1).getLeasesCount() == 0) {
        cluster.commitEffects(line, acquisition);
      } else if (random.nextBoolean()) {
        cluster.commitEffects(releaseLease(BERTH, start), line);
      } else {
        cluster.commitEffects(releaseLease(BERTH, start), acquisition, line, line);
      }
      expectedStates.put(
          createQuery(0, "T01/").setFrom(25).setTo(95).build(),
          List.of(getGroup(0).readResource(BERTH, 25, 95, 100), getGroup(0).readResource(ACCOUNT)));
    }
    cluster.commitEffects(postLine("T01/z0/later", 1));

    for (var expected : expectedStates.entrySet()) {
      assertThat(getGroup(0).readPage(expected.getKey()).getResourcesList())
          .extracting(ScannedResource::getState)
          .isEqualTo(expected.getValue());
    }
  }

  @Test
  void givesTheSamePageWhileBlocksExecuteBetweenItsSteps() throws RefusalException {
    cluster.commitEffects(acquireLease(BERTH, 0, 10), postLine(ACCOUNT, 5));
    ScanQuery query = createQuery(0, "T01/").build();
    ScanAnswer expected = getGroup(0).readPage(query);
    ResourceScan scan = new ResourceScan(query);
    getGroup(0).engine.createScanBarrier(READER, scan);

    ScanAnswer answer = null;
    for (int step = 0; answer == null; step++) {
      if (step % 2 == 0) {
        cluster.commitEffects(
            releaseLease(BERTH, 0), acquireLease(BERTH, 0, step + 1), postLine(ACCOUNT, 1));
      }
      answer = getGroup(0).engine.runScanStep(scan);
    }

    assertThat(answer).isEqualTo(expected);
  }

  @Test
  void continuesAResourceOnTheNextPageAndLeavesTheCacheUnchanged() throws RefusalException {
    cluster = new TestCluster(Map.of(Setting.RESOURCE_FLUSH_INTERVAL_MS, 0L), 1);
    for (int block = 0; block < 10; block++) {
      cluster.commitEffects(
          LongStream.range(block * 250L, (block + 1) * 250L)
              .mapToObj(start -> acquireLease(BERTH, start, start + 1))
              .toArray(Effect[]::new));
    }
    ScanQuery.Builder query = createQuery(0, "T01/");
    cluster.commitEffects(releaseLease(BERTH, 999), releaseLease(BERTH, 1000));
    Engine restarted = getGroup(0).createRestartedEngine();
    long cacheByteCount = restarted.getCacheByteCount();

    assertThat(TestGroup.readPage(restarted, query.build()).getNext().getLeaseTime())
        .isEqualTo(1000);
    assertThat(restarted.getCacheByteCount()).isEqualTo(cacheByteCount);
    assertThat(readPages(0, query))
        .hasSize(3)
        .flatExtracting(resource -> resource.getState().getLeasesList())
        .extracting(LeaseRecord::getStart)
        .isEqualTo(LongStream.range(0, 2500).boxed().toList());
  }

  @Test
  void readsNoBufferedRowThatAStoredCheckpointHasReplaced() throws RefusalException {
    cluster =
        new TestCluster(
            Map.of(Setting.ENGINE_CACHE_BYTES, 0L, Setting.RESOURCE_FLUSH_INTERVAL_MS, 0L), 1);
    for (long version = 1; version < 5; version++) {
      cluster.commitEffects(acquireLease(BERTH, version, version + 1));
      for (int count = 0; count < 4; count++) {
        getGroup(0).executeBlock(List.of());
      }

      ResourceAnswer state = readPages(0, createQuery(0, "T01/")).getFirst().getState();
      assertThat(state.getVersion()).isEqualTo(version);
      assertThat(state.getLeasesCount()).isEqualTo(version);
    }
  }

  @Test
  void waitsForReservedNewResource() throws RefusalException {
    Attempt attempt = cluster.createAttempt(acquireLease(REMOTE_BERTH, 0, 10));
    Reply verdict = cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt));
    ScanQuery.Builder named = createQuery(1, "");
    named.getSelectionBuilder().addResources(REMOTE_BERTH);
    List<Barrier> barriers =
        List.of(
            createBarrier(1, createQuery(1, "T01/z1/b").setTimestamp(0)),
            createBarrier(1, createQuery(1, "T01/")),
            createBarrier(1, named));

    assertThat(barriers).noneMatch(TestGroup::isCleared);
    assertThat(createBarrier(1, createQuery(1, "T01/z1/c"))).matches(TestGroup::isCleared);
    cluster.finalizeVerdict(1, verdict);
    assertThat(barriers).allMatch(TestGroup::isCleared);
    assertThat(readPages(1, createQuery(1, "T01/"))).hasSize(1);
  }

  @Test
  void hidesQueuedCommitsAndIgnoresLaterReservations() throws RefusalException {
    cluster.commitRemotely(acquireLease(REMOTE_BERTH, 0, 10));
    ScanQuery query = createQuery(1, "T01/").build();
    ScanAnswer expected = getGroup(1).readPage(query);
    cluster.reserveAttempt(1, cluster.createAttempt(acquireLease(REMOTE_BERTH, 50, 60)));
    cluster.commitRemotely(releaseLease(REMOTE_BERTH, 0), acquireLease(REMOTE_BERTH, 5, 20));
    assertThat(getGroup(1).readPage(query)).isEqualTo(expected);

    cluster.timeMs += 2000;
    getGroup(1).executeBlock(List.of());
    assertThat(getGroup(1).readPage(query)).isEqualTo(expected);
  }

  @Test
  void includesACommitUpToTheTimestampThatIsAppliedAfterThePosition() throws RefusalException {
    cluster.commitRemotely(acquireLease(REMOTE_BERTH, 0, 10));
    ScanQuery.Builder query = createQuery(1, "T01/");
    query.setTimestamp(
        cluster.commitRemotely(acquireLease(REMOTE_BERTH, 10, 20)).getCommitTimestamp());
    cluster.commitRemotely(acquireLease(REMOTE_BERTH, 20, 30));

    ResourceAnswer state = getGroup(1).readPage(query.build()).getResources(0).getState();
    assertThat(state.getVersion()).isEqualTo(2);
    assertThat(state.getLeasesList()).extracting(LeaseRecord::getStart).containsExactly(0L, 10L);
  }

  @ParameterizedTest
  @EnumSource(names = {"V3", "V4"})
  void acceptsAGroupsTimeAsATimestampProofFromVersion4(RulesVersion rules) {
    cluster.groups.forEach(group -> group.rules = rules);
    getGroup(0).clockSkewMs = 1000;
    Request.Builder read = Request.newBuilder();
    read.getReadBuilder().getQueryBuilder().getGroupTimeBuilder();
    Reply time = getGroup(0).submitRequest(Principal.OPERATOR, read.build());
    long timestamp = getGroup(0).engine.getSettlementProgress().getTimestamp();
    TimestampProof proof =
        TimestampProof.newBuilder().setTimestamp(timestamp).setVerdict(time.certificate()).build();
    SignedBatch batch =
        Batches.signBatch(new DigestKeyring(READER), 1, List.of(read.build()), 0, proof).batch();

    Reply reply =
        getGroup(1).executeBlock(List.of(ParsedBatch.parseBatch(cluster.config, 1, batch))).get(0);

    boolean isVersion4 = rules == RulesVersion.V4;
    assertThat(reply.result().hasRead()).isEqualTo(isVersion4);
    assertThat(getGroup(1).engine.getSettlementProgress().getTimestamp() == timestamp)
        .isEqualTo(isVersion4);
    assertThat(getGroup(1).submitRequest(Principal.ofCoordinator(3), read.build()).getErrorCode())
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void expiresSnapshotAcrossRestore() {
    cluster.commitEffects(postLine(ACCOUNT, 1));
    ScanQuery query = createQuery(0, "T01/").build();
    TestGroup restored = getGroup(0).createRestored(query.getSequence());
    restored.executeBlock(List.of());

    assertRefusal(ErrorCode.SNAPSHOT_EXPIRED, "restored", () -> restored.readPage(query));
  }

  @Test
  void expiresSnapshotAcrossPruning() {
    cluster = new TestCluster(Map.of(Setting.RETENTION_SECONDS, 10L), 1);
    cluster.commitEffects(postLine(ACCOUNT, 1));
    ScanQuery query = createQuery(0, "T01/").build();
    cluster.commitEffects(postLine(ACCOUNT, 1));
    for (int second = 0; second < 60; second++) {
      cluster.timeMs += 1000;
      getGroup(0).acknowledgeBlocks(0);
    }

    assertRefusal(ErrorCode.SNAPSHOT_EXPIRED, "pruned", () -> getGroup(0).readPage(query));
  }

  @Test
  void expiresOnlyAPageWithTooManyLaterCommits() throws RefusalException {
    cluster = new TestCluster(Map.of(Setting.SCAN_UNDO_BYTES, 8L << 10), 1);
    cluster.commitEffects(postLine(ACCOUNT, 1), acquireLease(BERTH, 0, 10));
    ScanQuery accounts = createQuery(0, ACCOUNT).build();
    ScanQuery berths = createQuery(0, BERTH).build();
    for (int index = 0; index < 9; index++) {
      cluster.commitEffects(postLine(ACCOUNT, 1));
    }

    assertRefusal(
        ErrorCode.SNAPSHOT_EXPIRED, "scan_undo_bytes=8192", () -> getGroup(0).readPage(accounts));
    assertThat(getGroup(0).readPage(berths).getResourcesCount()).isOne();
  }

  @Test
  void holdsNoReleasedLeaseOutsideThePagesWindow() throws RefusalException {
    cluster.commitEffects(
        LongStream.range(0, 200)
            .mapToObj(start -> acquireLease(BERTH, start, start + 1))
            .toArray(Effect[]::new));
    var scan = new ResourceScan(createQuery(0, BERTH).setFrom(0).setTo(10).build());
    cluster.commitEffects(
        LongStream.range(0, 200)
            .mapToObj(start -> releaseLease(BERTH, start))
            .toArray(Effect[]::new));
    getGroup(0).engine.createScanBarrier(READER, scan);

    while (getGroup(0).engine.runScanStep(scan) == null) {
      if (byName("undo.earlierLeases").apply(scan) instanceof Map<?, ?> leases) {
        assertThat(leases.size()).isLessThanOrEqualTo(10);
      }
    }
  }

  @Test
  void holdsOnePageOfTheReleasedLeasesInItsWindow() throws RefusalException {
    commitLeaseEffects(5_000, start -> acquireLease(BERTH, start, start + 1));
    ScanQuery query = createQuery(0, BERTH).build();
    ScanAnswer expected = getGroup(0).readPage(query);
    commitLeaseEffects(5_000, index -> releaseLease(BERTH, 4_999 - index));
    var scan = new ResourceScan(query);
    getGroup(0).engine.createScanBarrier(READER, scan);
    ScanAnswer answer;
    while ((answer = getGroup(0).engine.runScanStep(scan)) == null) {
      assertThat(scan.getByteCount()).isLessThan(512 << 10);
    }
    assertThat(answer).isEqualTo(expected);
  }

  @Test
  void skipsLaterLeasesInSeveralStepsWhileBlocksExecute() throws RefusalException {
    cluster.commitEffects(acquireLease(BERTH, 5_000, 5_001), acquireLease(BERTH, 5_001, 5_002));
    ScanQuery query = createQuery(0, BERTH).build();
    ScanAnswer expected = getGroup(0).readPage(query);
    commitLeaseEffects(5_000, start -> acquireLease(BERTH, start, start + 1));
    // A step skips 2,048 leases, and a window from 5,000 has none to skip.
    assertThat(countScanSteps(query))
        .isEqualTo(countScanSteps(query.toBuilder().setFrom(5_000).build()) + 2);
    var scan = new ResourceScan(query);
    getGroup(0).engine.createScanBarrier(READER, scan);
    ScanAnswer answer = null;
    for (int step = 0; answer == null; step++) {
      if (step % 2 == 0) {
        cluster.commitEffects(
            releaseLease(BERTH, 5_000),
            acquireLease(BERTH, 5_000, 5_001),
            releaseLease(BERTH, step));
      }
      answer = getGroup(0).engine.runScanStep(scan);
    }
    assertThat(answer).isEqualTo(expected);
  }

  @Test
  void expiresAPageWhoseLaterLeasesExceedItsShareOfTheHeap() throws RefusalException {
    cluster = new TestCluster(Map.of(Setting.SCAN_UNDO_BYTES, 256L << 10), 1);
    cluster.commitEffects(postLine(BERTH, 1));
    ScanQuery.Builder query = createQuery(0, BERTH);
    commitLeaseEffects(2_500, start -> acquireLease(BERTH, start, start + 1));
    assertRefusal(
        ErrorCode.SNAPSHOT_EXPIRED, "scan_undo_bytes", () -> getGroup(0).readPage(query.build()));
    assertThat(getGroup(0).readPage(query.setTo(100).build()).getResourcesCount()).isOne();
  }

  private int countScanSteps(ScanQuery query) throws RefusalException {
    var scan = new ResourceScan(query);
    getGroup(0).engine.createScanBarrier(READER, scan);
    int stepCount = 1;
    while (getGroup(0).engine.runScanStep(scan) == null) {
      stepCount++;
    }
    return stepCount;
  }

  private void commitLeaseEffects(int effectCount, LongFunction<Effect> createEffect) {
    LongStream.range(0, effectCount)
        .mapToObj(createEffect)
        .gather(Gatherers.windowFixed(250))
        .forEach(effects -> cluster.commitEffects(effects.toArray(Effect[]::new)));
  }

  @Test
  void refusesInvalidQueries() throws RefusalException {
    cluster.commitEffects(postLine(ACCOUNT, 1));
    ScanQuery.Builder foreignStart = createQuery(0, "T01/");
    foreignStart.getStartBuilder().setResource("T02/z0/account");
    ScanQuery.Builder otherGroup = createQuery(0, "");
    otherGroup.getSelectionBuilder().addResources(REMOTE_BERTH);
    for (ScanQuery.Builder query :
        List.of(
            createQuery(0, ""),
            createQuery(0, "T0"),
            createQuery(0, "T01/").setResourceLimit(Limits.MAX_SCAN_RESOURCES + 1),
            createQuery(0, "T01/").setResourceLimit(0),
            createQuery(0, "T01/").setFrom(5).setTo(5),
            foreignStart,
            otherGroup)) {
      assertRefusal(ErrorCode.INVALID_ARGUMENT, "", () -> createBarrier(0, query));
    }
    assertRefusal(
        ErrorCode.PERMISSION_DENIED, "T03", () -> createBarrier(0, createQuery(0, "T03/")));
    assertRefusal(
        ErrorCode.SNAPSHOT_EXPIRED,
        "has not reached",
        () -> createBarrier(0, createQuery(0, "T01/").setTimestamp(-1)));

    ResourceScan scan = new ResourceScan(createQuery(0, "T01/").build());
    getGroup(0).engine.createScanBarrier(READER, scan);
    assertRefusal(
        ErrorCode.UNAVAILABLE,
        "reloaded",
        () -> getGroup(0).createRestartedEngine().runScanStep(scan));
  }

  @Test
  void refusesScansUnderRulesVersion3() {
    getGroup(0).rules = RulesVersion.V3;
    cluster.commitEffects(postLine(ACCOUNT, 1));

    assertRefusal(
        ErrorCode.UPGRADE_PENDING,
        "protocol_version=4",
        () -> createBarrier(0, createQuery(0, "T01/")));
  }

  private TestGroup getGroup(int group) {
    return cluster.getGroup(group);
  }

  /** Returns the first page of a snapshot at the group's last block. */
  private ScanQuery.Builder createQuery(int group, String prefix) {
    SettlementProgress progress = getGroup(group).engine.getSettlementProgress();
    return ScanQuery.newBuilder()
        .setSelection(ScanSelection.newBuilder().setPrefix(prefix))
        .setTimestamp(progress.getTimestamp())
        .setSequence(progress.getSequence())
        .setEpoch(progress.getEpoch())
        .setFrom(Long.MIN_VALUE)
        .setTo(Long.MAX_VALUE)
        .setResourceLimit(Limits.MAX_SCAN_RESOURCES);
  }

  private Barrier createBarrier(int group, ScanQuery.Builder query) throws RefusalException {
    return getGroup(group).engine.createScanBarrier(READER, new ResourceScan(query.build()));
  }

  private List<ScannedResource> readPages(int group, ScanQuery.Builder query)
      throws RefusalException {
    List<ScannedResource> resources = new ArrayList<>();
    ScanAnswer page;
    do {
      page = getGroup(group).readPage(query.build());
      resources.addAll(page.getResourcesList());
      query.setStart(page.getNext());
    } while (page.hasNext());
    return resources;
  }

  private static void assertRefusal(ErrorCode code, String text, ThrowingCallable call) {
    assertThatExceptionOfType(RefusalException.class)
        .isThrownBy(call)
        .withMessageContaining(text)
        .matches(refusal -> refusal.getRefusal().getCode() == code, "has code=" + code);
  }
}
