package dev.fenceline.protocol.certificate;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.certificate.CertificateVerifier.CertifiedResult;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import java.util.Base64;
import java.util.OptionalInt;

/** The JSON form of a certificate: readable fields, and the exact bytes that they derive from. */
public final class CertificateJson {
  private CertificateJson() {}

  /** Throws {@link IllegalArgumentException} if the receipt or the result is malformed. */
  public static ObjectNode formatCertificate(Certificate certificate) {
    CommitProof proof = certificate.getProof();
    CertifiedResult certified = VoteCertificates.parseAnyFormat(certificate);
    Receipt receipt = certified.receipt();
    Result result = certified.result();
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("format_version", certificate.getFormatVersion())
        .put("cluster_id", Digests.formatHex(receipt.getClusterId()))
        .put("group", receipt.getGroup())
        .put("result", result.getKindCase().name());
    if (result.getVerdict().hasOutcome()) {
      putOutcome(json, result.getVerdict());
    }
    json.putObject("receipt")
        .put("sequence", receipt.getSequence())
        .put("epoch", receipt.getEpoch());
    ArrayNode signers = json.putArray("signers");
    proof.getSignaturesList().forEach(signature -> signers.add(signature.getReplicaIndex()));
    return json.put(
        SignedJson.BYTES_FIELD, Base64.getEncoder().encodeToString(certificate.toByteArray()));
  }

  /**
   * Returns the certificate if every readable field agrees with the bytes. The caller still has to
   * pass it to {@link CertificateVerifier#verifyCertificate}.
   */
  public static Certificate parseCertificate(JsonNode json) throws InvalidCertificateException {
    try {
      Certificate certificate = Certificate.parseFrom(SignedJson.decodeBytes(json));
      SignedJson.checkReadableFields(formatCertificate(certificate), json);
      return certificate;
    } catch (InvalidProtocolBufferException | IllegalArgumentException exception) {
      throw new InvalidCertificateException("malformed certificate: " + exception.getMessage());
    }
  }

  /**
   * Returns the group whose block the outcome's epoch and sequence name, if a zone move has copied
   * the outcome. It is no field of the JSON form, which earlier releases compare in full.
   */
  public static OptionalInt findRecordingGroup(Certificate certificate) {
    Verdict verdict =
        certificate.getFormatVersion() == 1
            ? VoteCertificates.parseAnyFormat(certificate).result().getVerdict()
            : Verdict.getDefaultInstance();
    return verdict.hasRecordingGroup()
        ? OptionalInt.of(verdict.getRecordingGroup())
        : OptionalInt.empty();
  }

  private static void putOutcome(ObjectNode json, Verdict verdict) {
    DecisionKey decision = verdict.getDecision();
    DecisionOutcome outcome = verdict.getOutcome();
    json.putObject("decision")
        .put("home", decision.getHome())
        .put("date", decision.getDate())
        .put("name", decision.getName())
        .put("is_compensation", decision.getIsCompensation());
    json.put("outcome", outcome.getKind().name());
    if (outcome.getKind() == OutcomeKind.COMMITTED) {
      json.put("branch_id", Digests.formatHex(outcome.getBranchId()))
          .put("commit_timestamp", outcome.getCommitTimestamp());
    }
    json.put("epoch", outcome.getEpoch()).put("sequence", outcome.getSequence());
  }
}
