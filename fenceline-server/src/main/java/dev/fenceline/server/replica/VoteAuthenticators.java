package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.crypto.SignedStatement;
import dev.fenceline.protocol.wire.BlockVote;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.GroupAuthenticator;
import dev.fenceline.protocol.wire.ReplicaSignature;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Creates the authenticators of this replica's commit votes and, as leader, gathers those of a
 * proof.
 */
final class VoteAuthenticators {
  /** Above the number of a leader's uncommitted blocks. */
  private static final int RETAINED_VOTES_PER_REPLICA = 16;

  private static final ByteString MISSING_AUTHENTICATOR =
      ByteString.copyFrom(new byte[SignedStatement.AUTHENTICATOR_BYTES]);

  private final Principal self;
  private final KeyExchange keys;
  private final @Nullable BlockVote[] recentVotes =
      new BlockVote[Quorums.GROUP_SIZE * RETAINED_VOTES_PER_REPLICA];

  VoteAuthenticators(Principal self, KeyExchange keys) {
    this.self = self;
    this.keys = keys;
  }

  BlockVote authenticateVote(BlockVote vote, ByteString receipt) {
    int group = self.group();
    ByteString macs =
        new SignedStatement(self, Keyring.Domain.COMMIT, receipt, vote.getSignature())
            .createAuthenticator(group, index -> keys.findKey(Principal.ofReplica(group, index)));
    return vote.toBuilder()
        .addAuthenticators(GroupAuthenticator.newBuilder().setGroup(group).setMacs(macs))
        .build();
  }

  void addVote(int signerIndex, BlockVote vote) {
    recentVotes[getSlot(signerIndex, vote.getSequence())] = vote;
  }

  /** Lists each signer's authenticator. The proof signs the block at {@code sequence}. */
  List<ByteString> listAuthenticators(long sequence, CommitProof proof) {
    if (!keys.isEnabled()) {
      return List.of();
    }
    List<ByteString> authenticators = new ArrayList<>(Quorums.QUORUM);
    for (ReplicaSignature signature : proof.getSignaturesList()) {
      BlockVote vote = recentVotes[getSlot(signature.getReplicaIndex(), sequence)];
      authenticators.add(
          vote == null || vote.getSequence() != sequence
              ? MISSING_AUTHENTICATOR
              : findAuthenticator(vote, self.group()));
    }
    return authenticators;
  }

  private static ByteString findAuthenticator(BlockVote vote, int group) {
    for (GroupAuthenticator authenticator : vote.getAuthenticatorsList()) {
      if (authenticator.getGroup() == group) {
        return authenticator.getMacs();
      }
    }
    return MISSING_AUTHENTICATOR;
  }

  private static int getSlot(int signerIndex, long sequence) {
    return signerIndex * RETAINED_VOTES_PER_REPLICA
        + Math.floorMod(sequence, RETAINED_VOTES_PER_REPLICA);
  }
}
