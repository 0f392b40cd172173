package dev.fenceline.server.replica;

import dev.fenceline.engine.StateMachine;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.effect.PartRecords;
import dev.fenceline.protocol.wire.EffectFailure;
import dev.fenceline.protocol.wire.LaunchAnswer;
import dev.fenceline.protocol.wire.PartHint;
import dev.fenceline.protocol.wire.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * An unanswered launch whose parts are in the provisional store, and the result of its last run.
 */
final class StoredLaunch {
  private static final int BYTES_PER_LAUNCH = 256;

  /** The most memory that a barrier takes for one effect. */
  private static final int BYTES_PER_EFFECT = 12;

  private static final EffectFailure[] NO_RESULTS = {};

  final long id;
  final PartRecords records;
  private final int[] rivalHoldCounts;
  private @Nullable EffectFailure[] failures = NO_RESULTS;
  private @Nullable Refusal refusal;

  StoredLaunch(long id, PartRecords records, int[] rivalHoldCounts) {
    this.id = id;
    this.records = records;
    this.rivalHoldCounts = rivalHoldCounts;
  }

  int computeByteCount() {
    return BYTES_PER_LAUNCH + records.getBytes().length + BYTES_PER_EFFECT * records.countEffects();
  }

  /** Without hints only the first part runs, which most likely commits, to cache its pages. */
  void runParts(StateMachine engine, Principal coordinator, boolean areHintsRequested) {
    try {
      if (areHintsRequested) {
        failures = engine.speculateParts(coordinator, records.listParts());
      } else {
        engine.speculateParts(coordinator, records.listParts().stream().limit(1).toList());
      }
      refusal = null;
    } catch (RefusalException exception) {
      refusal = exception.getRefusal();
    }
  }

  /** Returns why the last run found a part invalid or unauthorized, if it did. */
  @Nullable Refusal getRefusal() {
    return refusal;
  }

  /** The result has hints only if the parts have run. */
  LaunchAnswer createAcknowledgement() {
    LaunchAnswer.Builder answer = LaunchAnswer.newBuilder().setLaunchId(id);
    for (int index = 0; index < failures.length; index++) {
      PartHint.Builder hint = PartHint.newBuilder().setRivalHoldCount(rivalHoldCounts[index]);
      EffectFailure failure = failures[index];
      answer.addHints(failure == null ? hint : hint.setFailure(failure));
    }
    return answer.build();
  }
}
