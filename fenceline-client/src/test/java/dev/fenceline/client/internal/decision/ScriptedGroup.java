package dev.fenceline.client.internal.decision;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.doubles.RecordingConnection;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.crypto.MerkleTree;
import dev.fenceline.protocol.effect.PartRecords;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.EpochNotice;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Launch;
import dev.fenceline.protocol.wire.LaunchAnswer;
import dev.fenceline.protocol.wire.LaunchReply;
import dev.fenceline.protocol.wire.PartHint;
import dev.fenceline.protocol.wire.ReadReply;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.SubmitReply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Records what the client sends to one group, and delivers the replies that a test writes. */
final class ScriptedGroup {
  static final int[] QUORUM = {0, 1, 2, 3, 4};

  final class Replica extends RecordingConnection {
    final int index;
    boolean isConnected = true;

    Replica(int index) {
      super(Principal.ofReplica(group, index));
      this.index = index;
    }

    @Override
    public boolean isConnected() {
      return isConnected;
    }

    @Override
    public void close() {
      isConnected = false;
      cluster.client.onDisconnected(this);
    }
  }

  final List<Replica> replicas;
  boolean isUsed;
  long epoch;
  long sequence;
  long clockMs = 5000;

  private final ScriptedCluster cluster;
  private final int group;

  ScriptedGroup(ScriptedCluster cluster, int group) {
    this.cluster = cluster;
    this.group = group;
    this.replicas = IntStream.range(0, Quorums.GROUP_SIZE).mapToObj(Replica::new).toList();
  }

  Connection connect(int index) {
    isUsed = true;
    return replicas.get(index);
  }

  void deliver(int index, Frame.Builder frame) {
    cluster.scheduler.advance(0);
    cluster.client.onFrame(replicas.get(index), frame.build());
    cluster.scheduler.advance(0);
  }

  /** Removes and returns the frames of one kind that a replica has received. */
  List<Frame> takeFrames(int index, Frame.KindCase kind) {
    cluster.scheduler.advance(0);
    List<Frame> received = replicas.get(index).frames;
    List<Frame> taken = received.stream().filter(frame -> frame.getKindCase() == kind).toList();
    received.removeAll(taken);
    return taken;
  }

  void announceEpoch(long announcedEpoch, int... indexes) {
    for (int index : indexes) {
      deliver(
          index,
          Frame.newBuilder().setEpochNotice(EpochNotice.newBuilder().setEpoch(announcedEpoch)));
    }
  }

  /** Acknowledges every launch that the replicas have received, with all parts feasible. */
  void acknowledge(int... indexes) {
    answerLaunches(partIndex -> PartHint.getDefaultInstance(), indexes);
  }

  void answerLaunches(IntFunction<PartHint> hints, int... indexes) {
    answerLaunches(
        (launch, answer) ->
            IntStream.range(0, new PartRecords(launch.getPartRecords()).getRecordCount())
                .mapToObj(hints)
                .forEach(answer::addHints),
        indexes);
  }

  void answerLaunches(BiConsumer<Launch, LaunchAnswer.Builder> script, int... indexes) {
    for (int index : indexes) {
      LaunchReply.Builder reply = LaunchReply.newBuilder().setEpoch(epoch).setGroupClockMs(clockMs);
      for (Frame frame : takeFrames(index, Frame.KindCase.LAUNCH)) {
        for (Launch launch : frame.getLaunch().getLaunchesList()) {
          script.accept(launch, reply.addAnswersBuilder().setLaunchId(launch.getLaunchId()));
        }
      }
      deliver(index, Frame.newBuilder().setLaunchReply(reply));
    }
  }

  List<ParsedBatch> takeBatches(int index) {
    return takeFrames(index, Frame.KindCase.SUBMIT).stream()
        .map(
            frame ->
                ParsedBatch.parseBatch(ScriptedCluster.CONFIG, group, frame.getSubmit().getBatch()))
        .distinct()
        .toList();
  }

  /** Returns the only batch that the leader has received. */
  ParsedBatch takeBatch() {
    List<ParsedBatch> batches = takeBatches(Quorums.getLeaderIndex(epoch));
    assertThat(batches).hasSize(1);
    return batches.get(0);
  }

  /** Answers the leader's batch: attempts by {@code script}, and others with an acknowledgement. */
  ParsedBatch answerBatch(Function<ParsedAttempt, Result> script) {
    ParsedBatch batch = takeBatch();
    List<Result> results = new ArrayList<>();
    for (ParsedBatch.ParsedRequest request : batch.requests()) {
      results.add(
          request.attempt() == null
              ? ScriptedCluster.createAcknowledged(batch.digest(), results.size())
              : script.apply(request.attempt()));
    }
    reply(Quorums.getLeaderIndex(epoch), certify(batch, results.toArray(Result[]::new)));
    return batch;
  }

  void reply(int index, SubmitReply.Builder reply) {
    deliver(index, Frame.newBuilder().setSubmitReply(reply));
  }

  /** Puts {@code results} in this group's next block, signed by replicas 0 to 4. */
  SubmitReply.Builder certify(ParsedBatch batch, Result... results) {
    List<ByteString> leaves = Arrays.stream(results).map(Result::toByteString).toList();
    MerkleTree tree = new MerkleTree(leaves);
    // Sequences are never adjacent, so the fork detector has no parent hash to compare.
    sequence += 2;
    ByteString receipt =
        Receipt.newBuilder()
            .setClusterId(ScriptedCluster.CONFIG.clusterId())
            .setGroup(group)
            .setSequence(sequence)
            .setEpoch(epoch)
            .setResultsRoot(tree.getRoot())
            .setResultCount(leaves.size())
            .build()
            .toByteString();
    SubmitReply.Builder reply = SubmitReply.newBuilder().setBatchDigest(batch.digest());
    reply.getProofBuilder().addReceipts(receipt);
    for (int index : QUORUM) {
      Keyring keyring = new DigestKeyring(Principal.ofReplica(group, index));
      reply
          .getProofBuilder()
          .addSignaturesBuilder()
          .setReplicaIndex(index)
          .setSignature(keyring.sign(Keyring.Domain.COMMIT, receipt));
    }
    for (int index = 0; index < leaves.size(); index++) {
      reply
          .addResultsBuilder()
          .setResult(leaves.get(index))
          .setIndex(index)
          .setMerklePath(tree.getPath(index));
    }
    return reply;
  }

  /** Answers the reads that the replicas have received, as honest replicas do. */
  void answerReads(Answer.Builder answer, int... indexes) {
    ByteString bytes = answer.build().toByteString();
    Map<Integer, List<Frame>> requests = new TreeMap<>();
    Arrays.stream(indexes)
        .forEach(index -> requests.put(index, takeFrames(index, Frame.KindCase.READ)));
    for (int index : indexes) {
      for (Frame frame : requests.get(index)) {
        ReadReply.Builder reply =
            ReadReply.newBuilder()
                .setRequestId(frame.getRead().getRequestId())
                .setAnswerDigest(Digests.computeDigest(Digests.Domain.ANSWER, bytes))
                .setAnswer(frame.getRead().getDigestOnly() ? ByteString.EMPTY : bytes);
        deliver(index, Frame.newBuilder().setReadReply(reply));
      }
    }
  }
}
