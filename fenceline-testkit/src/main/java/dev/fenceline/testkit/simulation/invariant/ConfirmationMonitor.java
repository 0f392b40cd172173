package dev.fenceline.testkit.simulation.invariant;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** The direct confirmations that replicas have sent. */
final class ConfirmationMonitor {
  private record GroupEpoch(int group, long epoch) {}

  private final Map<GroupEpoch, long[]> confirmedSequences = new HashMap<>();

  void observeConfirmation(Principal sender, long epoch, long sequence) {
    long[] sequences = getSequences(sender.group(), epoch);
    sequences[sender.index()] = Math.max(sequences[sender.index()], sequence);
  }

  /** Returns the indexes of the replicas that have confirmed {@code sequence} or a later one. */
  BitSet findConfirmers(int group, long epoch, long sequence) {
    long[] sequences = getSequences(group, epoch);
    BitSet indexes = new BitSet();
    for (int index = 0; index < sequences.length; index++) {
      indexes.set(index, sequences[index] >= sequence);
    }
    return indexes;
  }

  private long[] getSequences(int group, long epoch) {
    return confirmedSequences.computeIfAbsent(
        new GroupEpoch(group, epoch), _ -> new long[Quorums.GROUP_SIZE]);
  }
}
