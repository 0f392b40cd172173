package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.wire.BlockVote;
import dev.fenceline.protocol.wire.CommitProof;
import java.util.List;

/** MACs on commit votes, with which a follower can defer the verification of a proof. */
public interface VoteAuthentication {
  /** Adds MACs to this replica's commit vote for an executed block. */
  default BlockVote authenticateVote(BlockVote vote, ByteString receipt) {
    return vote;
  }

  /** Gives the leader an unverified commit vote of its epoch. */
  default void onCommitVote(int signerIndex, BlockVote vote) {}

  /** Lists the MACs that the signers of a proof for {@code sequence} have made for this group. */
  default List<ByteString> listAuthenticators(long sequence, CommitProof proof) {
    return List.of();
  }

  /**
   * Offers a follower the leader's unverified proof for an executed block. If it is authentic, the
   * block can no longer be rolled back, and the application may answer reads from it.
   *
   * @return whether it is authentic and {@link Application#commitBlocks} may wait for up to one
   *     tick
   */
  default boolean acceptAuthenticProof(
      long sequence, CommitProof proof, List<ByteString> authenticators) {
    return false;
  }
}
