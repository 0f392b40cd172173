package dev.fenceline.client.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Result;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore has imported the state after block 5 of the lost history. */
class RepeatFilterTest {
  private static final long RESTART_EPOCH = 1_000;

  @Test
  void skipsAnImportedStateThatTheConsumerHas() {
    assertThat(markStatePage(5, true).get(0).getPosition().getSequence()).isEqualTo(5);
  }

  @Test
  void passesAnImportedStateForAnExecutor() {
    assertThat(markStatePage(0, false)).hasSize(1);
  }

  /** Position 0 is in no lost history. */
  @ParameterizedTest
  @ValueSource(longs = {0, 4})
  void endsASubscriptionThatLacksEffectsOfAnImportedState(long sequence) {
    assertThatThrownBy(() -> markStatePage(sequence, true))
        .isInstanceOfSatisfying(
            DeliveryException.class,
            failure ->
                assertThat(failure.getCode()).isEqualTo(DeliveryException.Code.POSITION_PRUNED));
  }

  private static List<VerifiedBlock> markStatePage(long sequence, boolean needsEveryEffect) {
    var config =
        new ClusterConfig(
            ByteString.copyFromUtf8("0123456789abcdef"), "", 1, Map.of(), Map.of(), Map.of());
    var filter =
        new RepeatFilter(
            new Membership(config),
            new DigestKeyring(Principal.ofConsumer(0)),
            new Position(0, sequence, 1, ""),
            needsEveryEffect);
    if (sequence > 0) {
      filter.startRebase();
    }
    Receipt.Builder receipt =
        Receipt.newBuilder().setSequence(1).setEpoch(RESTART_EPOCH).setIsSuspended(true);
    receipt.addRestoresBuilder().setRestartEpoch(RESTART_EPOCH);
    Result.Builder result = Result.newBuilder();
    result.getRestoreBuilder().getReinstatedStateBuilder().addOriginsBuilder().setSequence(5);
    var block =
        new StreamBlock(
            receipt.build(),
            receipt.build().toByteString(),
            List.of(result.build().toByteString()));
    return filter.markBlocks(List.of(block), new Position(0, 1, RESTART_EPOCH, ""));
  }
}
