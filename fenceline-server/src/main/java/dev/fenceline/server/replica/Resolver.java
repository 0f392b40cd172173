package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.consensus.Consensus;
import dev.fenceline.engine.StateMachine;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.AdvanceClockRequest;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.IncludedResult;
import dev.fenceline.protocol.wire.MigrateDecisionsRequest;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.ResolveRequest;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Submit;
import dev.fenceline.protocol.wire.SubmitReply;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.WatermarkReport;
import dev.fenceline.protocol.wire.WatermarkRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks other groups for the verdicts and votes that {@link ResultForwarder} has not delivered, and
 * participants for their watermarks, and orders the certified answers in this group. The leader
 * starts first; followers follow one by one, in case it omits this duty.
 */
final class Resolver {
  private static final long INTERVAL_NANOS = 250_000_000;
  static final long LEADER_AGE_MS = 500;
  private static final long FOLLOWER_DELAY_MS = 500;
  private static final int LEADER_WATERMARK_ROUNDS = 8;
  private static final int FOLLOWER_WATERMARK_ROUNDS = 80;
  private static final int ROUNDS_PER_REPLICA = 4;

  /** After this many rounds of a suspension, the interval between requests doubles each time. */
  private static final int SUSPENDED_ROUNDS_BEFORE_BACKOFF = 64;

  private static final int MAX_AWAITED_REPLIES = 32;

  private static final Request ADVANCE_CLOCK =
      Request.newBuilder().setAdvanceClock(AdvanceClockRequest.getDefaultInstance()).build();
  private static final Request MIGRATE_DECISIONS =
      Request.newBuilder()
          .setMigrateDecisions(MigrateDecisionsRequest.getDefaultInstance())
          .build();

  /** A replica of another group. Its replies count even after another one is asked. */
  private static final class Remote {
    int awaitedReplyCount;

    /** Whether the awaited results went to this leader's predecessor, so nobody withheld them. */
    boolean isAfterLeaderChange;
  }

  /** The replica of another group that is asked at present. */
  private static final class Selection {
    final Principal replica;
    int usedRoundCount;

    /** The round of the first batch of Resolve requests to this replica, once there is one. */
    long firstResolveRound = Long.MAX_VALUE;

    Selection(Principal replica) {
      this.replica = replica;
    }
  }

  private final Environment environment;
  private final Principal self;
  private final Consensus consensus;
  private final ExecutionChain chain;
  private final SubmitService submitService;
  private final GroupLinks links;
  private final CertificateVerifier verifier;
  private final ForkDetector forkDetector;
  private final Map<Integer, Selection> selections = new TreeMap<>();
  private final Map<Principal, Remote> remotes = new HashMap<>();
  private final Map<Integer, ResolveWindow> windowsByGroup = new HashMap<>();
  private final TimeReporter timeReporter;
  private final PruningTrigger pruningTrigger;
  private final WatermarkBackoff watermarkBackoff = new WatermarkBackoff();
  private long resolvedEpoch;
  private long round;
  private long suspendedRoundCount;
  private long lastRoundNanos;

  Resolver(
      Environment environment,
      Consensus consensus,
      ExecutionChain chain,
      SubmitService submitService,
      GroupLinks links,
      CertificateVerifier verifier,
      ForkDetector forkDetector,
      GroupDiskSpace diskSpace) {
    this.environment = environment;
    this.self = environment.keyring().getPrincipal();
    this.consensus = consensus;
    this.chain = chain;
    this.submitService = submitService;
    this.links = links;
    this.verifier = verifier;
    this.forkDetector = forkDetector;
    this.lastRoundNanos = environment.scheduler().getMonotonicNanos();
    this.timeReporter = new TimeReporter(self.index(), submitService, lastRoundNanos);
    this.pruningTrigger = new PruningTrigger(environment.config(), diskSpace);
  }

