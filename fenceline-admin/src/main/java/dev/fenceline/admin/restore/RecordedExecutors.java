package dev.fenceline.admin.restore;

import dev.fenceline.protocol.CommandCursors;
import dev.fenceline.protocol.wire.CommandScope;
import dev.fenceline.protocol.wire.FailoverState;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.Result;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The applications' shared consumers in a record. A group without them would let the simulated
 * service answer for their commands.
 */
final class RecordedExecutors {
  private final Map<Integer, FailoverState> lastStates = new TreeMap<>();

  static Optional<FailoverState> findState(Result result) {
    if (result.getRestore().hasReinstatedConsumer()) {
      return Optional.of(result.getRestore().getReinstatedConsumer());
    }
    return Optional.of(result.getFailover().getState())
        .filter(
            state ->
                result.hasFailover()
                    && state.getSharedConsumer() != CommandCursors.LEDGER_CONSUMER);
  }

  void addResult(Result result) {
    findState(result).ifPresent(this::addState);
  }

  /** An unfiltered state replaces the others, and is replaced by any other. */
  private void addState(FailoverState state) {
    lastStates
        .values()
        .removeIf(
            other ->
                state.getScope() == CommandScope.SCOPE_ALL
                    || other.getScope() == CommandScope.SCOPE_ALL);
    lastStates.put(state.getSharedConsumer(), state);
  }

  List<RestoreRequest.Builder> createSteps() {
    return lastStates.values().stream()
        .map(
            state ->
                RestoreRequest.newBuilder()
                    .setReinstateConsumer(
                        FailoverState.newBuilder()
                            .setSharedConsumer(state.getSharedConsumer())
                            .setEpoch(state.getEpoch())
                            .setActiveConsumer(state.getActiveConsumer())))
        .toList();
  }
}
