package dev.fenceline.protocol.evidence;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ConflictingOutcomes;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Verdict;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Compares verified proofs and outcome certificates with recent ones, and remembers which groups
 * have forked. It is deterministic, and its memory is bounded: a window of receipts for each group
 * that it has seen, and one window of outcomes. An observation costs about one hash. Not
 * thread-safe.
 */
public final class ForkDetector {
  private static final int DEFAULT_RECEIPT_WINDOW = 128;
  private static final int DEFAULT_OUTCOME_WINDOW = 4096;

  /**
   * A certificate with a very long proof, which its sender can choose, is compared but not kept.
   */
  private static final int MAX_RETAINED_CERTIFICATE_BYTES = 8 << 10;

  private final EvidenceVerifier evidenceVerifier;
  private final Consumer<Fork> onFork;
  private final int receiptWindow;
  private final int outcomeWindow;

  private final Map<Integer, ReceiptWindow> linksByGroup = new HashMap<>();

  /** Serialized certificates by serialized decision key: few objects for the collector to copy. */
  private final LinkedHashMap<ByteString, byte[]> outcomes = new LinkedHashMap<>();

  private final Map<Integer, Fork> forks = new TreeMap<>();
  private final Map<Integer, Fork> unattributedForks = new TreeMap<>();
  private Consumer<Evidence> onIncompleteEvidence = evidence -> {};

  /** Calls {@code onFork} at most once for each group, inside the call that finds the fork. */
  public ForkDetector(CertificateVerifier verifier, Consumer<Fork> onFork) {
    this(verifier, onFork, DEFAULT_RECEIPT_WINDOW, DEFAULT_OUTCOME_WINDOW);
  }

  public ForkDetector(
      CertificateVerifier verifier, Consumer<Fork> onFork, int receiptWindow, int outcomeWindow) {
    this.evidenceVerifier = new EvidenceVerifier(verifier);
    this.onFork = onFork;
    this.receiptWindow = receiptWindow;
    this.outcomeWindow = outcomeWindow;
  }

  /** Sets the receiver of evidence that fails with {@link OmittedRestoresException}. */
  public void setIncompleteEvidenceListener(Consumer<Evidence> listener) {
    onIncompleteEvidence = listener;
  }

  /** Observes a verified proof; {@code first} is what {@code verifyProof} returned for it. */
  public void observeProof(CommitProof proof, Receipt first) {
    ReceiptWindow links =
        linksByGroup.computeIfAbsent(first.getGroup(), group -> new ReceiptWindow(receiptWindow));
    List<ReceiptLink> observed = ReceiptLink.listLinks(proof, first);
    // A provisional proof excuses conflicts, so it must not take the slot of one that does not.
    boolean isRetained =
        !Restores.isProvisional(
            proof.getReceiptsCount() == 1 ? first : Restores.parseSignedReceipt(proof));
    // The signed receipt goes first: a conflict there can identify the double signers.
    for (int index = observed.size() - 1; index >= 0; index--) {
      ReceiptLink link = observed.get(index);
      ReceiptLink known = links.findLink(link.sequence());
      boolean replacesKnown;
      if (known == null || known.sequence() != link.sequence()) {
        replacesKnown = true;
      } else if (known.hash().equals(link.hash())) {
        // An ancestor moves to the newer proof, so that the older one's eviction does not drop it.
        replacesKnown =
            index == observed.size() - 1
                || (!known.hasSignedWitness()
                    && !isInLaterHistory(known.getSignedReceipt(), link.getSignedReceipt()));
      } else if (observeEvidence(
          EvidenceVerifier.createEvidence(known.proof(), List.of(), proof))) {
        return;
      } else {
        replacesKnown = isInLaterHistory(link.witness(), known.witness());
      }
      if (replacesKnown && isRetained) {
        links.putLink(link);
      }
    }
  }

  /** Observes a verified certificate of {@code verdict}. Ignores a verdict without an outcome. */
  public void observeOutcome(Certificate certificate, Verdict verdict) {
    if (!verdict.hasOutcome()) {
      return;
    }
    ByteString decision = verdict.getDecision().toByteString();
    byte[] known =
        certificate.getSerializedSize() > MAX_RETAINED_CERTIFICATE_BYTES
            ? outcomes.get(decision)
            : outcomes.putIfAbsent(decision, certificate.toByteArray());
    if (known != null) {
      compareOutcomes(known, certificate, verdict.getOutcome());
    } else if (outcomes.size() > outcomeWindow) {
      outcomes.remove(outcomes.keySet().iterator().next());
    }
  }

  private void compareOutcomes(byte[] known, Certificate certificate, DecisionOutcome outcome) {
    try {
      Certificate first = Certificate.parseFrom(known);
      Verdict verdict = VoteCertificates.parseAnyFormat(first).result().getVerdict();
      if (!verdict.getOutcome().equals(outcome)) {
        observeEvidence(
            Evidence.newBuilder()
                .setOutcomes(
                    ConflictingOutcomes.newBuilder().setFirst(first).setSecond(certificate))
                .build());
      }
      if (certificate.getSerializedSize() <= MAX_RETAINED_CERTIFICATE_BYTES
          && isInLaterHistory(
              certificate.getProof().getReceipts(0), first.getProof().getReceipts(0))) {
        outcomes.put(verdict.getDecision().toByteString(), certificate.toByteArray());
      }
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException("a verified certificate is malformed", exception);
    }
  }

  /** After a restore, the windows must hold the new history, in which a fork is still a fork. */
  private static boolean isInLaterHistory(ByteString receipt, ByteString otherReceipt) {
    return rankHistory(Restores.parseVerifiedReceipt(receipt))
        > rankHistory(Restores.parseVerifiedReceipt(otherReceipt));
  }

  /** An unsigned restore ranks lowest, so that it cannot displace what a descendant contradicts. */
  private static long rankHistory(Receipt receipt) {
    return Restores.awaitsAcceptance(receipt) ? -1 : Restores.getRestartEpoch(receipt);
  }

  /** Verifies evidence from an untrusted source, and returns whether it proves a fork. */
  public boolean observeEvidence(Evidence evidence) {
    Fork fork;
    try {
      fork = evidenceVerifier.verifyEvidence(evidence);
    } catch (OmittedRestoresException exception) {
      onIncompleteEvidence.accept(evidence);
      return false;
    } catch (InvalidCertificateException exception) {
      return false;
    }
    addFork(fork);
    return true;
  }

  /** Adds a fork that the caller has verified, such as a saved one whose keys are retired now. */
  public void addFork(Fork fork) {
    if (!fork.identifiesGroup()) {
      unattributedForks.putIfAbsent(fork.group(), fork);
    } else if (forks.putIfAbsent(fork.group(), fork) == null) {
      onFork.accept(fork);
    }
  }

  public boolean isForked(int group) {
    return !forks.isEmpty() && forks.containsKey(group);
  }

  /** Returns the first fork of each group, in group order. */
  public List<Fork> listForks() {
    return List.copyOf(forks.values());
  }

  /**
   * Returns, for each home group, the first conflict that identifies no group. It disables none, or
   * a faulty participant could disable every home.
   */
  public List<Fork> listUnattributedForks() {
    return List.copyOf(unattributedForks.values());
  }
}
