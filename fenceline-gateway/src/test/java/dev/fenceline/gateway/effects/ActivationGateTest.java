package dev.fenceline.gateway.effects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.ZoneMoveEvent;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Move 1 takes a zone from group 0 to group 1, and move 3 back. Group 0 is then restored. */
final class ActivationGateTest {
  private static final List<ZoneMoveEvent> THERE = createActivation(1, "0:90:1:");
  private static final List<ZoneMoveEvent> BACK = createActivation(3, "1:70:1:");
  private static final List<Position> POSITIONS =
      List.of(Position.parseText("0:41:1000:"), Position.parseText("1:5:1:"));

  private ActivationGate gate = new ActivationGate(Set.of());

  @Test
  void waitsForTheLostCommitsOfARestoredSourceAcrossAReconnection() {
    assertThat(gate.admitBlock(0, List.of(), true, () -> POSITIONS)).isTrue();
    assertThat(gate.admitBlock(1, THERE, false, () -> POSITIONS)).isFalse();

    String id = Cursor.formatCursor(POSITIONS, gate.getSuspendedGroups(), null);
    Cursor resumed = Cursor.parseCursor(id, List.of(0, 1), Map.of(), _ -> false);
    assertThat(resumed.positions()).isEqualTo(POSITIONS);
    gate = new ActivationGate(resumed.suspendedGroups());
    assertThat(gate.admitBlock(1, THERE, false, () -> POSITIONS)).isFalse();
    assertThat(gate.admitBlock(0, List.of(), false, () -> POSITIONS)).isTrue();
    assertThat(gate.admitBlock(1, THERE, false, () -> POSITIONS)).isTrue();
  }

  @Test
  void admitsTheFirstMoveOnceTheRestoreHasReachedTheMoveBack() {
    assertThat(gate.admitBlock(0, List.of(), true, () -> POSITIONS)).isTrue();
    assertThat(gate.admitBlock(0, BACK, true, () -> POSITIONS)).isFalse();
    assertThat(gate.admitBlock(1, THERE, false, () -> POSITIONS)).isTrue();
  }

  private static List<ZoneMoveEvent> createActivation(int moveId, String seal) {
    return List.of(
        new ZoneMoveEvent(
            moveId, ZoneMoveEvent.Kind.ACTIVATED, Optional.of(Position.parseText(seal))));
  }
}
