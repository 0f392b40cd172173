package dev.fenceline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.engine.block.BlockInput;
import dev.fenceline.engine.block.BlockOutput;
import dev.fenceline.engine.block.OutboundResult;
import dev.fenceline.engine.query.Barrier;
import dev.fenceline.engine.query.LaunchBarrier;
import dev.fenceline.engine.query.ResourceScan;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.batch.RequiredParts;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.GroupConfigs;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.effect.PartRecords;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.CandidateVote;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.HistoryAnswer;
import dev.fenceline.protocol.wire.HistoryQuery;
import dev.fenceline.protocol.wire.IncludedResult;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.ReplicaSignature;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.ScanAnswer;
import dev.fenceline.protocol.wire.ScanQuery;
import dev.fenceline.protocol.wire.Vote;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * One group as three replicas that must agree on every result, answer and row. The first keeps
 * running with a large cache. The second has no cache, stores checkpoints late and is often
 * rebuilt. The third never has its latest checkpoints stored.
 */
final class TestGroup {
  /** A result with its certificate. */
  record Reply(Result result, Certificate certificate) {
    Vote getVote() {
      assertThat(result.hasVote()).as("%s", result).isTrue();
      return result.getVote();
    }

    List<CandidateStatus> listStatuses() {
      return getVote().getCandidatesList().stream().map(CandidateVote::getStatus).toList();
    }

    DecisionOutcome getOutcome() {
      assertThat(result.getVerdict().hasOutcome()).as("%s", result).isTrue();
      return result.getVerdict().getOutcome();
    }

    ReleaseReason getReleaseReason() {
      return (result.hasVote() ? result.getVote().getDeclined() : result.getVerdict().getRelease())
          .getReason();
    }

    ErrorCode getErrorCode() {
      return result.getRefused().getRefusal().getCode();
    }
  }

  private static final int UNSTORED_CHECKPOINT_COUNT = 16;

  final int group;
  final Engine engine;
  final MemoryStateReader store = new MemoryStateReader();
  final List<Applied> appliedResults = new ArrayList<>();
  final List<BlockResults> blockResults = new ArrayList<>();
  List<OutboundResult> outboundResults = List.of();
  long epoch = 1;
  long restartEpoch;

  /** Whether the first block has a configuration, which membership changes need. */
  boolean hasConfig;

  long clockSkewMs;
  RulesVersion rules = RulesVersion.CURRENT;

  /**
   * Whether each block starts with the replicas' reports of the time without the skew. A short
   * retention turns it on.
   */
  boolean reportsTime;

  private final TestCluster cluster;
  private final SplittableRandom random;
  private final MemoryStateReader shadowStore = new MemoryStateReader();
  private final ArrayDeque<Checkpoint> shadowCheckpoints = new ArrayDeque<>();
  private final List<BlockInput> redoLog = new ArrayList<>();
  private final List<BlockInput> blocks = new ArrayList<>();
  private final MemoryStateReader laggingStore = new MemoryStateReader();
  private final ArrayDeque<Checkpoint> laggingCheckpoints = new ArrayDeque<>();
  private final Engine laggingEngine;
  private Engine shadow;

  TestGroup(TestCluster cluster, int group, SplittableRandom random) {
    this.cluster = cluster;
    this.group = group;
    this.random = random;
    this.reportsTime =
        cluster.config.getSetting(Setting.RETENTION_SECONDS)
            < Setting.RETENTION_SECONDS.getDefaultValue();
    this.rules = cluster.config.getProtocolVersion().getRules();
    this.engine = createEngine(cluster.config, store);
    this.shadow = createEngine(cluster.uncachedConfig, shadowStore);
    this.laggingEngine = createEngine(cluster.config, laggingStore);
  }

  Reply submitRequest(Principal sender, Request request) {
    return executeBlock(List.of(createBatch(sender, request))).getFirst();
  }

  Reply acknowledgeBlocks(int consumer) {
    Request.Builder request = Request.newBuilder();
    request.getAcknowledgeBuilder().setSequence(engine.getLastReceipt().getSequence());
    return submitRequest(Principal.ofConsumer(consumer), request.build());
  }

  ParsedBatch createBatch(Principal sender, Request... requests) {
    return ParsedBatch.parseBatch(
        cluster.config,
        group,
        Batches.signBatch(new DigestKeyring(sender), group, List.of(requests)).batch());
  }

