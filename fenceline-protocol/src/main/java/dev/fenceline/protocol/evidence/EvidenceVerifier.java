package dev.fenceline.protocol.evidence;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.CertificateVerifier.CertifiedResult;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ConflictingOutcomes;
import dev.fenceline.protocol.wire.ConflictingReceipts;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReplicaSignature;
import dev.fenceline.protocol.wire.Verdict;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Verifies evidence offline. It accepts nothing that 2 faulty members can produce: both sides must
 * carry 5 valid signatures, and must contradict each other in a way that no restore explains. Not
 * thread-safe.
 */
public final class EvidenceVerifier {
  private final CertificateVerifier verifier;
  private final RestoreExemption exemption;

  public EvidenceVerifier(CertificateVerifier verifier) {
    this.verifier = verifier;
    this.exemption = new RestoreExemption(verifier);
  }

  /** Pairs {@code first} with {@code second} and the receipts that directly precede it. */
  public static Evidence createEvidence(
      CommitProof first, List<ByteString> secondAncestors, CommitProof second) {
    return Evidence.newBuilder()
        .setReceipts(
            ConflictingReceipts.newBuilder()
                .setFirst(first)
                .setSecond(second)
                .addAllSecondAncestors(secondAncestors))
        .build();
  }

  /** Throws if a side does not verify, or if the two sides do not conflict. */
  public Fork verifyEvidence(Evidence evidence) throws InvalidCertificateException {
    return switch (evidence.getKindCase()) {
      case RECEIPTS -> verifyReceipts(evidence);
      case OUTCOMES -> verifyOutcomes(evidence);
      case KIND_NOT_SET -> throw new InvalidCertificateException("the evidence is empty");
    };
  }

  private Fork verifyReceipts(Evidence evidence) throws InvalidCertificateException {
    CommitProof first = evidence.getReceipts().getFirst();
    CommitProof second = evidence.getReceipts().getSecond();
    Receipt firstReceipt = verifier.verifyProof(first);
    Receipt secondReceipt = verifier.verifyProof(second);
    if (firstReceipt.getGroup() != secondReceipt.getGroup()) {
      throw new InvalidCertificateException(
          "the proofs are of group=%d and group=%d"
              .formatted(firstReceipt.getGroup(), secondReceipt.getGroup()));
    }
    if (RestoreExemption.mayReplaceKeptBlocks(
        Restores.parseSignedReceipt(first), Restores.parseSignedReceipt(second))) {
      throw new NoConflictException("a proof is provisional, and certifies no kept block");
    }
    Map<Long, ReceiptLink> firstLinks = new HashMap<>();
    ReceiptLink.listLinks(first, firstReceipt)
        .forEach(link -> firstLinks.put(link.sequence(), link));
    List<ReceiptLink> links = ReceiptLink.listLinks(second, secondReceipt);
    addAncestorLinks(links, evidence.getReceipts().getSecondAncestorsList());
    NavigableMap<Long, Receipt> firstCertifying = listCertifyingReceipts(first.getReceiptsList());
    NavigableMap<Long, Receipt> secondCertifying = listCertifyingReceipts(second.getReceiptsList());
    secondCertifying.putAll(
        listCertifyingReceipts(evidence.getReceipts().getSecondAncestorsList()));
    for (ReceiptLink link : links) {
      ReceiptLink firstLink = firstLinks.get(link.sequence());
      if (firstLink != null
          && !firstLink.hash().equals(link.hash())
          && !exemption.isAcrossCut(
              selectWitness(firstLink, firstCertifying),
              selectWitness(link, secondCertifying),
              link.sequence())) {
        return new Fork(
            firstReceipt.getGroup(),
            "two certified receipts for sequence=" + link.sequence(),
            findDoubleSigners(first, second),
            evidence);
      }
    }
    throw new NoConflictException("the two proofs do not conflict within one history of the group");
  }

  /** Returns, by sequence, the receipts of {@code chain} that can certify any kind of result. */
  private static NavigableMap<Long, Receipt> listCertifyingReceipts(List<ByteString> chain)
      throws InvalidCertificateException {
    NavigableMap<Long, Receipt> receipts = new TreeMap<>();
    for (ByteString bytes : chain) {
      Receipt receipt = parseReceipt(bytes);
      if (!Restores.awaitsAcceptance(receipt)) {
        receipts.put(receipt.getSequence(), receipt);
      }
    }
    return receipts;
  }

  /**
   * An unsigned restore excuses nothing once a descendant certifies results without accepting it.
   */
  private static Receipt selectWitness(ReceiptLink link, NavigableMap<Long, Receipt> certifying)
      throws InvalidCertificateException {
    Receipt witness = parseReceipt(link.witness());
    Map.Entry<Long, Receipt> descendant = certifying.ceilingEntry(link.sequence());
    return Restores.awaitsAcceptance(witness) && descendant != null
        ? descendant.getValue()
        : witness;
  }

  /** Follows parent hashes backward from the first of {@code links}. */
  private static void addAncestorLinks(List<ReceiptLink> links, List<ByteString> ancestors)
      throws InvalidCertificateException {
    ReceiptLink link = links.get(0);
    for (int index = ancestors.size() - 1; index >= 0; index--) {
      ByteString ancestor = ancestors.get(index);
      if (!Digests.computeDigest(Digests.Domain.RECEIPT, ancestor).equals(link.hash())) {
        throw new InvalidCertificateException(
            "the ancestor at index " + index + " is not the parent of its successor");
      }
      link =
          new ReceiptLink(
              link.sequence() - 1,
              parseReceipt(ancestor).getParentReceiptHash(),
              ancestor,
              link.proof());
      links.add(link);
    }
  }

