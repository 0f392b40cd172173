package dev.fenceline.admin.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.doubles.ManualScheduler;
import dev.fenceline.engine.Engine;
import dev.fenceline.engine.block.BlockInput;
import dev.fenceline.engine.block.BlockOutput;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.batch.RequiredParts;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.GroupConfigs;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.IncludedResult;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.SignedChange;
import dev.fenceline.server.storage.MemoryStateStore;
import dev.fenceline.server.storage.StateStore;
import dev.fenceline.server.storage.backup.BackupState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One group as a single engine, whose blocks 5 replicas sign at once. */
final class EngineGroup {
  /** A result with its certificate. */
  record Reply(Result result, Certificate certificate) {}

  final int group;
  final Engine engine;
  final List<BlockResults> blocks = new ArrayList<>();
  long epoch = 1;

  private final ClusterConfig config;
  private final MemoryStateStore store = new MemoryStateStore(new ManualScheduler());
  private final List<BlockInput> inputs = new ArrayList<>();
  private ClusterConfig knownConfig;
  private long restartEpoch;

  EngineGroup(ClusterConfig config, int group) {
    this.config = config;
    knownConfig = config;
    this.group = group;
    var verifier =
        new CertificateVerifier(config, new DigestKeyring(Principal.ofReplica(group, 0)));
    engine = new Engine(config, group, verifier, store, 0);
  }

  EngineGroup createCopy(int lastSequence) {
    EngineGroup copy = new EngineGroup(config, group);
    inputs.subList(0, lastSequence).forEach(copy::executeInput);
    return copy;
  }

  /** Returns the group as restarted from a backup of its first {@code keptSequence} blocks. */
  EngineGroup createRestored(int keptSequence, long newEpoch) {
    EngineGroup restored = createCopy(keptSequence);
    restored.epoch = newEpoch;
    restored.restartEpoch = newEpoch;
    return restored;
  }

  /** Returns the rows of the last checkpoint. */
  BackupState getBackup() {
    return new BackupState(store);
  }

  boolean isSuspended() {
    return engine.getLastReceipt().getIsSuspended();
  }

  /** Executes a block with one request. Its reply is the first of the returned results. */
  List<Reply> executeRequest(
      Principal sender, Request request, long timeMs, Map<ByteString, byte[]> parts) {
    // A replica learns a change before it orders it.
    List<SignedChange> changes =
        new ArrayList<>(blocks.isEmpty() ? List.of() : engine.getGroupConfig().getChangesList());
    if (request.hasMembershipChange()) {
      changes.add(request.getMembershipChange());
    }
    if (changes.size() != knownConfig.getGeneration()) {
      knownConfig = MembershipChanges.applyChanges(config, changes);
    }
    ParsedBatch batch =
        ParsedBatch.parseBatch(
            knownConfig,
            group,
            Batches.signBatch(new DigestKeyring(sender), group, List.of(request)).batch());
    RequiredParts required = batch.listRequiredParts(epoch);
    BlockOutput output =
        executeInput(
            new BlockInput(
                blocks.size() + 1L,
                epoch,
                timeMs,
                ByteString.EMPTY,
                List.of(batch),
                IntStream.range(0, required.getCount())
                    .mapToObj(index -> parts.get(required.getDigest(index)))
                    .toList(),
                blocks.isEmpty() ? GroupConfigs.createConfig(config, group) : null,
                RulesVersion.NAMED_IN_BLOCKS,
                restartEpoch));
    List<Reply> replies = new ArrayList<>();
    for (ByteString result : output.results().getResultsList()) {
      var included =
          IncludedResult.newBuilder()
              .setResult(result)
              .setIndex(replies.size())
              .setMerklePath(output.tree().getPath(replies.size()));
      replies.add(
          new Reply(
              StreamBlock.parseResult(result),
              CertificateVerifier.createCertificate(
                  included.build(), createProof(output.results()))));
    }
    return replies;
  }

  Answer readAnswer(Query.Builder query) {
    return engine.answerQuery(Principal.OPERATOR, query.build());
  }

  DecisionOutcome readOutcome(DecisionKey decision) {
    return readAnswer(Query.newBuilder().setOutcome(decision)).getOutcome().getOutcome();
  }

  CommitProof createProof(BlockResults block) {
    CommitProof.Builder proof = CommitProof.newBuilder().addReceipts(block.getReceipt());
    for (int index = 0; index < Quorums.QUORUM; index++) {
      Keyring keyring = new DigestKeyring(Principal.ofReplica(group, index));
      proof
          .addSignaturesBuilder()
          .setReplicaIndex(index)
          .setSignature(keyring.sign(Keyring.Domain.COMMIT, block.getReceipt()));
    }
    return proof.build();
  }

  static Stream<Result> streamResults(List<BlockResults> blocks) {
    return blocks.stream()
        .flatMap(block -> block.getResultsList().stream())
        .map(StreamBlock::parseResult);
  }

  private BlockOutput executeInput(BlockInput input) {
    BlockOutput output = engine.executeBlock(input);
    inputs.add(input);
    blocks.add(output.results());
    if (output.checkpoint() != null) {
      store.storeCheckpoint(output.checkpoint(), StateStore.View::close);
      store.awaitCheckpoints();
      engine.onCheckpointStored(input.sequence());
    }
    return output;
  }
}
