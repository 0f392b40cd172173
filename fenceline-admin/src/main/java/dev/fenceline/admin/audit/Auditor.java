package dev.fenceline.admin.audit;

import com.google.protobuf.ByteString;
import dev.fenceline.admin.receipt.OlderPins;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.client.stream.GroupHead;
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
import dev.fenceline.protocol.evidence.OmittedRestoresException;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReplicaState;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Searches files, replicas and the external service for conflicting certificates. */
public final class Auditor {
  private static final int RECEIPT_WINDOW = 1 << 16;
  private static final int OUTCOME_WINDOW = 1 << 20;
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
  public static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final ClusterDirectory directory;
  private final Consumer<String> warnings;
  private final Membership membership;
  private final CertificateVerifier verifier;
  private final ForkDetector detector;

  private final Map<Integer, ChainComparison> comparisons = new HashMap<>();
  private final Set<Fork> savedForks = new HashSet<>();
  private final Set<Evidence> incompleteEvidence = new LinkedHashSet<>();
  private final Set<Principal> answeringReplicas = new HashSet<>();
  private final List<String> failures = new ArrayList<>();
  private final Map<Integer, Restore> pendingRestores = new TreeMap<>();

  /** The latest receipt that a replica of each group has proven. */
  private final Map<Integer, Receipt> heads = new TreeMap<>();

  private final VoidedHistories voidedHistories = new VoidedHistories();
  private long proofCount;

  /** {@code warnings} receives a line for each source that is invalid or does not answer. */
  public Auditor(ClusterDirectory directory, Consumer<String> warnings) {
    this.directory = directory;
    Set<String> printedWarnings = new HashSet<>();
    this.warnings =
        warning -> {
          if (printedWarnings.add(warning)) {
            warnings.accept(warning);
          }
        };
    ClusterConfig config = directory.getConfig();
    membership = new Membership(config);
    verifier =
        new CertificateVerifier(membership, Ed25519Keyring.createVerifier(config))
            .withOlderPinCheck(new OlderPins(directory));
    detector = new ForkDetector(verifier, _ -> {}, RECEIPT_WINDOW, OUTCOME_WINDOW);
    detector.setIncompleteEvidenceListener(incompleteEvidence::add);
  }

  public List<Fork> listForks() {
    return Stream.concat(detector.listForks().stream(), detector.listUnattributedForks().stream())
        .filter(fork -> savedForks.contains(fork) || isStillProven(fork))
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
  public Map<Integer, Restore> getPendingRestores() {
    return pendingRestores;
  }

  public Collection<Receipt> listHeads() {
    return heads.values();
  }

  public long getProofCount() {
    return proofCount;
  }

  /** Returns the number of replicas that answered. */
  public int getReplicaCount() {
    return answeringReplicas.size();
  }

  /** Lists what the audit could not read or compare, so that it cannot report "no conflict". */
  public List<String> listFailures() {
    return failures;
  }

  /** Reads the evidence files of the cluster directory and of its members' data directories. */
  public void searchSavedEvidence() {
    List<Path> parents = new ArrayList<>(List.of(directory.getRoot()));
    directory
        .getConfig()
        .members()
        .keySet()
        .forEach(member -> parents.add(directory.getDataDirectory(member)));
    for (Path parent : parents) {
      try {
        EvidenceFiles.listFiles(parent.resolve(EvidenceFiles.DIRECTORY_NAME))
            .forEach(this::addSavedFile);
      } catch (IOException exception) {
        failures.add("cannot list the saved evidence: " + exception);
      }
    }
  }

  private void addSavedFile(Path file) {
    try {
      Optional<Fork> fork = EvidenceFiles.loadSavedFork(file, verifier);
      fork.ifPresent(savedForks::add);
      fork.ifPresentOrElse(
          detector::addFork, () -> warnings.accept("a restore explains the conflict in " + file));
    } catch (IOException exception) {
      failures.add("cannot load evidence: " + exception);
    }
  }

  public void addEvidenceFile(Path file) throws IOException, InvalidCertificateException {
    detector.observeEvidence(
        EvidenceFiles.loadFork(file, new EvidenceVerifier(verifier)).evidence());
  }

  public void addCertificate(String source, Certificate certificate) {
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
      warnings.accept(
          "%s has an %s certificate: %s"
              .formatted(source, exception.getVerdict(), exception.getMessage()));
    }
  }

