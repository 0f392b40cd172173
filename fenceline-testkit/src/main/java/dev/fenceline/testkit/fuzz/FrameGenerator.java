package dev.fenceline.testkit.fuzz;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import dev.fenceline.consensus.ConsensusEncoding;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.crypto.MerkleTree;
import dev.fenceline.protocol.crypto.RelayAuthenticator;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.HistoryQuery;
import dev.fenceline.protocol.wire.Launch;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RelayKey;
import dev.fenceline.protocol.wire.RelayRequest;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.RequestBatch;
import dev.fenceline.protocol.wire.SenderRole;
import dev.fenceline.protocol.wire.SignedBatch;
import dev.fenceline.protocol.wire.Submit;
import dev.fenceline.protocol.wire.SubmitReply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Generates one principal's frames, with the signatures, tags and digests that it can compute. */
final class FrameGenerator {
  private static final int SMALL_FRAME_BYTES = 32 << 10;
  private static final int LARGE_FRAME_BYTES = 7 << 20;
  private static final int LARGE_FRAME_PERIOD = 32;
  private static final ByteString RELAY_KEY =
      ByteString.copyFrom(new byte[RelayAuthenticator.KEY_BYTES]);

  private final Keyring keyring;
  private final RandomGenerator random;
  private final int group;
  private final Corpus corpus;
  private final AttemptGenerator attempts;
  private final RelayAuthenticator relay = new RelayAuthenticator(RELAY_KEY, true);

  /** The parts of the attempts in the current frame. */
  private final List<ByteString> parts = new ArrayList<>();

  private ByteString lastBatchDigest = ByteString.EMPTY;
  private long epoch;
  private long relaySequence;

  FrameGenerator(Environment environment, int group) {
    this.group = group;
    keyring = environment.keyring();
    random = environment.random();
    corpus = new Corpus(random);
    attempts = new AttemptGenerator(environment);
  }

  void observeFrame(Frame frame) {
    corpus.addMessage(frame);
    epoch =
        Math.max(
            epoch, Math.max(frame.getConsensus().getEpoch(), frame.getEpochNotice().getEpoch()));
    if (frame.hasSubmit()) {
      lastBatchDigest =
          Digests.computeDigest(Digests.Domain.BATCH, frame.getSubmit().getBatch().getBody());
    }
  }

  Frame generateFrame(SenderRole role) {
    parts.clear();
    // Reservations, claims and queued commits arise only from a run of valid requests.
    if (role == SenderRole.COORDINATOR && random.nextInt(3) == 0) {
      var mutator =
          new MessageGenerator(random, corpus, role, message -> message, SMALL_FRAME_BYTES);
      List<Request> requests =
          List.of(
              attempts.generateRequest(group, epoch, parts, mutator),
              attempts.generateRequest(group, epoch, parts, mutator));
      Submit submit =
          Submit.newBuilder()
              .setBatch(Batches.signBatch(keyring, group, requests).batch())
              .addAllParts(parts)
              .build();
      corpus.addMessage(submit);
      corpus.addMessage(
          HistoryQuery.newBuilder()
              .setResource(attempts.drawResource(group))
              .setLimit(Limits.MAX_PAGE_SIZE)
              .build());
      return Frame.newBuilder().setSubmit(submit).build();
    }
    int maxBytes =
        random.nextInt(LARGE_FRAME_PERIOD) == 0
            ? LARGE_FRAME_BYTES >> random.nextInt(5)
            : SMALL_FRAME_BYTES;
    return (Frame)
        new MessageGenerator(random, corpus, role, this::finishMessage, maxBytes)
            .generateMessage(Frame.getDefaultInstance());
  }

  private Message finishMessage(Message message) {
    if (random.nextInt(16) == 0) {
      return message;
    }
    try {
      return switch (message) {
        case Attempt attempt when attempt.getCandidatesCount() == 0 || random.nextBoolean() ->
            attempts.repairAttempt(attempt, group, epoch, parts);
        case SignedBatch batch ->
            Batches.signBatch(
                    keyring,
                    group,
                    RequestBatch.parseFrom(batch.getBody()).getRequestsList(),
                    random.nextLong())
                .batch();
        case Submit submit -> submit.toBuilder().addAllParts(parts).build();
        case SubmitReply reply -> reply.toBuilder().setBatchDigest(lastBatchDigest).build();
        case Launch launch ->
            launch.toBuilder().setPartRecords(attempts.generateRecords(group)).build();
        case RelayKey key -> key.toBuilder().setKey(RELAY_KEY).build();
        case RelayRequest request -> addTags(request);
        case Block block -> block.toBuilder().setGroup(group).setEpoch(epoch).build();
        case BlockResults block -> updateRoot(block);
        case ConsensusMessage consensus -> signStatements(consensus);
        default -> message;
      };
    } catch (InvalidProtocolBufferException _) {
      // The generator has put arbitrary bytes in place of a serialized message.
      return message;
    }
  }

  private RelayRequest addTags(RelayRequest request) {
    ByteString tag =
        relay.createTag(++relaySequence, RelayAuthenticator.computeFrameDigest(request.getFrame()));
    return request.toBuilder()
        .setSequence(relaySequence)
        .clearTags()
        .addAllTags(Collections.nCopies(Quorums.GROUP_SIZE, tag))
        .build();
  }

  private BlockResults updateRoot(BlockResults block) throws InvalidProtocolBufferException {
    Receipt.Builder receipt =
        Receipt.parseFrom(block.getReceipt()).toBuilder()
            .setGroup(group)
            .setResultCount(block.getResultsCount())
            .setResultsRoot(new MerkleTree(block.getResultsList()).getRoot());
    return block.toBuilder().setReceipt(receipt.build().toByteString()).build();
  }

  private ConsensusMessage signStatements(ConsensusMessage message) {
    ConsensusMessage.Builder signed = message.toBuilder().setEpoch(epoch);
    // A leader's suspect ends its epoch, after which nobody would parse its proposals.
    if (keyring.getPrincipal().index() == Quorums.getLeaderIndex(epoch)) {
      signed.clearSuspectSignature();
    } else if (!message.getSuspectSignature().isEmpty()) {
      signed.setSuspectSignature(
          keyring.sign(Keyring.Domain.SUSPECT, ConsensusEncoding.encodeSuspect(group, epoch)));
    }
    if (message.hasReport()) {
      signed
          .getReportBuilder()
          .setSignature(
              keyring.sign(
                  Keyring.Domain.EPOCH_REPORT,
                  ConsensusEncoding.encodeReport(group, epoch, message.getReport())));
    }
    return signed.build();
  }
}
