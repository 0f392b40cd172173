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
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Creates the authenticators of this replica's commit votes and, as leader, gathers those of a
 * proof.
 */
final class VoteAuthenticators {
  /** The limit of {@code BlockVote.authenticators}. Further groups verify the signature. */
  private static final int MAX_GROUPS_PER_VOTE = 16;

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

  /**
   * Adds authenticators for the own group, and for the groups that the block's {@code routes} name.
   */
  BlockVote authenticateVote(BlockVote vote, ByteString receipt, List<ResultRoute> routes) {
    SignedStatement statement =
        new SignedStatement(self, Keyring.Domain.COMMIT, receipt, vote.getSignature());
    BlockVote.Builder authenticated =
        vote.toBuilder().addAuthenticators(createAuthenticator(statement, self.group()));
    BitSet groups = ResultRoute.collectGroups(routes);
    for (int group = groups.nextSetBit(0);
        group >= 0 && authenticated.getAuthenticatorsCount() < MAX_GROUPS_PER_VOTE;
        group = groups.nextSetBit(group + 1)) {
      if (keys.sharesKeysWith(group)) {
        authenticated.addAuthenticators(createAuthenticator(statement, group));
      }
    }
    return authenticated.build();
  }

  void addVote(int signerIndex, BlockVote vote) {
    recentVotes[getSlot(signerIndex, vote.getSequence())] = vote;
  }

  /**
   * Lists each signer's authenticator for {@code group}. The proof signs the block at {@code
   * sequence}.
   */
  List<ByteString> listAuthenticators(long sequence, CommitProof proof, int group) {
    if (!keys.sharesKeysWith(group)) {
      return List.of();
    }
    List<ByteString> authenticators = new ArrayList<>(Quorums.QUORUM);
    for (ReplicaSignature signature : proof.getSignaturesList()) {
      BlockVote vote = recentVotes[getSlot(signature.getReplicaIndex(), sequence)];
      authenticators.add(
          vote == null || vote.getSequence() != sequence
              ? MISSING_AUTHENTICATOR
              : findAuthenticator(vote, group));
    }
    return authenticators;
  }

  private GroupAuthenticator createAuthenticator(SignedStatement statement, int group) {
    return GroupAuthenticator.newBuilder()
        .setGroup(group)
        .setMacs(
            statement.createAuthenticator(
                group, index -> keys.findKey(Principal.ofReplica(group, index))))
        .build();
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
