package dev.fenceline.engine;

import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.Verdict;

/** The state of a {@link Verdict}: a serialized {@link DecisionOutcome} or {@link Release}. */
final class EncodedVerdict {
  final boolean isOutcome;
  final byte[] message;

  EncodedVerdict(boolean isOutcome, byte[] message) {
    this.isOutcome = isOutcome;
    this.message = message;
  }

  static EncodedVerdict fromOutcome(DecisionOutcome outcome) {
    return new EncodedVerdict(true, outcome.toByteArray());
  }

  static EncodedVerdict fromRelease(Release release) {
    return new EncodedVerdict(false, release.toByteArray());
  }
}
