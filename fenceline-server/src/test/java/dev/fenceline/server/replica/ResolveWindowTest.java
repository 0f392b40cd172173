package dev.fenceline.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Set;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ResolveWindowTest {
  private static final ByteString ANSWER_DIGEST = ByteString.copyFromUtf8("answers");

  private final Set<ByteString> pendingDigests = new HashSet<>();
  private final ResolveWindow window = new ResolveWindow(pendingDigests::contains);
  private long round;

  @Test
  void allowsFullBatchesWhileEachIsAnsweredInItsRound() {
    for (int count = 0; count < 20; count++) {
      assertThat(sendBatch(3)).isTrue();
      window.recordReply(getDigest(round), ANSWER_DIGEST);
    }
  }

  @Test
  void samplesUntilAReplyIsPrompt() {
    sendBatch(1);
    assertThat(sendBatch(1)).isFalse();
    window.recordReply(getDigest(round - 1), null);
    assertThat(sendBatch(1)).isFalse();
    window.recordReply(getDigest(round), null);
    assertThat(sendBatch(1)).isTrue();
  }

  @Test
  void samplesWhileItsOwnGroupHasNotOrderedTheAnswers() {
    sendBatch(1);
    pendingDigests.add(ANSWER_DIGEST);
    window.recordReply(getDigest(round), ANSWER_DIGEST);
    assertThat(sendBatch(1)).isFalse();
  }

  @Test
  void keepsItsLimitAfterARefusal() {
    sendBatch(1);
    window.recordRefusal(getDigest(round));
    assertThat(sendBatch(1)).isTrue();
    assertThat(sendBatch(1)).isFalse();
    window.recordRefusal(getDigest(round));
    assertThat(sendBatch(1)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, 8", "2, 72"})
  void sendsAFullBatchEventuallyWithoutAnyReply(int leaderDistance, int expectedSampleCount) {
    sendBatch(leaderDistance);
    for (int count = 0; count < expectedSampleCount; count++) {
      assertThat(sendBatch(leaderDistance)).isFalse();
    }
    assertThat(sendBatch(leaderDistance)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0, 1 2 3 4 5 6 7 8 9 11 15 23 32", "1, 1 3 7 15 31"})
  void doublesTheIntervalWhileBatchesAreRefused(int leaderDistance, String expectedRounds) {
    StringJoiner sentRounds = new StringJoiner(" ");
    for (round = 1; round <= 40; round++) {
      window.startRound(round);
      if (window.isBatchDue(round, leaderDistance)) {
        window.recordBatch(getDigest(round), round);
        window.recordRefusal(getDigest(round));
        sentRounds.add(Long.toString(round));
      }
    }
    assertThat(sentRounds).hasToString(expectedRounds);
  }

  @Test
  void endsTheBackoffAfterAPromptReply() {
    for (int count = 0; count < 5; count++) {
      sendBatch(1);
    }
    assertThat(window.isBatchDue(round + 1, 1)).isFalse();
    window.recordReply(getDigest(round), null);
    window.startRound(++round);
    assertThat(window.isBatchDue(round, 1)).isTrue();
  }

  /** Starts the next round, and returns whether its batch may be full. */
  private boolean sendBatch(int leaderDistance) {
    window.startRound(++round);
    int limit = window.takeRequestLimit(round, leaderDistance);
    window.recordBatch(getDigest(round), round);
    return limit > ResolveWindow.SAMPLE_REQUEST_COUNT;
  }

  private static ByteString getDigest(long batchRound) {
    return ByteString.copyFromUtf8("batch-" + batchRound);
  }
}
