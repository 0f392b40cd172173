package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import dev.fenceline.client.Branch;
import dev.fenceline.client.Outcome;
import dev.fenceline.doubles.RecordingConnection;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.effect.PartRecords;
import dev.fenceline.protocol.limit.FrameLimits;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitRequest;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Launch;
import dev.fenceline.protocol.wire.OrderedRead;
import dev.fenceline.protocol.wire.ReplicaSignature;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.ReserveRequest;
import dev.fenceline.protocol.wire.SenderRole;
import dev.fenceline.protocol.wire.SignedBatch;
import dev.fenceline.protocol.wire.Submit;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Invalid, oversized and unauthorized frames, passed directly to the replicas of group 0. */
class ReplicaInputTest {
  private static final Principal COORDINATOR = Principal.ofCoordinator(1);
  private static final long[] NUMBERS = {
    0, 1, 2, 7, -1, 1001, Integer.MAX_VALUE, Integer.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE
  };
  private static final String[] TEXTS = {
    "", "/", "T01/z-0", "T01/z-0/berth", "T01/z-1/berth", "T09/z", "\0", "x".repeat(300)
  };

  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(2));
  private final SimulatedCluster cluster = scenario.cluster;
  private final SplittableRandom random = new SplittableRandom(1);

  @BeforeEach
  void commitFirstBlock() {
    scenario.awaitCommit(scenario.startCommit(0, "first", Scenario.createLease("first", 0)));
    scenario.awaitSettlement();
  }

  @Test
  void survivesRandomFramesOfEveryKindFromEveryRole() {
    List<Principal> peers =
        List.of(
            COORDINATOR,
            Principal.ofConsumer(0),
            Principal.ofConsumer(9),
            Principal.ofReplica(1, 0),
            Principal.ofReplica(0, 6));
    for (FieldDescriptor kind : Frame.getDescriptor().getFields()) {
      for (int index = 0; index < 500; index++) {
        Frame.Builder frame = Frame.newBuilder();
        frame.setField(kind, generateValue(frame, kind, 0));
        sendFrame(index % 2, peers.get(index % peers.size()), frame.build());
      }
      cluster.runFor(Duration.ofMillis(100));
    }
    expectUndisturbedGroup();
  }

  @Test
  void executesRandomSignedRequests() {
    int resultCount = 0;
    for (int index = 0; index < 4000; index++) {
      Request request = (Request) generateMessage(Request.newBuilder(), 0);
      Principal sender =
          switch (request.getKindCase()) {
            case ACKNOWLEDGE -> Principal.ofConsumer(0);
            case GET_WATERMARK -> Principal.ofReplica(1, 0);
            case RESUME_PRUNING, RESTORE -> Principal.OPERATOR;
            case FINALIZE, RESOLVE, READ ->
                List.of(COORDINATOR, Principal.OPERATOR, Principal.ofReplica(1, 0)).get(index % 3);
            default -> COORDINATOR;
          };
      RecordingConnection connection =
          sendFrame(0, sender, createSubmit(sender, List.of(request), index));
      cluster.runUntil(
          Scenario.TIMEOUT, "the batch is answered", () -> !connection.frames.isEmpty());
      resultCount += connection.frames.getFirst().getSubmitReply().getResultsCount();
    }
    assertThat(resultCount).isGreaterThan(1000);
    expectUndisturbedGroup();
  }

  @Test
  void refusesOversizedLaunches() {
    Frame.Builder flood = Frame.newBuilder();
    flood
        .getLaunchBuilder()
        .addAllLaunches(
            Collections.nCopies(Limits.MAX_LAUNCHES_PER_BATCH + 1, Launch.getDefaultInstance()));
    assertThatThrownBy(
            () ->
                FrameLimits.checkFrame(
                    SenderRole.COORDINATOR, flood.build().toByteArray(), ProtocolVersion.LATEST))
        .hasMessage("LaunchBatch.launches has more than 4096 elements");

    for (ByteString records :
        List.of(
            createRecord(1, Limits.MAX_PART_BYTES + 1),
            createRecord(0, 100),
            createRecord(EffectCursor.MAX_EFFECT_COUNT + 1, 100),
            createRecord(1, 100).substring(0, 99),
            ByteString.copyFrom(
                Collections.nCopies(Limits.MAX_BRANCHES + 1, createRecord(1, 100))))) {
      Frame.Builder frame = Frame.newBuilder();
      frame.getLaunchBuilder().addLaunchesBuilder().setPartRecords(records);
      assertThat(
              sendFrame(0, COORDINATOR, frame.build())
                  .frames
                  .getFirst()
                  .getLaunchReply()
                  .getAnswers(0)
                  .getRefusal()
                  .getCode())
          .isEqualTo(ErrorCode.INVALID_ARGUMENT);
    }
  }

  @Test
  void refusesOversizedBatches() {
    Request empty = Request.getDefaultInstance();
    expectRefusal("RequestBatch.requests has more than 256", Collections.nCopies(257, empty));
    expectRefusal(
        "the limit is",
        List.of(
            Request.newBuilder()
                .setRead(OrderedRead.newBuilder().setNonce(createBytes(Limits.MAX_BATCH_BYTES)))
                .build()));
    expectRefusal(
        "CommitRequest.votes has more than 32",
        List.of(
            Request.newBuilder()
                .setCommit(
                    CommitRequest.newBuilder()
                        .addAllVotes(Collections.nCopies(33, Certificate.getDefaultInstance())))
                .build()));
  }

  /** Padding would fill the batches that resolve the reservations of such attempts. */
  @Test
  void refusesAPaddedAttempt() {
    Attempt.Builder attempt =
        Attempt.newBuilder().setDecision(createKey("T01/z-1", "padded")).setCoordinator(1);
    attempt.addCandidatesBuilder().addPartsBuilder().setDigest(createBytes(32));
    attempt.addFencesBuilder().setGroup(0);
    attempt.addFencesBuilder().setGroup(1);
    attempt.setUnknownFields(
        UnknownFieldSet.newBuilder()
            .addField(
                99,
                UnknownFieldSet.Field.newBuilder().addLengthDelimited(createBytes(30_000)).build())
            .build());
    expectRefusal(
        "unknown or redundant field",
        List.of(
            Request.newBuilder()
                .setReserve(ReserveRequest.newBuilder().setAttempt(attempt.build().toByteString()))
                .build()));
  }

  @Test
  void refusesAFinalizeWithManyEmptySignaturesUnlessItsBlockIsCertified() {
    Request.Builder request = Request.newBuilder();
    request
        .getFinalizeBuilder()
        .getVerdictBuilder()
        .getProofBuilder()
        .addAllSignatures(Collections.nCopies(260_000, ReplicaSignature.getDefaultInstance()));
    List<Request> requests = List.of(request.build());

    expectRefusal("CommitProof.signatures has more than 5 elements", requests);

    SignedBatch stored = createSubmit(COORDINATOR, requests, 0).getSubmit().getBatch();
    assertThat(ParsedBatch.parseCertifiedBatch(cluster.getConfig(), 0, stored).requests())
        .extracting(ParsedBatch.ParsedRequest::request)
        .isEqualTo(requests);
  }

  @Test
  void refusesABatchWhoseLegalCountsMultiply() {
    Certificate.Builder vote = Certificate.newBuilder();
    vote.getProofBuilder()
        .addAllReceipts(Collections.nCopies(Limits.MAX_RECEIPTS_PER_PROOF, ByteString.EMPTY));
    Request.Builder request = Request.newBuilder();
    request.getFinalizeBuilder().setVerdict(vote);

    expectRefusal(
        "the limit for its size",
        Collections.nCopies(Limits.MAX_REQUESTS_PER_BATCH, request.build()));
  }

  @Test
  void refusesARequestOfAnotherRoleWithoutOrderingIt() {
    Request.Builder request = Request.newBuilder();
    request.getAdvanceClockBuilder();

    RecordingConnection connection =
        sendFrame(0, COORDINATOR, createSubmit(COORDINATOR, List.of(request.build()), 0));

    assertThat(connection.frames.getFirst().getSubmitReply().getRefusal().getMessage())
        .isEqualTo("coordinator-1 may not send a request of kind=ADVANCE_CLOCK");
  }

  @Test
  void sendsACommittedBatchsResultsOnlyToItsSender() {
    Frame submit = createSubmit(COORDINATOR, List.of(Request.getDefaultInstance()), 0);
    sendFrame(0, COORDINATOR, submit);
    cluster.runFor(Duration.ofMillis(100));
    assertThat(
            sendFrame(0, COORDINATOR, submit).frames.getFirst().getSubmitReply().getResultsCount())
        .isEqualTo(1);
    assertThat(
            sendFrame(0, Principal.ofCoordinator(2), submit)
                .frames
                .getFirst()
                .getSubmitReply()
                .getRefusal()
                .getCode())
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void keepsTheLeaderWhenFollowersTimeTheLastBatchOfALongQueue() {
    cluster.listReplicas(0).forEach(replica -> replica.addSyncDelay(15_000_000));
    Principal sender = Principal.ofReplica(1, 0);
    Frame last = Frame.getDefaultInstance();
    for (int nonce = 0; nonce < 600; nonce++) {
      last = createSubmit(sender, Collections.nCopies(256, Request.getDefaultInstance()), nonce);
      sendFrame(0, sender, last);
    }
    for (int index = 1; index < Quorums.GROUP_SIZE; index++) {
      sendFrame(index, sender, last);
    }
    cluster.runFor(Duration.ofSeconds(5));
    expectUndisturbedGroup();
  }

  @Test
  void boundsTheAnswersThatWaitForACommit() {
    String resource = "T01/z-0/crane";
    scenario.awaitCommit(
        scenario.startCommit(
            0,
            "large",
            new Branch(
                IntStream.range(0, 60)
                    .<Effect>mapToObj(
                        index -> new Effect.ExternalCommand(resource, "%01000d".formatted(index)))
                    .toList())));
    Runnable restoreNetwork =
        scenario.dropFrames((_, _, frame) -> frame.getConsensus().getCommitVotesCount() > 0);
    CompletableFuture<Outcome> pending = scenario.startCommand(0);
    cluster.runFor(Duration.ofMillis(100));
    RecordingConnection connection = new RecordingConnection(COORDINATOR);
    Frame.Builder read = Frame.newBuilder();
    read.getReadBuilder().getQueryBuilder().getHistoryBuilder().setResource(resource).setLimit(1);
    for (int index = 0; index < 1000; index++) {
      cluster.getReplica(0, 0).getReplica().onFrame(connection, read.build());
    }
    assertThat(connection.frames)
        .hasSizeBetween(820, 840)
        .allMatch(
            frame -> frame.getReadReply().getRefusal().getCode() == ErrorCode.RESOURCE_EXHAUSTED);
    // Another principal still gets half of what is left.
    RecordingConnection other = new RecordingConnection(Principal.ofCoordinator(2));
    for (int index = 0; index < 1000; index++) {
      cluster.getReplica(0, 0).getReplica().onFrame(other, read.build());
    }
    assertThat(other.frames).hasSizeBetween(905, 925);
    restoreNetwork.run();
    scenario.awaitCommit(pending);
  }

  private void expectRefusal(String expectedMessage, List<Request> requests) {
    assertThat(
            sendFrame(0, COORDINATOR, createSubmit(COORDINATOR, requests, 0))
                .frames
                .getFirst()
                .getSubmitReply()
                .getRefusal()
                .getMessage())
        .contains(expectedMessage);
  }

  private void expectUndisturbedGroup() {
    scenario.commitCommands(0, 1, Duration.ofSeconds(1));
    scenario.awaitSettlement();
    assertThat(cluster.getEpoch(0)).isZero();
  }

  private RecordingConnection sendFrame(int replicaIndex, Principal peer, Frame frame) {
    RecordingConnection connection = new RecordingConnection(peer);
    cluster.getReplica(0, replicaIndex).getReplica().onFrame(connection, frame);
    return connection;
  }

  private Frame createSubmit(Principal sender, List<Request> requests, long nonce) {
    return Frame.newBuilder()
        .setSubmit(
            Submit.newBuilder()
                .setBatch(
                    Batches.signBatch(cluster.createKeyring(sender), 0, requests, nonce).batch()))
        .build();
  }

  private static DecisionKey createKey(String home, String name) {
    return DecisionKey.newBuilder()
        .setHome(home)
        .setDate(Scenario.createId(name).date())
        .setName(name)
        .build();
  }

  private static ByteString createRecord(int effectCount, int partBytes) {
    ByteBuffer record =
        ByteBuffer.allocate(PartRecords.computePartOffset(effectCount) + partBytes)
            .order(ByteOrder.LITTLE_ENDIAN);
    return ByteString.copyFrom(record.putInt(record.capacity()).putInt(effectCount).array());
  }

  private static ByteString createBytes(int count) {
    return ByteString.copyFrom(new byte[count]);
  }

  private Message generateMessage(Message.Builder builder, int depth) {
    List<FieldDescriptor> fields = builder.getDescriptorForType().getFields();
    for (int count = 0; depth < 5 && count < 2 * fields.size(); count++) {
      FieldDescriptor field = fields.get(random.nextInt(fields.size()));
      if (field.isRepeated()) {
        builder.addRepeatedField(field, generateValue(builder, field, depth));
      } else if (field.getContainingOneof() == null
          || !builder.hasOneof(field.getContainingOneof())) {
        builder.setField(field, generateValue(builder, field, depth));
      }
    }
    return builder.build();
  }

  private Object generateValue(Message.Builder parent, FieldDescriptor field, int depth) {
    long number = NUMBERS[random.nextInt(NUMBERS.length)];
    return switch (field.getJavaType()) {
      case MESSAGE -> generateMessage(parent.newBuilderForField(field), depth + 1);
      case INT -> (int) number;
      case LONG -> number;
      case BOOLEAN -> random.nextBoolean();
      case STRING -> TEXTS[random.nextInt(TEXTS.length)];
      case BYTE_STRING -> createBytes(new int[] {0, 1, 32, 64}[random.nextInt(4)]);
      case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown((int) number);
      case FLOAT, DOUBLE -> throw new AssertionError(field + " has an unsupported type");
    };
  }
}
