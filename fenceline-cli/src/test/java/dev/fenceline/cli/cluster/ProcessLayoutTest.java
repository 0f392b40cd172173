package dev.fenceline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Principal;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProcessLayoutTest {
  @Test
  void balancesReplicasOverTheFewestProcesses() {
    List<Principal> replicas =
        IntStream.range(0, 6).mapToObj(group -> Principal.ofReplica(group, 2)).toList();

    assertThat(ProcessLayout.assignProcesses(replicas, 4)).map(List::size).containsExactly(3, 3);
    assertThat(ProcessLayout.assignProcesses(replicas, 1)).hasSize(6);
  }

  @Test
  void separatesReplicasOfOneGroupAndOtherRoles() {
    List<Principal> members =
        List.of(
            Principal.ofReplica(0, 1),
            Principal.ofReplica(0, 2),
            Principal.ofReplica(1, 5),
            Principal.ofConsumer(0));

    assertThat(ProcessLayout.assignProcesses(members, 4))
        .map(ProcessLayout::joinNames)
        .containsExactly("replica-0-1,replica-1-5", "replica-0-2", "consumer-0");
  }
}
