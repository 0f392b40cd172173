package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.consensus.Consensus;
import dev.fenceline.engine.StateMachine.Reservation;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.batch.ParsedAttempt;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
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
  private static final int WATERMARK_REQUESTS_PER_REPLICA = 4;
  private static final int CLOCK_CHECK_ROUNDS = 4;

  /**
   * The leader or one of its next two followers is honest. The others are needed only for a release
   * that 3 replicas must request, or behind a partition, so each step adds this delay instead.
   */
  private static final long LATE_FOLLOWER_DELAY_MS = 2_000;

  /**
   * If a hot group is slow, its followers have overdue reservations of all other groups at once.
   */
  private static final int MAX_FOLLOWER_DIALS_PER_ROUND = 4;

  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** After this many rounds of a suspension, the interval between requests doubles each time. */
  private static final int SUSPENDED_ROUNDS_BEFORE_BACKOFF = 64;

  private static final int MAX_AWAITED_REPLIES = 32;

  private static final Request ADVANCE_CLOCK =
      Request.newBuilder().setAdvanceClock(AdvanceClockRequest.getDefaultInstance()).build();
  private static final Request MIGRATE_DECISIONS =
      Request.newBuilder()
          .setMigrateDecisions(MigrateDecisionsRequest.getDefaultInstance())
          .build();

  /** The requests to another group since it entered {@code epoch}. */
  private static final class Target {
    final long epoch;
    final ResolveWindow window;

    /** This replica's own batch with the last answers. */
    ByteString answerDigest = ByteString.EMPTY;

    Target(long epoch, ResolveWindow window) {
      this.epoch = epoch;
      this.window = window;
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
  private final ResultSubscriber subscriber;
  private final Map<Integer, Target> targets = new TreeMap<>();

  /** A replica's replies count even after another one is asked. */
  private final Map<Principal, Integer> awaitedReplyCounts = new HashMap<>();

  private final Map<Integer, Integer> watermarkRequestCounts = new HashMap<>();
  private final TimeReporter timeReporter;
  private final PruningTrigger pruningTrigger;
  private final WatermarkBackoff watermarkBackoff = new WatermarkBackoff();
  private long epoch;

  /** When {@link #resolveAllReservations} last ran. */
  private long takeoverNanos;

  private long round;
  private long suspendedRoundCount;
  private long lastRoundNanos;

  Resolver(
      Environment environment,
      Consensus consensus,
      ExecutionChain chain,
      SubmitService submitService,
      GroupLinks links,
      ResultSubscriber subscriber,
      CertificateVerifier verifier,
      ForkDetector forkDetector,
      DiskReserve diskReserve) {
    this.environment = environment;
    this.self = environment.keyring().getPrincipal();
    this.consensus = consensus;
    this.chain = chain;
    this.submitService = submitService;
    this.links = links;
    this.subscriber = subscriber;
    this.verifier = verifier;
    this.forkDetector = forkDetector;
    this.lastRoundNanos = environment.scheduler().getMonotonicNanos();
    this.takeoverNanos = lastRoundNanos;
    this.timeReporter = new TimeReporter(self.index(), submitService, lastRoundNanos);
    this.pruningTrigger = new PruningTrigger(environment.config(), diskReserve);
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
    if (round % CLOCK_CHECK_ROUNDS == 0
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
    if (round % (consensus.isLeader() ? LEADER_WATERMARK_ROUNDS : FOLLOWER_WATERMARK_ROUNDS) == 0) {
      watermarkBackoff
          .takeDueGroups(chain.getEngine().listAwaitedWatermarks(), nowNanos)
          .forEach(this::requestWatermark);
    }
    resolveReservations(_ -> true, /* isTakeover= */ false);
  }

  /**
   * As a new leader, asks for every vote and verdict that goes to a predecessor. It asks as the
   * epoch begins, so that the answers arrive during the first block, and again after that block,
   * for the reservations of the blocks that it carries over.
   */
  void resolveAllReservations() {
    if (consensus.isLeader() && consensus.isActive()) {
      takeoverNanos = environment.scheduler().getMonotonicNanos();
      resolveReservations(_ -> true, /* isTakeover= */ true);
    }
  }

  /** Sends the batch that awaits the handshake with {@code replica}. */
  void onConnected(Principal replica) {
    Target target = targets.get(replica.group());
    if (target != null
        && target.window.isAwaitingHandshake()
        && target.window.getReplicaIndex() == replica.index()
        && consensus.isActive()) {
      resolveReservations(group -> group == replica.group(), /* isTakeover= */ false);
    }
  }

  void onSubmitReply(Connection connection, SubmitReply reply) {
    Principal replica = connection.getPeer();
    int awaitedCount = awaitedReplyCounts.getOrDefault(replica, 0);
    // One reply is accepted for each batch sent, which bounds what a liar can make this group
    // order.
    if (awaitedCount == 0 || reply.getResultsCount() > Limits.MAX_REQUESTS_PER_BATCH) {
      return;
    }
    long nowNanos = environment.scheduler().getMonotonicNanos();
    Target target = targets.get(replica.group());
    try {
      if (!reply.hasRefusal()) {
        awaitedReplyCounts.put(replica, awaitedCount - 1);
        orderResults(replica.group(), reply);
      }
      if (target != null) {
        target.window.recordReply(reply.getBatchDigest(), nowNanos);
      }
    } catch (InvalidCertificateException _) {
      awaitedReplyCounts.remove(replica);
      if (target != null && target.window.getReplicaIndex() == replica.index()) {
        target.window.skipReplica(nowNanos);
      }
    }
  }

  /** {@code isTakeover} lets new requests follow an outstanding batch. */
  private void resolveReservations(IntPredicate isGroupIncluded, boolean isTakeover) {
    long nowNanos = environment.scheduler().getMonotonicNanos();
    if (epoch != consensus.getEpoch()) {
      epoch = consensus.getEpoch();
      targets.clear();
    }
    Map<Integer, List<Reservation>> overdueByGroup = listOverdueReservations(nowNanos);
    targets
        .values()
        .removeIf(target -> nowNanos - target.window.getLastBatchNanos() > IDLE_TIMEOUT_NANOS);
    targets.keySet().forEach(group -> overdueByGroup.putIfAbsent(group, List.of()));
    int dialCount = 0;
    for (int group : overdueByGroup.keySet().stream().filter(isGroupIncluded::test).toList()) {
      List<Reservation> overdue = overdueByGroup.getOrDefault(group, List.of());
      Target target = getTarget(group, overdue, nowNanos);
      ResolveWindow window = target.window;
      window.update(overdue, nowNanos);
      // While this group has not ordered an answer, the next would only lengthen its queue.
      boolean isBusy =
          window.isAwaitingReply() || submitService.isBatchPending(target.answerDigest);
      boolean needsDial =
          !window.isAwaitingHandshake()
              && !links.isConnected(Principal.ofReplica(group, window.getReplicaIndex()));
      boolean mayDial = consensus.isLeader() || dialCount < MAX_FOLLOWER_DIALS_PER_ROUND;
      if ((isTakeover || !isBusy) && (mayDial || !needsDial)) {
        sendResolves(group, window, overdue, nowNanos);
        dialCount += needsDial && window.isAwaitingHandshake() ? 1 : 0;
      }
    }
  }

  /** The minimum age of the first honest follower bounds how long a leader can ignore a verdict. */
  private Map<Integer, List<Reservation>> listOverdueReservations(long nowNanos) {
    int distance = getLeaderDistance();
    long minimumAgeMs =
        distance <= Quorums.MAX_FAULTY
            ? LEADER_AGE_MS + FOLLOWER_DELAY_MS * distance
            : LATE_FOLLOWER_DELAY_MS * distance;
    boolean isNewLeader =
        distance == 0 && TimeUnit.NANOSECONDS.toMillis(nowNanos - takeoverNanos) < minimumAgeMs;
    Map<Integer, List<Reservation>> overdueByGroup = new TreeMap<>();
    long wallClockMs = environment.scheduler().getWallClockMillis();
    for (Reservation reservation :
        chain
            .getEngine()
            .listReservations(wallClockMs, isNewLeader ? 0 : minimumAgeMs, Integer.MAX_VALUE)) {
      if (reservation.ageMs() >= minimumAgeMs || namesEarlierEpoch(reservation.attempt())) {
        for (int group : reservation.awaitedGroups()) {
          overdueByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(reservation);
        }
      }
    }
    return overdueByGroup;
  }

  /** Returns whether other groups send their results for {@code attempt} to an earlier leader. */
  private boolean namesEarlierEpoch(ParsedAttempt attempt) {
    return getFenceEpoch(attempt, self.group()) < consensus.getEpoch();
  }

  private static long getFenceEpoch(ParsedAttempt attempt, int group) {
    GroupFence fence = attempt.findFence(group);
    return fence == null ? 0 : fence.getEpoch();
  }

  /**
   * Returns this replica's distance from the leader in index order. One with at most 2 is honest.
   */
  private int getLeaderDistance() {
    return Math.floorMod(
        self.index() - Quorums.getLeaderIndex(consensus.getEpoch()), Quorums.GROUP_SIZE);
  }

  /**
   * A leader starts with each leader of {@code group}, which needs no handshake and no forwarding.
   * A follower starts with a random follower, so that a hot group's replicas share the handshakes.
   */
  private Target getTarget(int group, List<Reservation> overdue, long nowNanos) {
    long groupEpoch = links.getKnownEpoch(group);
    for (Reservation reservation : overdue) {
      groupEpoch = Math.max(groupEpoch, getFenceEpoch(reservation.attempt(), group));
    }
    int distance = getLeaderDistance();
    Target target = targets.get(group);
    if (target == null || (distance == 0 && groupEpoch > target.epoch)) {
      int offset = distance == 0 ? 0 : environment.random().nextInt(1, Quorums.GROUP_SIZE);
      int index = (Quorums.getLeaderIndex(groupEpoch) + offset) % Quorums.GROUP_SIZE;
      long timeoutNanos =
          links.isNeighbor(group)
              ? ResolveWindow.NEIGHBOR_TIMEOUT_NANOS
              : ResolveWindow.REMOTE_TIMEOUT_NANOS;
      target =
          new Target(
              groupEpoch,
              new ResolveWindow(distance, index, timeoutNanos, environment.random(), nowNanos));
      targets.put(group, target);
    }
    return target;
  }

  private void sendResolves(
      int group, ResolveWindow window, List<Reservation> overdue, long nowNanos) {
    List<Reservation> due = window.startBatch(overdue, nowNanos);
    Principal replica = Principal.ofReplica(group, window.getReplicaIndex());
    if (due.isEmpty() || !links.getConnection(replica).isConnected()) {
      return;
    }
    List<Request> requests =
        limitBatch(due.stream().map(next -> createResolve(next.attempt())).toList());
    List<Reservation> sent = due.subList(0, requests.size());
    // A result that does not exist yet would go to the earlier leader too.
    boolean needsSubscription =
        consensus.isLeader()
            && sent.stream()
                .map(Reservation::attempt)
                .anyMatch(next -> namesEarlierEpoch(next) && window.findAttempt(next.id()) == null);
    int subscriptionMs =
        needsSubscription ? (int) environment.config().getSetting(Setting.ATTEMPT_LIFETIME_MS) : 0;
    window.recordBatch(sendBatch(replica, requests, subscriptionMs), sent, nowNanos);
  }

  private static Request createResolve(ParsedAttempt attempt) {
    return Request.newBuilder()
        .setResolve(ResolveRequest.newBuilder().setAttempt(attempt.bytes()))
        .build();
  }

  /** A valid reply may be a replay, so the replica asked keeps changing. */
  private void requestWatermark(int group) {
    int requestCount = watermarkRequestCounts.merge(group, 1, Integer::sum) - 1;
    int index =
        Math.floorMod(
            Quorums.getLeaderIndex(links.getKnownEpoch(group))
                + getLeaderDistance()
                + requestCount / WATERMARK_REQUESTS_PER_REPLICA,
            Quorums.GROUP_SIZE);
    Request request =
        Request.newBuilder()
            .setGetWatermark(WatermarkRequest.newBuilder().setHomeGroup(self.group()))
            .build();
    sendBatch(Principal.ofReplica(group, index), List.of(request), 0);
  }

  /** Returns the batch's digest. */
  private ByteString sendBatch(Principal replica, List<Request> requests, int subscriptionMs) {
    Batches.Signed signed =
        Batches.signBatch(
            environment.keyring(), replica.group(), requests, environment.random().nextLong());
    awaitedReplyCounts.merge(replica, 1, (count, _) -> Math.min(count + 1, MAX_AWAITED_REPLIES));
    Submit.Builder submit =
        Submit.newBuilder().setBatch(signed.batch()).setVerdictSubscriptionMs(subscriptionMs);
    links.sendFrame(replica, Frame.newBuilder().setSubmit(submit).build());
    return signed.digest();
  }

  /** Verifies and orders the results that are still awaited. Others cost no signature check. */
  private void orderResults(int group, SubmitReply reply) throws InvalidCertificateException {
    List<IncludedResult> awaited =
        reply.getResultsList().stream()
            .filter(included -> isAwaited(group, ResultSubscriber.parseResult(included)))
            .toList();
    if (awaited.isEmpty()) {
      return;
    }
    Receipt receipt = verifier.verifyProof(reply.getProof());
    forkDetector.observeProof(reply.getProof(), receipt);
    List<Request> requests = new ArrayList<>();
    CertifiedResults.Builder results = CertifiedResults.newBuilder().setProof(reply.getProof());
    ByteString withheldAttemptId = null;
    int byteCount = 0;
    for (IncludedResult included : awaited) {
      if (!ResultReceiver.hasRoom(
          results.getVerdictsCount() + results.getVotesCount(), byteCount)) {
        break;
      }
      Result result = verifier.verifyResult(reply.getProof(), receipt, included);
      Certificate certificate = CertificateVerifier.createCertificate(included, reply.getProof());
      if (result.hasVerdict()) {
        forkDetector.observeOutcome(certificate, result.getVerdict());
        results.addVerdicts(included);
        byteCount += included.getSerializedSize();
      } else if (result.hasVote()) {
        results.addVotes(included);
        byteCount += included.getSerializedSize();
      } else if (requests.isEmpty()) {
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
      if (withheldAttemptId == null && isOwed(group, receipt, result)) {
        withheldAttemptId = ResultSubscriber.getAttemptId(result);
      }
    }
    if (byteCount > 0) {
      requests.add(Request.newBuilder().setCertifiedResults(results).build());
    }
    if (forkDetector.isForked(receipt.getGroup())) {
      return;
    }
    ByteString ownDigest = submitService.submitOwnRequests(limitBatch(requests));
    Target target = targets.get(group);
    if (target != null) {
      target.answerDigest = ownDigest;
    }
    if (withheldAttemptId != null && getLeaderDistance() <= Quorums.MAX_FAULTY) {
      subscriber.recordFetchedResult(group, withheldAttemptId, ownDigest);
    }
  }

  private boolean isAwaited(int group, Result result) {
    if (result.hasVote() || result.getVerdict().getStateCase() != Verdict.StateCase.STATE_NOT_SET) {
      ParsedAttempt attempt = findAttempt(group, result);
      return attempt != null && chain.getEngine().isAwaitingResult(attempt, group);
    }
    return result.hasWatermark();
  }

  /**
   * Returns whether {@code result} should have arrived unasked: no request has caused it, and
   * neither group has changed its leader.
   */
  private boolean isOwed(int group, Receipt receipt, Result result) {
    ParsedAttempt attempt = findAttempt(group, result);
    return (result.hasVote() ? !result.getVote().hasDeclined() : result.getVerdict().hasOutcome())
        && attempt != null
        && !namesEarlierEpoch(attempt)
        && getFenceEpoch(attempt, group) == receipt.getEpoch();
  }

  private @Nullable ParsedAttempt findAttempt(int group, Result result) {
    Target target = targets.get(group);
    return target == null ? null : target.window.findAttempt(ResultSubscriber.getAttemptId(result));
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
