package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.fenceline.consensus.ConsensusEncoding;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.PrepareCertificate;
import dev.fenceline.protocol.wire.ReplicaSignature;

/**
 * Does the work on a frame that needs no state: it parses, hashes and verifies signatures, which
 * the keyring then has in its cache. It decides nothing. The replica repeats every check, and
 * rejects the invalid input that this class skips.
 */
final class InputPreparer {

  private static final Parser<Block> BLOCK_PARSER = DiscardUnknownFieldsParser.wrap(Block.parser());

  private final Keyring keyring;
  private final Principal self;
  private final InputParser parser;
  private final CertificateVerifier verifier;

  InputPreparer(Environment environment) {
    keyring = environment.keyring();
    self = keyring.getPrincipal();
    parser = new InputParser(environment);
    verifier = new CertificateVerifier(environment.membership(), keyring);
  }

  InputParser.Prepared prepareFrame(Principal peer, Frame frame) {
    InputParser.Prepared prepared = new InputParser.Prepared();
    try {
      if (frame.hasSubmit()) {
        prepared.batch = parser.parseBatch(frame.getSubmit().getBatch());
        prepared.batch.hasValidSignature(keyring);
      } else if (frame.hasCertifiedResults()) {
        verifier.verifyProof(frame.getCertifiedResults().getProof());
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

  /** Skips the signatures that have MACs, which the replica verifies only if a MAC is wrong. */
  private void prepareConsensus(ConsensusMessage message, InputParser.Prepared prepared)
      throws InvalidProtocolBufferException, InvalidCertificateException {
    if (message.hasPrepareCertificate()) {
      verifyPrepareVotes(message.getPrepareCertificate());
    }
    if (message.hasProposal()) {
      prepared.payload =
          parser.parsePayload(
              BLOCK_PARSER.parseFrom(message.getProposal().getData().getBlock()).getPayload(),
              false);
      for (ParsedBatch batch : prepared.payload.batches()) {
        if (batch.signed().getAuthenticator().isEmpty() && !batch.hasValidSignature(keyring)) {
          return;
        }
        for (CertifiedResults results : ForeignProofs.listResults(batch)) {
          verifier.verifyProof(results.getProof());
        }
      }
    }
  }

  /** Skips the own vote, which consensus recognizes without a verification. */
  private void verifyPrepareVotes(PrepareCertificate certificate) {
    ByteString statement =
        ConsensusEncoding.encodePrepareVote(self.group(), certificate.getBlock());
    for (ReplicaSignature vote : certificate.getSignaturesList()) {
      if (vote.getReplicaIndex() != self.index()) {
        Principal signer = Principal.ofReplica(self.group(), vote.getReplicaIndex());
        keyring.verifyWithKey(
            signer,
            verifier.getConfig().getReplicaKey(signer, certificate.getBlock().getEpoch()),
            Keyring.Domain.PREPARE,
            statement,
            vote.getSignature());
      }
    }
  }
}
