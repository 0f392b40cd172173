package dev.fenceline.testkit.byzantine;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.crypto.SignedStatement;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.BlockVote;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.SignedBatch;
import java.util.List;
import java.util.random.RandomGenerator;

/** Makes each authenticator that it sends valid for only a random subset of the replicas. */
record PartialMacs(RandomGenerator random) implements ByzantineBehavior {
  @Override
  public Frame rewriteOutbound(Connection connection, Frame frame) {
    Frame.Builder altered = frame.toBuilder();
    if (frame.hasSubmit()) {
      SignedBatch.Builder batch = altered.getSubmitBuilder().getBatchBuilder();
      batch.setAuthenticator(corruptMacs(batch.getAuthenticator()));
    } else if (frame.hasConsensus()) {
      ConsensusMessage.Builder message = altered.getConsensusBuilder();
      message
          .clearProofAuthenticators()
          .addAllProofAuthenticators(
              corruptAuthenticators(frame.getConsensus().getProofAuthenticatorsList()));
      for (BlockVote.Builder vote : message.getCommitVotesBuilderList()) {
        vote.getAuthenticatorsBuilderList()
            .forEach(entry -> entry.setMacs(corruptMacs(entry.getMacs())));
      }
    }
    return altered.build();
  }

  private List<ByteString> corruptAuthenticators(List<ByteString> authenticators) {
    return authenticators.stream().map(this::corruptMacs).toList();
  }

  private ByteString corruptMacs(ByteString authenticator) {
    byte[] bytes = authenticator.toByteArray();
    for (int offset = 0; offset < bytes.length; offset += SignedStatement.MAC_BYTES) {
      if (random.nextInt(3) == 0) {
        bytes[offset]++;
      }
    }
    return ByteString.copyFrom(bytes);
  }
}
