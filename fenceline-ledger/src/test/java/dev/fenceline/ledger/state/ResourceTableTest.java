package dev.fenceline.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Applied;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ResourceTableTest {
  /** There are enough names for collisions in the table's cache. */
  @Test
  void distinguishesLongNamesThatDifferOnlyInTheMiddle() {
    List<String> names =
        IntStream.range(0, 2000)
            .mapToObj("T01/quay/container-%04d-of-the-vessel"::formatted)
            .toList();
    ResourceTable table = new ResourceTable(false);
    List<String> violations = new ArrayList<>();
    for (int version = 1; version <= 3; version++) {
      for (String name : names) {
        byte[] part = PartCodec.encodePart(List.of(new Effect.ExternalCommand(name, "move")));
        table.applyBranch(
            Applied.newBuilder()
                .setCommitTimestamp(version)
                .setPart(ByteString.copyFrom(part))
                .addVersions(version)
                .build(),
            violations::add);
      }
    }
    assertThat(violations).isEmpty();
    assertThat(names).allMatch(name -> table.getResource(name).getVersion() == 3);
  }
}
