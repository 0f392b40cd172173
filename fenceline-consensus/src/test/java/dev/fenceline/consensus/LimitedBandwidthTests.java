package dev.fenceline.consensus;

import static dev.fenceline.consensus.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.config.Setting;
import java.util.Arrays;
import java.util.Map;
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
    TestReplica lagging = group.getReplica(4);
    // Its replay must hold no block, since the attachments change.
    while (lagging.disk.checkpoint.getSequence() < group.checker.getCommittedSequence()) {
      group.commitRequest(SECOND);
      group.waitUntilAllActive();
    }
    lagging.kill();
    group.attachmentPadding = ByteString.copyFrom(new byte[MEGABYTE / 4]);
    for (int count = 0; count < 160; count++) {
      group.commitRequest(SECOND);
    }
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
}
