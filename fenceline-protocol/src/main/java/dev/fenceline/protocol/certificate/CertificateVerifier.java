package dev.fenceline.protocol.certificate;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.KeyReplacement;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.crypto.MerklePathVerifier;
import dev.fenceline.protocol.crypto.SignedStatement;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.IncludedResult;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReceiptPin;
import dev.fenceline.protocol.wire.ReplicaSignature;
import dev.fenceline.protocol.wire.Result;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The one verifier of proofs and certificates, for clients, replicas and consumers. Its answer
 * depends only on its argument and the current configuration. It is thread-safe if its keyring is.
 */
public final class CertificateVerifier {
  public static final int FORMAT_VERSION = 1;

  /** A result and the receipt of the block that produced it. */
  public record CertifiedResult(Receipt receipt, Result result) {}

  /**
   * Decides whether a MAC shows that the signer at {@code position} of a proof cast {@code vote}.
   */
  public interface MacCheck {
    boolean hasValidMac(int position, SignedStatement vote);
  }

  /** Supplies what a pin from before rules version 3 omits: the restores that precede it. */
  public interface OlderPinCheck {
    /**
     * Returns whether such a restore has lost the block of {@code signed}.
     *
     * @throws InvalidCertificateException if that is unknown
     */
    boolean isLostBeforePin(ClusterConfig config, ReceiptPin pin, Receipt signed)
        throws InvalidCertificateException;
  }

