package dev.fenceline.admin.restore;

import dev.fenceline.admin.restore.RestoreSession.Inspection;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.AcceptedRestore;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.InspectedReservation;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.RestoreAnswer;
import dev.fenceline.protocol.wire.RestoreInspection;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.RestoreStart;
import dev.fenceline.protocol.wire.WinnerPart;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Sends the operator's steps to the groups, and interprets their replies. */
public final class RestoreSession {
  /** A fresh answer of a group, with the receipt and the proof of its block. */
  public record Inspection(RestoreAnswer answer, Receipt receipt, CommitProof proof) {
    int getGroup() {
      return receipt.getGroup();
    }

    public Restore getRestore() {
      return Restores.getLastRestore(receipt);
    }
  }

  final ClusterConfig config;
  final CertificateVerifier verifier;
  final LedgerHistory ledgerHistory;
  final HolderAccess access;
  private final int initialChangeCount;

  public RestoreSession(HolderAccess access) {
    this.access = access;
    verifier = access.getVerifier();
    config = verifier.getConfig();
    ledgerHistory = new LedgerHistory(access);
    initialChangeCount = access.listMembershipChanges().size();
  }

  /** Waits for {@code future}, and converts its failure. */
  static <T> T awaitResult(CompletableFuture<T> future) throws IOException {
    try {
      return future.join();
    } catch (CompletionException exception) {
      Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
      throw new IOException(cause.getMessage(), cause);
    }
  }

  public Inspection inspectGroup(int group) throws IOException {
    return inspectGroup(group, RestoreInspection.newBuilder().setAfterTimestamp(Long.MAX_VALUE));
  }

  public Inspection inspectGroup(int group, RestoreInspection.Builder inspection)
      throws IOException {
    inspection.setNonce(ThreadLocalRandom.current().nextLong());
    return requestAnswer(group, RestoreRequest.newBuilder().setInspect(inspection));
  }

  /** Returns the fields of each part, for any number of {@code parts}. */
  RestoreAnswer inspectParts(int group, List<WinnerPart> parts) throws IOException {
    RestoreAnswer.Builder merged = RestoreAnswer.newBuilder();
    for (int start = 0; start < parts.size(); start += Limits.MAX_REQUESTS_PER_BATCH) {
      List<WinnerPart> page =
          parts.subList(start, Math.min(parts.size(), start + Limits.MAX_REQUESTS_PER_BATCH));
      RestoreInspection.Builder request =
          RestoreInspection.newBuilder().setAfterTimestamp(Long.MAX_VALUE).addAllParts(page);
      RestoreAnswer answer = inspectGroup(group, request).answer();
      merged
          .addAllHasPart(answer.getHasPartList())
          .addAllBranches(answer.getBranchesList())
          .addAllNeedsNoMark(answer.getNeedsNoMarkList());
    }
    return merged.build();
  }

  /** Runs a step whose reply is a {@link RestoreAnswer}. */
  Inspection requestAnswer(int group, RestoreRequest.Builder step) throws IOException {
    Certificate certificate = awaitResult(submitStep(group, step));
    try {
      CertificateVerifier.CertifiedResult certified = verifier.verifyCertificate(certificate);
      return new Inspection(
          certified.result().getRestore(), certified.receipt(), certificate.getProof());
    } catch (InvalidCertificateException exception) {
      throw new IllegalStateException("the client returned an unverified certificate", exception);
    }
  }

  /**
   * Makes {@code group} refuse the certificates that the restores of {@code restored} discarded.
   * That includes every future block of the earlier history, so the membership log ends it first.
   *
   * @throws UncheckedIOException if the log cannot be extended, which is no failure of a holder
   */
  void voidLostBlocks(int group, Inspection restored) throws IOException {
    if (Restores.awaitsAcceptance(restored.receipt())) {
      try {
        access.publishRestoreStart(restored.getGroup(), restored.getRestore().getRestartEpoch());
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    if (restored.receipt().getRestoresCount() > 0) {
      awaitResult(
          submitStep(group, RestoreRequest.newBuilder().setVoidLostBlocks(restored.proof())));
    }
  }

  /**
   * Throws if a command in another directory has resumed a group that is suspended in {@code
   * otherHeads}. Each of the two acceptances may have left a part to the other.
   */
  void checkStillSuspended(Map<Integer, Receipt> otherHeads) throws IOException {
    List<MembershipChange> changes = access.listMembershipChanges();
    for (MembershipChange change : changes.stream().skip(initialChangeCount).toList()) {
      AcceptedRestore restore = change.getRestoreResumption().getRestore();
      Receipt head = otherHeads.getOrDefault(restore.getGroup(), Receipt.getDefaultInstance());
      if (head.getIsSuspended() && Restores.getRestartEpoch(head) == restore.getRestartEpoch()) {
        throw new IOException(
            "the acceptance of group=%d has ended during this one; run this command again"
                .formatted(restore.getGroup()));
      }
    }
  }

  /**
   * Throws if a group that is suspended in {@code otherHeads} has logged its import before {@code
   * start}. That import may still apply parts which this acceptance's survey has not seen.
   */
  void checkImportOrder(RestoreStart start, Map<Integer, Receipt> otherHeads) throws IOException {
    checkStillSuspended(otherHeads);
    for (MembershipChange change : access.listMembershipChanges()) {
      RestoreStart logged = change.getRestoreStart();
      if (logged.equals(start)) {
        return;
      }
      Receipt head = otherHeads.getOrDefault(logged.getGroup(), Receipt.getDefaultInstance());
      if (head.getIsSuspended() && logged.equals(createImportStart(head))) {
        throw new IOException(
            "the acceptance of group=%d has started its import and has not ended; wait for it, or repeat `fenceline group accept-restore --group %1$d` if it was interrupted, and then run this command again"
                .formatted(logged.getGroup()));
      }
    }
  }

  static RestoreStart createImportStart(Receipt head) {
    return RestoreStart.newBuilder()
        .setGroup(head.getGroup())
        .setRestartEpoch(Restores.getRestartEpoch(head))
        .setStartsImport(true)
        .build();
  }

  /** Lists the reservations of {@code group}, in ascending order of their proposals. */
  List<InspectedReservation> listReservations(int group) throws IOException {
    List<InspectedReservation> reservations = new ArrayList<>();
    RestoreInspection.Builder request =
        RestoreInspection.newBuilder().setHomeGroup(group).setListsReservations(true);
    while (reservations.addAll(inspectGroup(group, request).answer().getReservationsList())) {
      request.setAfterTimestamp(reservations.getLast().getProposedTimestamp());
    }
    return reservations;
  }

  CompletableFuture<Certificate> submitStep(int group, RestoreRequest.Builder step) {
    return access.submitStep(group, step.build());
  }

  List<Integer> listOtherGroups(int group) {
    return IntStream.range(0, config.groupCount()).filter(other -> other != group).boxed().toList();
  }
}
