package dev.fenceline.admin.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.wire.PeerVersion;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MemberVersionsTest {
  private static final Principal CLIENT = Principal.ofCoordinator(0);

  @Test
  void acceptsAnOldClientVersionOnlyFromThreeReplicas() {
    assertThat(combineReports(7, 2).listBlockingMembers(ProtocolVersion.V4)).isEmpty();
    assertThat(combineReports(7, 3).listBlockingMembers(ProtocolVersion.V4))
        .containsExactly(CLIENT);
  }

  @Test
  void refusesAnImplicitSwitchOnlyForARunningOldMember() {
    combineReports(5, 0).checkRunningMembers(ProtocolVersion.V4);
    assertThatThrownBy(() -> combineReports(5, 3).checkRunningMembers(ProtocolVersion.V4))
        .hasMessageContaining("[coordinator-0] run an earlier release");
  }

  @Test
  void refusesASwitchThatLeavesNoQuorum() {
    combineReports(5, 0).checkQuorums(ProtocolVersion.V4);
    assertThatThrownBy(() -> combineReports(4, 0).checkQuorums(ProtocolVersion.V4))
        .hasMessageContaining("fewer than 5 replicas of group 0");
  }

  /** Each replica repeats its report of the client 3 times. */
  private static MemberVersions combineReports(int answerCount, int oldReportCount) {
    Map<Principal, MemberVersions.Report> reports = new HashMap<>();
    for (int index = 0; index < answerCount; index++) {
      PeerVersion peer =
          PeerVersion.newBuilder()
              .setPrincipal(CLIENT.encode())
              .setVersion(index < oldReportCount ? 3 : 4)
              .build();
      reports.put(
          Principal.ofReplica(0, index),
          new MemberVersions.Report(4, Collections.nCopies(3, peer)));
    }
    var generator = new ClusterGenerator(ClusterLayout.createLocal(1, 1, 1, 1, 7000), Map.of());
    return MemberVersions.combineReports(generator.getConfig(), reports);
  }
}
