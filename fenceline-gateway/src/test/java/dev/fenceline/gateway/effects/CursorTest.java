package dev.fenceline.gateway.effects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.delivery.Position;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CursorTest {
  @Test
  void takes16KilobytesFor200Groups() {
    List<Integer> groups = IntStream.range(0, 200).boxed().toList();
    List<Position> positions =
        groups.stream()
            .map(group -> Position.parseText(group + ":10000000:12:" + "ab".repeat(32)))
            .toList();

    String eventId = Cursor.formatCursor(positions, null);

    assertThat(eventId).hasSizeBetween(16_000, 16_500);
    assertThat(Cursor.parseCursor(eventId, groups, Map.of(), _ -> false).positions())
        .isEqualTo(positions);
  }
}
