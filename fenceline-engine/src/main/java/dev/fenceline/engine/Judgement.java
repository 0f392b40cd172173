package dev.fenceline.engine;

import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.Verdict;

/** The state of a {@link Verdict}: a serialized {@link DecisionOutcome} or {@link Release}. */
final class Judgement {
  final boolean isOutcome;
  final byte[] message;

  Judgement(boolean isOutcome, byte[] message) {
    this.isOutcome = isOutcome;
    this.message = message;
  }

  static Judgement fromOutcome(DecisionOutcome outcome) {
    return new Judgement(true, outcome.toByteArray());
  }

  static Judgement fromRelease(Release release) {
    return new Judgement(false, release.toByteArray());
  }
}
