package dev.fenceline.testkit.fuzz;

import com.google.protobuf.ByteString;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.engine.StateMachine;
import dev.fenceline.engine.block.BlockInput;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.batch.RequiredParts;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.RetentionPolicy;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.ConsumerPosition;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.MigrateDecisionsRequest;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.RequestBatch;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.SignedBatch;
import dev.fenceline.protocol.wire.Vote;
import dev.fenceline.testkit.fuzz.RequestSamples.Sample;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Continues a group's history from one of its blocks with generated ones, until it has pruned
 * several times. After each pruning it repeats old requests of every kind.
 */
final class AlternativeHistory {
  /** The first blocks keep the time, so that reservations, claims and leases are still live. */
  private static final int EARLY_BLOCK_COUNT = 6;

  private static final int BLOCK_COUNT = 20;
  private static final int DRAWN_REQUESTS_PER_BLOCK = 8;
  private static final int REPEATED_SAMPLES_PER_PRUNING = 24;

  private final ClusterConfig config;
  private final int group;
  private final CertificateVerifier verifier;
  private final ComparedEngines engines;
  private final RequestSamples samples;
  private final RequestVariants variants;
  private final ForeignRequests foreign;
  private final RandomGenerator random;
  private final Consumer<String> countEvent;
  private final Principal peer;

  /** The verdicts with which other homes commit what this history has reserved for them. */
  private final Map<ByteString, Request> commitsByAttemptId = new HashMap<>();

  private final Set<DecisionKey> knownDecisions = new HashSet<>();
  private long epoch;
  private long timeMs;

  AlternativeHistory(
      CertificateVerifier verifier,
      int group,
      ComparedEngines engines,
      RequestSamples samples,
      ForeignRequests foreign,
      RandomGenerator random,
      Consumer<String> countEvent) {
    this.config = verifier.getConfig();
    this.group = group;
    this.verifier = verifier;
    this.engines = engines;
    this.samples = samples;
    this.foreign = foreign;
    this.random = random;
    this.countEvent = countEvent;
    variants = new RequestVariants(samples, config, group, random);
    peer = Principal.ofReplica(group, 0);
    samples.attempts.forEach(attempt -> knownDecisions.add(attempt.attempt().getDecision()));
  }

  /** Starts with variants of {@code next}, whose requests fit the engines' state best. */
  void executeBlocks(BlockInput next) {
    epoch = next.epoch();
    timeMs = next.timeMs();
    List<Sample> requests = new ArrayList<>();
    for (ParsedBatch batch : next.batches()) {
      for (ParsedBatch.ParsedRequest parsed : batch.requests()) {
        Sample sample = new Sample(batch.sender(), parsed.request());
        random.ints(2).forEach(_ -> requests.add(variants.alterRequest(sample)));
        requests.add(sample);
      }
    }
    long prunedBeforeDate = engines.readPrunedBeforeDate();
    for (int index = 0; index < BLOCK_COUNT; index++) {
      executeBlock(next, requests);
      requests.clear();
      if (engines.readPrunedBeforeDate() > prunedBeforeDate) {
        prunedBeforeDate = engines.readPrunedBeforeDate();
        countEvent.accept("prunings");
        addRepetitions(requests);
      }
      epoch += random.nextInt(16) == 0 ? 1 : 0;
      timeMs += index < EARLY_BLOCK_COUNT ? random.nextInt(600) : drawTimeStepMs();
      addMaintenance(requests);
      long clockMs = engines.getEngine().getGroupClockMs(timeMs);
      for (int count = 0; count < DRAWN_REQUESTS_PER_BLOCK; count++) {
        requests.add(variants.drawRequest(epoch, clockMs, timeMs));
      }
    }
    engines.checkFinalRows();
  }

  private long drawTimeStepMs() {
    long retentionMs = config.getSetting(Setting.RETENTION_SECONDS) * 1000;
    return switch (random.nextInt(32)) {
      case 0 -> -random.nextLong(retentionMs);
      case 1 -> RetentionPolicy.MAX_EXTENDED_SECONDS * 1000;
      default -> random.nextLong(retentionMs / 2);
    };
  }

  private void addRepetitions(List<Sample> requests) {
    for (int count = 0; count < REPEATED_SAMPLES_PER_PRUNING; count++) {
      requests.add(samples.requests.get(random.nextInt(samples.requests.size())));
      if (!samples.attempts.isEmpty()) {
        // The last follow-up is an abort, which would hide the rows of an open decision.
        List<Sample> followUps =
            variants.listFollowUps(samples.attempts.get(random.nextInt(samples.attempts.size())));
        requests.addAll(followUps.subList(0, followUps.size() - 1));
      }
      if (count % 4 == 0 && !samples.appliedResults.isEmpty()) {
        requests.addAll(
            variants.listReads(RequestSamples.drawRecent(samples.appliedResults, random)));
      }
    }
  }