  void onTick(long nowNanos) {
    // Followers ask for the blocks of a backlog too, so that an idle leader cannot withhold them.
    if ((consensus.isActive() && chain.getEngine().isBacklogDue())
        || (consensus.isLeader()
            && chain.getEngine().isClockAdvanceDue(environment.scheduler().getWallClockMillis()))) {
      submitService.submitOwnRequests(List.of(ADVANCE_CLOCK));
    }
    if (consensus.isLeader() && chain.getEngine().isDecisionMigrationDue()) {
      submitService.submitOwnRequests(List.of(MIGRATE_DECISIONS));
    }
    if (nowNanos - lastRoundNanos < INTERVAL_NANOS || !consensus.isActive()) {
      return;
    }
    lastRoundNanos = nowNanos;
    round++;
    windowsByGroup.values().forEach(window -> window.startRound(round));
    timeReporter.reportTimeIfDue(
        chain.getEngine(), nowNanos, environment.scheduler().getWallClockMillis());
    if (pruningTrigger.pollBlockRequest(chain.getEngine(), nowNanos)) {
      submitService.submitOwnRequests(List.of(ADVANCE_CLOCK));
    }
    // Pruning waits for the migration, so a leader must not be able to withhold it.
    if (chain.getEngine().isDecisionMigrationDue()) {
      submitService.submitOwnRequests(List.of(MIGRATE_DECISIONS));
    }
    // Only a block restarts the group clock, and with it the ages of the reservations.
    if (round % ROUNDS_PER_REPLICA == 0
        && chain.getEngine().isClockStalled(environment.scheduler().getWallClockMillis())) {
      submitService.submitOwnRequests(List.of(ADVANCE_CLOCK));
    }

    // A suspended group applies releases, but neither votes, watermarks nor a winner's verdict.
    suspendedRoundCount = chain.getLastReceipt().getIsSuspended() ? suspendedRoundCount + 1 : 0;
    if (suspendedRoundCount > SUSPENDED_ROUNDS_BEFORE_BACKOFF
        && Long.bitCount(suspendedRoundCount) != 1) {
      return;
    }
    // Other groups would store a block for each request, and this one cannot order their answers.
    if (submitService.hasPendingBatches() && !consensus.getStallCause().isEmpty()) {
      return;
    }
    // The minimum age of the first honest follower bounds how long a leader can ignore a verdict.
    long minimumAgeMs = LEADER_AGE_MS + FOLLOWER_DELAY_MS * getLeaderDistance();
    // While this group has not ordered an answer, more answers would only lengthen its queue.
    boolean hasPendingAnswer =
        windowsByGroup.values().stream().anyMatch(ResolveWindow::hasPendingAnswer);
    collectRequests(minimumAgeMs)
        .forEach(
            (group, requests) -> {
              if (hasPendingAnswer || !getWindow(group).isBatchDue(round, getLeaderDistance())) {
                requests.removeIf(Request::hasResolve);
              }
              if (!requests.isEmpty()) {
                sendRequests(group, requests, 0);
              }
            });
  }

  /**
   * As a new leader, asks for every vote and verdict, since other groups send them to its
   * predecessor. It asks as the epoch begins, so that the answers arrive during the first block,
   * and again after that block, for the reservations of the blocks that it carries over.
   */
  void resolveAllReservations() {
    if (!consensus.isLeader() || !consensus.isActive()) {
      return;
    }
    if (resolvedEpoch != consensus.getEpoch()) {
      resolvedEpoch = consensus.getEpoch();
      selectLeaders();
    }
    int subscriptionMs = (int) environment.config().getSetting(Setting.ATTEMPT_LIFETIME_MS);
    collectRequests(0).forEach((group, requests) -> sendRequests(group, requests, subscriptionMs));
  }

  void onSubmitReply(Connection connection, SubmitReply reply) {
    Remote remote = remotes.get(connection.getPeer());
    // One reply is accepted for each batch sent, which bounds what a liar can make this group
    // order.
    if (remote == null
        || remote.awaitedReplyCount == 0
        || reply.getResultsCount() > Limits.MAX_REQUESTS_PER_BATCH) {
      return;
    }
    ResolveWindow window = getWindow(connection.getPeer().group());
    if (reply.hasRefusal()) {
      window.recordRefusal(reply.getBatchDigest());
      return;
    }
    remote.awaitedReplyCount--;
    try {
      List<Request> requests = convertResults(connection, reply, remote);
      window.recordReply(
          reply.getBatchDigest(),
          requests.isEmpty() ? null : submitService.submitOwnRequests(limitBatch(requests)));
    } catch (InvalidCertificateException _) {
      remote.awaitedReplyCount = 0;
      Selection selection = selections.get(connection.getPeer().group());
      if (selection != null && selection.replica.equals(connection.getPeer())) {
        selection.usedRoundCount = ROUNDS_PER_REPLICA;
      }
    }
  }

  /** Asks the leaders that the reservations name, which saves a follower's forwarding. */
  private void selectLeaders() {
    Map<Integer, Long> epochsByGroup = new TreeMap<>();
    for (StateMachine.Reservation reservation : listReservations(0)) {
      for (GroupFence fence : reservation.attempt().attempt().getFencesList()) {
        epochsByGroup.merge(fence.getGroup(), fence.getEpoch(), Math::max);
      }
    }
    selections.clear();
    epochsByGroup.forEach(
        (group, epoch) -> {
          Principal leader = Principal.ofReplica(group, Quorums.getLeaderIndex(epoch));
          if (links.isConnected(leader)) {
            selections.put(group, new Selection(leader));
          }
        });
  }