  private Fork verifyOutcomes(Evidence evidence) throws InvalidCertificateException {
    ConflictingOutcomes outcomes = evidence.getOutcomes();
    CertifiedResult certified = verifier.verifyAnyFormat(outcomes.getFirst());
    Verdict first = certified.result().getVerdict();
    CertifiedResult secondCertified = verifier.verifyAnyFormat(outcomes.getSecond());
    Verdict second = secondCertified.result().getVerdict();
    if (!first.hasOutcome() || !second.hasOutcome()) {
      throw new InvalidCertificateException("a certificate of the evidence holds no outcome");
    }
    DecisionKey decision = first.getDecision();
    if (!decision.equals(second.getDecision())) {
      throw new InvalidCertificateException("the two outcomes are of different decisions");
    }
    if (first.getOutcome().equals(second.getOutcome())) {
      throw new InvalidCertificateException("the two certificates hold the same outcome");
    }
    Map<ByteString, Receipt> keptReceipts = new HashMap<>();
    for (ByteString bytes : outcomes.getKeptReceiptsList()) {
      keptReceipts.put(Digests.computeDigest(Digests.Domain.RECEIPT, bytes), parseReceipt(bytes));
    }
    Receipt firstReceipt = certified.receipt();
    Receipt secondReceipt = secondCertified.receipt();
    long firstBound = getRecordingBound(outcomes.getFirst(), certified);
    long secondBound = getRecordingBound(outcomes.getSecond(), secondCertified);
    boolean involvesMove =
        firstReceipt.getGroup() != secondReceipt.getGroup()
            || first.hasRecordingGroup()
            || second.hasRecordingGroup();
    if (involvesMove
        ? isLostInLog(outcomes.getFirst(), certified)
            || isLostInLog(outcomes.getSecond(), secondCertified)
        : exemption.isSeparated(secondReceipt, firstReceipt, firstBound)
            || exemption.isSeparated(firstReceipt, secondReceipt, secondBound)
            || exemption.isSeparatedByOmittedRestore(
                secondReceipt, firstReceipt, firstBound, keptReceipts)
            || exemption.isSeparatedByOmittedRestore(
                firstReceipt, secondReceipt, secondBound, keptReceipts)) {
      throw new NoConflictException(
          "an accepted restore discarded the block that recorded one of the two outcomes");
    }
    return new Fork(
        certified.receipt().getGroup(),
        "two certified outcomes for decision home=%s date=%d name=%s"
            .formatted(
                Names.quote(decision.getHome()),
                decision.getDate(),
                Names.quote(decision.getName())),
        findDoubleSigners(outcomes.getFirst().getProof(), outcomes.getSecond().getProof()),
        evidence);
  }

  /**
   * After a zone move, no receipt need declare the restores of the group that has recorded an
   * outcome. The membership log has them, up to the move with which the later certificate verifies.
   */
  private boolean isLostInLog(Certificate certificate, CertifiedResult certified) {
    Verdict verdict = certified.result().getVerdict();
    DecisionOutcome outcome = verdict.getOutcome();
    boolean isCopied = verdict.hasRecordingGroup();
    long bound =
        isCopied && outcome.getIsVoted()
            ? Long.MAX_VALUE
            : getRecordingBound(certificate, certified);
    return verifier
        .getConfig()
        .log()
        .listRestores(isCopied ? verdict.getRecordingGroup() : certified.receipt().getGroup())
        .stream()
        .anyMatch(restore -> Restores.isLost(restore, outcome.getEpoch(), bound));
  }

  /**
   * Returns the last block that can have recorded an outcome. A voted one names an earlier block.
   */
  private static long getRecordingBound(Certificate certificate, CertifiedResult certified) {
    if (certificate.getFormatVersion() == VoteCertificates.FORMAT_VERSION) {
      return Long.MAX_VALUE;
    }
    DecisionOutcome outcome = certified.result().getVerdict().getOutcome();
    return outcome.getIsVoted()
        ? Math.max(outcome.getSequence(), certified.receipt().getSequence())
        : outcome.getSequence();
  }

  /**
   * An honest replica can sign two receipts for one sequence in different epochs, so only
   * signatures for the same sequence and epoch identify a faulty one.
   */
  private static List<Integer> findDoubleSigners(CommitProof first, CommitProof second)
      throws InvalidCertificateException {
    Receipt firstSigned = parseReceipt(first.getReceipts(first.getReceiptsCount() - 1));
    Receipt secondSigned = parseReceipt(second.getReceipts(second.getReceiptsCount() - 1));
    if (firstSigned.getSequence() != secondSigned.getSequence()
        || firstSigned.getEpoch() != secondSigned.getEpoch()
        || firstSigned.equals(secondSigned)) {
      return List.of();
    }
    return listSigners(first).stream().filter(listSigners(second)::contains).toList();
  }

  private static List<Integer> listSigners(CommitProof proof) {
    return proof.getSignaturesList().stream().map(ReplicaSignature::getReplicaIndex).toList();
  }

  private static Receipt parseReceipt(ByteString bytes) throws InvalidCertificateException {
    try {
      return Receipt.parseFrom(bytes);
    } catch (InvalidProtocolBufferException exception) {
      throw new InvalidCertificateException("malformed receipt: " + exception.getMessage());
    }
  }
}
