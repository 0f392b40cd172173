package dev.fenceline.admin.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VoidedHistoriesTest {
  @ParameterizedTest
  @CsvSource({"3, 999, 1", "2, 999, 0", "7, 1000, 0"})
  void reportsAHeadBeforeARestoreThatThreeReplicasName(
      int replicaCount, long headEpoch, int expectedLineCount) {
    ReplicaStatus.Builder status = ReplicaStatus.newBuilder();
    status.addVoidedHistoriesBuilder().setGroup(0).setRestartEpoch(1_000);
    status.addVoidedHistories(status.getVoidedHistories(0));
    var histories = new VoidedHistories();
    for (int index = 0; index < replicaCount; index++) {
      histories.addStatus(Principal.ofReplica(1, index), status.build());
    }

    assertThat(
            histories.describeVoidedHeads(
                Map.of(0, Receipt.newBuilder().setEpoch(headEpoch).build())))
        .hasSize(expectedLineCount);
  }
}
