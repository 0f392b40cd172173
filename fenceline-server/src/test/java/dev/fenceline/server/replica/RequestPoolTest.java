package dev.fenceline.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.engine.provisional.ProvisionalStore;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.AbortRequest;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.SignedBatch;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RequestPoolTest {
  private final ClusterConfig config =
      new ClusterConfig(ByteString.copyFromUtf8("cluster"), "", 1, Map.of(), Map.of(), Map.of());
  private final RequestPool pool = new RequestPool(config, 0, new ProvisionalStore(config, 0, 0));
  private long nonce;
  private long queuedByteCount;

  @Test
  void boundsAllSourcesTogetherAndStillAdmitsANewSourceAndFollowers() {
    for (int coordinator = 0; coordinator < 40; coordinator++) {
      assertThat(tryAddBatch(Principal.ofCoordinator(coordinator))).isTrue();
      for (int index = 0; index < 200; index++) {
        tryAddBatch(Principal.ofCoordinator(coordinator));
      }
    }
    assertThat(queuedByteCount)
        .isLessThan(config.getSetting(Setting.REQUEST_POOL_BYTES) + RequestPool.RESERVE_BYTES);
    for (queuedByteCount = 0; queuedByteCount < RequestForwarder.MAX_FORWARDED_BYTES; ) {
      assertThat(tryAddBatch(Principal.ofReplica(0, 1))).isTrue();
    }
    pool.listOldestBatches(200).forEach(pending -> pool.removeBatch(pending.batch.digest()));
    assertThat(tryAddBatch(Principal.ofCoordinator(0))).isTrue();
  }

  @Test
  void leavesBatchesBeyondTheBlocksByteLimitForTheNextBlock() {
    for (int coordinator = 0; coordinator < 5; coordinator++) {
      assertThat(tryAddBatch(Principal.ofCoordinator(coordinator), createLargeRequest())).isTrue();
    }
    assertThat(pool.takeContent(null, 0, 0).batches().listBatches()).hasSize(3);
    assertThat(pool.takeContent(null, 0, 0).batches().listBatches()).hasSize(2);
  }

  @Test
  void takesMoreProofsOfOneSourceTheLongerTheBlockHasWaited() throws RefusalException {
    addProofs(Principal.ofReplica(1, 0), 500);
    assertThat(takeBatchCount(5)).isEqualTo(32);
    assertThat(takeBatchCount(205)).isEqualTo(200);
    assertThat(takeBatchCount(210)).isEqualTo(32);
  }

  @Test
  void takesOtherSourcesBatchesBehindASourceThatHasUsedItsProofBudget() throws RefusalException {
    addProofs(Principal.ofReplica(1, 6), 500);
    addProofs(Principal.ofReplica(1, 0), 10);
    addProofs(Principal.ofReplica(0, 1), 40);
    assertThat(takeBatchCount(5)).isEqualTo(32 + 10 + 40);
  }

  private int takeBatchCount(long nowMs) {
    return pool.takeContent(null, 0, nowMs * 1_000_000).batches().listBatches().size();
  }

  private void addProofs(Principal source, int proofCount) throws RefusalException {
    for (int count = 0; count < proofCount; count++) {
      CertifiedResults.Builder results = CertifiedResults.newBuilder();
      results
          .getProofBuilder()
          .addReceipts(Receipt.newBuilder().setSequence(++nonce).build().toByteString());
      SignedBatch batch = Batches.wrapResults(Principal.ofReplica(0, 0), List.of(results.build()));
      PendingBatch pending =
          new PendingBatch(ParsedBatch.parseBatch(config, 0, batch), source, 0, Map.of());
      pool.attachParts(pending);
      pool.addBatch(pending);
    }
  }

  /** Returns a request of about 3 kB that any member may sign. */
  static Request createLargeRequest() {
    Request.Builder request = Request.newBuilder();
    ByteString receipt =
        Receipt.newBuilder()
            .setClusterId(ByteString.copyFrom(new byte[1000]))
            .build()
            .toByteString();
    request
        .getFinalizeBuilder()
        .getVerdictBuilder()
        .getProofBuilder()
        .addAllReceipts(Collections.nCopies(3, receipt));
    return request.build();
  }

  private boolean tryAddBatch(Principal source) {
    return tryAddBatch(
        source, Request.newBuilder().setAbort(AbortRequest.getDefaultInstance()).build());
  }

  private boolean tryAddBatch(Principal source, Request request) {
    Batches.Signed signed =
        Batches.signBatch(
            new DigestKeyring(Principal.ofCoordinator(0)),
            0,
            Collections.nCopies(100, request),
            nonce++);
    PendingBatch pending =
        new PendingBatch(ParsedBatch.parseBatch(config, 0, signed.batch()), source, 0, Map.of());
    try {
      pool.checkCapacity(pending);
      pool.attachParts(pending);
    } catch (RefusalException _) {
      return false;
    }
    pool.addBatch(pending);
    queuedByteCount += pending.byteCount;
    return true;
  }
}
