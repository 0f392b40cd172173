package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.consensus.Consensus;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.GroupConfigs;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.ByteStrings;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.GroupConfig;
import dev.fenceline.protocol.wire.OrderTimes;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Submit;
import dev.fenceline.protocol.wire.SubmitReply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Admits submitted batches to the pool, and replies to their senders once they commit. */
final class SubmitService {
  private static final int MAX_WAITERS_PER_BATCH = 8;

  /** At 150 commits a second, 1 in 2,000 gaps between them is longer. */
  private static final long FAILOVER_LINGER_MS = 50;

  private final FileWithdrawals withdrawals;
  private final Environment environment;
  private final InputParser parser;
  private final ForeignProofs foreignProofs;
  private final Principal self;
  private final Consensus consensus;
  private final RequestPool pool;
  private final ExecutionChain chain;
  private final DiskReserve diskReserve;
  private final RequestForwarder forwarder;
  private final ForwardedProofLimits proofLimits;
  private final PageLoadDebts pageLoadDebts;
  private final OrderTimer orderTimer;

  private long refusalCount;
  private boolean isDispatchScheduled;
  private Scheduler.@Nullable Timer lingerTimer;
  private long lingerEndNanos;

  SubmitService(
      Environment environment,
      InputParser parser,
      ForeignProofs foreignProofs,
      Consensus consensus,
      RequestPool pool,
      ExecutionChain chain,
      DiskReserve diskReserve,
      OrderTimer orderTimer,
      FileWithdrawals withdrawals) {
    this.withdrawals = withdrawals;
    this.orderTimer = orderTimer;
    this.environment = environment;
    this.parser = parser;
    this.foreignProofs = foreignProofs;
    this.self = environment.keyring().getPrincipal();
    this.consensus = consensus;
    this.pool = pool;
    this.chain = chain;
    this.pageLoadDebts =
        new PageLoadDebts(
            environment.scheduler(), environment.config().getSetting(Setting.PAGE_LOAD_RATE));
    this.diskReserve = diskReserve;
    this.forwarder = new RequestForwarder(environment, consensus, pool, chain);
    this.proofLimits = new ForwardedProofLimits(self, environment.scheduler(), pool);
  }

  void onSubmit(Connection connection, Submit submit) {
    boolean isForwarded = connection.getPeer().isReplicaOf(self.group());
    ParsedBatch batch;
    try {
      batch = parser.parseBatch(submit.getBatch());
    } catch (IllegalArgumentException exception) {
      if (!isForwarded) {
        ByteString digest =
            Digests.computeDigest(Digests.Domain.BATCH, submit.getBatch().getBody());
        sendRefusal(connection, digest, new RefusalException(exception));
      }
      return;
    }
    handleBatch(connection, batch, submit, isForwarded);
  }

  private void handleBatch(
      Connection connection, ParsedBatch batch, Submit submit, boolean isForwarded) {
    ByteString digest = batch.digest();
    ExecutionChain.CommittedBatch committed = chain.findRecentBatch(digest);
    if (committed != null) {
      // A follower that has passed the batch's block has forgotten it, and times a new copy.
      if (isForwarded
          ? committed.block().sequence() >= submit.getForwardedAtSequence()
          : committed.range().sender().equals(connection.getPeer())
              && sendReply(connection, committed.block(), committed.range(), null)) {
        return;
      }
    }
    try {
      PendingBatch pending = pool.findBatch(digest);
      if (pending == null) {
        pending = admitBatch(connection.getPeer(), batch, submit, isForwarded);
      } else if (isForwarded && consensus.isLeader()) {

        pool.addSource(pending, connection.getPeer());
        scheduleDispatch();
      }
      if (!isForwarded
          && pending.batch.sender().equals(connection.getPeer())
          && !pending.waiters.contains(connection)) {
        if (pending.waiters.size() == MAX_WAITERS_PER_BATCH) {
          pending.waiters.removeFirst();
        }
        pending.waiters.add(connection);
      }
    } catch (RefusalException exception) {
      if (!isForwarded) {
        sendRefusal(connection, digest, exception);
      }
    }
  }

  /**
   * Orders this replica's own requests. It drops them if its queue is full. Returns their batch's
   * digest.
   */
  ByteString submitOwnRequests(List<Request> requests) {
    Batches.Signed signed = Batches.signBatch(environment.keyring(), self.group(), requests);
    try {
      if (pool.findBatch(signed.digest()) == null) {
        admitBatch(self, parser.parseBatch(signed.batch()), Submit.getDefaultInstance(), false);
      }
    } catch (RefusalException | IllegalArgumentException _) {
      refusalCount++;
    }
    return signed.digest();
  }

