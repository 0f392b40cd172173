package dev.fenceline.testkit.byzantine;

import com.google.protobuf.ByteString;
import dev.fenceline.consensus.ConsensusEncoding;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.BlockVote;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.PrepareCertificate;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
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

  private record Rival(
      ByteString original, ByteString block, BlockId id, Map<Integer, ByteString> votes) {}

  private final Environment environment;
  private final Principal self;
  private final PeerSubset misledPeers;
  private final LinkedHashMap<ByteString, Block> blocksByHash = new LinkedHashMap<>();
  private @Nullable Rival rival;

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
    if (rival == null || !rival.original().equals(original)) {
      rival = createRival(original);
    }
    Frame.Builder builder = frame.toBuilder();
    builder.getConsensusBuilder().getProposalBuilder().getDataBuilder().setBlock(rival.block());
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

  private Rival createRival(ByteString original) {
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
    ByteString bytes = altered.build().toByteString();
    BlockId id = rememberBlock(bytes);
    return new Rival(original, bytes, id, new TreeMap<>(Map.of(self.index(), signVote(id))));
  }

  @Override
  public Frame rewriteInbound(Connection connection, Frame frame) {
    ConsensusMessage message = frame.getConsensus();
    if (message.hasProposal()) {
      voteBlindly(connection, message.getProposal().getData().getBlock());
    }
    if (rival != null) {
      for (BlockVote vote : message.getPrepareVotesList()) {
        addRivalVote(rival, connection.getPeer(), vote.getSignature());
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

  private void addRivalVote(Rival target, Principal voter, ByteString signature) {
    ByteString statement = ConsensusEncoding.encodePrepareVote(self.group(), target.id());
    if (!environment.keyring().verify(voter, Keyring.Domain.PREPARE, statement, signature)
        || target.votes().put(voter.index(), signature) != null
        || target.votes().size() != Quorums.QUORUM) {
      return;
    }
    ConsensusMessage.Builder message =
        ConsensusMessage.newBuilder().setEpoch(target.id().getEpoch());
    PrepareCertificate.Builder certificate =
        message.getPrepareCertificateBuilder().setBlock(target.id());
    target
        .votes()
        .forEach(
            (index, vote) ->
                certificate.addSignaturesBuilder().setReplicaIndex(index).setSignature(vote));
    Frame frame = Frame.newBuilder().setConsensus(message).build();
    for (Connection peer : Forgeries.listGroupPeers(environment)) {
      if (misledPeers.containsPeer(peer.getPeer())) {
        peer.send(frame);
      }
    }
  }

  private ByteString signVote(BlockId id) {
    return environment
        .keyring()
        .sign(Keyring.Domain.PREPARE, ConsensusEncoding.encodePrepareVote(self.group(), id));
  }

  private BlockId rememberBlock(ByteString bytes) {
    Block block = Forgeries.parseOrDefault(Block.getDefaultInstance(), bytes);
    ByteString hash =
        ConsensusEncoding.computeBlockHash(
            block.getParentHash(), ConsensusEncoding.computeBlockDigest(bytes));
    blocksByHash.put(hash, block);
    if (blocksByHash.size() > MAX_REMEMBERED_BLOCKS) {
      blocksByHash.pollFirstEntry();
    }
    return BlockId.newBuilder()
        .setEpoch(block.getEpoch())
        .setSequence(block.getSequence())
        .setHash(hash)
        .build();
  }
}
