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
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Request;
import java.util.Collections;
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
    assertThat(pool.takeContent(null, 0).batches().listBatches()).hasSize(3);
    assertThat(pool.takeContent(null, 0).batches().listBatches()).hasSize(2);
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
      pool.checkCapacity(pending, true);
      pool.attachParts(pending);
    } catch (RefusalException _) {
      return false;
    }
    pool.addBatch(pending);
    queuedByteCount += pending.byteCount;
    return true;
  }
}
