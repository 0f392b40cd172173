package dev.fenceline.protocol.crypto;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The tables of the keys that verify the most signatures, in at most 11 MiB. Thread-safe. */
final class Ed25519Tables {
  static final int MAX_TABLE_COUNT = 64;

  /** A table costs about 30 verifications, so evictions can waste at most 6% of their time. */
  static final int MIN_SIGNATURE_COUNT = 512;

  private final Map<ByteString, Ed25519Table> tablesByKey =
      new LinkedHashMap<>(MAX_TABLE_COUNT, 0.75f, /* accessOrder= */ true);
  private final Map<ByteString, Integer> signatureCountsByKey = new HashMap<>();

  synchronized @Nullable Ed25519Table findTable(ByteString publicKey) {
    return tablesByKey.get(publicKey);
  }

  /** Counts a valid signature that was verified without a table. */
  synchronized void recordSignature(ByteString publicKey) {
    if (signatureCountsByKey.merge(publicKey, 1, Integer::sum) == MIN_SIGNATURE_COUNT) {
      signatureCountsByKey.remove(publicKey);
      tablesByKey.put(publicKey, new Ed25519Table(publicKey.toByteArray()));
      if (tablesByKey.size() > MAX_TABLE_COUNT) {
        tablesByKey.remove(tablesByKey.keySet().iterator().next());
      }
    }
  }
}
