package dev.fenceline.admin.audit;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.evidence.EvidenceVerifier;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.evidence.NoConflictException;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.StreamPage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Compares the proofs that an audit holds for one group with the chains of its replicas. */
final class ChainComparison {
  private static final int MAX_ANCESTOR_COUNT = 16_384;

  /** A verified proof, and its first receipt. */
  record Anchor(String source, CommitProof proof, long epoch, long sequence) {
    ByteString getReceiptBytes() {
      return proof.getReceipts(0);
    }
  }

  private enum Finding {
    COMPARED,
    PRUNED,
    DENIED,
    NOT_SERVED
  }

  private final int group;
  private final ForkDetector detector;
  private final EvidenceVerifier verifier;
  private final Consumer<String> warnings;

  /** By receipt. A later one vouches for an earlier one only on the same chain, so all are kept. */
  private final Map<ByteString, Anchor> anchors = new LinkedHashMap<>();

  private final Set<ByteString> comparedReceipts = new HashSet<>();
  private final Set<ByteString> prunedReceipts = new HashSet<>();
  private final Set<Principal> denyingReplicas = new HashSet<>();

  ChainComparison(
      int group, ForkDetector detector, EvidenceVerifier verifier, Consumer<String> warnings) {
    this.verifier = verifier;
    this.group = group;
    this.detector = detector;
    this.warnings = warnings;
  }

  void addAnchor(Anchor anchor) {
    anchors.putIfAbsent(anchor.getReceiptBytes(), anchor);
  }

  /** Lists the anchors in ascending sequence, without those that {@code head} declares as lost. */
  private Stream<Anchor> listAnchors(Receipt head) {
    return anchors.values().stream()
        .filter(anchor -> Restores.findLoss(head, anchor.epoch(), anchor.sequence()) == null)
        .sorted(Comparator.comparingLong(Anchor::sequence));
  }

  /** Lists the anchors that no replica has served or reported as pruned. */
  List<Anchor> listUncomparedAnchors(Receipt head) {
    return listAnchors(head)
        .filter(anchor -> !comparedReceipts.contains(anchor.getReceiptBytes()))
        .filter(anchor -> !prunedReceipts.contains(anchor.getReceiptBytes()))
        .toList();
  }

  /** Returns whether an honest replica has refused its blocks for lack of a grant. */
  boolean isAccessDenied() {
    return denyingReplicas.size() >= Quorums.WEAK_QUORUM;
  }

  long countPrunedAnchors() {
    return prunedReceipts.stream().filter(receipt -> !comparedReceipts.contains(receipt)).count();
  }

  /** Compares the anchors up to {@code replicaHead}. {@code head} is the latest of the group. */
  void compareReplica(ReplicaProbe probe, Principal replica, Anchor replicaHead, Receipt head) {
    comparedReceipts.add(replicaHead.getReceiptBytes());
    // The page that is read for one anchor usually covers the next ones.
    Set<ByteString> servedReceipts = new HashSet<>();
    for (Anchor anchor : listAnchors(head).toList()) {
      if (detector.isForked(group) || anchor.sequence() > replicaHead.sequence()) {
        return;
      }
      ByteString receipt = anchor.getReceiptBytes();
      Finding finding =
          servedReceipts.contains(receipt) || receipt.equals(replicaHead.getReceiptBytes())
              ? Finding.COMPARED
              : compareChain(probe, replica, anchor, head, servedReceipts);
      if (finding == Finding.DENIED) {
        denyingReplicas.add(replica);
        if (isAccessDenied()) {
          warnings.accept(
              "a coordinator without a grant in group=%d cannot read its blocks; run the audit with the operator's keys"
                  .formatted(group));
        }
        return;
      }
      if (finding == Finding.NOT_SERVED) {
        warnings.accept(replica + " does not serve its blocks from sequence=" + anchor.sequence());
        return;
      }
      (finding == Finding.PRUNED ? prunedReceipts : comparedReceipts).add(receipt);
    }
  }

  /** Judges an anchor whose block is not in a proven chain, although the two prove no fork. */
  private Finding explainDifference(Anchor anchor, Receipt head, boolean isProvisional) {
    if (Restores.mayOmitRestoreAfter(head, anchor.epoch())) {
      return Finding.COMPARED;
    }
    if (!isProvisional) {
      return Finding.NOT_SERVED;
    }
    warnings.accept(
        "the restore of group=%d has kept another block at sequence=%d than %s proves; restore it again from fewer than 3 final backups"
            .formatted(group, anchor.sequence(), anchor.source()));
    return Finding.COMPARED;
  }

  /** Follows a replica's receipts from the anchor's block to a proof. */
  private Finding compareChain(
      ReplicaProbe probe,
      Principal replica,
      Anchor anchor,
      Receipt head,
      Set<ByteString> servedReceipts) {
    List<ByteString> receipts = new ArrayList<>();
    while (receipts.size() < MAX_ANCESTOR_COUNT) {
      StreamPage page =
          probe
              .readPage(replica, anchor.sequence() + receipts.size())
              .join()
              .orElse(StreamPage.getDefaultInstance());
      if (page.getRefusal().getCode() == ErrorCode.PERMISSION_DENIED) {
        return Finding.DENIED;
      }
      if (page.getBlocksCount() == 0) {
        return page.getRefusal().getCode() == ErrorCode.DATE_OUT_OF_RETENTION
            ? Finding.PRUNED
            : Finding.NOT_SERVED;
      }
      page.getBlocksList().forEach(block -> receipts.add(block.getReceipt()));
      if (receipts.getFirst().equals(anchor.getReceiptBytes())) {
        servedReceipts.clear();
        servedReceipts.addAll(receipts);
        return Finding.COMPARED;
      }
      if (page.hasProof()) {
        Evidence evidence =
            EvidenceVerifier.createEvidence(
                anchor.proof(), receipts.subList(0, receipts.size() - 1), page.getProof());
        try {
          detector.addFork(verifier.verifyEvidence(evidence));
          return Finding.COMPARED;
        } catch (NoConflictException exception) {
          boolean isProvisional =
              Restores.isProvisional(Restores.parseSignedReceipt(page.getProof()));
          // The proof of a later page decides once the restore is accepted.
          if (!isProvisional || Restores.isProvisional(head)) {
            return explainDifference(anchor, head, isProvisional);
          }
        } catch (InvalidCertificateException exception) {
          return Finding.NOT_SERVED;
        }
      }
    }
    return Finding.NOT_SERVED;
  }
}
