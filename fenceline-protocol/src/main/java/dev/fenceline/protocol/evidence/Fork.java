package dev.fenceline.protocol.evidence;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.Evidence;
import java.util.List;

/**
 * Verified evidence that more than 2 members of {@code group} are faulty.
 *
 * @param doubleSigners the indexes of the replicas that signed two receipts for one sequence and
 *     epoch; empty if the evidence proves the conflict without identifying them
 */
public record Fork(int group, String description, List<Integer> doubleSigners, Evidence evidence) {
  /** Returns one line for a log or a terminal. */
  public String formatAlarm() {
    return "fork in group=%d: %s; double signers: %s"
        .formatted(
            group,
            description,
            doubleSigners.isEmpty()
                ? "not identified by this evidence"
                : doubleSigners.stream().map(index -> Principal.ofReplica(group, index)).toList());
  }
}