  /** Compares the service's positions and the replicas' chains, and tells them of any fork. */
  public void searchCluster(Principal principal) throws InterruptedException {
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
      failures.addAll(voidedHistories.describeVoidedHeads(heads));
      completeEvidence(new KeptReceipts(probe)::findReceipt);
      for (Fork fork : detector.listForks()) {
        listReplicas(fork.group()).forEach(replica -> probe.sendEvidence(replica, fork.evidence()));
      }
      for (Fork fork : listForks()) {
        if (fork.identifiesGroup() || fork.listVoteReceipts().stream().noneMatch(this::isLost)) {
          fork.listSuspectedGroups().stream()
              .filter(ledger::isConsumed)
              .forEach(group -> awaitLedger(group, ledger.reportEvidence(group, fork.evidence())));
        }
      }
    }
  }

  /** Reports the conflicts of outcomes that only the cluster's receipts can decide. */
  public void finishOffline() {
    completeEvidence((_, _) -> Optional.empty());
  }

  /** Adds the kept receipts that decide a conflict of outcomes across 8 or more restores. */
  private void completeEvidence(BiFunction<Integer, Restore, Optional<ByteString>> keptReceipts) {
    Set<String> causes = new LinkedHashSet<>();
    for (Queue<Evidence> queue = new ArrayDeque<>(incompleteEvidence); !queue.isEmpty(); ) {
      Evidence evidence = queue.remove();
      try {
        detector.addFork(new EvidenceVerifier(verifier).verifyEvidence(evidence));
      } catch (OmittedRestoresException exception) {
        keptReceipts
            .apply(exception.getGroup(), exception.getRestore())
            .ifPresentOrElse(
                receipt -> {
                  Evidence.Builder extended = evidence.toBuilder();
                  extended.getOutcomesBuilder().addKeptReceipts(receipt);
                  queue.add(extended.build());
                },
                () -> causes.add(exception.getMessage() + "; no replica has served it"));
      } catch (InvalidCertificateException _) {
        // An omitted restore has lost one of the outcomes.
      }
    }
    failures.addAll(causes);
  }

  /** Returns whether a restore has discarded the block of {@code receipt}. */
  private boolean isLost(Receipt receipt) {
    Receipt head = heads.getOrDefault(receipt.getGroup(), Receipt.getDefaultInstance());
    return pendingRestores.containsKey(receipt.getGroup())
        || Restores.findLoss(head, receipt.getEpoch(), receipt.getSequence()) != null;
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

  /**
   * The replicas may learn of a commit after its client, so a proof above their heads is retried.
   */
  private void searchGroup(ReplicaProbe probe, int group) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    List<ChainComparison.Anchor> uncompared = compareReplicas(probe, group);
    while (!uncompared.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(RETRY_INTERVAL);
      uncompared = compareReplicas(probe, group);
    }
    Receipt head = heads.get(group);
    long restartEpoch = membership.getConfig().log().getRestartEpoch(group);
    if (head != null && head.getEpoch() < restartEpoch) {
      failures.add(
          "the replicas of group=%d serve only epoch=%d, whose history the restore with restart_epoch=%d has ended"
              .formatted(group, head.getEpoch(), restartEpoch));
    }
    long prunedCount = getComparison(group).countPrunedAnchors();
    if (prunedCount > 0) {
      warnings.accept(
          "group=%d has pruned the blocks of %d proofs, so they are compared only with each other"
              .formatted(group, prunedCount));
    }
    if (!uncompared.isEmpty() && getComparison(group).isAccessDenied()) {
      failures.add(
          "the blocks of %d proofs are not compared, because this member lacks a grant for a terminal of group=%d"
              .formatted(uncompared.size(), group));
    } else if (!uncompared.isEmpty()) {
      ChainComparison.Anchor last = uncompared.getLast();
      failures.add(
          "no replica of group=%d serves the blocks of %d proofs, such as sequence=%d from %s; %s"
              .formatted(
                  group,
                  uncompared.size(),
                  last.sequence(),
                  last.source(),
                  head == null
                      ? "none has proven a head"
                      : "the highest proven head is sequence=" + head.getSequence()));
    }
  }

  /** Returns the proofs that are neither compared, nor explained by a fork or a restore. */
  private List<ChainComparison.Anchor> compareReplicas(ReplicaProbe probe, int group) {
    Map<Principal, CompletableFuture<Optional<ReplicaStatus>>> futures = new LinkedHashMap<>();
    listReplicas(group).forEach(replica -> futures.put(replica, probe.readStatus(replica)));
    Map<Principal, ReplicaStatus> statuses = new LinkedHashMap<>();
    futures.forEach(
        (replica, future) ->
            future
                .join()
                .ifPresentOrElse(
                    status -> statuses.put(replica, status),
                    () -> warnings.accept(replica + " does not answer")));
    removeAbandonedHeads(group, statuses);
    Map<Principal, ChainComparison.Anchor> replicaHeads = new LinkedHashMap<>();
    statuses.forEach(
        (replica, status) ->
            addStatus(replica, status).ifPresent(anchor -> replicaHeads.put(replica, anchor)));
    Receipt head = heads.getOrDefault(group, Receipt.getDefaultInstance());
    Restore pending =
        head.getIsSuspended()
            ? Restores.getLastRestore(head)
            : Restores.findPendingRestore(List.copyOf(statuses.values()));
    if (pending != null) {
      pendingRestores.put(group, pending);
    }
    ChainComparison comparison = getComparison(group);
    replicaHeads.forEach(
        (replica, replicaHead) -> comparison.compareReplica(probe, replica, replicaHead, head));
    return pending != null || detector.isForked(group)
        ? List.of()
        : comparison.listUncomparedAnchors(head);
  }

  /** The proof of a restore that was given up stays valid, but says nothing about the group. */
  private void removeAbandonedHeads(int group, Map<Principal, ReplicaStatus> statuses) {
    var groupHead = new GroupHead(() -> membership.getConfig().log().getRestartEpoch(group));
    Map<Principal, Receipt> receipts = new LinkedHashMap<>();
    statuses.forEach(
        (replica, status) -> {
          try {
            Receipt receipt = verifier.verifyProof(status.getHead());
            if (receipt.getGroup() == group) {
              groupHead.addReceipt(receipt);
              receipts.put(replica, receipt);
            }
          } catch (InvalidCertificateException _) {
            // addProof reports it.
          }
        });
    statuses.forEach(
        (replica, status) -> {
          if (receipts.containsKey(replica) && status.getState() == ReplicaState.ACTIVE) {
            groupHead.addStatus(replica.index(), status, receipts.get(replica));
          }
        });
    receipts.forEach(
        (replica, receipt) -> {
          if (groupHead.isAbandoned(receipt)) {
            warnings.accept(
                "%s serves a restore that was given up, with restart_epoch=%d; start it on an empty data directory"
                    .formatted(replica, Restores.getRestartEpoch(receipt)));
            statuses.computeIfPresent(
                replica, (_, status) -> status.toBuilder().clearHead().build());
          }
        });
  }

  private ChainComparison getComparison(int group) {
    return comparisons.computeIfAbsent(
        group, _ -> new ChainComparison(group, detector, new EvidenceVerifier(verifier), warnings));
  }

  /** Returns the head that the replica proves. */
  private Optional<ChainComparison.Anchor> addStatus(Principal replica, ReplicaStatus status) {
    answeringReplicas.add(replica);
    voidedHistories.addStatus(replica, status);
    status.getEvidenceList().forEach(detector::observeEvidence);
    if (!status.hasHead() || !addProof(replica.toString(), status.getHead())) {
      return Optional.empty();
    }
    Receipt head = Restores.parseFirstReceipt(status.getHead());
    heads.merge(
        head.getGroup(),
        head,
        BinaryOperator.maxBy(
            Comparator.comparingLong(Receipt::getEpoch).thenComparingLong(Receipt::getSequence)));
    return Optional.of(createAnchor(replica.toString(), status.getHead()));
  }

  private boolean skipExpiredProof(CommitProof proof) {
    boolean isExpired = verifier.hasExpiredKeys(proof);
    if (isExpired) {
      warnings.accept(
          "skipping the proofs of expired key sets, which cannot prove a fork; check them with"
              + " `fenceline certificate verify`");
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
      CommitProof signed =
          proof.toBuilder().clearReceipts().addReceipts(proof.getReceiptsList().getLast()).build();
      getComparison(receipt.getGroup()).addAnchor(createAnchor(source, proof));
      getComparison(receipt.getGroup()).addAnchor(createAnchor(source, signed));
      proofCount++;
      return true;
    } catch (InvalidCertificateException exception) {
      warnings.accept(
          "%s has an %s proof: %s"
              .formatted(source, exception.getVerdict(), exception.getMessage()));
      return false;
    }
  }

  private static ChainComparison.Anchor createAnchor(String source, CommitProof verifiedProof) {
    Receipt receipt = Restores.parseFirstReceipt(verifiedProof);
    return new ChainComparison.Anchor(
        source, verifiedProof, receipt.getEpoch(), receipt.getSequence());
  }

  private static List<Principal> listReplicas(int group) {
    return IntStream.range(0, Quorums.GROUP_SIZE)
        .mapToObj(index -> Principal.ofReplica(group, index))
        .toList();
  }
}
