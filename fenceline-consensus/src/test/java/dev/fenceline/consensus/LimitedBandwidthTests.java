package dev.fenceline.consensus;

import static dev.fenceline.consensus.EventQueue.MILLISECOND;
import static dev.fenceline.consensus.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.config.Setting;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A transfer that outlasts its timeout is not repeated until the copies fill the link. */
final class LimitedBandwidthTests {
  private static final int MEGABYTE = 1_000_000;

  private final TestGroup group =
      TestGroup.createWarm(Map.of(Setting.RETAINED_LOG_BYTES, 64L * MEGABYTE));

  @ParameterizedTest
  @CsvSource({"0, 1250000", "2, 1250000", "2, 250000"})
  void fetchesMostPagesOnce(int killedCount, long bytesPerSecond) {
    TestReplica lagging = createLaggingReplica(160);
    group.replicas.subList(7 - killedCount, 7).forEach(TestReplica::kill);
    group.inboundBytesPerSecond[4] = bytesPerSecond;
    lagging.receivedByteCount = 0;
    lagging.start();

    group.waitUntil("it is active", lagging::isActive, SECOND * 65 * MEGABYTE / bytesPerSecond);

    assertThat(lagging.application.snapshotCount).isZero();
    assertThat(lagging.receivedByteCount).isBetween(40L * MEGABYTE, 65L * MEGABYTE);
  }

  @Test
  void commitsABlockWhoseAttachmentsOutlastTheTimeouts() {
    Arrays.fill(group.inboundBytesPerSecond, 375_000);
    group.attachmentPadding = ByteString.copyFrom(new byte[MEGABYTE]);
    group.replicas.forEach(replica -> replica.receivedByteCount = 0);
    // Each leader has the request, and its followers lack the attachment.
    group.waitUntil(
        "the request commits",
        () -> {
          TestReplica leader = group.getReplica(group.getLeaderIndex());
          if (!leader.application.hasRequest(-1)) {
            leader.application.addRequest(-1);
          }
          return group.checker.isCommitted(-1);
        },
        30 * SECOND);

    assertThat(group.getReplica(6).receivedByteCount).isLessThan(8 * MEGABYTE);
  }

  @Test
  void replacesSourcesThatDropRequestsLongAfterASlowCatchUp() {
    TestReplica lagging = createLaggingReplica(32);
    group.inboundBytesPerSecond[4] = 250_000;
    lagging.start();
    group.waitUntil("it is active", lagging::isActive, 300 * SECOND);
    group.inboundBytesPerSecond[4] = 0;
    group.runFor(40 * SECOND);
    AtomicInteger requestCount = new AtomicInteger();
    group.filter =
        (_, _, message) ->
            message.getRequestedPageSequence() > 0 && requestCount.incrementAndGet() <= 2
                ? null
                : message;

    missAndFetchBlock(3 * SECOND);

    assertThat(requestCount).hasValueGreaterThan(2);
  }

  @Test
  void replacesASourceThatDropsARequestDuringASlowCatchUp() {
    TestReplica lagging = createLaggingReplica(64);
    group.inboundBytesPerSecond[4] = 250_000;
    Set<Long> requestedSequences = new HashSet<>();
    group.filter =
        (senderIndex, _, message) ->
            senderIndex == 4
                    && message.getRequestedPageSequence() > 0
                    && requestedSequences.add(message.getRequestedPageSequence())
                    && requestedSequences.size() == 4
                ? null
                : message;
    lagging.start();
    group.waitUntil("a request is dropped", () -> requestedSequences.size() == 4, 300 * SECOND);
    group.inboundBytesPerSecond[4] = 0;

    group.waitUntil("it is active", lagging::isActive, 35 * SECOND);
  }

