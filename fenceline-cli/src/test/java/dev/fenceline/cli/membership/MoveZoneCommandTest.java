package dev.fenceline.cli.membership;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.protocol.config.ZoneMove;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MoveZoneCommandTest {
  private static final ZoneMove FIRST = new ZoneMove(1, "T01/a", 0, 1, ZoneMove.State.COMPLETED);

  @ParameterizedTest
  @CsvSource({"T01/a", "T01/*"})
  void namesTheGroupOfALaterMove(String selector) {
    var later = new ZoneMove(3, selector, 1, 0, ZoneMove.State.COMPLETED);

    assertThatThrownBy(() -> MoveZoneCommand.checkLatestMove(FIRST, List.of(FIRST, later)))
        .hasMessageContainingAll("no move of T01/a is open", "to group=0");
  }

  @ParameterizedTest
  @CsvSource({"T01/a, CANCELLED", "T01/ab, COMPLETED", "T02/*, COMPLETED"})
  void ignoresALaterMoveThatLeavesTheZone(String selector, ZoneMove.State state) {
    var later = new ZoneMove(3, selector, 1, 0, state);

    assertThatCode(() -> MoveZoneCommand.checkLatestMove(FIRST, List.of(FIRST, later)))
        .doesNotThrowAnyException();
  }
}
