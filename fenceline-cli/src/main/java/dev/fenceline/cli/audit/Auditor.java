package dev.fenceline.cli.audit;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.crypto.Ed25519Keyring;
import dev.fenceline.protocol.evidence.EvidenceFiles;
import dev.fenceline.protocol.evidence.EvidenceVerifier;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.StreamPage;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Searches files, replicas and the external service for conflicting certificates. */
final class Auditor {
  private static final int RECEIPT_WINDOW = 1 << 16;
  private static final int OUTCOME_WINDOW = 1 << 20;
  private static final int MAX_ANCESTOR_COUNT = 16_384;
  static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final ClusterDirectory directory;
  private final Consumer<String> warnings;
  private final Membership membership;
  private final CertificateVerifier verifier;
  private final ForkDetector detector;

  /** For each group, the last proof of each source. Each is compared with every replica's chain. */
  private final Map<Integer, Map<String, CommitProof>> anchors = new HashMap<>();

  private final Map<Integer, Restore> pendingRestores = new TreeMap<>();

  /** The latest receipt that a replica of each group has proven. */
  private final Map<Integer, Receipt> heads = new TreeMap<>();

  private long proofCount;
  private boolean hasSkippedExpiredProof;
  private int replicaCount;

  /** {@code warnings} receives a line for each source that is invalid or does not answer. */
  Auditor(ClusterDirectory directory, Consumer<String> warnings) {
    this.directory = directory;
    this.warnings = warnings;
    ClusterConfig config = directory.getConfig();
    membership = new Membership(config);
    verifier = new CertificateVerifier(membership, Ed25519Keyring.createVerifier(config));
    detector = new ForkDetector(verifier, _ -> {}, RECEIPT_WINDOW, OUTCOME_WINDOW);
  }

  List<Fork> listForks() {
    return Stream.concat(detector.listForks().stream(), detector.listUnattributedForks().stream())
        .filter(this::isStillProven)
        .toList();
  }

  /** The cluster may have shown since that retired keys signed the evidence. */
  private boolean isStillProven(Fork fork) {
    try {
      new EvidenceVerifier(verifier).verifyEvidence(fork.evidence());
      return true;
    } catch (InvalidCertificateException exception) {
      return false;
    }
  }

  /** Returns the restore of each group that is suspended. */
  Map<Integer, Restore> getPendingRestores() {
    return pendingRestores;
  }

  Collection<Receipt> listHeads() {
    return heads.values();
  }

  long getProofCount() {
    return proofCount;
  }

  /** Returns the number of replicas that answered. */
  int getReplicaCount() {
    return replicaCount;
  }

  /** Reads the evidence files of the cluster directory and of its members' data directories. */
  void searchSavedEvidence() throws IOException {
    List<Path> parents = new ArrayList<>(List.of(directory.getRoot()));
    directory
        .getConfig()
        .members()
        .keySet()
        .forEach(member -> parents.add(directory.getDataDirectory(member)));
    for (Path parent : parents) {
      for (Path file : EvidenceFiles.listFiles(parent.resolve(EvidenceFiles.DIRECTORY_NAME))) {
        try {
          addEvidenceFile(file);
        } catch (InvalidCertificateException exception) {
          warnings.accept(file + " is not valid evidence: " + exception.getMessage());
        }
      }
    }
  }

  void addEvidenceFile(Path file) throws IOException, InvalidCertificateException {
    detector.observeEvidence(
        EvidenceFiles.loadFork(file, new EvidenceVerifier(verifier)).evidence());
  }

  void addCertificate(String source, Certificate certificate) {
    if (VoteCertificates.splitCertificate(certificate).stream()
        .anyMatch(part -> skipExpiredProof(part.getProof()))) {
      return;
    }
    try {
      Verdict verdict = verifier.verifyAnyFormat(certificate).result().getVerdict();
      VoteCertificates.splitCertificate(certificate)
          .forEach(part -> addProof(source, part.getProof()));
      detector.observeOutcome(certificate, verdict);
    } catch (InvalidCertificateException exception) {
      warnings.accept(source + " has an invalid certificate: " + exception.getMessage());
    }
  }

  /** Compares the service's positions and the replicas' chains, and tells them of any fork. */
  void searchCluster(Principal principal) {
    try (NettyNode node = new NettyNode(directory, principal);
        LedgerClient ledger = new LedgerClient(directory, principal, TIMEOUT)) {
      node.getEnvironment()
          .membership()
          .addListener(config -> membership.restoreChanges(config.log().listChangesAfter(0)));
      ReplicaProbe probe = node.start(environment -> new ReplicaProbe(environment, TIMEOUT));
      searchLedger(ledger);
      for (int group = 0; group < directory.getConfig().groupCount(); group++) {
        searchGroup(probe, group);
      }
      for (Fork fork : detector.listForks()) {
        listReplicas(fork.group()).forEach(replica -> probe.sendEvidence(replica, fork.evidence()));
        if (ledger.isConsumed(fork.group())) {
          awaitLedger(fork.group(), ledger.reportFork(fork));
        }
      }
    }
  }

  private void searchLedger(LedgerClient ledger) {
    Map<Integer, CompletableFuture<LedgerStatus>> statuses = new TreeMap<>();
    IntStream.range(0, directory.getConfig().groupCount())
        .filter(ledger::isConsumed)
        .forEach(group -> statuses.put(group, ledger.readStatus(group)));
    statuses.forEach(
        (group, future) -> {
          LedgerStatus status = awaitLedger(group, future);
          if (status.hasEvidence()) {
            detector.observeEvidence(status.getEvidence());
          }
          if (status.hasProof()) {
            addProof("the external service", status.getProof());
          }
        });
  }