  /** A serialized proof. Unlike a message, it is hashed and compared by vectorized code. */
  @SuppressWarnings("ArrayRecordComponent")
  private record ProofKey(byte[] bytes, int generation) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof ProofKey key
          && generation == key.generation
          && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(bytes);
    }
  }

  /** Which proofs of a replaced key set count. */
  private enum ReplacedKeys {
    UNEXPIRED_UP_TO_PIN,
    UP_TO_PIN,
    ALL
  }

  private static final int CACHE_SIZE = 1024;

  private final Membership membership;
  private final ReplacedKeys replacedKeys;
  private final OlderPinCheck olderPinCheck;
  private final Keyring keyring;

  // The key includes the signatures. A cache keyed by receipt would accept a forged proof only on
  // replicas that had seen a valid one, and their states would diverge.
  private final Map<ProofKey, Receipt> verifiedProofs;

  public CertificateVerifier(ClusterConfig config, Keyring keyring) {
    this(new Membership(config), keyring);
  }

  public CertificateVerifier(Membership membership, Keyring keyring) {
    this(
        membership,
        keyring,
        new LinkedHashMap<>(),
        ReplacedKeys.UNEXPIRED_UP_TO_PIN,
        (config, pin, signed) -> false);
  }

  private CertificateVerifier(
      Membership membership,
      Keyring keyring,
      Map<ProofKey, Receipt> verifiedProofs,
      ReplacedKeys replacedKeys,
      OlderPinCheck olderPinCheck) {
    this.olderPinCheck = olderPinCheck;
    this.membership = membership;
    this.keyring = keyring;
    this.verifiedProofs = verifiedProofs;
    this.replacedKeys = replacedKeys;
  }

  /** Returns a verifier that shares this one's cache, for one generation of the same cluster. */
  public CertificateVerifier withConfig(ClusterConfig newConfig) {
    return new CertificateVerifier(
        new Membership(newConfig), keyring, verifiedProofs, replacedKeys, olderPinCheck);
  }

  /** Returns a verifier that asks {@code check} before an older pin's sequence excludes a proof. */
  public CertificateVerifier withOlderPinCheck(OlderPinCheck check) {
    return new CertificateVerifier(membership, keyring, verifiedProofs, replacedKeys, check);
  }

  /**
   * Returns a verifier that also accepts the signatures of an expired key set. They prove nothing,
   * so the caller must establish by other means that the receipt is in the group's history.
   */
  public CertificateVerifier withExpiredKeys() {
    return new CertificateVerifier(
        membership, keyring, verifiedProofs, ReplacedKeys.UP_TO_PIN, olderPinCheck);
  }

  /** Returns a verifier for proofs that were verified and saved before their keys were replaced. */
  public CertificateVerifier withoutPins() {
    return new CertificateVerifier(
        membership, keyring, verifiedProofs, ReplacedKeys.ALL, olderPinCheck);
  }

  /** Returns whether an expired key set has signed {@code proof}. False if it is malformed. */
  public boolean hasExpiredKeys(CommitProof proof) {
    if (proof.getReceiptsCount() == 0 || getConfig().getGeneration() == 0) {
      return false;
    }
    try {
      Receipt signed = parseReceipt(proof.getReceipts(proof.getReceiptsCount() - 1));
      return getConfig().log().isKeySetExpired(signed.getGroup(), signed.getEpoch());
    } catch (InvalidCertificateException exception) {
      return false;
    }
  }

  public ClusterConfig getConfig() {
    return membership.getConfig();
  }

  public Keyring getKeyring() {
    return keyring;
  }

  public static Certificate createCertificate(IncludedResult included, CommitProof proof) {
    return Certificate.newBuilder()
        .setFormatVersion(FORMAT_VERSION)
        .setIncluded(included)
        .setProof(proof)
        .build();
  }

  /** Verifies a certificate of format 1 or 2, as a planner may hold for an outcome. */
  public CertifiedResult verifyAnyFormat(Certificate certificate)
      throws InvalidCertificateException {
    CertifiedResult certified =
        VoteCertificates.readAnyFormat(certificate, this::verifyCertificate);
    try {
      checkHomeGroup(certified.receipt(), certified.result());
    } catch (IllegalArgumentException exception) {
      throw new InvalidCertificateException(
          ReasonCode.ATTEMPT_MALFORMED, Reason.fromException(exception));
    }
    return certified;
  }

  /** Verifies a format 1 certificate. A verdict must come from its decision's home group. */
  public CertifiedResult verifyCertificate(Certificate certificate)
      throws InvalidCertificateException {
    if (certificate.getFormatVersion() != FORMAT_VERSION) {
      throw new InvalidCertificateException(
          ReasonCode.FORMAT_VERSION_UNSUPPORTED, certificate.getFormatVersion());
    }
    Receipt receipt = verifyProof(certificate.getProof());
    return new CertifiedResult(
        receipt, verifyResult(certificate.getProof(), receipt, certificate.getIncluded()));
  }

  /** Verifies one result under the receipt that {@link #verifyProof} returned for {@code proof}. */
  public Result verifyResult(CommitProof proof, Receipt receipt, IncludedResult included)
      throws InvalidCertificateException {
    return new ResultVerifier(proof, receipt).verifyResult(included);
  }

  /** Like {@link #verifyResult}, but faster for several results in the order of their indexes. */
  public ResultVerifier createResultVerifier(CommitProof proof, Receipt receipt) {
    return new ResultVerifier(proof, receipt);
  }

  /** Verifies the results of one block. Not thread-safe. */
  public final class ResultVerifier {
    private final CommitProof proof;
    private final Receipt receipt;
    private final MerklePathVerifier paths;
    private @Nullable Receipt signedReceipt;

    private ResultVerifier(CommitProof proof, Receipt receipt) {
      this.proof = proof;
      this.receipt = receipt;
      paths = new MerklePathVerifier(receipt.getResultCount(), receipt.getResultsRoot());
    }

    public Receipt getReceipt() {
      return receipt;
    }

    public Result verifyResult(IncludedResult included) throws InvalidCertificateException {
      if (!paths.isIncluded(included)) {
        throw new InvalidCertificateException(ReasonCode.MERKLE_PATH_INVALID);
      }
      try {
        Result result = Result.parseFrom(included.getResult());
        if (signedReceipt == null) {
          signedReceipt =
              proof.getReceiptsCount() == 1 ? receipt : Restores.parseSignedReceipt(proof);
        }
        Restores.checkResult(
            Restores.isProvisional(signedReceipt) ? signedReceipt : receipt, result.getKindCase());
        checkHomeGroup(receipt, result);
        return result;
      } catch (InvalidProtocolBufferException | IllegalArgumentException exception) {
        throw new InvalidCertificateException(
            ReasonCode.RESULT_MALFORMED, Reason.fromException(exception));
      }
    }
  }

  private void checkHomeGroup(Receipt receipt, Result result) throws InvalidCertificateException {
    if (result.hasVerdict()
        && !getConfig()
            .getShardMap()
            .mayCertify(result.getVerdict().getDecision().getHome(), receipt.getGroup())) {
      throw new InvalidCertificateException(ReasonCode.VERDICT_NOT_FROM_HOME, receipt.getGroup());
    }
  }

  /** Verifies a proof and returns its first receipt. */
  public Receipt verifyProof(CommitProof proof) throws InvalidCertificateException {
    if (proof.getReceiptsCount() > 1) {
      // Anyone can lengthen a proof with its ancestors, so only the signed part is cached.
      Receipt first = verifyReceiptChain(proof.getReceiptsList());
      ByteString signedReceipt = proof.getReceipts(proof.getReceiptsCount() - 1);
      verifyProof(proof.toBuilder().clearReceipts().addReceipts(signedReceipt).build());
      return first;
    }
    ClusterConfig config = getConfig();
    ProofKey key = new ProofKey(proof.toByteArray(), config.getGeneration());
    Receipt first;
    synchronized (verifiedProofs) {
      first = verifiedProofs.get(key);
    }
    if (first == null) {
      first = verifyReceiptChain(proof.getReceiptsList());
      verifySignatures(config, first, proof, (position, vote) -> false);
      synchronized (verifiedProofs) {
        if (verifiedProofs.size() == CACHE_SIZE) {
          verifiedProofs.remove(verifiedProofs.keySet().iterator().next());
        }
        verifiedProofs.put(key, first);
      }
    }
    checkPin(config.log(), first, proof.getReceipts(0));
    return first;
  }

  /**
   * Like {@link #verifyProof}, but it skips each signature that has a valid MAC. The receipts are
   * then committed, but the proof may not verify elsewhere, and so is never cached.
   */
  public void authenticateProof(CommitProof proof, MacCheck macs)
      throws InvalidCertificateException {
    Receipt first = verifyReceiptChain(proof.getReceiptsList());
    ByteString signedBytes = proof.getReceipts(proof.getReceiptsCount() - 1);
    Receipt signed = proof.getReceiptsCount() == 1 ? first : parseReceipt(signedBytes);
    ClusterConfig config = getConfig();
    verifySignatures(config, signed, proof, macs);
    checkPin(config.log(), signed, signedBytes);
  }

  /** Applies the limits of a key set that has been replaced to the receipt that it has signed. */
  private void checkPin(MembershipLog log, Receipt signed, ByteString signedBytes)
      throws InvalidCertificateException {
    List<KeyReplacement> replacements =
        log.listReplacementsAfter(signed.getGroup(), signed.getEpoch());
    ReceiptPin pin = replacements.isEmpty() ? null : replacements.get(0).pin();
    if (pin == null
        || replacedKeys == ReplacedKeys.ALL
        || pin.getReceiptHash()
            .equals(Digests.computeDigest(Digests.Domain.RECEIPT, signedBytes))) {
      return;
    }
    if (Long.compareUnsigned(signed.getSequence(), pin.getSequence()) >= 0
        && Long.compareUnsigned(signed.getEpoch(), pin.getRestartEpoch()) >= 0
        && (pin.hasRestartEpoch() || !olderPinCheck.isLostBeforePin(getConfig(), pin, signed))) {
      throw new InvalidCertificateException(
          ReasonCode.RECEIPT_AFTER_PIN, signed.getEpoch(), pin.getSequence());
    }
    if (replacedKeys == ReplacedKeys.UNEXPIRED_UP_TO_PIN
        && log.isKeySetExpired(signed.getGroup(), signed.getEpoch())) {
      throw new InvalidCertificateException(
          ReasonCode.KEYS_EXPIRED,
          MembershipLog.EXPIRY_KEY_COUNT,
          signed.getEpoch(),
          signed.getGroup(),
          signed.getSequence(),
          pin.getSequence());
    }
  }

  private Receipt verifyReceiptChain(List<ByteString> receipts) throws InvalidCertificateException {
    if (receipts.isEmpty() || receipts.size() > Limits.MAX_RECEIPTS_PER_PROOF) {
      throw new InvalidCertificateException(
          ReasonCode.RECEIPT_COUNT_OUT_OF_RANGE, receipts.size(), Limits.MAX_RECEIPTS_PER_PROOF);
    }
    Receipt first = parseReceipt(receipts.get(0));
    for (int index = 1; index < receipts.size(); index++) {
      Receipt receipt = parseReceipt(receipts.get(index));
      ByteString parentHash =
          Digests.computeDigest(Digests.Domain.RECEIPT, receipts.get(index - 1));
      if (receipt.getGroup() != first.getGroup()
          || receipt.getSequence() != first.getSequence() + index
          || !receipt.getParentReceiptHash().equals(parentHash)) {
        throw new InvalidCertificateException(ReasonCode.RECEIPT_CHAIN_BROKEN, index);
      }
    }
    return first;
  }

  private Receipt parseReceipt(ByteString bytes) throws InvalidCertificateException {
    try {
      Receipt receipt = Receipt.parseFrom(bytes);
      if (!receipt.getClusterId().equals(getConfig().clusterId())) {
        throw new InvalidCertificateException(ReasonCode.CLUSTER_ID_MISMATCH);
      }
      return receipt;
    } catch (InvalidProtocolBufferException exception) {
      throw new InvalidCertificateException(
          ReasonCode.RECEIPT_MALFORMED, Reason.fromException(exception));
    }
  }

  private void verifySignatures(
      ClusterConfig config, Receipt signed, CommitProof proof, MacCheck macs)
      throws InvalidCertificateException {
    if (proof.getSignaturesCount() != Quorums.QUORUM) {
      throw new InvalidCertificateException(
          ReasonCode.SIGNATURE_COUNT_MISMATCH, proof.getSignaturesCount(), Quorums.QUORUM);
    }
    ByteString signedReceipt = proof.getReceipts(proof.getReceiptsCount() - 1);
    int previousIndex = -1;
    for (int position = 0; position < Quorums.QUORUM; position++) {
      ReplicaSignature signature = proof.getSignatures(position);
      int index = signature.getReplicaIndex();
      if (index <= previousIndex) {
        throw new InvalidCertificateException(ReasonCode.SIGNER_OUT_OF_ORDER, index);
      }
      Principal signer = Principal.ofReplica(signed.getGroup(), index);
      SignedStatement vote =
          new SignedStatement(
              signer, Keyring.Domain.COMMIT, signedReceipt, signature.getSignature());
      if (!macs.hasValidMac(position, vote)
          && !keyring.verifyWithKey(
              signer,
              config.getReplicaKey(signer, signed.getEpoch()),
              vote.domain(),
              vote.message(),
              vote.signature())) {
        throw new InvalidCertificateException(
            ReasonCode.SIGNATURE_INVALID, signed.getGroup(), index);
      }
      previousIndex = index;
    }
  }
}