  boolean isBatchPending(ByteString digest) {
    return pool.findBatch(digest) != null;
  }

  /**
   * Orders the results that {@code source} has sent, or drops them if its queue is full. Unless
   * they are urgent, they start no block for {@code finalize_linger_ms}.
   */
  void submitResults(Principal source, CertifiedResults results) {
    try {
      ParsedBatch batch = parser.parseBatch(Batches.wrapResults(self, List.of(results)));
      if (isKnownBatch(batch.digest())) {
        return;
      }
      PendingBatch pending = admitBatch(source, batch, Submit.getDefaultInstance(), true);
      if (!results.getIsUrgent()) {
        startLinger(pending, environment.config().getSetting(Setting.FINALIZE_LINGER_MS));
      }
    } catch (RefusalException | IllegalArgumentException _) {
      refusalCount++;
    }
  }

  private void startLinger(PendingBatch pending, long durationMs) {
    pending.isLingering = true;
    long durationNanos = TimeUnit.MILLISECONDS.toNanos(durationMs);
    long endNanos = environment.scheduler().getMonotonicNanos() + durationNanos;
    if (lingerTimer == null || endNanos - lingerEndNanos < 0) {
      if (lingerTimer != null) {
        lingerTimer.cancel();
      }
      lingerEndNanos = endNanos;
      lingerTimer = environment.scheduler().schedule(durationNanos, this::endLinger);
    }
  }

  private boolean isKnownBatch(ByteString digest) {
    return pool.findBatch(digest) != null || chain.findRecentBatch(digest) != null;
  }

  /** Makes the lingering batches due. Call it also when a block takes them. */
  void endLinger() {
    if (lingerTimer != null) {
      lingerTimer.cancel();
      lingerTimer = null;
      pool.endLinger();
      if (pool.hasQueuedBatches()) {
        scheduleDispatch();
      }
    }
  }

  void onBlockCommitted(CommittedBlock block) {
    diskReserve.onBlockCommitted(block);
    block.pageLoadCounts().forEach(pageLoadDebts::recordLoads);
    for (CommittedBlock.BatchRange range : block.batches()) {
      PendingBatch pending = pool.removeBatch(range.digest());
      if (pending != null) {
        OrderTimes times = orderTimer.recordCommittedBatch(block.sequence(), pending);
        pending.waiters.forEach(connection -> sendReply(connection, block, range, times));
        forwarder.onBatchCommitted(pending, block.sequence());
      }
    }
    orderTimer.removeBlocks(block.sequence());
    if (pool.hasQueuedBatches() && !consensus.isLeader()) {
      scheduleDispatch();
    }
  }

  void enterEpoch(long epoch) {
    orderTimer.removeBlocks(Long.MAX_VALUE);
    pool.enterEpoch(
        epoch,
        (pending, exception) ->
            pending.waiters.forEach(
                connection -> sendRefusal(connection, pending.batch.digest(), exception)));
    scheduleDispatch();
  }

  /** Hands queued batches to the proposer, or forwards them to the leader. */
  void dispatchBatches() {
    isDispatchScheduled = false;
    forwarder.forwardBatches();
    if (consensus.isLeader() && pool.hasDueBatches()) {
      consensus.onRequestsPending();
    }
  }

  boolean hasPendingBatches() {
    return !pool.isEmpty();
  }

  long getRefusalCount() {
    return refusalCount;
  }

  void addLatencies(ReplicaStatus.Builder status) {
    orderTimer.addLatencies(status);
  }

  /** A sender repeats a batch after this refusal, but not after the engine's certified one. */
  private void checkVersionOrdered(ParsedBatch batch) throws RefusalException {
    GroupConfig applied = chain.getGroupConfig();
    ProtocolVersion known = environment.config().getProtocolVersion();
    ProtocolVersion ordered = applied == null ? known : GroupConfigs.getProtocolVersion(applied);
    if (ordered != known && batch.needsLaterVersion(ordered)) {
      throw new RefusalException(
          ErrorCode.UNAVAILABLE, "the group is switching to protocol_version=" + known.getNumber());
    }
  }