  private List<StateMachine.Reservation> listReservations(long minimumAgeMs) {
    return chain
        .getEngine()
        .listReservations(
            environment.scheduler().getWallClockMillis(), minimumAgeMs, Integer.MAX_VALUE);
  }

  /**
   * Returns this replica's distance from the leader in index order. One with at most 2 is honest.
   */
  private int getLeaderDistance() {
    return Math.floorMod(
        self.index() - Quorums.getLeaderIndex(consensus.getEpoch()), Quorums.GROUP_SIZE);
  }

  private Map<Integer, List<Request>> collectRequests(long minimumAgeMs) {
    StateMachine engine = chain.getEngine();
    Map<Integer, List<Request>> requests = new TreeMap<>();
    if (round % (consensus.isLeader() ? LEADER_WATERMARK_ROUNDS : FOLLOWER_WATERMARK_ROUNDS) == 0) {
      Request request =
          Request.newBuilder()
              .setGetWatermark(WatermarkRequest.newBuilder().setHomeGroup(self.group()))
              .build();
      watermarkBackoff
          .takeDueGroups(
              engine.listAwaitedWatermarks(), environment.scheduler().getMonotonicNanos())
          .forEach(group -> requests.computeIfAbsent(group, _ -> new ArrayList<>()).add(request));
    }
    for (StateMachine.Reservation reservation : listReservations(minimumAgeMs)) {
      Request request =
          Request.newBuilder()
              .setResolve(ResolveRequest.newBuilder().setAttempt(reservation.attempt().bytes()))
              .build();
      reservation
          .awaitedGroups()
          .forEach(group -> requests.computeIfAbsent(group, _ -> new ArrayList<>()).add(request));
    }
    return requests;
  }

  /** A valid reply may be a replay, so the replica asked changes for as long as requests remain. */
  private void sendRequests(int group, List<Request> requests, int subscriptionMs) {
    Selection selection = selections.get(group);
    if (selection == null
        || selection.usedRoundCount >= ROUNDS_PER_REPLICA
        || canSkipSilentReplica(group, selection)) {
      selection = new Selection(selectReplica(group, selection));
      selections.put(group, selection);
    }
    selection.usedRoundCount++;
    Connection connection = links.getConnection(selection.replica);
    if (!connection.isConnected()) {
      return;
    }
    // Beside a watermark request, premature Resolve requests would be ordered too.
    Map<Boolean, List<Request>> requestsByKind =
        requests.stream()
            .collect(
                Collectors.partitioningBy(
                    Request::hasResolve, Collectors.toCollection(ArrayList::new)));
    List<Request> watermarks = Objects.requireNonNull(requestsByKind.get(false));
    List<Request> resolves = Objects.requireNonNull(requestsByKind.get(true));
    if (!watermarks.isEmpty()) {
      sendBatch(connection, watermarks, subscriptionMs);
    }
    if (!resolves.isEmpty()) {
      ResolveWindow window = getWindow(group);
      selection.firstResolveRound = Math.min(selection.firstResolveRound, round);
      // A new leader knows that results are lost.
      int maxCount =
          subscriptionMs != 0
              ? Integer.MAX_VALUE
              : window.takeRequestLimit(round, getLeaderDistance());
      window.recordBatch(
          sendBatch(connection, sampleBatch(resolves, maxCount), subscriptionMs), round);
    }
  }

  /**
   * Each further batch to a silent replica would double the backoff. Its group may also be
   * overloaded, so the skip opens no connection.
   */
  private boolean canSkipSilentReplica(int group, Selection selection) {
    return round - ROUNDS_PER_REPLICA >= selection.firstResolveRound
        && !getWindow(group).isAnswered()
        && links.isConnected(selectReplica(group, selection));
  }

  private ResolveWindow getWindow(int group) {
    return windowsByGroup.computeIfAbsent(
        group, _ -> new ResolveWindow(submitService::isBatchPending));
  }

  /** Returns the batch's digest. */
  private ByteString sendBatch(Connection connection, List<Request> requests, int subscriptionMs) {
    Principal replica = connection.getPeer();
    Batches.Signed signed =
        Batches.signBatch(
            environment.keyring(), replica.group(), requests, environment.random().nextLong());
    Remote remote = remotes.computeIfAbsent(replica, _ -> new Remote());
    remote.isAfterLeaderChange = subscriptionMs != 0;
    remote.awaitedReplyCount = Math.min(remote.awaitedReplyCount + 1, MAX_AWAITED_REPLIES);
    Submit.Builder submit =
        Submit.newBuilder().setBatch(signed.batch()).setVerdictSubscriptionMs(subscriptionMs);
    connection.send(Frame.newBuilder().setSubmit(submit).build());
    return signed.digest();
  }

