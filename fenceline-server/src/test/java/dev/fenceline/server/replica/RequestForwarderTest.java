package dev.fenceline.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.consensus.Consensus;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.doubles.ManualScheduler;
import dev.fenceline.doubles.RecordingConnection;
import dev.fenceline.engine.provisional.ProvisionalStore;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.AbortRequest;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.SignedBatch;
import dev.fenceline.server.storage.MemoryStateStore;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A follower's timers reach consensus through the calls that count toward its timeout backoff. */
class RequestForwarderTest {
  private static final int TIMEOUT_TICKS = 5;

  private final ClusterConfig config =
      new ClusterConfig(ByteString.copyFromUtf8("cluster"), "", 1, Map.of(), Map.of(), Map.of());
  private final ManualScheduler scheduler = new ManualScheduler();
  private final List<String> timeoutReasons = new ArrayList<>();
  private final List<Long> latencyNanos = new ArrayList<>();
  private RequestForwarder forwarder;
  private RequestPool pool;
  private PendingBatch pending;

  @BeforeEach
  void forwardBatch() throws RefusalException {
    Random random = new Random(0);
    Environment environment =
        new Environment(
            config,
            new DigestKeyring(Principal.ofReplica(0, 1)),
            scheduler,
            RecordingConnection::new,
            random);
    Object consensus =
        Proxy.newProxyInstance(
            Consensus.class.getClassLoader(),
            new Class<?>[] {Consensus.class},
            (_, method, arguments) -> answerCall(method, arguments));
    ExecutionChain chain =
        new ExecutionChain(
            environment,
            environment.createVerifier(),
            new MemoryStateStore(scheduler, random),
            new BackgroundExecution(scheduler, () -> {}),
            (_, view) -> view.close());
    pool = new RequestPool(config, 0, new ProvisionalStore(config, 0, 0));
    Principal sender = Principal.ofCoordinator(0);
    Request request = Request.newBuilder().setAbort(AbortRequest.getDefaultInstance()).build();
    SignedBatch batch = Batches.signBatch(new DigestKeyring(sender), 0, List.of(request)).batch();
    pending = new PendingBatch(ParsedBatch.parseBatch(config, 0, batch), sender, 0, Map.of());
    pool.attachParts(pending);
    pool.addBatch(pending);
    forwarder = new RequestForwarder(environment, (Consensus) consensus, pool, chain);
    forwarder.forwardBatches();
  }

  @Test
  void reportsATimeoutOnceTheBatchHasWaitedForIt() {
    runTicks(TIMEOUT_TICKS);
    assertThat(timeoutReasons).isEmpty();

    runTicks(1);

    assertThat(timeoutReasons).singleElement().asString().contains("is not committed");
  }

  @Test
  void reportsTheLatencyOfACommittedBatch() {
    runTicks(2);

    forwarder.onBatchCommitted(pending, 1);

    assertThat(latencyNanos).containsExactly(2 * Replica.TICK_NANOS);
  }

  @Test
  void forwardsALimitedNumberOfProofsFromTheSourcesInTurn() throws RefusalException {
    int sourceCount = 2 * RequestForwarder.MAX_FORWARDED_PROOFS;
    List<PendingBatch> batches = new ArrayList<>();
    for (int index = 0; index < 4 * sourceCount; index++) {
      batches.add(addProof(Principal.ofReplica(1 + index % sourceCount, 0), index));
    }

    List<Principal> forwardedSources = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      forwarder.forwardBatches();
      List<PendingBatch> forwarded =
          batches.stream().filter(entry -> entry.forwarding != null).toList();
      assertThat(forwarded).hasSize(RequestForwarder.MAX_FORWARDED_PROOFS);
      for (PendingBatch committed : forwarded) {
        forwardedSources.add(committed.source);
        batches.remove(committed);
        pool.removeBatch(committed.batch.digest());
      }
    }

    assertThat(forwardedSources).doesNotHaveDuplicates();
  }

  @Test
  void countsNoQueuedProofOfAnEarlierEpoch() throws RefusalException {
    Principal peer = Principal.ofReplica(0, 2);
    PendingBatch earlier = addProof(peer, 0);
    pool.enterEpoch(1, (_, _) -> {});
    addProof(peer, 1);
    assertThat(pool.countQueuedProofs(peer)).isOne();

    pool.removeBatch(earlier.batch.digest());

    assertThat(pool.countQueuedProofs(peer)).isOne();
  }

  private PendingBatch addProof(Principal source, int nonce) throws RefusalException {
    CertifiedResults.Builder results = CertifiedResults.newBuilder();
    results
        .getProofBuilder()
        .addReceipts(Receipt.newBuilder().setSequence(nonce).build().toByteString());
    SignedBatch batch = Batches.wrapResults(Principal.ofReplica(0, 1), List.of(results.build()));
    PendingBatch added =
        new PendingBatch(ParsedBatch.parseBatch(config, 0, batch), source, 0, Map.of());
    pool.attachParts(added);
    pool.addBatch(added);
    return added;
  }

  private void runTicks(int tickCount) {
    for (int count = 0; count < tickCount; count++) {
      scheduler.runUntil(() -> false, Replica.TICK_NANOS);
      forwarder.forwardBatches();
    }
  }

  /** Answers as an active follower in epoch 0. */
  private @Nullable Object answerCall(Method method, Object[] arguments) {
    return switch (method.getName()) {
      case "isLeader" -> false;
      case "isLoaded" -> false;
      case "isActive" -> true;
      case "getEpoch" -> 0L;
      case "getRequestTimeoutNanos" -> TIMEOUT_TICKS * Replica.TICK_NANOS;
      case "onRequestTimeout" -> timeoutReasons.add((String) arguments[0]);
      case "recordRequestLatency" -> latencyNanos.add((Long) arguments[0]);
      default -> throw new AssertionError("unexpected call of " + method);
    };
  }
}
