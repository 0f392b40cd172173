package dev.fenceline.testkit.simulation.invariant;

import com.google.protobuf.ByteString;
import dev.fenceline.consensus.Consensus;
import dev.fenceline.protocol.crypto.Curve;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/** The memory in which one process keeps the keys of sealed votes, as an intruder would read it. */
final class KeyMemory {
  private static final ByteString ERASED_KEY = ByteString.copyFrom(new byte[Curve.KEY_BYTES]);

  final ByteBuffer buffer = ByteBuffer.allocate(Consensus.KEY_MEMORY_BYTES);

  private final Set<ByteString> epochKeys = new HashSet<>();
  private long epoch = -1;

  /**
   * Records the keys of {@code currentEpoch}, and returns false if one is from an earlier epoch.
   */
  boolean observeKeys(long currentEpoch) {
    Set<ByteString> keys = readKeys();
    boolean areErased = currentEpoch <= epoch || Collections.disjoint(keys, epochKeys);
    if (currentEpoch > epoch) {
      epoch = currentEpoch;
      epochKeys.clear();
    }
    epochKeys.addAll(keys);
    return areErased;
  }

  /** Returns the epoch whose tokens the memory yields, or -1. */
  long findExposedEpoch() {
    return Collections.disjoint(readKeys(), epochKeys) ? -1 : epoch;
  }

  private Set<ByteString> readKeys() {
    Set<ByteString> keys = new HashSet<>();
    for (int offset = 0; offset < buffer.capacity(); offset += Curve.KEY_BYTES) {
      keys.add(ByteString.copyFrom(buffer.array(), offset, Curve.KEY_BYTES));
    }
    keys.remove(ERASED_KEY);
    return keys;
  }
}
