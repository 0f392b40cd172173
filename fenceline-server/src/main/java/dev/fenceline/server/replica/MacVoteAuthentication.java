package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.consensus.VoteAuthentication;
import dev.fenceline.protocol.wire.BlockVote;
import dev.fenceline.protocol.wire.CommitProof;
import java.util.List;

/** Connects consensus to the replica's MAC authenticators. */
record MacVoteAuthentication(ReplicaServices services) implements VoteAuthentication {
  @Override
  public BlockVote authenticateVote(BlockVote vote, ByteString receipt) {
    return services.voteAuthenticators.authenticateVote(vote, receipt);
  }

  @Override
  public void onCommitVote(int signerIndex, BlockVote vote) {
    services.voteAuthenticators.addVote(signerIndex, vote);
  }

  @Override
  public List<ByteString> listAuthenticators(long sequence, CommitProof proof) {
    return services.voteAuthenticators.listAuthenticators(sequence, proof);
  }

  @Override
  public boolean acceptAuthenticProof(
      long sequence, CommitProof proof, List<ByteString> authenticators) {
    if (services.isProofAwaited() || !services.macVerifier.isAuthentic(proof, authenticators)) {
      return false;
    }
    services.chain.markDecided(sequence);
    services.readBarrier.releaseCommitted();
    services.speculationService.sendReplies();
    return true;
  }
}
