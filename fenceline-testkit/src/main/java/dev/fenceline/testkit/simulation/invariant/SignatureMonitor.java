package dev.fenceline.testkit.simulation.invariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockPayload;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.SignedBatch;
import dev.fenceline.testkit.simulation.world.SimulatedNetwork;
import java.util.List;
import java.util.function.Predicate;

/**
 * Checks that an honest replica sends only valid signatures, in commit proofs and in the batches
 * that it proposes or forwards. The certified blocks of a page are exempt: no recipient checks
 * their requests.
 */
public final class SignatureMonitor implements SimulatedNetwork.FrameFilter {
  private final CertificateVerifier verifier;
  private final Monitor monitor;
  private final Predicate<Principal> isByzantineReplica;
  private Frame lastFrame = Frame.getDefaultInstance();

  public SignatureMonitor(
      CertificateVerifier verifier, Monitor monitor, Predicate<Principal> isByzantineReplica) {
    this.isByzantineReplica = isByzantineReplica;
    this.verifier = verifier;
    this.monitor = monitor;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean acceptFrame(Principal sender, Principal receiver, Frame frame) {
    if (frame != lastFrame
        && sender.role() == Principal.Role.REPLICA
        && !monitor.getVotes().isLiar(sender)
        && !isByzantineReplica.test(sender)) {
      lastFrame = frame;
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
