package dev.fenceline.protocol.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Principal;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks the hosts that a layout gives its members. */
final class ClusterLayoutTest {
  @Test
  void distributesApplicationConsumersOverTheDistinctCoordinatorHosts() {
    ClusterLayout layout =
        ClusterLayout.create(
                new ClusterLayout.Size(1, 1, 4, 1),
                7000,
                member ->
                    member.role() == Principal.Role.COORDINATOR
                        ? "gateway-" + member.index() / 2
                        : "server")
            .withApplicationConsumers(1, 3);

    assertThat(
            IntStream.rangeClosed(1, 3).mapToObj(Principal::ofConsumer).map(layout.members()::get))
        .extracting(member -> member.host())
        .containsExactly("gateway-0", "gateway-1", "gateway-0");
  }
}
