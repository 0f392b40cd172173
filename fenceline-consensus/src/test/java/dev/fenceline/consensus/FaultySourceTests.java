package dev.fenceline.consensus;

import static dev.fenceline.consensus.EventQueue.MILLISECOND;
import static dev.fenceline.consensus.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.BlockData;
import dev.fenceline.protocol.wire.BlockPage;
import dev.fenceline.protocol.wire.ConsensusMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faulty sources serve one new, valid block in each page, just before the request times out. */
final class FaultySourceTests {
  private static final int MISSED_BLOCK_COUNT = 2_000;
  private static final long BLOCK_BYTES = 1_000;
  private static final Set<Integer> LIAR_INDEXES = Set.of(1, 2);

  private final TestGroup group =
      TestGroup.createWarm(Map.of(Setting.RETAINED_LOG_BYTES, 1L << 26));
  private final TestReplica lagging = group.getReplica(4);
  private final Map<Long, BlockData> blocksBySequence = new HashMap<>();
  private int liarPageCount;
  private long liarDelayNanos;
  private boolean repeatsServedBlocks;
  private boolean servesWholePages;
  private boolean hasHonestPages;
  private Set<Integer> discardingIndexes = Set.of();

  @BeforeEach
  void missBlocks() {
    group.attachmentPadding = ByteString.copyFrom(new byte[(int) BLOCK_BYTES]);
    group.links = (_, recipient) -> recipient != lagging;
    for (int count = 0; count < MISSED_BLOCK_COUNT; count++) {
      group.commitRequest(SECOND);
    }
    group.healNetwork();
  }

  @Test
  void replacesThemWithinTheNormalTimeout() {
    preferLiars(150 * MILLISECOND);

    waitUntilCaughtUp(3 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 8})
  void replacesThemWithinARaisedTimeout(int pageSeconds) {
    // On a slow link, the timeout grows to at least twice the time of a page.
    group.healNetwork();
    group.inboundBytesPerSecond[4] = BlockServer.MAX_PAGE_BLOCKS * BLOCK_BYTES / pageSeconds;
    long sequence = lagging.application.committed.getSequence() + 4 * BlockServer.MAX_PAGE_BLOCKS;
    group.waitUntil(
        "4 pages arrive",
        () -> lagging.application.committed.getSequence() >= sequence,
        300 * SECOND);
    group.inboundBytesPerSecond[4] = 0;
    long liarNanos = pageSeconds * SECOND * 19 / 10;
    preferLiars(liarNanos);

    waitUntilCaughtUp(5 * liarNanos);
  }

  @Test
  void doesNotCountBlocksThatTheyRepeat() {
    repeatsServedBlocks = true;
    preferLiars(10 * MILLISECOND);
    for (int index : new int[] {0, 3, 5, 6}) {
      group.linkDelayNanos[index][4] = 50 * MILLISECOND;
    }

    waitUntilCaughtUp(4 * SECOND);
  }

  @Test
  void requestsASnapshotIfOnlyTheyHaveTheBlocks() {
    preferLiars(150 * MILLISECOND);
    discardingIndexes = Set.of(0, 3, 5, 6);

    group.waitUntil("it has a snapshot", () -> lagging.application.snapshotCount > 0, 5 * SECOND);
  }

  @Test
  void requestsNoSnapshotForTheDiscardedBlocksOfAnEarlierCatchUp() {
    preferLiars(100 * MILLISECOND);
    servesWholePages = true;
    discardingIndexes = Set.of(5, 6);
    waitUntilCaughtUp(60 * SECOND);
    group.healNetwork();
    missBlocks();
    group.replicas.subList(5, 7).forEach(TestReplica::kill);
    discardingIndexes = Set.of(3);
    group.filter = this::filterPage;

    waitUntilCaughtUp(60 * SECOND);

    assertThat(lagging.application.snapshotCount).isZero();
  }

  /** Empties the honest pages until the liars have served 5 blocks, so that they are preferred. */
  private void preferLiars(long pageNanos) {
    liarDelayNanos = pageNanos;
    group.filter = this::filterPage;
    group.waitUntil("the liars serve", () -> liarPageCount >= 5, 200 * SECOND);
    assertThat(group.checker.getCommittedSequence() - lagging.application.committed.getSequence())
        .isGreaterThan(MISSED_BLOCK_COUNT / 2);
    hasHonestPages = true;
  }

  private void waitUntilCaughtUp(long timeoutNanos) {
    group.waitUntil(
        "replica 4 has every block",
        () -> lagging.application.committed.getSequence() == group.checker.getCommittedSequence(),
        timeoutNanos);
  }

  private ConsensusMessage filterPage(
      int senderIndex, int recipientIndex, ConsensusMessage message) {
    BlockPage page = message.getPage();
    if (recipientIndex != lagging.index || page.getBlocksCount() == 0) {
      return message;
    }
    for (int index = 0; index < page.getBlocksCount(); index++) {
      blocksBySequence.put(page.getFromSequence() + index, page.getBlocks(index));
    }
    if (LIAR_INDEXES.contains(senderIndex)) {
      ConsensusMessage.Builder delayed =
          message.toBuilder().setPage(servesWholePages ? page : keepFirstBlock(page));
      group.events.schedule(liarDelayNanos, () -> lagging.injectMessage(senderIndex, delayed));
      return null;
    }
    if (hasHonestPages && discardingIndexes.isEmpty()) {
      return message;
    }
    return message.toBuilder()
        .setPage(
            BlockPage.newBuilder()
                .setFromSequence(page.getFromSequence())
                .setIsDiscarded(discardingIndexes.contains(senderIndex)))
        .build();
  }

  /** Replaces the later blocks with their digests, so that the page still verifies. */
  private BlockPage keepFirstBlock(BlockPage page) {
    BlockPage.Builder shortened = page.toBuilder().clearBlocks().clearLinkDigests();
    if (repeatsServedBlocks) {
      long sequence = page.getFromSequence();
      while (shortened.getBlocksCount() < BlockServer.MAX_PAGE_BLOCKS - 1
          && blocksBySequence.containsKey(--sequence)) {
        shortened.addBlocks(0, blocksBySequence.get(sequence));
      }
    }
    liarPageCount++;
    page.getBlocksList().stream()
        .skip(1)
        .forEach(
            data ->
                shortened.addLinkDigests(ConsensusEncoding.computeBlockDigest(data.getBlock())));
    return shortened
        .addBlocks(page.getBlocks(0))
        .addAllLinkDigests(page.getLinkDigestsList())
        .build();
  }
}