  private LedgerStatus awaitLedger(int group, CompletableFuture<LedgerStatus> future) {
    try {
      return future.join();
    } catch (CompletionException exception) {
      warnings.accept(
          "group="
              + group
              + ": "
              + Objects.requireNonNullElse(exception.getCause(), exception).getMessage());
      return LedgerStatus.getDefaultInstance();
    }
  }

  private void searchGroup(ReplicaProbe probe, int group) {
    Map<Principal, CompletableFuture<Optional<ReplicaStatus>>> statuses = new LinkedHashMap<>();
    listReplicas(group).forEach(replica -> statuses.put(replica, probe.readStatus(replica)));
    Map<Principal, Long> headSequences = new LinkedHashMap<>();
    statuses.forEach(
        (replica, future) ->
            future
                .join()
                .ifPresentOrElse(
                    status -> headSequences.put(replica, addStatus(replica, status)),
                    () -> warnings.accept(replica + " does not answer")));
    Receipt head = heads.getOrDefault(group, Receipt.getDefaultInstance());
    Restore pending =
        head.getIsSuspended()
            ? Restores.getLastRestore(head)
            : Restores.findPendingRestore(
                statuses.values().stream().flatMap(status -> status.join().stream()).toList());
    if (pending != null) {
      pendingRestores.put(group, pending);
    }
    List<CommitProof> sortedAnchors =
        anchors.getOrDefault(group, Map.of()).values().stream()
            .filter(proof -> !isLost(head, parseReceipt(proof)))
            .sorted(Comparator.comparingLong(Auditor::getSequence))
            .toList();
    headSequences.forEach(
        (replica, headSequence) -> compareAnchors(probe, replica, headSequence, sortedAnchors));
  }

  private void compareAnchors(
      ReplicaProbe probe, Principal replica, long headSequence, List<CommitProof> sortedAnchors) {
    // The page that is read for one anchor usually covers the next ones.
    Set<ByteString> servedReceipts = new HashSet<>();
    for (CommitProof anchor : sortedAnchors) {
      if (!detector.isForked(replica.group())
          && getSequence(anchor) < headSequence
          && !servedReceipts.contains(anchor.getReceipts(0))
          && !compareChain(probe, replica, anchor, servedReceipts)) {
        warnings.accept(
            replica + " does not serve its blocks from sequence=" + getSequence(anchor));
        return;
      }
    }
  }

  /** Returns the sequence that the replica proves. */
  private long addStatus(Principal replica, ReplicaStatus status) {
    replicaCount++;
    status.getEvidenceList().forEach(detector::observeEvidence);
    if (!status.hasHead() || !addProof(replica.toString(), status.getHead())) {
      return 0;
    }
    Receipt head = parseReceipt(status.getHead());
    heads.merge(
        head.getGroup(),
        head,
        BinaryOperator.maxBy(
            Comparator.comparingLong(Receipt::getEpoch).thenComparingLong(Receipt::getSequence)));
    return head.getSequence();
  }

  /** Follows a replica's receipts from the anchor's block to a proof. Returns false if it fails. */
  private boolean compareChain(
      ReplicaProbe probe, Principal replica, CommitProof anchor, Set<ByteString> servedReceipts) {
    List<ByteString> receipts = new ArrayList<>();
    while (receipts.size() < MAX_ANCESTOR_COUNT) {
      StreamPage page =
          probe
              .readPage(replica, getSequence(anchor) + receipts.size())
              .join()
              .orElse(StreamPage.getDefaultInstance());
      if (page.getBlocksCount() == 0) {
        return page.getRefusal().getCode() == ErrorCode.DATE_OUT_OF_RETENTION;
      }
      page.getBlocksList().forEach(block -> receipts.add(block.getReceipt()));
      if (receipts.getFirst().equals(anchor.getReceipts(0))) {
        servedReceipts.clear();
        servedReceipts.addAll(receipts);
        return true;
      }
      if (page.hasProof()) {
        return detector.observeEvidence(
            EvidenceVerifier.createEvidence(
                anchor, receipts.subList(0, receipts.size() - 1), page.getProof()));
      }
    }
    return false;
  }

  private boolean skipExpiredProof(CommitProof proof) {
    boolean isExpired = verifier.hasExpiredKeys(proof);
    if (isExpired && !hasSkippedExpiredProof) {
      hasSkippedExpiredProof = true;
      warnings.accept(
          "skipping the proofs of expired key sets, which cannot prove a fork; check them with `fenceline certificate verify`");
    }
    return isExpired;
  }

  private boolean addProof(String source, CommitProof proof) {
    if (skipExpiredProof(proof)) {
      return false;
    }
    try {
      Receipt receipt = verifier.verifyProof(proof);
      detector.observeProof(proof, receipt);
      anchors.computeIfAbsent(receipt.getGroup(), _ -> new LinkedHashMap<>()).put(source, proof);
      proofCount++;
      return true;
    } catch (InvalidCertificateException exception) {
      warnings.accept(source + " has an invalid proof: " + exception.getMessage());
      return false;
    }
  }

  private static boolean isLost(Receipt head, Receipt receipt) {
    return Restores.findLoss(head, receipt.getEpoch(), receipt.getSequence()) != null;
  }

  private static long getSequence(CommitProof verifiedProof) {
    return parseReceipt(verifiedProof).getSequence();
  }

  private static Receipt parseReceipt(CommitProof verifiedProof) {
    try {
      return Receipt.parseFrom(verifiedProof.getReceipts(0));
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException("a verified receipt is malformed", exception);
    }
  }

  private static List<Principal> listReplicas(int group) {
    return IntStream.range(0, Quorums.GROUP_SIZE)
        .mapToObj(index -> Principal.ofReplica(group, index))
        .toList();
  }
}
