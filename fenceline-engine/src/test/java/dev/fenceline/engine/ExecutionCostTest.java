package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.acquireLease;
import static dev.fenceline.engine.TestCluster.createCommit;
import static dev.fenceline.engine.TestCluster.createReserve;
import static dev.fenceline.engine.TestCluster.postLine;
import static dev.fenceline.engine.TestCluster.releaseLease;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.engine.block.BlockInput;
import dev.fenceline.engine.block.BlockOutput;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.resource.Escrow;
import dev.fenceline.engine.resource.Footprint;
import dev.fenceline.engine.resource.ResolvedEffect;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.engine.table.ResourceRedoLog;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.ResourceQuery;
import dev.fenceline.protocol.wire.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts the store reads and the memory of an engine with a small cache, under both rules. */
class ExecutionCostTest {
  private static final String BERTH = "T01/z1/" + "b".repeat(Limits.MAX_NAME_BYTES - 7);
  private static final String HOLDER = "h".repeat(Limits.MAX_NAME_BYTES);
  private static final int EFFECT_COUNT = 200;
  private static final long CACHE_BYTES = 256 << 10;

  private final TestCluster cluster =
      new TestCluster(
          Map.of(
              Setting.ENGINE_CACHE_BYTES,
              CACHE_BYTES,
              Setting.RESERVATION_QUOTA_BYTES,
              8L << 20,
              Setting.RESOURCE_FLUSH_INTERVAL_MS,
              10_000L),
          1);
  private final TestGroup group = cluster.getGroup(1);
  private final CertificateVerifier verifier =
      new CertificateVerifier(cluster.config, new DigestKeyring(Principal.ofReplica(1, 0)));
  private final StateReader reader =
      new StateReader() {
        @Override
        public byte[] get(byte[] key) {
          return group.store.get(key);
        }

        @Override
        public void scan(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
          scanCount++;
          peakCacheBytes =
              Math.max(peakCacheBytes, engine == null ? 0 : engine.getCacheByteCount());
          group.store.scan(fromKey, toKey, visitor);
        }
      };

  private Engine engine = new Engine(cluster.config, 1, verifier, reader, 0);
  private RulesVersion rules = RulesVersion.V1;
  private int scanCount;
  private long peakCacheBytes;

  @Test
  void checksAWindowOverReleasedLeasesWithoutVisitingEachAgain() {
    int holdCount = 100;
    int leaseCount = holdCount * EFFECT_COUNT;
    executeParts("T01/z1", holdCount, index -> createLease(index + 1));
    executeParts("T01/z0", holdCount, index -> new Effect.ReleaseLease(BERTH, index + 1, HOLDER));
    assertThat(engine.getReservationCount()).isEqualTo(holdCount);
    flushResources();
    scanCount = 0;
    List<ByteString> replies =
        executeParts(
            "T01/z1",
            10,
            index ->
                index % 2 == 0 ? acquireLease(BERTH, 0, 2L * leaseCount) : releaseLease(BERTH, 0));
    assertThat(replies)
        .allMatch(
            reply ->
                KeySpace.parseRow(Result.parser(), reply.toByteArray())
                        .getVerdict()
                        .getRelease()
                        .getReason()
                    == ReleaseReason.CONTENDED);
    assertThat(scanCount).isLessThan(2 * (int) group.store.countRows(KeySpace.LEASE_PAGE));
  }

  @Test
  void comparesAPartWithAFewOfThousandsOfHolds() {
    for (int block = 0; block < 8; block++) {
      executeParts("T01/z0", 250, index -> postLine("T01/z1/" + index % 100, -1, -1_000_000));
    }
    assertThat(engine.getReservationCount()).isEqualTo(2000);
    GroupState state = new GroupState(cluster.config, 1, verifier, reader, 0);
    ResolvedEffect effect =
        state
            .resources
            .resolveTrustedPart(PartCodec.encodePart(List.of(postLine("T01/z1/0", 1))))
            .effects
            .getFirst();
    List<Escrow> compared = new ArrayList<>();
    effect
        .resource
        .getOrCreateContention()
        .holds
        .hasRival(new Footprint(effect), null, rival -> !compared.add(rival));
    assertThat(compared).hasSizeBetween(1, 3);
  }

