package dev.fenceline.testkit.byzantine;

import com.google.protobuf.ByteString;
import dev.fenceline.consensus.ConsensusEncoding;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.BlockVote;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.Frame;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * As a follower, votes for every proposal. As the leader, shows some followers a rival of each
 * block, and certifies the rival if it gets enough votes.
 */
final class Equivocation implements ByzantineBehavior {
  private static final int MAX_REMEMBERED_BLOCKS = 64;
  private static final long MAX_LATE_RIVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private final Environment environment;
  private final Principal self;
  private final PeerSubset misledPeers;
  private final LinkedHashMap<ByteString, Block> blocksByHash = new LinkedHashMap<>();
  private @Nullable RivalBlock rival;

  Equivocation(Environment environment) {
    this.environment = environment;
    this.self = environment.keyring().getPrincipal();
    this.misledPeers = new PeerSubset(environment);
  }

  @Override
  public Frame rewriteOutbound(Connection connection, Frame frame) {
    if (!frame.getConsensus().hasProposal()) {
      return frame;
    }
    ByteString original = frame.getConsensus().getProposal().getData().getBlock();
    if (rival == null || !rival.original.equals(original)) {
      rival = createRival(original);
    }
    Frame.Builder builder = frame.toBuilder();
    builder.getConsensusBuilder().getProposalBuilder().getDataBuilder().setBlock(rival.bytes);
    Frame altered = builder.build();
    boolean isMisled = misledPeers.containsPeer(connection.getPeer());
    // The other version follows, perhaps after the follower has restarted.
    environment
        .scheduler()
        .schedule(
            environment.random().nextLong(MAX_LATE_RIVAL_NANOS) >> environment.random().nextInt(10),
            () -> connection.send(isMisled ? frame : altered));
    return isMisled ? altered : frame;
  }

  private RivalBlock createRival(ByteString original) {
    RandomGenerator random = environment.random();
    Block block = Forgeries.parseTrusted(Block.parser(), original);
    rememberBlock(original);
    Block.Builder altered = block.toBuilder().setTimeMs(block.getTimeMs() - 1);
    Block parent = blocksByHash.get(block.getParentHash());
    if (parent != null && random.nextInt(3) == 0) {
      // It replaces its parent, which may be committed.
      altered.setSequence(parent.getSequence()).setParentHash(parent.getParentHash());
    }
    if (random.nextBoolean()) {
      altered.clearPayload();
    }
    RivalBlock created = new RivalBlock(environment.keyring(), original, altered.build());
    rememberBlock(created.bytes);
    return created;
  }

  @Override
  public Frame rewriteInbound(Connection connection, Frame frame) {
    ConsensusMessage message = frame.getConsensus();
    if (message.hasProposal()) {
      voteBlindly(connection, message.getProposal().getData().getBlock());
    }
    Frame certificate = rival == null ? null : rival.addVotes(connection.getPeer(), message);
    if (certificate != null) {
      for (Connection peer : Forgeries.listGroupPeers(environment)) {
        if (misledPeers.containsPeer(peer.getPeer())) {
          peer.send(certificate);
        }
      }
    }
    return frame;
  }

  private void voteBlindly(Connection leader, ByteString block) {
    BlockId id = rememberBlock(block);
    BlockVote.Builder vote =
        BlockVote.newBuilder().setSequence(id.getSequence()).setSignature(signVote(id));
    leader.send(
        Frame.newBuilder()
            .setConsensus(
                ConsensusMessage.newBuilder().setEpoch(id.getEpoch()).addPrepareVotes(vote))
            .build());
  }

  private ByteString signVote(BlockId id) {
    return environment
        .keyring()
        .sign(Keyring.Domain.PREPARE, ConsensusEncoding.encodePrepareVote(self.group(), id));
  }

  private BlockId rememberBlock(ByteString bytes) {
    Block block = Forgeries.parseOrDefault(Block.getDefaultInstance(), bytes);
    BlockId id = RivalBlock.computeId(block, bytes);
    blocksByHash.put(id.getHash(), block);
    if (blocksByHash.size() > MAX_REMEMBERED_BLOCKS) {
      blocksByHash.pollFirstEntry();
    }
    return id;
  }
}
