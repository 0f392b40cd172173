package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.Ed25519Keyring;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.ReplicaSignature;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One signature per replica for one statement. Only as many as a quorum needs are verified. */
final class VoteSet {
  private enum Validity {
    UNVERIFIED,
    VALID,
    INVALID
  }

  private final ByteString[] signatures = new ByteString[Quorums.GROUP_SIZE];
  private final Validity[] validities = new Validity[Quorums.GROUP_SIZE];

  /** Keeps each signer's first signature. */
  void addSignature(int signerIndex, ByteString signature, boolean isOwn) {
    if (!hasSigner(signerIndex) && signature.size() <= Signatures.MAX_SIGNATURE_BYTES) {
      signatures[signerIndex] = signature;
      validities[signerIndex] = isOwn ? Validity.VALID : Validity.UNVERIFIED;
    }
  }

  boolean hasSigner(int signerIndex) {
    return validities[signerIndex] != null;
  }

  /**
   * Returns 5 valid signatures in ascending replica index, or null if there are fewer. It verifies
   * votes as they arrive, so that the last one waits only for its own verification.
   */
  @Nullable List<ReplicaSignature> findQuorum(
      Signatures verifier, Keyring.Domain domain, ByteString statement) {
    int validCount = Collections.frequency(Arrays.asList(validities), Validity.VALID);
    for (int index = 0; index < validities.length && validCount < Quorums.QUORUM; index++) {
      if (validities[index] == Validity.UNVERIFIED) {
        if (!Ed25519Keyring.hasIdentityCommitment(signatures[index])
            && verifier.isValid(index, domain, statement, signatures[index])) {
          validities[index] = Validity.VALID;
          validCount++;
        } else {
          validities[index] = Validity.INVALID;
        }
      }
    }
    if (validCount < Quorums.QUORUM) {
      return null;
    }
    List<ReplicaSignature> quorum = new ArrayList<>();
    for (int index = 0; quorum.size() < Quorums.QUORUM; index++) {
      if (validities[index] == Validity.VALID) {
        quorum.add(
            ReplicaSignature.newBuilder()
                .setReplicaIndex(index)
                .setSignature(signatures[index])
                .build());
      }
    }
    return quorum;
  }
}
