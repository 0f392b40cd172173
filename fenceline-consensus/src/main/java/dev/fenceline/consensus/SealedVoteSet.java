package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.SealedVote;
import org.jspecify.annotations.Nullable;

/** The latest sealed vote of each replica for one block. A new key makes a signer seal again. */
final class SealedVoteSet {
  private final @Nullable SealedVote[] votes = new SealedVote[Quorums.GROUP_SIZE];
  private int signerCount;
  private boolean hasChanged;

  void addVote(int signerIndex, SealedVote vote) {
    if (VoteCipher.isWellFormed(signerIndex, vote)) {
      signerCount += votes[signerIndex] == null ? 1 : 0;
      votes[signerIndex] = vote;
      hasChanged = true;
    }
  }

  /** Adds each signature that the tokens open to {@code signatures}. */
  void openVotes(VoteCipher cipher, ByteString receipt, VoteSet signatures) {
    if (!hasChanged || signerCount < Quorums.QUORUM) {
      return;
    }
    hasChanged = false;
    for (int index = 0; index < votes.length; index++) {
      ByteString signature =
          signatures.hasSigner(index) ? null : cipher.openSignature(index, votes, receipt);
      if (signature != null) {
        signatures.addSignature(index, signature, false);
      }
    }
  }
}
