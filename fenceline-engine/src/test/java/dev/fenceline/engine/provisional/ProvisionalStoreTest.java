package dev.fenceline.engine.provisional;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.RequiredParts;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.effect.PartRecords;
import dev.fenceline.protocol.wire.HotResource;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ProvisionalStoreTest {
  private static final long SECOND = 1_000_000_000L;
  private static final long QUOTA_BYTES = 4 << 20;
  private static final String BERTH = "T01/quay-1/berth-1";

  private final ProvisionalStore store =
      new ProvisionalStore(
          new ClusterConfig(
              ByteString.EMPTY,
              "",
              1,
              Map.of(),
              Map.of(),
              Map.of(
                  Setting.PROVISIONAL_TTL_MS, 4000L, Setting.PROVISIONAL_QUOTA_BYTES, QUOTA_BYTES)),
          0,
          7);

  @Test
  void findsPartOnlyUnderItsEpochCoordinatorAndDigest() {
    storeBranch(0, 1);
    assertThat(findPart(0, 0, 1)).isEqualTo(createPart(1));
    assertThat(findPart(1, 0, 1)).isNull();
    assertThat(findPart(0, 1, 1)).isNull();
    assertThat(findPart(0, 0, 1, createBranchId(2))).isNull();
  }

  @Test
  void freesItsLiveAndFencedSegmentsAtItsEnd() {
    storeBranch(0, 1);
    store.enterEpoch(1);
    storeBranch(1, 1);

    store.freeMemory();

    assertThat(store.getByteCount()).isZero();
  }

  @Test
  void fencesAtOnceAndReclaimsLater() {
    for (int branch = 0; branch < 20_000; branch++) {
      storeBranch(0, branch);
    }
    for (int branch = 0; branch < 20_000; branch++) {
      assertThat(findPart(0, 0, branch)).isEqualTo(createPart(branch));
    }
    long byteCount = store.getByteCount();
    store.enterEpoch(1);
    assertThat(findPart(0, 0, 5)).isNull();
    assertThat(findPart(1, 0, 5)).isNull();
    assertThat(store.getEntryCount()).isZero();
    assertThat(store.getFencedEntryCount()).isEqualTo(20_000);
    assertThat(store.getByteCount()).isEqualTo(byteCount);
    store.reclaim(0);
    assertThat(store.getByteCount()).isZero();
    assertThat(storeBranch(0, 1)).isZero();
  }

  @Test
  void expiresEntriesAndTheirHolds() {
    storeBranch(0, 1);
    store.reclaim(4 * SECOND);
    assertThat(findPart(0, 0, 1)).isNotNull();
    assertThat(storeBranch(1, 2)).isEqualTo(1);
    store.reclaim(5 * SECOND);
    assertThat(findPart(0, 0, 1)).isNull();
    assertThat(storeBranch(1, 3)).isEqualTo(1);
    store.reclaim(1000 * SECOND);
    store.reclaim(1000 * SECOND);
    assertThat(store.getEntryCount()).isZero();
    assertThat(store.getByteCount()).isZero();
    assertThat(storeBranch(1, 4)).isZero();
  }

  @Test
  void countsNeitherWithdrawnBranchesNorItsOwnEarlierCopyAsRivals() {
    storeBranch(0, 1);
    assertThat(storeBranch(0, 1)).isZero();
    assertThat(storeBranch(1, 2)).isEqualTo(1);
    withdrawBranch(1, 1);
    assertThat(store.getEntryCount()).isEqualTo(2);
    withdrawBranch(0, 1);
    assertThat(findPart(0, 0, 1)).isNull();
    assertThat(storeBranch(1, 2)).isZero();
  }

  @Test
  void refusesOnlyTheCoordinatorThatExceedsItsQuota() throws RefusalException {
    assertThatThrownBy(
            () -> {
              for (int branch = 0; branch < 1_000_000; branch++) {
                store.checkQuota(0);
                storeBranch(0, branch);
              }
            })
        .isInstanceOf(RefusalException.class)
        .hasMessageContaining("provisional_quota_bytes");
    assertThat(store.getByteCount()).isBetween(QUOTA_BYTES, QUOTA_BYTES * 9 / 8);
    store.checkQuota(1);
    assertThat(store.listHotResources(5))
        .extracting(HotResource::getResource)
        .containsExactly(BERTH);
  }

  @Test
  void admitsEachCoordinatorToItsShareOfTheReserveWhileTheStoreIsFull() {
    int coordinatorCount = 4;
    Map<Principal, ClusterConfig.Member> members = new HashMap<>();
    for (int index = 0; index < coordinatorCount; index++) {
      members.put(
          Principal.ofCoordinator(index),
          new ClusterConfig.Member(ByteString.EMPTY, "localhost", 0, 0, Set.of(), List.of()));
    }
    long totalBytes = 16 << 20;
    long shareBytes = totalBytes / 8 / coordinatorCount;
    var settings = Map.of(Setting.PROVISIONAL_TOTAL_BYTES, totalBytes);
    var sharedStore =
        new ProvisionalStore(
            new ClusterConfig(ByteString.EMPTY, "", 1, members, Map.of(), settings), 0, 7);
    assertThat(fillUntilRefused(sharedStore, 0)).isBetween(totalBytes, totalBytes * 17 / 16);
    for (int coordinator = 1; coordinator < coordinatorCount; coordinator++) {
      assertThat(fillUntilRefused(sharedStore, coordinator)).isBetween(shareBytes, 2 * shareBytes);
    }
  }

  /** Returns the bytes by which {@code target} has grown. */
  private static long fillUntilRefused(ProvisionalStore target, int coordinator) {
    long initialByteCount = target.getByteCount();
    assertThatThrownBy(
            () -> {
              for (int branch = 0; branch < 1_000_000; branch++) {
                target.checkQuota(coordinator);
                target.storeLaunch(coordinator, createLaunch(branch));
              }
            })
        .isInstanceOf(RefusalException.class)
        .hasMessageContaining("provisional_total_bytes");
    return target.getByteCount() - initialByteCount;
  }

  @Test
  void abandonedBranchesRetainOnlyTheirOwnSpaceAndStillExpire() throws RefusalException {
    int branchCount = 100_000;
    int liveCount = 1000;
    for (int branch = 0; branch < branchCount + liveCount; branch++) {
      store.reclaim(branch * SECOND / 50_000);
      store.checkQuota(0);
      storeBranch(0, branch);
      if (branch >= liveCount && (branch - liveCount) % 100 != 0) {
        withdrawBranch(0, branch - liveCount);
      }
    }
    assertThat(store.getEntryCount()).isEqualTo(branchCount / 100 + liveCount);
    assertThat(store.getByteCount()).isLessThan(QUOTA_BYTES / 2);
    for (int branch = 0; branch < branchCount; branch++) {
      assertThat(findPart(0, 0, branch)).isEqualTo(branch % 100 == 0 ? createPart(branch) : null);
    }
    store.reclaim(5 * SECOND);
    assertThat(findPart(0, 0, 49_900)).isNull();
    assertThat(findPart(0, 0, 50_000)).isNotNull();
    assertThat(storeBranch(1, -1)).isEqualTo(branchCount / 200 + liveCount);
  }

  @Test
  void storesRepeatedBranchOfOneLaunchOnce() {
    store.storeLaunch(0, createLaunch(1, 2, 1));
    assertThat(store.getEntryCount()).isEqualTo(2);
    withdrawBranch(0, 1);
    assertThat(findPart(0, 0, 1)).isNull();
    assertThat(findPart(0, 0, 2)).isEqualTo(createPart(2));
  }

  @Test
  void listsAResourceAsHotFromItsEighthHold() {
    for (int branch = 0; branch < 8; branch++) {
      assertThat(store.listHotResources(5)).isEmpty();
      storeBranch(0, branch);
    }
    assertThat(store.listHotResources(5))
        .extracting(HotResource::getResource)
        .containsExactly(BERTH);
  }

  @Test
  void listsNoHotResourceWithAnInvalidName() {
    for (int branch = 0; branch < 20; branch++) {
      String records =
          new String(createLaunch(branch).getBytes(), StandardCharsets.ISO_8859_1)
              .replace("berth", "\rerth");
      store.storeLaunch(
          0, new PartRecords(ByteString.copyFrom(records, StandardCharsets.ISO_8859_1)));
    }
    assertThat(store.listHotResources(5)).isEmpty();
  }

  @Test
  void listsNoHotResourceWithAMisreportedHash() {
    int holdCount = 0;
    for (int branch = 0; branch < 20; branch++) {
      byte[] records = createLaunch(branch).getBytes().clone();
      records[PartRecords.HASHES_OFFSET] ^= 1;
      holdCount = store.storeLaunch(0, new PartRecords(ByteString.copyFrom(records)))[0];
    }
    assertThat(holdCount).isEqualTo(19);
    assertThat(store.listHotResources(5)).isEmpty();
  }

  @Test
  void matchesReferenceSetUnderRandomOperations() {
    Random random = new Random(1);
    Set<Integer> expected = new HashSet<>();
    for (int step = 0; step < 300_000; step++) {
      store.reclaim(step * SECOND / 100_000);
      int branch = random.nextInt(20_000);
      assertThat(findPart(0, 0, branch) != null).isEqualTo(expected.contains(branch));
      // The share of stores alternates, so that the index both grows and shrinks.
      if (random.nextInt(100) < (step / 75_000 % 2 == 0 ? 70 : 2)) {
        expected.add(branch);
        assertThat(storeBranch(0, branch)).isEqualTo(expected.size() - 1);
      } else {
        expected.remove(branch);
        withdrawBranch(0, branch);
      }
    }
    assertThat(store.getEntryCount()).isEqualTo(expected.size());
  }

  private int storeBranch(int coordinator, int branch) {
    return store.storeLaunch(coordinator, createLaunch(branch))[0];
  }

  private void withdrawBranch(int coordinator, int branch) {
    store.withdrawBranches(coordinator, createBranchId(branch));
  }

  private byte[] findPart(long epoch, int coordinator, int branch) {
    return findPart(
        epoch, coordinator, branch, Digests.computeDigest(Digests.Domain.PART, createPart(branch)));
  }

  private byte[] findPart(long epoch, int coordinator, int branch, ByteString digest) {
    var required = new RequiredParts(createBranchId(branch).concat(digest).toByteArray());
    return store.findParts(epoch, coordinator, required)[0];
  }

  private static PartRecords createLaunch(int... branches) {
    return new PartRecords(
        PartRecords.encodeRecords(Arrays.stream(branches).mapToObj(TestPart::new).toList()));
  }

  private record TestPart(int branch) implements PartRecords.Source {
    @Override
    public ByteString getBranchId() {
      return createBranchId(branch);
    }

    @Override
    public byte[] getPart() {
      return createPart(branch);
    }

    @Override
    public int getEffectCount() {
      return 1;
    }
  }

  private static ByteString createBranchId(int branch) {
    return Digests.computeDigest(
        Digests.Domain.BRANCH, ByteString.copyFromUtf8("branch-" + branch));
  }

  private static byte[] createPart(int branch) {
    return PartCodec.encodePart(
        List.of(new Effect.AcquireLease(BERTH, branch, branch + 1L, "call")));
  }
}
