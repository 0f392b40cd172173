package dev.fenceline.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.client.ReadSnapshot.FreeWindows;
import dev.fenceline.client.SnapshotPage;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.SnapshotCursor;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class SnapshotQueryTest {
  @Test
  void joinsAResourceThatSpansPagesWithOtherNamesInBetween() {
    List<FreeWindows> items =
        List.of(createItem("b", 0), createItem("c", 0), createItem("a", 5), createItem("b", 5));

    JsonNode resources =
        SnapshotQuery.ofFreeWindows(TimeWindow.ALL, Duration.ofSeconds(1))
            .formatJoinedResult(
                new SnapshotQuery.Result<>(
                    new SnapshotCursor(1, List.of(Position.createStart(0))),
                    new SnapshotPage<>(items, Optional.empty())))
            .get("resources");

    assertThat(resources.findValuesAsText("resource"))
        .containsExactly("T01/z/a", "T01/z/b", "T01/z/c");
    assertThat(resources.get(1).findValuesAsText("start")).containsExactly("0", "5");
  }

  private static FreeWindows createItem(String name, long start) {
    return new FreeWindows("T01/z/" + name, 1, List.of(new TimeWindow(start, start + 1)));
  }
}
