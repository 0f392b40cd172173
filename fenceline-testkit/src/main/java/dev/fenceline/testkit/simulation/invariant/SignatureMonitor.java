package dev.fenceline.testkit.simulation.invariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.consensus.ConsensusEncoding;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockPayload;
import dev.fenceline.protocol.wire.BlockVote;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReplicaSignature;
import dev.fenceline.protocol.wire.SignedBatch;
import dev.fenceline.testkit.byzantine.RivalBlock;
import dev.fenceline.testkit.simulation.world.SignatureRegistry;
import dev.fenceline.testkit.simulation.world.SimulatedNetwork;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Checks that an honest replica sends only valid signatures, in commit proofs and in the batches
 * that it proposes or forwards. The certified blocks of a page are exempt: no recipient checks
 * their requests. It also checks that an honest replica votes for no block with a batch or a
 * receipt that its signer never signed.
 */
public final class SignatureMonitor implements SimulatedNetwork.FrameFilter {
  private final CertificateVerifier verifier;
  private final SignatureRegistry signatures;
  private final Monitor monitor;

  /** What a prepare vote would sign for each proposed block with a forgery, by sequence. */
  private final Map<Long, Set<ByteString>> forbiddenVotes = new HashMap<>();

  private final Predicate<Principal> isByzantineReplica;
  private Frame lastFrame = Frame.getDefaultInstance();

  public SignatureMonitor(
      Membership membership,
      SignatureRegistry signatures,
      Monitor monitor,
      Predicate<Principal> isByzantineReplica) {
    this.isByzantineReplica = isByzantineReplica;
    this.signatures = signatures;
    this.verifier =
        new CertificateVerifier(
                membership,
                signatures.createKeyring(Principal.OPERATOR, ByteString.EMPTY, (_, _) -> true))
            .withExpiredKeys();
    this.monitor = monitor;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean acceptFrame(Principal sender, Principal receiver, Frame frame) {
    if (frame == lastFrame || sender.role() != Principal.Role.REPLICA) {
      return true;
    }
    lastFrame = frame;
    if (monitor.getVotes().isLiar(sender) || isByzantineReplica.test(sender)) {
      recordProposal(sender.group(), frame.getConsensus().getProposal().getData().getBlock());
    } else {
      frame.getConsensus().getPrepareVotesList().forEach(vote -> checkPrepareVote(sender, vote));
      try {
        verifyFrame(sender.group(), frame);
      } catch (InvalidCertificateException | InvalidProtocolBufferException exception) {
        monitor
            .getViolations()
            .report(
                Violations.Invariant.EXPORTED_SIGNATURE,
                "%s sent %s to %s: %s"
                    .formatted(sender, frame.getKindCase(), receiver, exception.getMessage()));
      }
    }
    return true;
  }

  private void recordProposal(int group, ByteString bytes) {
    try {
      Block block = Block.parseFrom(bytes);
      for (SignedBatch signed : BlockPayload.parseFrom(block.getPayload()).getBatchesList()) {
        if (isForged(ParsedBatch.parseCertifiedBatch(verifier.getConfig(), group, signed))) {
          forbiddenVotes
              .computeIfAbsent(block.getSequence(), _ -> new HashSet<>())
              .add(ConsensusEncoding.encodePrepareVote(group, RivalBlock.computeId(block, bytes)));
        }
      }
    } catch (InvalidProtocolBufferException | IllegalArgumentException _) {
      // A malformed block gets no vote, whatever its signatures.
    }
  }

  private boolean isForged(ParsedBatch batch) throws InvalidProtocolBufferException {
    for (ParsedBatch.ParsedRequest parsed : batch.requests()) {
      CommitProof proof = parsed.request().getCertifiedResults().getProof();
      if (proof.getReceiptsCount() > 0) {
        ByteString receipt = proof.getReceiptsList().getLast();
        int group = Receipt.parseFrom(receipt).getGroup();
        for (ReplicaSignature signature : proof.getSignaturesList()) {
          if (!signatures.isSigned(
              new SignatureRegistry.Statement(
                  Principal.ofReplica(group, signature.getReplicaIndex()),
                  Keyring.Domain.COMMIT,
                  receipt))) {
            return true;
          }
        }
      }
    }
    return !batch.isSelfCertifying()
        && !signatures.isSigned(
            new SignatureRegistry.Statement(batch.sender(), Keyring.Domain.BATCH, batch.digest()));
  }

  private void checkPrepareVote(Principal voter, BlockVote vote) {
    for (ByteString statement : forbiddenVotes.getOrDefault(vote.getSequence(), Set.of())) {
      monitor
          .getViolations()
          .check(
              !verifier
                  .getKeyring()
                  .verify(voter, Keyring.Domain.PREPARE, statement, vote.getSignature()),
              Violations.Invariant.VOTE_DISCIPLINE,
              "%s voted for a block with a forged request at sequence=%d",
              voter,
              vote.getSequence());
    }
  }

  private void verifyFrame(int group, Frame frame)
      throws InvalidCertificateException, InvalidProtocolBufferException {
    ConsensusMessage message = frame.getConsensus();
    List<CommitProof> proofs =
        List.of(
            message.getCommitProof(),
            message.getEpochProof().getCommitProof(),
            message.getPage().getCommitProof(),
            frame.getSubmitReply().getProof(),
            frame.getStreamPage().getProof(),
            frame.getStatusReply().getHead(),
            frame.getCertifiedResults().getProof(),
            frame.getEvidence().getReceipts().getFirst(),
            frame.getEvidence().getReceipts().getSecond());
    for (CommitProof proof : proofs) {
      if (proof.getReceiptsCount() > 0) {
        verifier.verifyProof(proof);
      }
    }
    for (CommitProof proof : frame.getSnapshot().getChunk().getProofsList()) {
      verifier.verifyProof(proof);
    }
    if (frame.getSubmit().getForwardedAtSequence() > 0) {
      verifyBatch(group, frame.getSubmit().getBatch());
    }
    if (message.hasProposal()) {
      ByteString payload = Block.parseFrom(message.getProposal().getData().getBlock()).getPayload();
      for (SignedBatch batch : BlockPayload.parseFrom(payload).getBatchesList()) {
        verifyBatch(group, batch);
      }
    }
  }

  private void verifyBatch(int group, SignedBatch signed) throws InvalidCertificateException {
    ParsedBatch batch = ParsedBatch.parseCertifiedBatch(verifier.getConfig(), group, signed);
    if (!batch.hasValidSignature(verifier.getKeyring())) {
      throw new InvalidCertificateException("invalid batch signature of " + batch.sender());
    }
    for (ParsedBatch.ParsedRequest parsed : batch.requests()) {
      if (parsed.request().hasCertifiedResults()) {
        verifier.verifyProof(parsed.request().getCertifiedResults().getProof());
      }
    }
  }
}
