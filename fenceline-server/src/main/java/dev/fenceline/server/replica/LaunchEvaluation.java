package dev.fenceline.server.replica;

import dev.fenceline.engine.StateMachine;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.wire.EffectFailure;
import dev.fenceline.protocol.wire.LaunchAnswer;
import dev.fenceline.protocol.wire.PartHint;
import java.util.ArrayList;
import java.util.List;

/** The barrier of one launch on one state machine, and its hints if the client asked for them. */
final class LaunchEvaluation {
  private final StateMachine engine;
  private final Principal coordinator;
  private final List<byte[]> parts;
  private final StateMachine.Speculation[] speculations;
  private final List<StateMachine.Barrier> barriers = new ArrayList<>();

  /** The parts that ran while a reservation on their resources was unsettled. */
  private int delayedMask;

  LaunchEvaluation(
      StateMachine engine, Principal coordinator, List<byte[]> parts, boolean areHintsRequested)
      throws RefusalException {
    this.engine = engine;
    this.coordinator = coordinator;
    this.parts = parts;
    if (!areHintsRequested) {
      speculations = new StateMachine.Speculation[0];
      barriers.add(engine.createLaunchBarrier(coordinator, parts));
      return;
    }
    speculations = engine.speculateParts(coordinator, parts);
    for (int index = 0; index < speculations.length; index++) {
      if (!speculations[index].barrier().isCleared()) {
        barriers.add(speculations[index].barrier());
        delayedMask |= 1 << index;
      }
    }
  }

  /** Returns whether the barrier is cleared. It throws if a grant was revoked in the meantime. */
  boolean tryFinish() throws RefusalException {
    while (!barriers.isEmpty() && barriers.getLast().isCleared()) {
      barriers.removeLast();
    }
    if (!barriers.isEmpty()) {
      return false;
    }
    // The awaited reservations include the planner's own last commit, which the hints must see.
    for (; delayedMask != 0; delayedMask &= delayedMask - 1) {
      int index = Integer.numberOfTrailingZeros(delayedMask);
      speculations[index] = engine.speculate(coordinator, parts.get(index));
    }
    return true;
  }

  void addHints(LaunchAnswer.Builder answer, int[] rivalHoldCounts) {
    for (int index = 0; index < speculations.length; index++) {
      PartHint.Builder hint = PartHint.newBuilder().setRivalHoldCount(rivalHoldCounts[index]);
      EffectFailure failure = speculations[index].failure();
      answer.addHints(failure == null ? hint : hint.setFailure(failure));
    }
  }
}
