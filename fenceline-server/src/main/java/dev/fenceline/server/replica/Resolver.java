package dev.fenceline.server.replica;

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
import dev.fenceline.protocol.wire.FinalizeRequest;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.IncludedResult;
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
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finishes without a coordinator: asks home groups for the verdicts of old reservations and
 * participants for their watermarks, and orders the certified answers in this group. The leader
 * starts first; followers follow one by one, in case it omits this duty.
 */
final class Resolver {
  private static final long INTERVAL_NANOS = 250_000_000;
  private static final long LEADER_AGE_MS = 500;
  private static final long FOLLOWER_DELAY_MS = 500;
  private static final int LEADER_WATERMARK_ROUNDS = 8;
  private static final int FOLLOWER_WATERMARK_ROUNDS = 80;
  private static final int ROUNDS_PER_REPLICA = 4;
  private static final int IDLE_ROUNDS_BEFORE_CLOSE = 240;
  private static final int MAX_LISTED_RESERVATIONS = 2048;
  private static final int MAX_BODY_BYTES = Limits.MAX_BATCH_BYTES / 2;
  private static final Request ADVANCE_CLOCK =
      Request.newBuilder().setAdvanceClock(AdvanceClockRequest.getDefaultInstance()).build();

  /** The replica of another group that is asked at present. */
  private static final class Remote {
    final Connection connection;
    int usedRoundCount;
    long lastUsedRound;
    boolean isReplyAwaited;

    Remote(Connection connection) {
      this.connection = connection;
    }
  }

  private final Environment environment;
  private final Principal self;
  private final Consensus consensus;
  private final ExecutionChain chain;
  private final SubmitService submitService;
  private final CertificateVerifier verifier;
  private final ForkDetector forkDetector;
  private final Map<Integer, Remote> remotes = new TreeMap<>();
  private long round;
  private long lastRoundNanos;

  Resolver(
      Environment environment,
      Consensus consensus,
      ExecutionChain chain,
      SubmitService submitService,
      CertificateVerifier verifier,
      ForkDetector forkDetector) {
    this.environment = environment;
    this.self = environment.keyring().getPrincipal();
    this.consensus = consensus;
    this.chain = chain;
    this.submitService = submitService;
    this.verifier = verifier;
    this.forkDetector = forkDetector;
    this.lastRoundNanos = environment.scheduler().getMonotonicNanos();
  }

  void onTick(long nowNanos) {
    if (consensus.isLeader()
        && chain.getEngine().isClockAdvanceDue(environment.scheduler().getWallClockMillis())) {
      submitService.submitOwnRequests(List.of(ADVANCE_CLOCK));
    }
    if (nowNanos - lastRoundNanos < INTERVAL_NANOS || !consensus.isActive()) {
      return;
    }
    lastRoundNanos = nowNanos;
    round++;
    collectRequests().forEach(this::sendRequests);
    remotes
        .values()
        .removeIf(
            remote -> {
              boolean isIdle = round - remote.lastUsedRound > IDLE_ROUNDS_BEFORE_CLOSE;
              if (isIdle) {
                remote.connection.close();
              }
              return isIdle;
            });
  }

  @SuppressWarnings("ReferenceEquality")
  void onSubmitReply(Connection connection, SubmitReply reply) {
    Remote remote = remotes.get(connection.getPeer().group());
    // One reply is accepted for each batch sent, which bounds what a liar can make this group
    // order.
    if (remote == null
        || remote.connection != connection
        || !remote.isReplyAwaited
        || reply.hasRefusal()
        || reply.getResultsCount() > Limits.MAX_REQUESTS_PER_BATCH) {
      return;
    }
    remote.isReplyAwaited = false;
    try {
      List<Request> requests = convertResults(reply);
      if (!requests.isEmpty()) {
        submitService.submitOwnRequests(limitBatch(requests));
      }
    } catch (InvalidCertificateException _) {
      remote.usedRoundCount = ROUNDS_PER_REPLICA;
    }
  }

