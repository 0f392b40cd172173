package dev.fenceline.protocol.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.config.ClusterConfig.Terminal;
import dev.fenceline.protocol.config.ZoneMove.State;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardMapTest {
  private static ShardMap createMap(ZoneMove... moves) {
    return new ShardMap(
        Map.of(
            "T1", new Terminal(List.of(0), Map.of("gate", 1)),
            "T10", new Terminal(List.of(0), Map.of())),
        List.of(moves));
  }

  @Test
  void routesOnlySelectedZoneAfterCompletion() {
    ShardMap open = createMap(new ZoneMove(3, "T1/quay", 0, 2, State.OPEN));
    ShardMap completed = open.withCompletedMove(3);
    assertThat(open.getGroup("T1/quay/berth")).isZero();
    assertThat(completed.getGroup("T1/quay/berth")).isEqualTo(2);
    assertThat(completed.getGroup("T1/quay-2/berth")).isZero();
    assertThat(completed.getVersion()).isOne();
    assertThat(completed.truncateTo(0).getGroup("T1/quay")).isZero();
    assertThat(open.listGroups("T1")).containsExactly(0, 1);
    assertThat(open.listUsedGroups("T1")).containsExactly(0, 1, 2);
  }

  @Test
  void appliesWildcardToZonesOfSourceOnly() {
    ShardMap map =
        createMap(
            new ZoneMove(3, "T1/quay", 0, 2, State.COMPLETED),
            new ZoneMove(5, "T1/*", 0, 3, State.COMPLETED));
    assertThat(Stream.of("T1/quay", "T1/gate", "T1/yard", "T10/yard").map(map::getGroup))
        .containsExactly(2, 1, 3, 0);
    assertThat(map.listGroups("T1")).containsExactly(1, 2, 3);
    assertThat(map.mayCertify("T1/quay", 3)).isFalse();
    assertThat(map.mayCertify("T1/yard", 3)).isTrue();
  }

  @Test
  void listsOwnersWithoutCancelledTarget() {
    ShardMap map =
        createMap(
            new ZoneMove(3, "T1/quay", 0, 2, State.COMPLETED),
            new ZoneMove(5, "T1/quay", 2, 3, State.CANCELLED),
            new ZoneMove(7, "T1/quay", 2, 0, State.COMPLETED));
    assertThat(map.listOwners("T1/quay")).containsExactly(0, 2, 0);
    assertThat(map.getVersion()).isEqualTo(2);
  }
}