  /**
   * Returns the replica after {@code previous}, or at first a random one, connected if possible.
   */
  private Principal selectReplica(int group, @Nullable Selection previous) {
    if (previous != null) {
      return Principal.ofReplica(group, (previous.replica.index() + 1) % Quorums.GROUP_SIZE);
    }
    int firstIndex = environment.random().nextInt(Quorums.GROUP_SIZE);
    return IntStream.range(firstIndex, firstIndex + Quorums.GROUP_SIZE)
        .mapToObj(index -> Principal.ofReplica(group, index % Quorums.GROUP_SIZE))
        .filter(links::isConnected)
        .findFirst()
        .orElse(Principal.ofReplica(group, firstIndex));
  }

  private List<Request> convertResults(Connection connection, SubmitReply reply, Remote remote)
      throws InvalidCertificateException {
    Receipt receipt = verifier.verifyProof(reply.getProof());
    forkDetector.observeProof(reply.getProof(), receipt);
    List<Request> requests = new ArrayList<>();
    CertifiedResults.Builder results = CertifiedResults.newBuilder().setProof(reply.getProof());
    boolean isResultWithheld = false;
    int byteCount = 0;
    for (IncludedResult included : reply.getResultsList()) {
      if (!ResultReceiver.hasRoom(
          results.getVerdictsCount() + results.getVotesCount(), byteCount)) {
        break;
      }
      Result result = verifier.verifyResult(reply.getProof(), receipt, included);
      Certificate certificate = CertificateVerifier.createCertificate(included, reply.getProof());
      if (result.getVerdict().getStateCase() != Verdict.StateCase.STATE_NOT_SET) {
        isResultWithheld |= result.getVerdict().hasOutcome();
        forkDetector.observeOutcome(certificate, result.getVerdict());
        results.addVerdicts(included);
        byteCount += included.getSerializedSize();
      } else if (result.hasVote()) {
        isResultWithheld |= !result.getVote().hasDeclined();
        results.addVotes(included);
        byteCount += included.getSerializedSize();
      } else if (result.hasWatermark() && requests.isEmpty()) {
        watermarkBackoff.recordWatermark(
            receipt.getGroup(),
            result.getWatermark().getSettledBeforeDate(),
            environment.scheduler().getMonotonicNanos());
        // One was requested. With a liar's further ones, the leader would refuse the batch.
        requests.add(
            Request.newBuilder()
                .setReportWatermark(WatermarkReport.newBuilder().setWatermark(certificate))
                .build());
      }
    }
    // Unlike an expiry, an outcome or a vote should have arrived unasked. In a slow group it
    // probably has, and a subscription would multiply the proofs that are queued.
    if (isResultWithheld
        && getWindow(connection.getPeer().group()).wasPrompt()
        && !remote.isAfterLeaderChange
        && getLeaderDistance() <= Quorums.MAX_FAULTY) {
      connection.send(
          Frame.newBuilder()
              .setSubmit(
                  Submit.newBuilder().setVerdictSubscriptionMs(ResultForwarder.MAX_SUBSCRIPTION_MS))
              .build());
    }
    if (byteCount > 0) {
      requests.add(Request.newBuilder().setCertifiedResults(results).build());
    }
    return forkDetector.isForked(receipt.getGroup()) ? List.of() : requests;
  }

  /**
   * Returns all requests, or a random sample of up to {@code maxCount} that fits in one batch. The
   * oldest may stay unanswered indefinitely, and a cursor could fall in step with the rotation, and
   * always reach a liar.
   */
  private List<Request> sampleBatch(List<Request> requests, int maxCount) {
    if (Math.min(limitBatch(requests).size(), maxCount) < requests.size()) {
      Collections.shuffle(requests, environment.random());
    }
    return limitBatch(requests.subList(0, Math.min(maxCount, requests.size())));
  }

  /** Returns the leading requests that fit in one batch. */
  private static List<Request> limitBatch(List<Request> requests) {
    int count = 0;
    for (int byteCount = 0;
        count < requests.size() && ResultReceiver.hasRoom(count, byteCount);
        count++) {
      byteCount += requests.get(count).getSerializedSize();
    }
    return requests.subList(0, count);
  }
}
