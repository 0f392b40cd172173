package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.fenceline.consensus.ConsensusEncoding;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.PrepareCertificate;
import dev.fenceline.protocol.wire.ReplicaSignature;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Submit;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Does the work on a frame that needs no state: it parses, hashes and verifies signatures, which
 * the keyring then has in its cache. It decides nothing. The replica repeats every check, and
 * rejects the invalid input that this class skips.
 */
final class InputPreparer {
  /** Verifying early is optional, so it stops at a count that ordinary blocks stay below. */
  private static final int MAX_PREVERIFIED_PROOFS = 256;

  private static final Parser<Block> BLOCK_PARSER = DiscardUnknownFieldsParser.wrap(Block.parser());

  private final Keyring keyring;
  private final Principal self;
  private final InputParser parser;
  private final CertificateVerifier verifier;

  InputPreparer(Environment environment) {
    keyring = environment.keyring();
    self = keyring.getPrincipal();
    parser = new InputParser(environment);
    verifier = new CertificateVerifier(environment.config(), keyring);
  }

  InputParser.Prepared prepareFrame(Principal peer, Frame frame) {
    InputParser.Prepared prepared = new InputParser.Prepared();
    try {
      if (frame.hasSubmit()) {
        prepareSubmit(frame.getSubmit(), prepared);
      } else if (frame.hasConsensus() && peer.isReplicaOf(self.group())) {
        prepareConsensus(frame.getConsensus(), prepared);
      }
    } catch (IllegalArgumentException
        | InvalidProtocolBufferException
        | InvalidCertificateException _) {
      // The replica finds the same error.
    }
    return prepared;
  }

  private void prepareSubmit(Submit submit, InputParser.Prepared prepared)
      throws InvalidCertificateException {
    prepared.batch = parser.parseBatch(submit.getBatch());
    verifyBatches(List.of(prepared.batch));
  }

  private void prepareConsensus(ConsensusMessage message, InputParser.Prepared prepared)
      throws InvalidProtocolBufferException, InvalidCertificateException {
    PrepareCertificate certificate = message.getPrepareCertificate();
    verifyVotes(
        Keyring.Domain.PREPARE,
        ConsensusEncoding.encodePrepareVote(self.group(), certificate.getBlock()),
        certificate.getSignaturesList());

    if (!message.hasProposal()) {
      return;
    }
    prepared.payload =
        parser.parsePayload(
            BLOCK_PARSER.parseFrom(message.getProposal().getData().getBlock()).getPayload(), false);
    // The replica checks the MACs, which is cheap, and verifies a signature only if its MAC is
    // wrong.
    List<ParsedBatch> batches = prepared.payload.batches();
    if (batches.stream()
        .allMatch(
            batch ->
                !batch.signed().getAuthenticator().isEmpty() || batch.hasValidSignature(keyring))) {
      verifyProofs(verifier, batches);
    }
  }

  /** Skips the own vote, which consensus recognizes without a verification. */
  private void verifyVotes(
      Keyring.Domain domain, ByteString statement, List<ReplicaSignature> votes) {
    for (int position = 0; position < Math.min(votes.size(), Quorums.QUORUM); position++) {
      ReplicaSignature vote = votes.get(position);
      if (vote.getReplicaIndex() != self.index()) {
        keyring.verify(
            Principal.ofReplica(self.group(), vote.getReplicaIndex()),
            domain,
            statement,
            vote.getSignature());
      }
    }
  }

  /**
   * Verifies the batches' signatures, and the proofs that their requests carry from other groups.
   */
  private void verifyBatches(List<ParsedBatch> batches) {
    if (batches.stream().allMatch(batch -> batch.hasValidSignature(keyring))) {
      verifyProofs(verifier, batches);
    }
  }

  /** Verifies the proofs in a proposed block, so that its execution finds them in the cache. */
  static void preverifyProofs(CertificateVerifier verifier, BlockContent content) {
    if (content.batches().isParsed()) {
      verifyProofs(verifier, content.batches().listBatches());
    }
  }

  private static void verifyProofs(CertificateVerifier verifier, List<ParsedBatch> batches) {
    Set<CommitProof> proofs = new LinkedHashSet<>();
    for (ParsedBatch batch : batches) {
      for (ParsedBatch.ParsedRequest parsed : batch.requests()) {
        if (proofs.size() >= MAX_PREVERIFIED_PROOFS) {
          break;
        }
        if (parsed.getKind() == Request.KindCase.FINALIZE) {
          proofs.add(parsed.request().getFinalize().getVerdict().getProof());
        }
        for (Certificate vote : parsed.getVotes()) {
          proofs.add(vote.getProof());
        }
      }
    }
    try {
      for (CommitProof proof : proofs) {
        verifier.verifyProof(proof);
      }
    } catch (InvalidCertificateException _) {
      // The execution finds the same error.
    }
  }
}
