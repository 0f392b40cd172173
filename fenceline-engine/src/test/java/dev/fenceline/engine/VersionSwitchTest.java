package dev.fenceline.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.engine.block.BlockInput;
import dev.fenceline.engine.block.BlockOutput;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.GroupConfigs;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.SignedChange;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionSwitchTest {
  private static final DigestKeyring OPERATOR = new DigestKeyring(Principal.OPERATOR);

  private final TestCluster cluster = new TestCluster();
  private final ClusterConfig oldConfig =
      cluster.config.withInitialProtocolVersion(ProtocolVersion.V3);
  private final SignedChange change =
      MembershipChanges.signChange(
          oldConfig, OPERATOR, MembershipChanges.createVersionChange(ProtocolVersion.V4));
  private final ClusterConfig newConfig =
      MembershipChanges.applyChanges(oldConfig, List.of(change));
  private final ParsedBatch changeBatch =
      createBatch(newConfig, Request.newBuilder().setMembershipChange(change));
  private final MemoryStateReader store = new MemoryStateReader();
  private Engine engine = createEngine(newConfig);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void switchesInTheBlockAfterTheOneThatOrdersTheChange(boolean restartsWithOldFile) {
    executeBlock();
    assertThat(engine.getRulesVersion()).isEqualTo(RulesVersion.V3);

    executeBlock(changeBatch);
    assertThat(KeySpace.loadEngineRow(store).getFormatVersion()).isEqualTo(5);
    if (restartsWithOldFile) {
      engine = createEngine(oldConfig);
    }
    assertThat(engine.getRulesVersion()).isEqualTo(RulesVersion.V4);

    executeBlock();
    assertThat(KeySpace.loadEngineRow(store).getFormatVersion()).isEqualTo(6);
  }

  @Test
  void refusesAFieldOfVersion4UntilTheGroupHasSwitched() {
    Request.Builder abort = Request.newBuilder();
    abort.getAbortBuilder().setIsClockChecked(true);
    assertThatThrownBy(() -> createBatch(oldConfig, abort))
        .hasMessageContaining("AbortRequest.is_clock_checked needs protocol_version=4");
    ParsedBatch batch = createBatch(newConfig, abort);

    assertThat(executeBlock(changeBatch, batch))
        .containsExactly(ErrorCode.ERROR_CODE_UNSPECIFIED, ErrorCode.UPGRADE_PENDING);
    // The request names no decision.
    assertThat(executeBlock(batch)).containsExactly(ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void refusesAnEditedVersionInTheClusterFile() {
    executeBlock();
    assertThatThrownBy(() -> createEngine(cluster.config)).hasMessageContaining("Undo the edit");
  }

  @Test
  void refusesABlockThatNamesVersion4() {
    assertThatThrownBy(() -> RulesVersion.decodeVersion(4)).hasMessageContaining("rules_version=4");
  }

  private Engine createEngine(ClusterConfig config) {
    return new Engine(config, 0, new CertificateVerifier(config, OPERATOR), store, 0);
  }

  private static ParsedBatch createBatch(ClusterConfig config, Request.Builder request) {
    return ParsedBatch.parseBatch(
        config, 0, Batches.signBatch(OPERATOR, 0, List.of(request.build())).batch());
  }

  /** Executes a block that has a checkpoint, and returns each result's error code. */
  private List<ErrorCode> executeBlock(ParsedBatch... batches) {
    long sequence = engine.getLastReceipt().getSequence() + 1;
    BlockOutput output =
        engine.executeBlock(
            new BlockInput(
                sequence,
                0,
                cluster.timeMs + sequence * 10_000,
                ByteString.EMPTY,
                List.of(batches),
                List.of(),
                sequence == 1 ? GroupConfigs.createConfig(oldConfig, 0) : null,
                RulesVersion.NAMED_IN_BLOCKS,
                0));
    output.checkpoint().writeTo(store);
    engine.onCheckpointStored(sequence);
    return output.results().getResultsList().stream()
        .map(bytes -> KeySpace.parseRow(Result.parser(), bytes.toByteArray()))
        .map(result -> result.getRefused().getRefusal().getCode())
        .toList();
  }
}