  private PendingBatch admitBatch(
      Principal source, ParsedBatch batch, Submit submit, boolean isForwarded)
      throws RefusalException {
    if (!consensus.isActive()) {
      throw new RefusalException(ErrorCode.UNAVAILABLE, self + " is recovering");
    }

    if (!isForwarded && !batch.sender().equals(source)) {
      throw new RefusalException(
          ErrorCode.PERMISSION_DENIED, source + " submitted a batch of " + batch.sender());
    }
    batch.checkRequestKinds(self.group());
    checkVersionOrdered(batch);
    PendingBatch pending =
        new PendingBatch(
            batch, source, environment.scheduler().getMonotonicNanos(), indexParts(submit));
    diskReserve.checkBatch(pending, isForwarded);
    // Its sender repeats it for as long as an outage lasts, and each block is stored.
    if (!isForwarded && hasOnlyPrematureResolves(batch)) {
      throw new RefusalException(
          ErrorCode.UNAVAILABLE, "group=" + self.group() + " can resolve none of the attempts yet");
    }
    if (!chain.canExecute(batch)) {
      throw new RefusalException(
          ErrorCode.UNAVAILABLE, self + " is still fetching the history that the batch reads");
    }
    // Such a batch could not commit, and its timeout would depose each leader in turn.
    if (!chain.canExecute(batch, consensus::getQuorumHistoryBoundary)) {
      throw new RefusalException(
          ErrorCode.UNAVAILABLE,
          "fewer than 5 connected replicas have the history that the batch reads");
    }
    pool.checkCapacity(pending);
    proofLimits.checkBatch(pending);
    pool.attachParts(pending);
    // A follower whose file or cache differs times the batch that it forwards, and would depose the
    // leader.
    if (!isForwarded) {
      withdrawals.checkBatch(batch, pending.parts);
      if (!pending.parts.isEmpty()) {
        pageLoadDebts.checkSender(source);
      }
    }
    if (!source.equals(self) && !batch.hasValidSignature(environment.keyring())) {
      throw new RefusalException(
          ErrorCode.PERMISSION_DENIED, "the batch lacks a valid signature of " + batch.sender());
    }
    if (!foreignProofs.hasValidProofs(batch)) {
      proofLimits.recordInvalidProof(pending);
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT, "certified_results has an invalid proof");
    }
    // A follower times what it forwards, so a client's announced flush must not delay it.
    pending.isUrgent = submit.getIsUrgent() || (isForwarded && source.isReplicaOf(self.group()));
    pending.arrivalSequence = chain.getCommittedSequence();
    pool.addBatch(pending);
    // Claims and reports wait for a block of commits, so that they add none under load.
    if (!isForwarded
        && consensus.isLeader()
        && batch.sender().role() == Principal.Role.CONSUMER
        && batch.requests().stream()
            .allMatch(parsed -> parsed.getKind() == Request.KindCase.FAILOVER)) {
      startLinger(pending, FAILOVER_LINGER_MS);
    }
    if (submit.getNextFlushUs() != 0 && !isForwarded && consensus.isLeader()) {
      pool.recordFlush(pending, Integer.toUnsignedLong(submit.getNextFlushUs()) * 1000);
    }
    scheduleDispatch();
    return pending;
  }

  private boolean hasOnlyPrematureResolves(ParsedBatch batch) {
    return batch.sender().role() == Principal.Role.REPLICA
        && batch.requests().stream()
            .allMatch(
                parsed ->
                    parsed.request().hasResolve()
                        && parsed.request().getResolve().getVotesCount() == 0
                        && chain
                            .getEngine()
                            .isResolvePremature(Objects.requireNonNull(parsed.attempt())));
  }

  private static Map<ByteString, byte[]> indexParts(Submit submit) {
    if (submit.getPartsCount() == 0) {
      return Map.of();
    }
    Map<ByteString, byte[]> parts = new HashMap<>();
    for (ByteString bytes : submit.getPartsList()) {
      byte[] part = ByteStrings.getArray(bytes);
      parts.put(Digests.computeDigest(Digests.Domain.PART, part), part);
    }
    return parts;
  }

  void scheduleDispatch() {
    if (!isDispatchScheduled) {
      isDispatchScheduled = true;
      environment.scheduler().execute(this::dispatchBatches);
    }
  }

  private static boolean sendReply(
      Connection connection,
      CommittedBlock block,
      CommittedBlock.BatchRange range,
      @Nullable OrderTimes times) {
    Frame reply = block.createReply(range, times);
    if (reply != null) {
      connection.send(reply);
    }
    return reply != null;
  }

  private void sendRefusal(Connection connection, ByteString digest, RefusalException exception) {
    refusalCount++;
    connection.send(
        Frame.newBuilder()
            .setSubmitReply(
                SubmitReply.newBuilder().setBatchDigest(digest).setRefusal(exception.getRefusal()))
            .build());
  }
}