  @Test
  void replacesASlowSourceAfterTheOwnLinkRecovers() {
    TestReplica lagging = createLaggingReplica(160);
    group.inboundBytesPerSecond[4] = 500_000;
    List<Integer> sourceIndexes = new ArrayList<>();
    List<Long> requestedSequences = new ArrayList<>();
    group.filter =
        (senderIndex, recipientIndex, message) -> {
          if (senderIndex == 4 && message.getRequestedPageSequence() > 0) {
            sourceIndexes.add(recipientIndex);
            requestedSequences.add(message.getRequestedPageSequence());
          }
          return message;
        };
    lagging.start();
    group.waitUntil(
        "4 successive requests are for different pages",
        () -> requestedSequences.reversed().stream().limit(4).distinct().count() == 4,
        300 * SECOND);
    group.inboundBytesPerSecond[4] = 0;
    // Each page of this source takes 7 s, which is within the raised timeout.
    group.linkDelayNanos[sourceIndexes.getLast()][4] = 7 * SECOND;

    long catchUpNanos = waitUntilReplica4HasEveryBlock(300 * SECOND);

    assertThat(catchUpNanos).isLessThan(35 * SECOND);
  }

  @Test
  void doesNotWaitForASourceWhoseLastPageWasLate() {
    group.linkDelayNanos[1][4] = 500 * MILLISECOND;
    assertThat(measureFetchAfterRequestToReplica1Nanos()).isGreaterThan(150 * MILLISECOND);
    group.runFor(3 * SECOND);

    assertThat(measureFetchAfterRequestToReplica1Nanos()).isLessThan(150 * MILLISECOND);
  }

  /** The limit is a tenth of 1 Mbit/s. The test's signatures have half the real size. */
  @Test
  void leavesTheLinkOfARecoveringReplicaFreeWhileTheGroupHasNoQuorum() {
    TestReplica lagging = createLaggingReplica(8);
    group.replicas.subList(5, 7).forEach(TestReplica::kill);
    group.filter = (_, _, message) -> message.hasPage() ? null : message;
    lagging.start();
    group.submitRequest(1);
    group.runFor(30 * SECOND);
    long epoch = group.getHighestEpoch();
    lagging.receivedByteCount = 0;

    group.runFor(100 * SECOND);

    assertThat(lagging.isActive()).isFalse();
    assertThat(group.getHighestEpoch()).isGreaterThan(epoch);
    assertThat(lagging.receivedByteCount).isLessThan(100 * 12_500);
  }

  /** Makes replica 4 miss a block and ask replica 1 first, and returns its wait from then on. */
  private long measureFetchAfterRequestToReplica1Nanos() {
    AtomicInteger requestCount = new AtomicInteger();
    group.filter =
        (senderIndex, recipientIndex, message) -> {
          if (recipientIndex == 1 && message.getRequestedPageSequence() > 0) {
            requestCount.incrementAndGet();
          }
          return recipientIndex == 4 && senderIndex != 1 && requestCount.get() == 0
              ? null
              : message;
        };
    group.commitRequest(SECOND);
    group.waitUntil("replica 1 is asked", () -> requestCount.get() > 0, 3 * SECOND);
    return waitUntilReplica4HasEveryBlock(SECOND);
  }

  private long waitUntilReplica4HasEveryBlock(long timeoutNanos) {
    ToyApplication application = group.getReplica(4).application;
    return group.waitUntil(
        "replica 4 has every block",
        () -> application.committed.getSequence() == group.checker.getCommittedSequence(),
        timeoutNanos);
  }

  /** Drops one proposal to replica 4, and waits until it has fetched that block. */
  private void missAndFetchBlock(long timeoutNanos) {
    TestGroup.MessageFilter filter = group.filter;
    TestReplica lagging = group.getReplica(4);
    group.filter =
        (senderIndex, recipientIndex, message) ->
            recipientIndex == 4 && message.hasProposal()
                ? null
                : filter.filterMessage(senderIndex, recipientIndex, message);
    lagging.pause();
    group.commitRequest(SECOND);
    group.runFor(2 * SECOND);
    group.filter = filter;
    lagging.resume();
    waitUntilReplica4HasEveryBlock(timeoutNanos);
  }

  /** Returns replica 4, which is killed and has missed {@code blockCount} blocks of 250 kB. */
  private TestReplica createLaggingReplica(int blockCount) {
    TestReplica lagging = group.getReplica(4);
    // Its replay must hold no block, since the attachments change.
    while (lagging.disk.checkpoint.getSequence() < group.checker.getCommittedSequence()) {
      group.commitRequest(SECOND);
      group.waitUntilAllActive();
    }
    lagging.kill();
    group.attachmentPadding = ByteString.copyFrom(new byte[MEGABYTE / 4]);
    for (int count = 0; count < blockCount; count++) {
      group.commitRequest(SECOND);
    }
    return lagging;
  }
}