  @Test
  void keepsChangedPagesWithinTheCacheDuringABlockAndARestart() {
    int leaseCount = 250 * EFFECT_COUNT;
    executeParts("T01/z1", 250, index -> createLease(2L * index));
    flushResources();
    peakCacheBytes = 0;
    // The step is coprime to the count, so the gaps are distinct and spread over all 8 MB of pages.
    executeParts("T01/z1", 10, index -> createLease(2L * (index * 7919 % leaseCount) + 1));
    assertThat(peakCacheBytes).isBetween(CACHE_BYTES, 2 * CACHE_BYTES);

    Query query =
        Query.newBuilder()
            .setResource(
                ResourceQuery.newBuilder().setResource(BERTH).setTo(1000).setLeaseLimit(1000))
            .build();
    Answer expected = engine.answerQuery(Principal.OPERATOR, query);
    long gapCount =
        IntStream.range(0, 10 * EFFECT_COUNT)
            .filter(index -> index * 7919 % leaseCount < 500)
            .count();
    assertThat(expected.getResource().getLeasesCount()).isEqualTo(500 + gapCount);
    engine = new Engine(cluster.config, 1, verifier, reader, 0);
    assertThat(engine.getCacheByteCount()).isLessThan(2 * CACHE_BYTES);
    assertThat(engine.answerQuery(Principal.OPERATOR, query)).isEqualTo(expected);
    flushResources();
    assertThat(
            new Engine(cluster.config, 1, verifier, reader, 0)
                .answerQuery(Principal.OPERATOR, query))
        .isEqualTo(expected);
  }

  @Test
  void flushesOnceTheChangedPagesReachTheirLimitInBytes() {
    rules = RulesVersion.V2;
    flushResources();
    long leaseCount = 0;
    while (group.store.countRows(KeySpace.LEASE_PAGE) == 0) {
      assertThat(leaseCount * HOLDER.length()).isLessThan(ResourceRedoLog.MAX_CHANGED_BYTES);
      long firstStart = leaseCount;
      // With a short name, the parts stay far below their own limit.
      executeParts(
          "T01/z1",
          100,
          index ->
              new Effect.AcquireLease(
                  "T01/z1/b", firstStart + index, firstStart + index + 1, HOLDER));
      leaseCount += 100 * EFFECT_COUNT;
    }
    assertThat(leaseCount * HOLDER.length()).isGreaterThan(ResourceRedoLog.MAX_CHANGED_BYTES / 4);
  }

  private static Effect createLease(long start) {
    return new Effect.AcquireLease(BERTH, start, start + 1, HOLDER);
  }

  private void flushResources() {
    cluster.timeMs += 10_000;
    executeParts("T01/z1", 1, _ -> postLine("T01/z1/other", 1));
  }

  /** Commits the parts in one block, or reserves them if {@code home} is in another group. */
  private List<ByteString> executeParts(
      String home, int partCount, IntFunction<Effect> createEffect) {
    Request[] requests = new Request[partCount];
    for (int index = 0; index < partCount; index++) {
      List<Effect> effects =
          IntStream.range(index * EFFECT_COUNT, (index + 1) * EFFECT_COUNT)
              .mapToObj(createEffect)
              .toList();
      Attempt attempt =
          cluster.createAttempt(
              cluster.createDecision().toBuilder().setHome(home).build(), List.of(effects));
      requests[index] =
          cluster.getHome(attempt).equals(group)
              ? createCommit(attempt, null, List.of())
              : createReserve(attempt, null);
    }
    ParsedBatch batch = group.createBatch(Principal.ofCoordinator(0), requests);
    List<byte[]> parts =
        group.listPartDigests(batch).stream().map(cluster.partsByDigest::get).toList();
    long sequence = engine.getLastReceipt().getSequence() + 1;
    BlockOutput output =
        engine.executeBlock(
            new BlockInput(
                sequence,
                group.epoch,
                ++cluster.timeMs,
                ByteString.EMPTY,
                List.of(batch),
                parts,
                null,
                rules,
                0));
    output.checkpoint().writeTo(group.store);
    engine.onCheckpointStored(sequence);
    return output.results().getResultsList();
  }
}
