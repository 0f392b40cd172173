package dev.fenceline.testkit.byzantine;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.crypto.Curve;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.BlockVote;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.SealedVote;
import java.util.random.RandomGenerator;

/** Lies about sealed commit votes. */
final class SealingBehaviors {
  private SealingBehaviors() {}

  private static ByteString drawBytes(RandomGenerator random, int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  /** Falsifies one part of each sealed vote. */
  record FalseSeals(RandomGenerator random) implements ByzantineBehavior {
    @Override
    public Frame rewriteOutbound(Connection connection, Frame frame) {
      if (frame.getConsensus().getCommitVotesCount() == 0) {
        return frame;
      }
      Frame.Builder altered = frame.toBuilder();
      for (BlockVote.Builder vote : altered.getConsensusBuilder().getCommitVotesBuilderList()) {
        if (vote.hasSealed()) {
          falsifyVote(vote.getSealedBuilder());
        }
      }
      return altered.build();
    }

    private void falsifyVote(SealedVote.Builder vote) {
      switch (random.nextInt(5)) {
        case 0 -> vote.setTokens(replaceSuffix(vote.getTokens()));
        case 1 -> vote.setTokenHashes(replaceSuffix(vote.getTokenHashes()));
        case 2 -> vote.setCiphertexts(drawBytes(random, vote.getCiphertexts().size()));
        case 3 -> vote.setCiphertexts(drawBytes(random, random.nextInt(100)));
        default -> vote.setPeerMask(random.nextInt(256));
      }
    }

    private ByteString replaceSuffix(ByteString bytes) {
      int keptCount = random.nextInt(bytes.size() / 2 + 1);
      return bytes.substring(0, keptCount).concat(drawBytes(random, bytes.size() - keptCount));
    }
  }

  /** Gives each peer a stale, foreign, invalid or ever-changing token key, or none. */
  static final class FalseKeys implements ByzantineBehavior {
    private final RandomGenerator random;
    private ByteString firstOwnKey = ByteString.EMPTY;
    private ByteString lastPeerKey = ByteString.EMPTY;

    FalseKeys(Environment environment) {
      random = environment.random();
    }

    @Override
    public Frame rewriteInbound(Connection connection, Frame frame) {
      if (!frame.getConsensus().getTokenKey().isEmpty()) {
        lastPeerKey = frame.getConsensus().getTokenKey();
      }
      return frame;
    }

    @Override
    public Frame rewriteOutbound(Connection connection, Frame frame) {
      if (firstOwnKey.isEmpty()) {
        firstOwnKey = frame.getConsensus().getTokenKey();
      }
      if (!frame.hasConsensus() || firstOwnKey.isEmpty()) {
        return frame;
      }
      Frame.Builder altered = frame.toBuilder();
      altered
          .getConsensusBuilder()
          .setTokenKey(
              switch (random.nextInt(6)) {
                case 0 -> firstOwnKey;
                case 1 -> lastPeerKey;
                case 2 -> ByteString.copyFrom(new byte[Curve.KEY_BYTES]);
                case 3 -> drawBytes(random, Curve.KEY_BYTES - 1);
                case 4 -> drawBytes(random, Curve.KEY_BYTES);
                default -> ByteString.EMPTY;
              });
      return altered.build();
    }
  }
}
