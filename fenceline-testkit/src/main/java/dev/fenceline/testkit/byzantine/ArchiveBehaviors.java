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
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.EpochReport;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.PrepareCertificate;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Uses of genuine messages from a {@link MessageArchive}, later than their signers intended. */
final class ArchiveBehaviors {
  private ArchiveBehaviors() {}

  /** Gives a changing subset of peers older commit proofs, and older certificates in statuses. */
  static final class OldCertificates implements ByzantineBehavior {
    private final RandomGenerator random;
    private final MessageArchive archive;
    private final PeerSubset laggingPeers;

    OldCertificates(Environment environment, MessageArchive archive) {
      this.random = environment.random();
      this.archive = archive;
      this.laggingPeers = new PeerSubset(environment);
    }

    @Override
    public Frame rewriteOutbound(Connection connection, Frame frame) {
      if (!frame.getConsensus().hasCommitProof()
          || !laggingPeers.containsPeer(connection.getPeer())) {
        return frame;
      }
      ConsensusMessage.Builder message = frame.getConsensus().toBuilder().clearCommitProof();
      CommitProof proof = MessageArchive.selectEntry(archive.commitProofs, random);
      if (proof != null && random.nextInt(16) == 0) {
        message.setCommitProof(proof);
      }
      PrepareCertificate certificate =
          MessageArchive.selectEntry(archive.prepareCertificates, random);
      if (certificate != null && message.hasStatus()) {
        message.setPrepareCertificate(certificate);
      }
      return Frame.newBuilder().setConsensus(message).build();
    }
  }

  /**
   * Assembles expired suspects and those of the faulty replicas into the proof of a later epoch,
   * and shows it to a changing subset of peers.
   */
  static final class OldSuspects implements ByzantineBehavior {
    private final Keyring keyring;
    private final MessageArchive archive;
    private final PeerSubset informedPeers;

    OldSuspects(Environment environment, MessageArchive archive) {
      this.keyring = environment.keyring();
      this.archive = archive;
      this.informedPeers = new PeerSubset(environment);
    }

    @Override
    public Frame rewriteOutbound(Connection connection, Frame frame) {
      if (!frame.hasConsensus() || !informedPeers.containsPeer(connection.getPeer())) {
        return frame;
      }
      long epoch = frame.getConsensus().getEpoch();
      while (addOwnSuspect(epoch).size() >= Quorums.QUORUM) {
        epoch++;
      }
      if (epoch > frame.getConsensus().getEpoch()) {
        ConsensusMessage.Builder message = ConsensusMessage.newBuilder().setEpoch(epoch);
        message
            .getEpochProofBuilder()
            .setEpoch(epoch)
            .addAllSuspects(Forgeries.listQuorum(archive.getSuspects(epoch - 1)));
        connection.send(Frame.newBuilder().setConsensus(message).build());
      }
      return frame;
    }

    private Map<Integer, ByteString> addOwnSuspect(long epoch) {
      Principal self = keyring.getPrincipal();
      Map<Integer, ByteString> suspects = archive.getSuspects(epoch);
      suspects.computeIfAbsent(
          self.index(),
          _ ->
              keyring.sign(
                  Keyring.Domain.SUSPECT, ConsensusEncoding.encodeSuspect(self.group(), epoch)));
      return suspects;
    }
  }

  /**
   * As a new leader, extends the lowest certified block that any 5 archived reports allow. Each
   * replica with this behavior contributes a report of no certificate.
   */
  static final class OldReports implements ByzantineBehavior {
    private static final Comparator<BlockId> RANK_ORDER =
        Comparator.comparingLong(BlockId::getEpoch).thenComparingLong(BlockId::getSequence);

    private final Environment environment;
    private final MessageArchive archive;
    private @Nullable RivalBlock rival;

    OldReports(Environment environment, MessageArchive archive) {
      this.environment = environment;
      this.archive = archive;
    }

    @Override
    public Frame rewriteOutbound(Connection connection, Frame frame) {
      ConsensusMessage message = frame.getConsensus();
      boolean isFirstProposal = message.getProposal().getReportsCount() > 0;
      if (isFirstProposal || message.hasReport()) {
        Keyring keyring = environment.keyring();
        archive
            .getReports(message.getEpoch())
            .put(
                keyring.getPrincipal().index(),
                LeaderChangeBehaviors.signReport(keyring, message.getEpoch(), 0, 0));
      }
      if (isFirstProposal) {
        return replaceProposal(frame);
      }
      // A peer that received this certificate would report it.
      return message.hasPrepareCertificate()
              && message.getPrepareCertificate().getBlock().getEpoch() < message.getEpoch()
          ? Frame.newBuilder().setConsensus(message.toBuilder().clearPrepareCertificate()).build()
          : frame;
    }

    @Override
    public Frame rewriteInbound(Connection connection, Frame frame) {
      Frame certificate =
          rival == null ? null : rival.addVotes(connection.getPeer(), frame.getConsensus());
      if (certificate != null) {
        Forgeries.listGroupPeers(environment).forEach(peer -> peer.send(certificate));
      }
      return frame;
    }

    private static BlockId getReportedRank(EpochReport report) {
      return BlockId.newBuilder()
          .setEpoch(report.getCertifiedEpoch())
          .setSequence(report.getCertifiedSequence())
          .build();
    }

    private Frame replaceProposal(Frame frame) {
      List<EpochReport> reports =
          archive.getReports(frame.getConsensus().getEpoch()).values().stream()
              .sorted(Comparator.comparing(OldReports::getReportedRank, RANK_ORDER))
              .limit(Quorums.QUORUM)
              .toList();
      BlockId minimumRank = getReportedRank(reports.getLast());
      BlockId parent =
          Stream.concat(
                  Stream.of(BlockId.getDefaultInstance()),
                  archive.prepareCertificates.stream().map(PrepareCertificate::getBlock))
              .filter(block -> RANK_ORDER.compare(block, minimumRank) >= 0)
              .min(RANK_ORDER)
              .orElse(null);
      ByteString original = frame.getConsensus().getProposal().getData().getBlock();
      Block block = Forgeries.parseOrDefault(Block.getDefaultInstance(), original);
      if (parent == null || parent.getHash().equals(block.getParentHash())) {
        return frame;
      }
      if (rival == null || !rival.original.equals(original)) {
        rival =
            new RivalBlock(
                environment.keyring(),
                original,
                block.toBuilder()
                    .setSequence(parent.getSequence() + 1)
                    .setParentHash(parent.getHash())
                    .build());
      }
      Frame.Builder altered = frame.toBuilder();
      altered
          .getConsensusBuilder()
          .getProposalBuilder()
          .clearReports()
          .addAllReports(
              reports.stream()
                  .sorted(Comparator.comparingInt(EpochReport::getReplicaIndex))
                  .toList())
          .getDataBuilder()
          .setBlock(rival.bytes);
      return altered.build();
    }
  }
}
