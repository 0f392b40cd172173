package dev.fenceline.testkit.check;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.HistoryRecord;

/** 64-bit prefixes of SHA-256 digests, by which the check compares values that it does not keep. */
final class Fingerprints {
  private Fingerprints() {}

  static long computeFingerprint(ByteString bytes) {
    return LedgerClient.getPrefix(Digests.computeDigest(Digests.Domain.PROOF, bytes));
  }

  static long computeFingerprint(MessageLite message) {
    return computeFingerprint(message.toByteString());
  }

  /** Identifies one part of one commit. The home group and the part's group derive it alike. */
  static long computePartFingerprint(
      DecisionKey decision, ByteString branchId, long commitTimestamp, ByteString partDigest) {
    return computeFingerprint(
        HistoryRecord.newBuilder()
            .setDecision(decision)
            .setBranchId(branchId)
            .setCommitTimestamp(commitTimestamp)
            .setEffects(partDigest)
            .build());
  }
}
