package dev.fenceline.server.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import dev.fenceline.doubles.ManualScheduler;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.BlockPayload;
import dev.fenceline.protocol.wire.ReplicaSignature;
import dev.fenceline.protocol.wire.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Payloads that no follower may vote for, but that must replay if a quorum once certified them. */
class InputParserTest {
  private static Keyring keyring;
  private static InputParser parser;

  @BeforeAll
  static void createParser(@TempDir Path root) throws IOException {
    ClusterDirectory directory =
        new ClusterGenerator(ClusterLayout.createLocal(1, 1, 1, 1, 7000), Map.of()).writeTo(root);
    keyring = directory.loadKeyring(Principal.ofReplica(0, 0));
    parser =
        new InputParser(
            new Environment(
                directory.getConfig(),
                keyring,
                new ManualScheduler(),
                _ -> {
                  throw new AssertionError("the parser uses no network");
                },
                new SplittableRandom(1)));
  }

  @Test
  void limitsTheElementsInsideABatch() {
    Request.Builder request = Request.newBuilder();
    request
        .getFinalizeBuilder()
        .getVerdictBuilder()
        .getProofBuilder()
        .addAllSignatures(Collections.nCopies(6, ReplicaSignature.getDefaultInstance()));

    expectOnlyCertified(createPayload(1, List.of(request.build())), "more than 5 elements");
  }

  @Test
  void limitsTheKindsOfRequestToTheSignersRole() {
    Request.Builder request = Request.newBuilder();
    request.getResumePruningBuilder();

    expectOnlyCertified(createPayload(1, List.of(request.build())), "kind=RESUME_PRUNING");
  }

  @Test
  void limitsTheRequestsOfAllBatchesTogether() {
    List<Request> requests =
        Collections.nCopies(Limits.MAX_REQUESTS_PER_BATCH, Request.getDefaultInstance());
    assertThat(parser.parsePayload(createPayload(4, requests), false).batches()).hasSize(4);

    expectOnlyCertified(createPayload(5, requests), "more than 1024 requests");
  }

  @Test
  void limitsTheBytesOfAllBatchesTogether() {
    List<Request> requests = Collections.nCopies(10, RequestPoolTest.createLargeRequest());
    int fittingCount =
        (1 << 20) / Batches.signBatch(keyring, 0, requests).batch().getSerializedSize();
    assertThat(parser.parsePayload(createPayload(fittingCount, requests), false).batches())
        .hasSize(fittingCount);

    expectOnlyCertified(createPayload(fittingCount + 1, requests), "batches exceed 1048576 bytes");
  }

  @Test
  void rejectsAnUnknownField() {
    ByteString payload = createPayload(1, List.of(Request.getDefaultInstance()));

    expectOnlyCertified(payload.concat(ByteString.fromHex("f80701")), "number=127");
  }

  @Test
  void parsesTheCopiesOfABatchOnceButNotAnotherBodyUnderItsSignature() {
    List<Request> requests = List.of(Request.getDefaultInstance());
    ParsedBatch first = parser.parseBatch(Batches.signBatch(keyring, 0, requests, 1).batch());
    assertThat(parser.parseBatch(Batches.signBatch(keyring, 0, requests, 1).batch()))
        .isSameAs(first);

    Batches.Signed other = Batches.signBatch(keyring, 0, requests, 2);
    assertThat(
            parser
                .parseBatch(first.signed().toBuilder().setBody(other.batch().getBody()).build())
                .digest())
        .isEqualTo(other.digest());
  }

  @Test
  void usesPreparedResultsOnlyForEqualInput() {
    List<Request> requests = List.of(Request.getDefaultInstance());
    InputParser.Prepared prepared = new InputParser.Prepared();
    prepared.payload = parser.parsePayload(createPayload(1, requests), false);
    prepared.batch = prepared.payload.batches().getFirst();

    parser.runWithPrepared(
        prepared,
        () -> {
          assertThat(parser.parsePayload(createPayload(1, requests), false))
              .isSameAs(prepared.payload);
          assertThat(parser.parsePayload(createPayload(2, requests), false).batches()).hasSize(2);
          assertThat(parser.parseBatch(prepared.batch.signed())).isSameAs(prepared.batch);
          assertThat(parser.parseBatch(Batches.signBatch(keyring, 0, requests, 1).batch()).digest())
              .isNotEqualTo(prepared.batch.digest());
        });
  }

  private static ByteString createPayload(int batchCount, List<Request> requests) {
    return BlockPayload.newBuilder()
        .addAllBatches(
            Collections.nCopies(batchCount, Batches.signBatch(keyring, 0, requests).batch()))
        .build()
        .toByteString();
  }

  private static void expectOnlyCertified(ByteString payload, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parser.parsePayload(payload, false))
        .withMessageContaining(expectedMessage);
    assertThat(parser.parsePayload(payload, true).batches()).isNotEmpty();
  }
}
