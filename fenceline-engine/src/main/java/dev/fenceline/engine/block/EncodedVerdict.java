package dev.fenceline.engine.block;

import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.Verdict;

/** The state of a {@link Verdict}: a serialized {@link DecisionOutcome} or {@link Release}. */
public final class EncodedVerdict {
  public final boolean isOutcome;
  public final byte[] message;

  public EncodedVerdict(boolean isOutcome, byte[] message) {
    this.isOutcome = isOutcome;
    this.message = message;
  }

  public static EncodedVerdict fromOutcome(DecisionOutcome outcome) {
    return new EncodedVerdict(true, outcome.toByteArray());
  }

  public static EncodedVerdict fromRelease(Release release) {
    return new EncodedVerdict(false, release.toByteArray());
  }
}
