package dev.fenceline.admin.restore;

import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionState;
import dev.fenceline.protocol.wire.InspectedReservation;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.RestoreAnswer;
import dev.fenceline.protocol.wire.RestoreInspection;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.WinnerPart;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Sends the operator's steps to the groups, and interprets their replies. */
final class RecoverySession {
  /** A fresh answer of a group, with the receipt and the proof of its block. */
  record Inspection(RestoreAnswer answer, Receipt receipt, CommitProof proof) {
    int getGroup() {
      return receipt.getGroup();
    }

    Restore getRestore() {
      return Restores.getLastRestore(receipt);
    }

    boolean isSuspended() {
      return receipt.getIsSuspended();
    }
  }

  final RecoveryAccess access;

  /** The fencing token of the steps. It changes only with this session's own membership changes. */
  private int recoveryGeneration;

  RecoverySession(RecoveryAccess access) throws IOException {
    this.access = access;
    access.fetchMembership();
    recoveryGeneration = getLog().getRecoveryGeneration();
  }

  ClusterConfig getConfig() {
    return access.getVerifier().getConfig();
  }

  MembershipLog getLog() {
    return getConfig().log();
  }

  /** The target of an open move decides in its zone from its activation on. */
  ShardMap readShardMap() throws IOException {
    ShardMap shardMap = getConfig().getShardMap();
    ZoneMove open = shardMap.findOpenMove();
    if (open == null
        || !getLog().getProtocolVersion().usesEveryRestoreSource()
        || getLog().isExcluded(open.target())) {
      return shardMap;
    }
    return inspectZoneCopies(open.target()).getZoneCopiesList().stream()
            .anyMatch(copy -> copy.getMoveId() == open.id() && copy.hasSeal())
        ? shardMap.withCompletedMove(open.id())
        : shardMap;
  }

  int getRecoveryGeneration() {
    return recoveryGeneration;
  }

  /** Lists the groups that no earlier recovery has excluded. */
  List<Integer> listGroups() {
    return IntStream.range(0, getConfig().groupCount())
        .filter(group -> !getLog().isExcluded(group))
        .boxed()
        .toList();
  }

  /** Throws if another command has started a recovery or recorded a plan during this session. */
  void publishChange(MembershipChange.Builder change) throws IOException {
    int generation = access.publishChange(change, recoveryGeneration);
    if (change.hasRestoreStart() || change.hasRecovery()) {
      recoveryGeneration = generation;
    }
  }

  Inspection inspectGroup(int group) throws IOException {
    return inspectGroup(group, group);
  }

  /** Returns what {@code group} holds about {@code otherGroup}, without queued commits. */
  Inspection inspectGroup(int group, int otherGroup) throws IOException {
    return inspectGroup(
        group,
        RestoreInspection.newBuilder().setHomeGroup(otherGroup).setAfterTimestamp(Long.MAX_VALUE));
  }

  private Inspection inspectGroup(int group, RestoreInspection.Builder inspection)
      throws IOException {
    return awaitAnswer(submitInspection(group, inspection));
  }

  CompletableFuture<Certificate> submitInspection(int group, RestoreInspection.Builder inspection) {
    return access.submitStep(
        group,
        RestoreRequest.newBuilder().setInspect(inspection.setNonce(access.createNonce())).build());
  }

  /** Waits for a reply that is a {@link RestoreAnswer}. */
  Inspection awaitAnswer(CompletableFuture<Certificate> reply) throws IOException {
    Certificate certificate = access.awaitResult(reply);
    CertificateVerifier.CertifiedResult certified = VoteCertificates.parseAnyFormat(certificate);
    return new Inspection(
        certified.result().getRestore(), certified.receipt(), certificate.getProof());
  }

  /** Returns the state of each of {@code parts} in {@code group}. */
  List<DecisionState> readStates(int group, List<WinnerPart> parts) throws IOException {
    List<DecisionState> states = new ArrayList<>();
    for (List<WinnerPart> page : splitIntoPages(parts)) {
      RestoreAnswer answer =
          inspectGroup(
                  group,
                  RestoreInspection.newBuilder()
                      .setAfterTimestamp(Long.MAX_VALUE)
                      .addAllParts(page))
              .answer();
      states.addAll(answer.getDecisionStatesList());
      if (answer.getDecisionStatesCount() == 0) {
        // An audit can precede the switch to protocol version 4.
        answer
            .getHasPartList()
            .forEach(hasPart -> states.add(DecisionState.newBuilder().setHasPart(hasPart).build()));
      }
    }
    return states;
  }

  /** No reservation counts as a part in these states. */
  List<DecisionState> readDecisionStates(int group, List<DecisionKey> decisions)
      throws IOException {
    return readStates(
        group,
        decisions.stream()
            .map(decision -> WinnerPart.newBuilder().setDecision(decision).build())
            .toList());
  }

  static <T> List<List<T>> splitIntoPages(List<T> items) {
    return items.stream().gather(Gatherers.windowFixed(Limits.MAX_REQUESTS_PER_BATCH)).toList();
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

  RestoreAnswer inspectZoneCopies(int group) throws IOException {
    return inspectGroup(
            group,
            RestoreInspection.newBuilder()
                .setAfterTimestamp(Long.MAX_VALUE)
                .setListsZoneCopies(true))
        .answer();
  }

  /** Lists the commits with the home {@code homeGroup} that {@code group} has not applied yet. */
  List<WinnerPart> listQueuedParts(int group, int homeGroup) throws IOException {
    List<WinnerPart> parts = new ArrayList<>();
    RestoreInspection.Builder request = RestoreInspection.newBuilder().setHomeGroup(homeGroup);
    while (parts.addAll(inspectGroup(group, request).answer().getQueuedPartsList())) {
      request.setAfterTimestamp(parts.getLast().getCommitTimestamp());
    }
    return parts;
  }

  /** Sends a step that is valid only in the history of {@code head}, and only in this recovery. */
  CompletableFuture<Certificate> submitStep(Receipt head, RestoreRequest.Builder step) {
    return access.submitStep(
        head.getGroup(),
        step.setRestartEpoch(Restores.getRestartEpoch(head))
            .setRecoveryGeneration(recoveryGeneration)
            .build());
  }

  Certificate runStep(Receipt head, RestoreRequest.Builder step) throws IOException {
    return access.awaitResult(submitStep(head, step));
  }

  /**
   * Runs steps in any order. It repeats those that a group refuses for now, while others succeed.
   */
  void runSteps(Receipt head, List<RestoreRequest.Builder> steps) throws IOException {
    for (List<RestoreRequest.Builder> page : splitIntoPages(steps)) {
      List<RestoreRequest.Builder> pending = page;
      while (!pending.isEmpty()) {
        List<CompletableFuture<Boolean>> replies =
            pending.stream()
                .map(step -> submitStep(head, step).handle((_, failure) -> failure == null))
                .toList();
        List<RestoreRequest.Builder> failed = new ArrayList<>();
        for (int index = 0; index < pending.size(); index++) {
          if (!access.awaitResult(replies.get(index))) {
            failed.add(pending.get(index));
          }
        }
        if (failed.size() == pending.size()) {
          runStep(head, failed.removeFirst());
        }
        pending = failed;
      }
    }
  }

  /**
   * Returns the message of the refusal that caused {@code failure}, or throws it if it has no such
   * cause.
   */
  static String requireRefusal(IOException failure, FencelineException.Code code)
      throws IOException {
    if (failure.getCause() instanceof FencelineException refusal && refusal.getCode() == code) {
      return String.valueOf(refusal.getMessage());
    }
    throw failure;
  }
}
