package dev.fenceline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.engine.block.BlockInput;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.GroupConfigs;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.ReceiptPin;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.SignedChange;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReceiptPinTest {
  private static final long START_EPOCH = 100;
  private static final long RESTART_EPOCH = 1_000;

  private final TestCluster cluster = new TestCluster();
  private final TestGroup group = cluster.getGroup(0);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesTheRestartEpochIfThePinnedReceiptIsTheCut(boolean isReplacementInBackup) {
    List<ParsedBatch> replacement = List.of(createReplacement());
    executeBlock(1, 0, isReplacementInBackup ? replacement : List.of());
    executeBlock(2, RESTART_EPOCH, isReplacementInBackup ? List.of() : replacement);

    ReceiptPin pin = Objects.requireNonNull(group.engine.getGroupConfig()).getPin();
    assertThat(pin.getSequence()).isOne();
    assertThat(pin.getRestartEpoch()).isEqualTo(RESTART_EPOCH);
  }

  private ParsedBatch createReplacement() {
    Principal replica = Principal.ofReplica(0, 3);
    MembershipChange.Builder change = MembershipChange.newBuilder();
    change
        .getMemberBuilder()
        .setPrincipal(replica.encode())
        .setRetiredPublicKey(ByteString.copyFromUtf8("old key"))
        .setStartEpoch(START_EPOCH)
        .getEntryBuilder()
        .setPublicKey(ByteString.copyFromUtf8("new key"));
    SignedChange signed =
        MembershipChanges.signChange(cluster.config, new DigestKeyring(Principal.OPERATOR), change);
    List<Request> requests = List.of(Request.newBuilder().setMembershipChange(signed).build());
    return ParsedBatch.parseBatch(
        MembershipChanges.applyChanges(cluster.config, List.of(signed)),
        0,
        Batches.signBatch(new DigestKeyring(Principal.ofReplica(0, 0)), 0, requests, 0, null)
            .batch());
  }

  private void executeBlock(long sequence, long restartEpoch, List<ParsedBatch> batches) {
    group.engine.executeBlock(
        new BlockInput(
            sequence,
            /* epoch= */ restartEpoch,
            ++cluster.timeMs,
            ByteString.EMPTY,
            batches,
            List.of(),
            sequence == 1 ? GroupConfigs.createConfig(cluster.config, 0) : null,
            RulesVersion.V3,
            restartEpoch));
  }
}
