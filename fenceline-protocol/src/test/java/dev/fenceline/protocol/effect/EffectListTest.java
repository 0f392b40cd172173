package dev.fenceline.protocol.effect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.protocol.Limits;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class EffectListTest {
  @Test
  void copiesABranchThatExceedsOnePart() {
    List<Effect> effects =
        IntStream.range(0, Limits.MAX_EFFECTS_PER_BRANCH)
            .<Effect>mapToObj(
                index -> new Effect.ExternalCommand("T01/quay/crane", "%1024d".formatted(index)))
            .toList();
    EffectList copy = EffectList.copyOf(effects);
    assertThat(List.copyOf(copy)).isEqualTo(effects);
    assertThat(copy.get(200)).isEqualTo(effects.get(200));
  }

  @Test
  void rejectsPartIndexesThatDoNotMatchTheParts() {
    byte[][] parts = {PartCodec.encodePart(List.of(new Effect.ExpectVersion("T01/quay/a", 1)))};
    assertThatThrownBy(() -> List.copyOf(new EffectList(parts, new byte[] {0, 0})))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("fewer effects");
    assertThatThrownBy(() -> List.copyOf(new EffectList(parts, new byte[] {1})))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("part index=1");
  }
}