  List<ByteString> listPartDigests(ParsedBatch batch) {
    RequiredParts required = batch.listRequiredParts(epoch);
    return IntStream.range(0, required.getCount()).mapToObj(required::getDigest).toList();
  }

  /** Executes a block one millisecond after the last, and returns the reply to each request. */
  List<Reply> executeBlock(List<ParsedBatch> requestBatches) {
    List<ParsedBatch> batches = new ArrayList<>();
    for (int index = 0; reportsTime && index < Quorums.QUORUM; index++) {
      batches.add(createTimeReport(index, cluster.timeMs + 1));
    }
    int reportCount = batches.size();
    batches.addAll(requestBatches);
    List<byte[]> parts =
        batches.stream()
            .flatMap(batch -> listPartDigests(batch).stream())
            .map(cluster.partsByDigest::get)
            .toList();
    long sequence = engine.getLastReceipt().getSequence() + 1;
    BlockInput block =
        new BlockInput(
            sequence,
            epoch,
            ++cluster.timeMs + clockSkewMs,
            ByteString.EMPTY,
            batches,
            parts,
            sequence == 1 && hasConfig ? GroupConfigs.createConfig(cluster.config, group) : null,
            rules,
            restartEpoch);
    List<Reply> replies = executeInput(block);
    return replies.subList(reportCount, replies.size());
  }

  ParsedBatch createTimeReport(int replicaIndex, long reportedTimeMs) {
    Request.Builder request = Request.newBuilder();
    request.getAdvanceClockBuilder().setReportedTimeMs(reportedTimeMs);
    return createBatch(Principal.ofReplica(group, replicaIndex), request.build());
  }

  /** Returns an engine that starts from the last stored checkpoint. */
  Engine createRestartedEngine() {
    return createEngine(cluster.config, store);
  }

  /** Returns the group as restarted from a backup of its first {@code keptSequence} blocks. */
  TestGroup createRestored(long keptSequence) {
    TestGroup restored = new TestGroup(cluster, group, random.split());
    blocks.subList(0, (int) keptSequence).forEach(restored::executeInput);
    restored.rules = rules;
    restored.epoch = epoch + 1000;
    restored.restartEpoch = restored.epoch;
    return restored;
  }

  private List<Reply> executeInput(BlockInput block) {
    BlockOutput output = engine.executeBlock(block);
    blocks.add(block);
    blockResults.add(output.results());
    outboundResults = output.outboundResults();
    if (output.checkpoint() != null) {
      output.checkpoint().writeTo(store);
      engine.onCheckpointStored(block.sequence());
    }
    executeOnShadow(block, output);
    executeOnLaggingEngine(block, output);
    return createReplies(output);
  }

  Answer readAnswer(Query.Builder query) {
    Answer answer = engine.answerQuery(Principal.OPERATOR, query.build());
    assertThat(shadow.answerQuery(Principal.OPERATOR, query.build())).isEqualTo(answer);
    assertThat(laggingEngine.answerQuery(Principal.OPERATOR, query.build())).isEqualTo(answer);
    return answer;
  }

  ResourceAnswer readResource(String resource) {
    return readResource(resource, Long.MIN_VALUE, Long.MAX_VALUE, Limits.MAX_PAGE_SIZE);
  }

  ResourceAnswer readResource(String resource, long from, long to, int limit) {
    ResourceQuery.Builder query =
        ResourceQuery.newBuilder()
            .setResource(resource)
            .setFrom(from)
            .setTo(to)
            .setLeaseLimit(limit);
    return readAnswer(Query.newBuilder().setResource(query)).getResource();
  }

  /** Returns a page of a snapshot, whose barrier must be cleared. */
  ScanAnswer readPage(ScanQuery query) throws RefusalException {
    ScanAnswer answer = readPage(engine, query);
    assertThat(readPage(shadow, query)).isEqualTo(answer);
    return answer;
  }

  static ScanAnswer readPage(Engine source, ScanQuery query) throws RefusalException {
    ResourceScan scan = new ResourceScan(query);
    assertThat(isCleared(source.createScanBarrier(Principal.OPERATOR, scan))).isTrue();
    ScanAnswer answer = null;
    while (answer == null) {
      answer = source.runScanStep(scan);
    }
    return answer;
  }