  /** Adds what the replicas, the consumers and the operator send to settle and to prune. */
  private void addMaintenance(List<Sample> requests) {
    StateMachine engine = engines.getEngine();
    Receipt receipt = engine.getLastReceipt();
    Request.Builder request = Request.newBuilder();
    if (engine.getPruningPausedAtSequence() != 0) {
      request.getResumePruningBuilder().setPausedAtSequence(engine.getPruningPausedAtSequence());
      requests.add(new Sample(Principal.OPERATOR, request.build()));
    }
    request.getAdvanceClockBuilder().setReportedTimeMs(timeMs);
    for (int index = 0; index < Quorums.QUORUM; index++) {
      requests.add(new Sample(Principal.ofReplica(group, index), request.build()));
    }
    request.getAcknowledgeBuilder().setSequence(receipt.getSequence()).setEpoch(receipt.getEpoch());
    for (ConsumerPosition position : engine.listConsumerPositions()) {
      requests.add(new Sample(Principal.ofConsumer(position.getConsumer()), request.build()));
    }
    if (engine.isDecisionMigrationDue()) {
      request.setMigrateDecisions(MigrateDecisionsRequest.getDefaultInstance());
      requests.add(new Sample(peer, request.build()));
    }
    for (int participant : engine.listAwaitedWatermarks()) {
      requests.add(new Sample(peer, foreign.createWatermarkReport(participant, timeMs / 1000)));
    }
    for (StateMachine.Reservation reservation : engine.listReservations(timeMs, 0, 16)) {
      ParsedAttempt attempt = reservation.attempt();
      if (attempt.homeGroup() != group && random.nextInt(3) == 0) {
        Request commit = commitsByAttemptId.get(attempt.id());
        requests.add(new Sample(peer, commit == null ? foreign.createRelease(attempt) : commit));
      }
    }
  }

  private void executeBlock(BlockInput template, List<Sample> requests) {
    engines.restartAtRandom();
    List<ParsedBatch> batches = new ArrayList<>();
    List<byte[]> parts = new ArrayList<>();
    for (Sample sample : requests) {
      ParsedBatch batch = validateRequest(sample);
      if (batch != null && engines.canExecute(batch) && addParts(batch, parts)) {
        batches.add(batch);
      }
    }
    long sequence = engines.getEngine().getLastReceipt().getSequence() + 1;
    BlockResults results =
        engines.executeBlock(
            new BlockInput(
                sequence,
                epoch,
                timeMs,
                template.blockHash(),
                batches,
                parts,
                sequence == template.sequence() ? template.config() : null,
                template.rules(),
                template.restartEpoch()));
    samples.addResults(results);
    for (int index = 0; index < batches.size(); index++) {
      observeResult(batches.get(index), results.getResults(index));
    }
  }

  private void observeResult(ParsedBatch batch, ByteString result) {
    ParsedBatch.ParsedRequest parsed = batch.requests().getFirst();
    Result.KindCase kind = StreamBlock.getKind(result);
    if (kind == Result.KindCase.REFUSED) {
      return;
    }
    countEvent.accept("accepted." + RequestSamples.describeKind(parsed.request()));
    ParsedAttempt attempt = parsed.attempt();
    if (attempt != null) {
      samples.addBatch(batch);
    }
    if (attempt != null
        && kind == Result.KindCase.VOTE
        && knownDecisions.add(attempt.attempt().getDecision())
        && !attempt.isParallel()) {
      Vote vote = StreamBlock.parseResult(result).getVote();
      if (vote.getCandidatesCount() > 0
          && vote.getCandidates(0).getStatus() == CandidateStatus.RESERVED) {
        commitsByAttemptId.put(attempt.id(), foreign.createCommit(attempt, vote));
      }
    }
  }

  /** Returns null if a follower would refuse a block with the request. */
  private @Nullable ParsedBatch validateRequest(Sample sample) {
    RequestBatch body =
        RequestBatch.newBuilder()
            .setSender(sample.sender().encode())
            .setGroup(group)
            .addRequests(sample.request())
            .build();
    try {
      ParsedBatch batch =
          ParsedBatch.parseBatch(
              config, group, SignedBatch.newBuilder().setBody(body.toByteString()).build());
      batch.checkRequestKinds(group);
      if (sample.request().hasCertifiedResults()) {
        verifier.verifyProof(sample.request().getCertifiedResults().getProof());
      }
      return batch;
    } catch (IllegalArgumentException | RefusalException | InvalidCertificateException _) {
      return null;
    }
  }

  /** Returns false, and adds nothing, if a part that the batch needs is unknown. */
  private boolean addParts(ParsedBatch batch, List<byte[]> parts) {
    RequiredParts required = batch.listRequiredParts(epoch);
    List<ByteString> digests =
        IntStream.range(0, required.getCount()).mapToObj(required::getDigest).toList();
    boolean isComplete = samples.partsByDigest.keySet().containsAll(digests);
    if (isComplete) {
      digests.forEach(digest -> parts.add(samples.partsByDigest.get(digest)));
    }
    return isComplete;
  }
}
