package dev.fenceline.protocol.batch;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.protocol.crypto.Digests;
import java.util.Arrays;

/**
 * The parts that a block must supply for a batch. Each reference is a branch id and a part digest,
 * and all are in one array, because the thread that reads them is not the one that parsed them.
 */
public final class RequiredParts {
  public static final int REFERENCE_BYTES = 2 * Digests.SIZE;

  private final byte[] references;

  public RequiredParts(byte[] references) {
    this.references = references;
  }

  /** Returns the references, each of which starts with its branch id. Do not modify them. */
  public byte[] getReferences() {
    return references;
  }

  public int getCount() {
    return references.length / REFERENCE_BYTES;
  }

  public ByteString getDigest(int index) {
    return UnsafeByteOperations.unsafeWrap(references, getDigestOffset(index), Digests.SIZE);
  }

  /** Returns whether {@code part} has the digest at {@code index}. */
  public boolean isPart(int index, byte[] part) {
    byte[] digest = Digests.startDigest(Digests.Domain.PART).digest(part);
    int offset = getDigestOffset(index);
    return Arrays.equals(digest, 0, Digests.SIZE, references, offset, offset + Digests.SIZE);
  }

  private static int getDigestOffset(int index) {
    return index * REFERENCE_BYTES + Digests.SIZE;
  }
}
