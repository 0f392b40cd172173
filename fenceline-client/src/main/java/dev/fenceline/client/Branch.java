package dev.fenceline.client;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.EffectList;
import java.util.List;

/** One alternative of a decision. Its effects apply in list order, all or none. */
public record Branch(List<Effect> effects) {
  public Branch {
    effects = effects instanceof EffectList ? effects : List.copyOf(effects);
    if (effects.isEmpty() || effects.size() > Limits.MAX_EFFECTS_PER_BRANCH) {
      throw new IllegalArgumentException(
          "effect count=%d; expected 1 to %d"
              .formatted(effects.size(), Limits.MAX_EFFECTS_PER_BRANCH));
    }
  }

  public static Branch of(Effect... effects) {
    return new Branch(List.of(effects));
  }
}
