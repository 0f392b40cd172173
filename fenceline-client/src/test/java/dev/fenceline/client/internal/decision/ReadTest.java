package dev.fenceline.client.internal.decision;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.OrderedRead;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.ReadResult;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.Result;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ReadTest extends ScriptedTestBase {
  private static final int[] ALL = {0, 1, 2, 3, 4, 5, 6};
  private static final String BERTH = "T01/g0/berth";

  @Test
  void needsFiveMatchingAnswers() {
    var read = client.readResource(BERTH);
    int[] fullSenders =
        Arrays.stream(ALL)
            .boxed()
            .sorted(Comparator.comparing(index -> isDigestOnly(index)))
            .mapToInt(index -> index)
            .toArray();
    home.answerReads(createBalance(666), fullSenders[0], fullSenders[6]);
    home.answerReads(createBalance(7), Arrays.copyOfRange(fullSenders, 1, 5));
    assertThat(read).isNotDone();
    home.answerReads(createBalance(7), fullSenders[5]);
    assertThat(getResult(read).balance()).isEqualTo(7);
    assertThat(getResult(read).isOrdered()).isFalse();
  }

  @Test
  void ordersTheReadOnlyAfterFiveAnswersAndChecksItsNonce() {
    var read = client.readResource(BERTH);
    home.answerReads(createBalance(1), 0, 1);
    home.answerReads(createBalance(2), 2, 3);
    cluster.scheduler.advance(100);
    assertThat(home.takeBatches(0)).isEmpty();
    home.answerReads(createBalance(3), 4);
    ParsedBatch batch = home.takeBatch();
    OrderedRead request = batch.requests().get(0).request().getRead();
    home.reply(
        0, home.certify(batch, createReadResult(request.toBuilder().clearNonce().build(), 1)));
    assertThat(read).isNotDone();
    home.reply(1, home.certify(batch, createReadResult(request, 3)));
    assertThat(getResult(read).balance()).isEqualTo(3);
    assertThat(getResult(read).isOrdered()).isTrue();
  }

  @Test
  void ordersTheReadAgainIfItsBlockHasNoCapacity() {
    var read = client.readResource(BERTH);
    home.answerReads(createBalance(1), 0, 1, 2);
    home.answerReads(createBalance(2), 3, 4, 5, 6);
    ParsedBatch first = home.takeBatch();
    Result.Builder refusal = Result.newBuilder();
    refusal
        .getRefusedBuilder()
        .setBatchDigest(first.digest())
        .getRefusalBuilder()
        .setCode(ErrorCode.RESOURCE_EXHAUSTED);
    home.reply(0, home.certify(first, refusal.build()));
    assertThat(read).isNotDone();

    cluster.scheduler.advance(60);

    ParsedBatch second = home.takeBatch();
    home.reply(
        0, home.certify(second, createReadResult(second.requests().get(0).request().getRead(), 3)));
    assertThat(getResult(read).balance()).isEqualTo(3);
  }

  @Test
  void retainsABoundedSizeOfUnmatchedAnswers() {
    var reads = Stream.generate(() -> client.readResource(BERTH)).limit(40).toList();
    cluster.scheduler.advance(0);
    List<WeakReference<ByteString>> answers =
        home.takeFrames(6, Frame.KindCase.READ).stream().map(this::sendLargeAnswer).toList();

    System.gc();

    assertThat(answers).hasSize(40).filteredOn(answer -> answer.get() != null).hasSize(16);
    home.answerReads(createBalance(7), 0, 1, 2, 3, 4, 5);
    assertThat(reads).allMatch(read -> getResult(read).balance() == 7);
  }

  private WeakReference<ByteString> sendLargeAnswer(Frame request) {
    ByteString answer = ByteString.copyFrom(new byte[4 << 20]);
    Frame.Builder reply = Frame.newBuilder();
    reply.getReadReplyBuilder().setRequestId(request.getRead().getRequestId()).setAnswer(answer);
    home.deliver(6, reply);
    return new WeakReference<>(answer);
  }

  @Test
  void failsWithoutAQuorum() {
    var read = client.readResource(BERTH);
    home.answerReads(createBalance(1), 0, 1, 2, 3);
    cluster.scheduler.advance(10_100);
    assertThat(getFailureCode(read)).isEqualTo(FencelineException.Code.UNAVAILABLE);
  }

  @Test
  void repeatsNoReadToAReplicaThatIsAnsweringEarlierOnes() {
    List<Frame> requests = startReads(200);

    for (Frame request : requests) {
      sendDigest(request);
      cluster.scheduler.advance(40);
    }

    assertThat(takeReads().size()).isZero();
  }

  @Test
  void repeatsAReadThatAReplicaHasSkipped() {
    List<Frame> requests = startReads(3);
    sendDigest(requests.get(1));

    cluster.scheduler.advance(340);
    assertThat(takeReads()).contains(requests.get(0));

    cluster.scheduler.advance(2000);
    assertThat(takeReads()).contains(requests.get(2));
  }

  @Test
  void limitsTheRetransmissionsToASilentReplicaUntilItReplies() {
    List<Frame> requests = startReads(200);

    cluster.scheduler.advance(5000);
    assertThat(takeReads().size()).isBetween(1, 3 * 32);

    sendDigest(requests.get(0));
    cluster.scheduler.advance(3000);
    assertThat(takeReads()).containsAll(requests.subList(1, 200));
  }

  @Test
  void defersReadsWhileAReplicaIsAnsweringExpiredOnes() {
    List<Frame> expired = startReads(3);
    cluster.scheduler.advance(10_100);
    takeReads();
    sendDigest(expired.get(0));

    List<Frame> admitted = startReads(10);
    assertThat(admitted).hasSize(1);

    sendDigest(admitted.get(0));
    sendDigest(expired.get(1));
    cluster.scheduler.advance(340);
    assertThat(takeReads()).hasSize(9);
  }

  @Test
  void sendsAReadAtOnceAfterAnotherHasExpiredAtTheReadBarrier() {
    List<Frame> requests = startReads(2);
    cluster.scheduler.advance(9900);
    sendDigest(requests.get(0));
    cluster.scheduler.advance(200);
    takeReads();

    assertThat(startReads(1)).hasSize(1);
  }

  @Test
  void defersNoReadAfterTheShortTimeoutOfAnExplanation() {
    List<Frame> earlier = startReads(1);
    for (int index : ALL) {
      home.takeFrames(index, Frame.KindCase.READ);
    }
    var explanation = client.explainDecision(ScriptedCluster.ID);
    Answer.Builder answer = Answer.newBuilder();
    answer
        .getOutcomeBuilder()
        .getOutcomeBuilder()
        .setKind(OutcomeKind.COMMITTED)
        .getBranchBuilder()
        .addPartsBuilder();
    home.answerReads(answer, 0, 1, 2, 3, 4, 5);
    home.answerBatch(lookup -> ScriptedCluster.createCommitted(lookup, 0));
    cluster.scheduler.advance(2000);
    assertThat(explanation).isCompleted();

    sendDigest(earlier.get(0));
    takeReads();

    assertThat(startReads(10).size()).isEqualTo(10);
  }

  @Test
  void retransmitsEveryReadToASilentReplica() {
    startCluster(getOptions().withTimeout(Duration.ofMinutes(3)));
    List<Frame> requests = startReads(64);

    cluster.scheduler.advance(120_000);

    assertThat(takeReads().stream().distinct().count()).isEqualTo(requests.size());
  }

  /** Returns the requests that replica 6 has received. */
  private List<Frame> startReads(int count) {
    var reads = Stream.generate(() -> client.readResource(BERTH)).limit(count).toList();
    List<Frame> requests = takeReads();
    assertThat(reads).noneMatch(read -> read.isDone());
    return requests;
  }

  private List<Frame> takeReads() {
    return home.takeFrames(6, Frame.KindCase.READ);
  }

  private void sendDigest(Frame request) {
    Frame.Builder reply = Frame.newBuilder();
    reply
        .getReadReplyBuilder()
        .setRequestId(request.getRead().getRequestId())
        .setAnswerDigest(ByteString.copyFrom(new byte[32]));
    home.deliver(6, reply);
  }

  @Test
  void findsFreeWindowsAcrossPages() {
    var windows = client.findFreeWindows(BERTH, new TimeWindow(0, 100), Duration.ofSeconds(10));
    home.answerReads(createLeases(true, -5, 10, 15, 30), ALL);

    home.answerReads(createLeases(false, 50, 60), ALL);
    assertThat(getResult(windows)).containsExactly(new TimeWindow(30, 50), new TimeWindow(60, 100));
  }

  @Test
  void omitsAFreeWindowThatIsAFractionOfASecondTooShort() {
    var page = client.findFreeWindows("T01/g0/a", new TimeWindow(0, 1), Duration.ofMillis(1500), 1);
    Answer.Builder answer = Answer.newBuilder();
    answer.getResourceBuilder().setVersion(1);
    home.answerReads(answer, 0, 1, 2, 3, 4, 5, 6);

    assertThat(getResult(page).windows()).isEmpty();
  }

  private boolean isDigestOnly(int index) {
    cluster.scheduler.advance(0);
    return home.replicas.get(index).frames.get(0).getRead().getDigestOnly();
  }

  private static Answer.Builder createBalance(long balance) {
    return Answer.newBuilder().setResource(ResourceAnswer.newBuilder().setBalance(balance));
  }

  private static Answer.Builder createLeases(boolean hasMore, long... bounds) {
    ResourceAnswer.Builder answer = ResourceAnswer.newBuilder().setHasMoreLeases(hasMore);
    for (int index = 0; index < bounds.length; index += 2) {
      answer
          .addLeasesBuilder()
          .setStart(bounds[index])
          .setEnd(bounds[index + 1])
          .setHolder("holder");
    }
    return Answer.newBuilder().setResource(answer);
  }

  private static Result createReadResult(OrderedRead request, long balance) {
    return Result.newBuilder()
        .setRead(
            ReadResult.newBuilder()
                .setRequestDigest(
                    Digests.computeDigest(Digests.Domain.ORDERED_READ, request.toByteString()))
                .setAnswer(createBalance(balance)))
        .build();
  }
}
