package dev.fenceline.testkit.byzantine;

import com.google.protobuf.ByteString;
import dev.fenceline.consensus.ConsensusEncoding;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.BlockVote;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.Frame;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A block that a faulty leader proposes in place of its replica's, and its prepare votes. */
public final class RivalBlock {
  final ByteString original;
  final ByteString bytes;
  private final Keyring keyring;
  private final BlockId id;
  private final ByteString statement;
  private final Map<Integer, ByteString> votes = new TreeMap<>();

  RivalBlock(Keyring keyring, ByteString original, Block block) {
    this.keyring = keyring;
    this.original = original;
    bytes = block.toByteString();
    id = computeId(block, bytes);
    statement = ConsensusEncoding.encodePrepareVote(keyring.getPrincipal().group(), id);
    votes.put(keyring.getPrincipal().index(), keyring.sign(Keyring.Domain.PREPARE, statement));
  }

  public static BlockId computeId(Block block, ByteString bytes) {
    return BlockId.newBuilder()
        .setEpoch(block.getEpoch())
        .setSequence(block.getSequence())
        .setHash(
            ConsensusEncoding.computeBlockHash(
                block.getParentHash(), ConsensusEncoding.computeBlockDigest(bytes)))
        .build();
  }

  /** Returns a frame with the prepare certificate if {@code message} completes it, or else null. */
  @Nullable Frame addVotes(Principal voter, ConsensusMessage message) {
    for (BlockVote vote : message.getPrepareVotesList()) {
      if (keyring.verify(voter, Keyring.Domain.PREPARE, statement, vote.getSignature())
          && votes.put(voter.index(), vote.getSignature()) == null
          && votes.size() == Quorums.QUORUM) {
        ConsensusMessage.Builder reply = ConsensusMessage.newBuilder().setEpoch(id.getEpoch());
        reply
            .getPrepareCertificateBuilder()
            .setBlock(id)
            .addAllSignatures(Forgeries.listQuorum(votes));
        return Frame.newBuilder().setConsensus(reply).build();
      }
    }
    return null;
  }
}