  HistoryAnswer readHistory(String resource, long fromVersion, int limit) {
    HistoryQuery.Builder query =
        HistoryQuery.newBuilder().setResource(resource).setFromVersion(fromVersion).setLimit(limit);
    return readAnswer(Query.newBuilder().setHistory(query)).getHistory();
  }

  private void executeOnLaggingEngine(BlockInput block, BlockOutput expected) {
    BlockOutput output = laggingEngine.executeBlock(block);
    assertThat(output.results()).isEqualTo(expected.results());
    if (output.checkpoint() != null) {
      laggingCheckpoints.add(output.checkpoint());
    }
    if (laggingCheckpoints.size() > UNSTORED_CHECKPOINT_COUNT) {
      Checkpoint checkpoint = laggingCheckpoints.remove();
      checkpoint.writeTo(laggingStore);
      laggingEngine.onCheckpointStored(checkpoint.getSequence());
    }
  }

  private void executeOnShadow(BlockInput block, BlockOutput expected) {
    BlockOutput output = shadow.executeBlock(block);
    assertThat(output.results()).isEqualTo(expected.results());
    assertThat(output.checkpoint() == null).isEqualTo(expected.checkpoint() == null);
    redoLog.add(block);
    if (output.checkpoint() != null) {
      shadowCheckpoints.add(output.checkpoint());
      redoLog.clear();
    }
    if (random.nextInt(4) == 0) {
      shadowCheckpoints.forEach(checkpoint -> checkpoint.writeTo(shadowStore));
      shadowCheckpoints.clear();
      assertThat(shadowStore.listKeysAndValues().equals(store.listKeysAndValues()))
          .as("the replicas' rows are equal at sequence=%s", block.sequence())
          .isTrue();
      shadow = createEngine(cluster.uncachedConfig, shadowStore);
      redoLog.forEach(shadow::executeBlock);
    } else if (!shadowCheckpoints.isEmpty() && random.nextBoolean()) {
      Checkpoint checkpoint = shadowCheckpoints.remove();
      checkpoint.writeTo(shadowStore);
      shadow.onCheckpointStored(checkpoint.getSequence());
    }
  }

  private List<Reply> createReplies(BlockOutput output) {
    ByteString receipt = output.results().getReceipt();
    CommitProof.Builder proof = CommitProof.newBuilder().addReceipts(receipt);
    for (int index = 0; index < Quorums.QUORUM; index++) {
      ByteString signature =
          new DigestKeyring(Principal.ofReplica(group, index)).sign(Keyring.Domain.COMMIT, receipt);
      proof.addSignatures(
          ReplicaSignature.newBuilder().setReplicaIndex(index).setSignature(signature));
    }
    List<Reply> replies = new ArrayList<>();
    for (int index = 0; index < output.results().getResultsCount(); index++) {
      ByteString bytes = output.results().getResults(index);
      Result result = KeySpace.parseRow(Result.parser(), bytes.toByteArray());
      IncludedResult included =
          IncludedResult.newBuilder()
              .setResult(bytes)
              .setIndex(index)
              .setMerklePath(output.tree().getPath(index))
              .build();
      if (result.hasApplied()) {
        appliedResults.add(result.getApplied());
      } else {
        replies.add(
            new Reply(result, CertificateVerifier.createCertificate(included, proof.build())));
      }
    }
    return replies;
  }

  private Engine createEngine(ClusterConfig config, StateReader reader) {
    Keyring keyring = new DigestKeyring(Principal.ofReplica(group, 0));
    return new Engine(config, group, new CertificateVerifier(config, keyring), reader, 0);
  }

  LaunchBarrier createLaunchBarrier(Effect... effects) {
    return engine.createLaunchBarrier(List.of(encodeLaunch(effects)));
  }

  static boolean isCleared(Barrier barrier) {
    return barrier.findBlocker() == Barrier.NO_BLOCKER;
  }

  static PartRecords encodeLaunch(Effect... effects) {
    byte[] part = PartCodec.encodePart(List.of(effects));
    PartRecords.Source source =
        new PartRecords.Source() {
          @Override
          public ByteString getBranchId() {
            return ByteString.copyFrom(new byte[Digests.SIZE]);
          }

          @Override
          public byte[] getPart() {
            return part;
          }

          @Override
          public int getEffectCount() {
            return effects.length;
          }
        };
    return new PartRecords(PartRecords.encodeRecords(List.of(source)));
  }
}
