package dev.fenceline.engine.state;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An ordered key-value store, compared as unsigned bytes. Callers do not modify returned arrays.
 * The first byte of a key selects its key space, and no range crosses key spaces.
 */
public interface StateReader {
  /** Key space of append-only rows with ascending keys: block results. */
  byte OUTBOX_SPACE = (byte) 0xf0;

  /** Key space of commit proofs, which differ between replicas. All other rows are identical. */
  byte PROOF_SPACE = (byte) 0xff;

  /** Receives rows, and returns false to stop. */
  interface RowVisitor {
    boolean visitRow(byte[] key, byte[] value);
  }

  byte @Nullable [] get(byte[] key);

  /** Visits the rows in {@code [fromKey, toKey)} in ascending order. */
  void scan(byte[] fromKey, byte[] toKey, RowVisitor visitor);

  default SpillFile createSpillFile() {
    return new MemorySpillFile();
  }

  /** Returns the key of a block's row in the outbox or proof space. */
  static byte[] createSequenceKey(byte space, long sequence) {
    return ByteBuffer.allocate(9).put(space).putLong(sequence).array();
  }
}
