package dev.fenceline.protocol.crypto;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Recent valid signatures, so that one thread can verify for another. A hit requires equality of
 * all inputs of the verification, so it never changes a result. Thread-safe.
 */
final class SignatureCache {
  private static final int SLOT_COUNT = 2048;
  private static final int MAX_CONTENT_BYTES = 320;

  @SuppressWarnings("ArrayRecordComponent")
  private record Entry(ByteString publicKey, byte[] content, byte[] signature) {}

  private final AtomicReferenceArray<Entry> entries = new AtomicReferenceArray<>(SLOT_COUNT);

  boolean containsSignature(ByteString publicKey, byte[] content, byte[] signature) {
    Entry entry = entries.get(getSlot(signature));
    return entry != null
        && Arrays.equals(entry.signature, signature)
        && entry.publicKey.equals(publicKey)
        && Arrays.equals(entry.content, content);
  }

  /** Retains both arrays. */
  void addSignature(ByteString publicKey, byte[] content, byte[] signature) {
    if (content.length <= MAX_CONTENT_BYTES) {
      entries.set(getSlot(signature), new Entry(publicKey, content, signature));
    }
  }

  private static int getSlot(byte[] signature) {
    return ((signature[0] << 8) | (signature[1] & 0xff)) & (SLOT_COUNT - 1);
  }
}
