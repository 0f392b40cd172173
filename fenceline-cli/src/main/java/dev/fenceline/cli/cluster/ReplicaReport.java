package dev.fenceline.cli.cluster;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.ReplicaState;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What is known of one replica.
 *
 * @param pid empty unless its process runs on this host
 * @param status its own account; empty if it did not answer
 * @param connectionFailure why the connection to it failed
 */
public record ReplicaReport(
    Principal replica,
    OptionalLong pid,
    Optional<ReplicaStatus> status,
    Optional<String> connectionFailure) {
  /** A replica whose process has started but does not answer yet counts as {@code DOWN}. */
  public enum State {
    ACTIVE,
    RECOVERING,
    DOWN
  }

  public State getState() {
    return status
        .map(value -> value.getState() == ReplicaState.ACTIVE ? State.ACTIVE : State.RECOVERING)
        .orElse(State.DOWN);
  }

  public boolean isLeader() {
    return status.map(ReplicaStatus::getIsLeader).orElse(false);
  }
}