  private Map<Integer, List<Request>> collectRequests() {
    StateMachine engine = chain.getEngine();
    Map<Integer, List<Request>> requests = new TreeMap<>();
    if (round % (consensus.isLeader() ? LEADER_WATERMARK_ROUNDS : FOLLOWER_WATERMARK_ROUNDS) == 0) {
      Request request =
          Request.newBuilder()
              .setGetWatermark(WatermarkRequest.newBuilder().setHomeGroup(self.group()))
              .build();
      engine
          .listAwaitedWatermarks()
          .forEach(group -> requests.computeIfAbsent(group, _ -> new ArrayList<>()).add(request));
    }
    long minimumAgeMs =
        consensus.isLeader()
            ? LEADER_AGE_MS
            : environment.config().getSetting(Setting.ATTEMPT_LIFETIME_MS)
                + FOLLOWER_DELAY_MS * (2 + self.index());
    for (StateMachine.Reservation reservation :
        engine.listReservations(
            environment.scheduler().getWallClockMillis(), minimumAgeMs, MAX_LISTED_RESERVATIONS)) {
      requests
          .computeIfAbsent(reservation.attempt().homeGroup(), _ -> new ArrayList<>())
          .add(
              Request.newBuilder()
                  .setResolve(ResolveRequest.newBuilder().setAttempt(reservation.attempt().bytes()))
                  .build());
    }
    return requests;
  }

  /** A valid reply may be a replay, so the replica asked changes for as long as requests remain. */
  private void sendRequests(int group, List<Request> requests) {
    Remote remote = remotes.get(group);
    if (remote == null || remote.usedRoundCount >= ROUNDS_PER_REPLICA) {
      int index =
          remote == null
              ? environment.random().nextInt(Quorums.GROUP_SIZE)
              : (remote.connection.getPeer().index() + 1) % Quorums.GROUP_SIZE;
      if (remote != null) {
        remote.connection.close();
      }
      remote = new Remote(environment.network().getConnection(Principal.ofReplica(group, index)));
      remotes.put(group, remote);
    }
    remote.usedRoundCount++;
    remote.lastUsedRound = round;
    if (remote.connection.isConnected()) {
      Batches.Signed signed =
          Batches.signBatch(
              environment.keyring(), group, limitBatch(requests), environment.random().nextLong());
      remote.isReplyAwaited = true;
      remote.connection.send(
          Frame.newBuilder().setSubmit(Submit.newBuilder().setBatch(signed.batch())).build());
    }
  }

  private List<Request> convertResults(SubmitReply reply) throws InvalidCertificateException {
    Receipt receipt = verifier.verifyProof(reply.getProof());
    forkDetector.observeProof(reply.getProof(), receipt);
    List<Request> requests = new ArrayList<>();
    for (IncludedResult included : reply.getResultsList()) {
      Result result = verifier.verifyResult(receipt, included);
      Certificate certificate = CertificateVerifier.createCertificate(included, reply.getProof());
      if (result.getVerdict().getStateCase() != Verdict.StateCase.STATE_NOT_SET) {
        forkDetector.observeOutcome(certificate, result.getVerdict());
        requests.add(
            Request.newBuilder()
                .setFinalize(FinalizeRequest.newBuilder().setVerdict(certificate))
                .build());
      } else if (result.hasWatermark()) {
        requests.add(
            Request.newBuilder()
                .setReportWatermark(WatermarkReport.newBuilder().setWatermark(certificate))
                .build());
      }
    }
    return forkDetector.isForked(receipt.getGroup()) ? List.of() : requests;
  }

  /** Returns the leading requests that fit in one batch. The next round repeats the rest. */
  private static List<Request> limitBatch(List<Request> requests) {
    int count = 0;
    for (int byteCount = 0;
        count < Math.min(requests.size(), Limits.MAX_REQUESTS_PER_BATCH)
            && byteCount < MAX_BODY_BYTES;
        count++) {
      byteCount += requests.get(count).getSerializedSize();
    }
    return requests.subList(0, count);
  }
}
