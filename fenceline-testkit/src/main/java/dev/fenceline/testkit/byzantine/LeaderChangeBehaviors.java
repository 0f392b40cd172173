package dev.fenceline.testkit.byzantine;

import com.google.protobuf.ByteString;
import dev.fenceline.consensus.ConsensusEncoding;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.BlockPage;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.EpochReport;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.SnapshotMessage;
import java.util.random.RandomGenerator;

/**
 * False claims about certificates, which matter most when the leader changes or a replica catches
 * up.
 */
final class LeaderChangeBehaviors {
  private LeaderChangeBehaviors() {}

  static EpochReport signReport(
      Keyring keyring, long epoch, long certifiedEpoch, long certifiedSequence) {
    EpochReport.Builder report =
        EpochReport.newBuilder()
            .setReplicaIndex(keyring.getPrincipal().index())
            .setCertifiedEpoch(certifiedEpoch)
            .setCertifiedSequence(certifiedSequence);
    ByteString statement =
        ConsensusEncoding.encodeReport(keyring.getPrincipal().group(), epoch, report.build());
    return report.setSignature(keyring.sign(Keyring.Domain.EPOCH_REPORT, statement)).build();
  }

  /** Reports that it holds no certificate, and withholds certificates from some peers. */
  static final class HideCertificates implements ByzantineBehavior {
    private final Keyring keyring;
    private final PeerSubset uninformedPeers;

    HideCertificates(Environment environment) {
      this.keyring = environment.keyring();
      this.uninformedPeers = new PeerSubset(environment);
    }

    @Override
    public Frame rewriteOutbound(Connection connection, Frame frame) {
      if (!frame.hasConsensus()) {
        return frame;
      }
      ConsensusMessage.Builder message = frame.getConsensus().toBuilder();
      if (message.hasReport()) {
        message.setReport(signReport(keyring, message.getEpoch(), 0, 0));
      }
      if (message.hasReport()
          || message.hasStatus()
          || uninformedPeers.containsPeer(connection.getPeer())) {
        message.clearPrepareCertificate().clearCommitProof().clearPage();
      }
      return Frame.newBuilder().setConsensus(message).build();
    }
  }

  /** In a leader change, claims a newer certificate for a block that does not exist. */
  static final class ForgeCertificates implements ByzantineBehavior {
    private final Keyring keyring;
    private final RandomGenerator random;

    ForgeCertificates(Environment environment) {
      this.keyring = environment.keyring();
      this.random = environment.random();
    }

    @Override
    public Frame rewriteOutbound(Connection connection, Frame frame) {
      if (!frame.getConsensus().hasReport()) {
        return frame;
      }
      ConsensusMessage.Builder message = frame.getConsensus().toBuilder();
      BlockId rival =
          BlockId.newBuilder()
              .setEpoch(message.getEpoch() - 1)
              .setSequence(message.getReport().getCertifiedSequence() + random.nextInt(3))
              .setHash(
                  Digests.computeDigest(Digests.Domain.BLOCK, message.getReport().getSignature()))
              .build();
      message.setReport(
          signReport(keyring, message.getEpoch(), rival.getEpoch(), rival.getSequence()));
      ByteString statement =
          ConsensusEncoding.encodePrepareVote(keyring.getPrincipal().group(), rival);
      switch (random.nextInt(3)) {
        case 0 -> message.getPrepareCertificateBuilder().setBlock(rival);
        case 1 ->
            message
                .getPrepareCertificateBuilder()
                .setBlock(rival)
                .clearSignatures()
                .addAllSignatures(
                    Forgeries.repeatOwnSignature(
                        keyring, Keyring.Domain.PREPARE, statement, random));
        default -> message.clearPrepareCertificate();
      }
      return Frame.newBuilder().setConsensus(message).build();
    }
  }

  /** Gives a recovering peer a false epoch, a huge height, altered blocks and altered snapshots. */
  static final class FalseSnapshots implements ByzantineBehavior {
    private static final long HUGE_SEQUENCE = 1L << 40;

    private final Environment environment;
    private final RandomGenerator random;

    FalseSnapshots(Environment environment) {
      this.environment = environment;
      this.random = environment.random();
    }

    @Override
    public Frame rewriteOutbound(Connection connection, Frame frame) {
      if (frame.hasSnapshot()) {
        return alterSnapshot(frame);
      }
      ConsensusMessage message = frame.getConsensus();
      if (message.hasPage()) {
        BlockPage page =
            random.nextBoolean()
                ? Forgeries.mutateField(message.getPage(), random)
                : message.getPage().toBuilder().clearBlocks().setIsDiscarded(true).build();
        return Frame.newBuilder().setConsensus(message.toBuilder().setPage(page)).build();
      }
      boolean isProbeReply = message.getStatus().getReplyNonce() != 0;
      return isProbeReply && random.nextInt(8) == 0 ? claimFalseHead(message) : frame;
    }

    private Frame alterSnapshot(Frame frame) {
      SnapshotMessage.Builder message = frame.getSnapshot().toBuilder();
      if (message.hasOffer()) {
        message
            .getOfferBuilder()
            .addSequences(HUGE_SEQUENCE)
            .setFirstSequence(random.nextBoolean() ? 0 : HUGE_SEQUENCE);
      } else if (message.getManifest().getPage().getDigestsCount() > 0
          && message.getSequence() % 2 == 0) {
        // Two liars vouch for the same false manifest.
        message
            .getManifestBuilder()
            .getPageBuilder()
            .setDigests(0, ByteString.copyFrom(new byte[Digests.SIZE]));
      } else if (message.hasChunk()) {
        message.setChunk(Forgeries.mutateField(message.getChunk(), random));
      }
      return Frame.newBuilder().setSnapshot(message).build();
    }

    private Frame claimFalseHead(ConsensusMessage message) {
      long epoch = message.getEpoch() + random.nextInt(2) * 1000L;
      Receipt receipt =
          Receipt.newBuilder()
              .setClusterId(environment.config().clusterId())
              .setGroup(environment.keyring().getPrincipal().group())
              .setEpoch(epoch)
              .setSequence(HUGE_SEQUENCE)
              .setBlockHash(ByteString.copyFrom(new byte[Digests.SIZE]))
              .build();
      CommitProof proof = Forgeries.forgeProof(environment.keyring(), receipt, random);
      return Frame.newBuilder()
          .setConsensus(message.toBuilder().setEpoch(epoch).clearEpochProof().setCommitProof(proof))
          .build();
    }
  }
}
