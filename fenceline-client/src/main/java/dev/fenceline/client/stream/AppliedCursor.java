package dev.fenceline.client.stream;

import dev.fenceline.client.BranchId;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.delivery.DeliveredBranch;
import dev.fenceline.client.delivery.DeliveredEffect;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Applied;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the effects that an {@link Applied} result makes visible. The result repeats its branch's
 * whole part, and gives version 0 to the effects that it does not deliver.
 */
public final class AppliedCursor {
  private final Applied applied;
  private final EffectCursor effect;
  private long version;

  public AppliedCursor(Applied applied) {
    this.applied = applied;
    this.effect = new EffectCursor(applied.getPart().toByteArray());
  }

  /** Decodes a result with its visible effects. */
  public static DeliveredBranch decodeBranch(Applied applied) {
    List<DeliveredEffect> effects = new ArrayList<>();
    for (AppliedCursor cursor = new AppliedCursor(applied); cursor.advance(); ) {
      effects.add(
          new DeliveredEffect(
              PartCodec.decodeEffect(cursor.effect), cursor.version, cursor.effect.getIndex()));
    }
    return new DeliveredBranch(
        DecisionId.fromKey(applied.getDecision()),
        new BranchId(applied.getBranchId()),
        applied.getCommitTimestamp(),
        List.copyOf(effects));
  }

  /**
   * Moves to the next visible effect, and returns false after the last.
   *
   * @throws IllegalArgumentException if the result is malformed
   */
  public boolean advance() {
    while (effect.advance()) {
      if (effect.getIndex() >= applied.getVersionsCount()) {
        throw new IllegalArgumentException("the result has fewer versions than effects");
      }
      version = applied.getVersions(effect.getIndex());
      if (version != 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns the current effect, which {@link #advance} overwrites. */
  public EffectCursor getEffect() {
    return effect;
  }

  /** Returns the version that the current effect gives its resource. */
  public long getVersion() {
    return version;
  }
}
