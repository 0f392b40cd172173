package dev.fenceline.engine;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.access.Authorizer;
import dev.fenceline.engine.access.BlockBudget;
import dev.fenceline.engine.attempt.ForeignResults;
import dev.fenceline.engine.attempt.HomeRequests;
import dev.fenceline.engine.attempt.ParallelAttempts;
import dev.fenceline.engine.attempt.ParticipantRequests;
import dev.fenceline.engine.attempt.Settlements;
import dev.fenceline.engine.block.BlockInput;
import dev.fenceline.engine.block.OutboundResult;
import dev.fenceline.engine.block.ResultList;
import dev.fenceline.engine.block.Results;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.query.Queries;
import dev.fenceline.engine.restore.PartRepairs;
import dev.fenceline.engine.restore.RestoreRequests;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.zone.ZoneMoveRequests;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.AdvanceClockRequest;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.ConsumerAcknowledgement;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.MemberChange;
import dev.fenceline.protocol.wire.OrderedRead;
import dev.fenceline.protocol.wire.ReadResult;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.RestoreAnswer;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.ResumePruningRequest;
import dev.fenceline.protocol.wire.Watermark;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Executes the requests of a block and lists its results. */
final class BlockExecutor {
  /**
   * The first rules refuse further ordered reads in a block. Later ones use {@link BlockBudget}.
   */
  private static final int MAX_READ_RESULT_BYTES = 1 << 20;

  /**
   * A replayed request costs no budget, so the parts that a block prepares have their own limit.
   */
  private static final int MAX_PREPARED_BYTES = 1 << 20;

  /** The requests whose parts are resolved together, so that their cache misses overlap. */
  private static final int PREPARED_REQUEST_COUNT = 12;

  /** A larger part overlaps its own misses, and is resolved only after a check of the budget. */
  private static final int MAX_PREPARED_PART_BYTES = 2 << 10;

  private static final int CACHE_LINE_BYTES = 64;
  private static final byte[][] NO_PARTS = {};

  /** A request, its index in its batch and in the block, and what was looked up for it. */
  private static final class PendingRequest {
    final ParsedBatch batch;
    final int requestIndex;
    final int resultIndex;
    final boolean isPremature;
    final ParsedBatch.ParsedRequest parsed;
    byte[][] parts = NO_PARTS;
    @Nullable RowKey decisionId;

    PendingRequest(ParsedBatch batch, int requestIndex, int resultIndex, boolean isPremature) {
      this.isPremature = isPremature;
      this.batch = batch;
      this.requestIndex = requestIndex;
      this.resultIndex = resultIndex;
      this.parsed = batch.requests().get(requestIndex);
    }

    int countPartBytes() {
      return Stream.of(parts).filter(Objects::nonNull).mapToInt(part -> part.length).sum();
    }

    void checkVersion() throws RefusalException {
      if (isPremature) {
        throw new RefusalException(ErrorCode.UPGRADE_PENDING, ReasonCode.VERSION_NOT_ORDERED);
      }
    }
  }

  private final GroupState state;
  private final Queries queries;
  private final HomeRequests home;
  private final ParticipantRequests participant;
  private final Settlements settlements;
  private final RestoreRequests restores;
  private final ForeignResults foreignResults;
  private final ZoneMoveRequests zoneMoves;

  private int preparedByteCount;

  /** Keeps the compiler from removing the prefetching reads. */
  @SuppressWarnings("unused")
  private long checksum;

  BlockExecutor(GroupState state, Queries queries) {
    this.state = state;
    this.queries = queries;
    this.settlements = new Settlements(state);
    ParallelAttempts parallelAttempts = new ParallelAttempts(state, settlements);
    this.home = new HomeRequests(state, parallelAttempts);
    this.participant = new ParticipantRequests(state, parallelAttempts);
    this.foreignResults = new ForeignResults(state, settlements, parallelAttempts);
    this.zoneMoves = new ZoneMoveRequests(state);
    this.restores =
        new RestoreRequests(
            state,
            queries,
            settlements,
            parallelAttempts,
            (sender, attempt) -> resolveAttempt(sender, attempt, List.of()));
  }

  ResultList executeRequests(BlockInput block) {
    List<PendingRequest> requests = new ArrayList<>();
    for (ParsedBatch batch : block.batches()) {
      boolean isPremature = state.rules.isPremature(batch);
      for (int index = 0; index < batch.requests().size(); index++) {
        requests.add(new PendingRequest(batch, index, requests.size(), isPremature));
      }
    }
    // Votes go first, so that the reservations which they end block no request of the block.
    List<ParallelAttempts.Settled> verdicts = foreignResults.applyVotes(block.batches());
    ResultList results = new ResultList(requests.size() + verdicts.size());
    int verdictIndex = requests.size();
    for (ParallelAttempts.Settled settled : verdicts) {
      results.setReply(verdictIndex, Results.encodeVerdict(settled.verdict().toBuilder()));
      results.outboundResults.add(
          new OutboundResult(
              verdictIndex++,
              settled.attempt(),
              /* isVote= */ false,
              settled.isContended(),
              settled.verdict().getOutcome().getBranch()));
    }
    preparedByteCount = 0;
    List<PendingRequest> reads = new ArrayList<>();
    RestoreAnswer.Builder declaration = RestoreAnswer.newBuilder();
    Iterator<byte[]> blockParts = block.parts().iterator();
    for (int index = 0; index < requests.size(); index += PREPARED_REQUEST_COUNT) {
      List<PendingRequest> prepared =
          requests.subList(index, Math.min(index + PREPARED_REQUEST_COUNT, requests.size()));
      long startLoadCount = state.cache.getPageLoadCount();
      prepareRequests(prepared, blockParts);
      for (PendingRequest request : prepared) {
        if (request.requestIndex == 0) {
          foreignResults.applyTimestampProof(
              request.batch.sender(), request.batch.timestampProof());
        }
        if (request.parsed.getKind() == Request.KindCase.READ) {
          reads.add(request);
        } else {
          ByteString reply = createReply(request);
          results.setReply(request.resultIndex, reply);
          addOutboundResult(request, reply, results);
          recordDiskUsage(request, reply);
          if (request.parsed.getKind() == Request.KindCase.COMMIT
              && Results.getKind(reply) == Result.KindCase.VOTE) {
            declaration.addVotedAttempts(Objects.requireNonNull(request.parsed.attempt()).bytes());
          }
          if (request.parsed.getKind() == Request.KindCase.RESTORE
              && state.restores.isSuspended()) {
            // Reinstated results keep their original order, and are never merged.
            appendApplied(results);
          }
        }
      }
      recordPageLoads(prepared, state.cache.getPageLoadCount() - startLoadCount, results);
      // Only a reservation lets a later commit of the block precede these. They are still cached.
      if (state.reservations.listAttempts().isEmpty()) {
        appendApplied(results);
      }
    }

    state.resources.prepareParts(List.of());
    appendApplied(results);
    if (state.export != null) {
      state.export.appendChanges(state.sequence);
    }
    if (!reads.isEmpty()) {
      answerReads(reads, results);
    }
    if (declaration.getVotedAttemptsCount() > 0 && state.rules.declaresVotedAttempts()) {
      results.appendResult(Result.newBuilder().setRestore(declaration).build().toByteArray());
    }
    if (state.rules.declaresRestoredReservations()) {
      state
          .restores
          .declareReservations(state.reservations)
          .ifPresent(result -> results.appendResult(result.toByteArray()));
      state.restores.declareAppliedReservations(results);
    }
    return results;
  }

  /**
   * A replica that sends Resolve orders the reply in its own group, so it is not forwarded. Neither
   * is the reply to another coordinator, since the grants of the attempt's own select the
   * recipients.
   */
  private void addOutboundResult(PendingRequest request, ByteString reply, ResultList results) {
    ParsedAttempt attempt = request.parsed.attempt();
    if (attempt == null
        || attempt.attempt().getFencesCount() == 1
        || request.batch.sender().role() != Principal.Role.COORDINATOR
        || request.batch.sender().index() != attempt.getCoordinator()) {
      return;
    }
    Result.KindCase kind = Results.getKind(reply);
    boolean isVote = kind == Result.KindCase.VOTE;
    if (isVote ? attempt.isParallel() : kind == Result.KindCase.VERDICT) {
      results.outboundResults.add(
          new OutboundResult(
              request.resultIndex,
              attempt,
              isVote,
              request.parsed.getAgeProof().hasProof(),
              Candidate.getDefaultInstance()));
    }
  }

  private void recordDiskUsage(PendingRequest request, ByteString reply) {
    Principal sender = request.batch.sender();
    if (sender.role() == Principal.Role.COORDINATOR && state.rules.recordsDiskUsage()) {
      state.diskUsage.recordRequest(sender.index(), reply.size(), request.parts);
    }
  }

  private void appendApplied(ResultList results) {
    if (state.rules.declaresRestoredReservations()) {
      state.restores.onCommitsApplied(state.commitOrder.getVisibleCommits());
    }
    if (state.export != null && state.rules.namesCommitsInZonePages()) {
      state.export.onCommitsApplied(state.commitOrder.getVisibleCommits(), state.decisions);
    }
    state.commitOrder.appendApplied(state.sequence, state.retention.getPrunedSequence(), results);
  }

  /**
   * The requests have read their pages together, so the one with the largest parts answers for all.
   */
  private static void recordPageLoads(
      List<PendingRequest> requests, long pageCount, ResultList results) {
    if (pageCount > 0) {
      PendingRequest largest =
          Collections.max(requests, Comparator.comparingInt(PendingRequest::countPartBytes));
      results.pageLoadCounts.merge(largest.batch.sender(), pageCount, Long::sum);
    }
  }

  /** Looks up what the requests will most likely need. Most commit their first candidate. */
  private void prepareRequests(List<PendingRequest> requests, Iterator<byte[]> blockParts) {
    List<byte[]> firstParts = new ArrayList<>(requests.size());
    List<ParsedAttempt> attempts = new ArrayList<>(requests.size());
    for (PendingRequest request : requests) {
      request.parts = takeParts(request.parsed, blockParts);
      if (request.parts.length > 0
          && request.parts[0] != null
          && request.parts[0].length <= MAX_PREPARED_PART_BYTES
          && preparedByteCount < MAX_PREPARED_BYTES
          && state.budget.hasRoom(request.batch.sender())) {
        preparedByteCount += request.parts[0].length;
        firstParts.add(request.parts[0]);
      }
      if (request.parsed.getKind() == Request.KindCase.COMMIT) {
        attempts.add(request.parsed.attempt());
      }
    }
    prefetchInputs(firstParts, attempts);
    List<RowKey> decisionIds = new ArrayList<>(attempts.size());
    for (PendingRequest request : requests) {
      if (request.parsed.getKind() == Request.KindCase.COMMIT) {
        request.decisionId =
            DecisionIds.createDecisionId(Objects.requireNonNull(request.parsed.attempt()));
        decisionIds.add(request.decisionId);
      }
    }
    state.decisions.datedRows.prefetchDecisions(decisionIds);
    state.resources.prepareParts(firstParts);
  }

  private void prefetchInputs(List<byte[]> parts, List<ParsedAttempt> attempts) {
    long sum = 0;
    for (int index = 0; index < parts.size(); index++) {
      sum += parts.get(index).length;
    }
    for (int index = 0; index < attempts.size(); index++) {
      sum += attempts.get(index).getDate() + attempts.get(index).getCandidateCount();
    }
    for (int index = 0; index < attempts.size(); index++) {
      sum += attempts.get(index).prefetchFields();
    }
    for (byte[] part : parts) {
      for (int offset = part.length - 1; offset >= 0; offset -= CACHE_LINE_BYTES) {
        sum += part[offset];
      }
    }
    checksum += sum;
  }

  /** Returns the request's part for each candidate; null where the block supplies none. */
  private byte[][] takeParts(ParsedBatch.ParsedRequest request, Iterator<byte[]> blockParts) {
    byte[][] parts = new byte[request.countSuppliedCandidates(state.epoch)][];
    for (int index = 0; index < parts.length; index++) {
      if (request.hasPart(index)) {
        parts[index] = blockParts.next();
      }
    }
    return parts;
  }

  private ByteString createReply(PendingRequest request) {
    state.budget.startRequest();
    try {
      request.checkVersion();
      return executeRequest(request);
    } catch (RefusalException exception) {
      return Results.encodeRefusal(
          request.batch.digest(),
          request.requestIndex,
          exception.toRefusal(state.rules.hasReasonCodes()));
    } finally {
      if (request.parsed.getKind() != Request.KindCase.FINALIZE
          && request.parsed.getKind() != Request.KindCase.CERTIFIED_RESULTS) {
        state.budget.finishRequest(request.batch.sender());
      }
    }
  }

  private ByteString executeRequest(PendingRequest pending) throws RefusalException {
    Principal sender = pending.batch.sender();
    ParsedBatch.ParsedRequest parsed = pending.parsed;
    byte[][] parts = pending.parts;
    Request request = parsed.request();
    ParsedAttempt attempt = parsed.attempt();
    state.restores.checkRequest(parsed.getKind());
    return switch (parsed.getKind()) {
      case COMMIT ->
          home.commitAttempt(sender, parsed, Objects.requireNonNull(pending.decisionId), parts);
      case RESERVE ->
          participant.reserveAttempt(
              sender, request.getReserve(), Objects.requireNonNull(attempt), parts);

      case RESOLVE ->
          resolveAttempt(
              sender, Objects.requireNonNull(attempt), request.getResolve().getVotesList());
      case ABORT ->
          request.getAbort().getAbortsRepair() && state.rules.followsRecoveryPlans()
              ? new PartRepairs(state).abortRepair(sender, request.getAbort())
              : home.abortDecision(sender, request.getAbort());

      case FAILOVER ->
          state.sharedConsumers.executeUpdate(
              sender, request.getFailover(), pending.batch.digest());
      case GET_WATERMARK ->
          participant.issueWatermark(sender, request.getGetWatermark().getHomeGroup());
      case ZONE_MOVE -> zoneMoves.executeStep(sender, request.getZoneMove());
      case RESTORE ->
          Objects.requireNonNullElseGet(
              restores.executeStep(sender, request.getRestore()),
              () -> Results.encodeAcknowledgement(pending.batch.digest(), pending.requestIndex));
      default -> {
        executeAcknowledgedRequest(sender, request);
        yield Results.encodeAcknowledgement(
            pending.batch.digest(), pending.requestIndex, getDeclaredGeneration(request));
      }
    };
  }

  /** Returns Acknowledged.membership_generation for {@code request}, which has been executed. */
  private int getDeclaredGeneration(Request request) {
    if (!request.hasMembershipChange() || state.groupConfig == null) {
      return 0;
    }
    MemberChange change = MembershipLog.parseChange(request.getMembershipChange()).getMember();
    return change.getHoldsUndeliveredBlocks() || change.getDiscardsUndeliveredBlocks()
        ? state.groupConfig.getGeneration()
        : 0;
  }

  private void executeAcknowledgedRequest(Principal sender, Request request)
      throws RefusalException {
    boolean isKnownKind =
        (!request.hasCertifiedResults() && !request.hasMembershipChange())
            || state.rules.acceptsCertifiedResultsAndChanges();
    switch (isKnownKind ? request.getKindCase() : Request.KindCase.KIND_NOT_SET) {
      case CERTIFIED_RESULTS -> foreignResults.applyVerdicts(sender, request.getCertifiedResults());
      case FINALIZE -> settlements.finalizeVerdict(sender, request.getFinalize().getVerdict());
      case ACKNOWLEDGE -> recordAcknowledgement(sender, request.getAcknowledge());
      case REPORT_WATERMARK -> recordWatermark(request.getReportWatermark().getWatermark());
      case ADVANCE_CLOCK -> recordTimeReport(sender, request.getAdvanceClock());
      case MEMBERSHIP_CHANGE -> state.applyMembershipChange(request.getMembershipChange());
      case MIGRATE_DECISIONS -> migrateDecisions(sender);
      case RESUME_PRUNING -> resumePruning(sender, request.getResumePruning());
      default ->
          throw new RefusalException(ErrorCode.INVALID_ARGUMENT, ReasonCode.UNKNOWN_REQUEST_KIND);
    }
  }

  /** Ordered reads see the state at the end of their block, when its history is indexed. */
  private void answerReads(List<PendingRequest> reads, ResultList results) {
    state.outbox.putBlock(
        state.sequence, BlockResults.newBuilder().addAllResults(results.getResults()).build());
    int resultBytes = 0;
    for (PendingRequest deferred : reads) {
      ParsedBatch batch = deferred.batch;
      ByteString result;
      state.budget.startRequest();
      try {
        deferred.checkVersion();
        state.budget.checkRoom(batch.sender());
        if (resultBytes >= MAX_READ_RESULT_BYTES && !state.rules.hasBlockBudget()) {
          throw new RefusalException(
              ErrorCode.RESOURCE_EXHAUSTED,
              ReasonCode.ORDERED_READS_TOO_LARGE,
              MAX_READ_RESULT_BYTES);
        }
        OrderedRead read = deferred.parsed.request().getRead();
        result = answerRead(batch.sender(), read);
      } catch (RefusalException exception) {
        result =
            Results.encodeRefusal(
                batch.digest(),
                deferred.requestIndex,
                exception.toRefusal(state.rules.hasReasonCodes()));
      }
      state.budget.addCost((long) result.size() * BlockBudget.ANSWER_BYTE_COST);
      state.budget.finishRequest(batch.sender());
      resultBytes += result.size();
      results.setReply(deferred.resultIndex, result);
    }
  }

  private ByteString resolveAttempt(
      Principal sender, ParsedAttempt attempt, List<Certificate> votes) throws RefusalException {
    return attempt.isParallel() && attempt.homeGroup() != state.group
        ? participant.resolveVote(sender, attempt)
        : home.resolveAttempt(sender, attempt, votes);
  }

  private ByteString answerRead(Principal reader, OrderedRead read) throws RefusalException {
    state.restores.checkRequest(Request.KindCase.READ);
    queries.createBarrier(reader, read.getQuery());
    return Result.newBuilder()
        .setRead(
            ReadResult.newBuilder()
                .setRequestDigest(
                    Digests.computeDigest(Digests.Domain.ORDERED_READ, read.toByteString()))
                .setAnswer(queries.answerOrderedQuery(reader, read.getQuery())))
        .build()
        .toByteString();
  }

  private void recordAcknowledgement(Principal sender, ConsumerAcknowledgement request)
      throws RefusalException {
    Authorizer.checkRole(
        state.authorizer.isConsumer(sender), sender, ReasonCode.ACTION_ACKNOWLEDGE);
    long sequence = request.getSequence();
    if (state.restores.isLost(request.getEpoch(), sequence)) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT, ReasonCode.SEQUENCE_DISCARDED, sequence);
    }
    if (Long.compareUnsigned(sequence, state.sequence) >= 0) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT, ReasonCode.SEQUENCE_TOO_HIGH, sequence, state.sequence);
    }
    state.retention.recordAcknowledgement(sender.index(), sequence);
  }

  private void recordTimeReport(Principal sender, AdvanceClockRequest request)
      throws RefusalException {
    Authorizer.checkRole(sender.isReplicaOf(state.group), sender, ReasonCode.ACTION_ADVANCE_CLOCK);
    if (state.rules.followsMeasuredTime()) {
      state.retention.recordTimeReport(
          sender.index(), request.getReportedTimeMs(), request.getUnmeasuredDurationMs());
    }
  }

  private void migrateDecisions(Principal sender) throws RefusalException {
    Authorizer.checkRole(
        sender.isReplicaOf(state.group), sender, ReasonCode.ACTION_MIGRATE_DECISIONS);
    state.budget.checkRoom(sender);
    if (state.rules.retainsCommitsByLeaseEnd()) {
      state.budget.addCost(
          state.decisions.migration.executeStep(state.commitOrder::mayHavePartlyAppliedCommit));
    }
  }

  private void recordWatermark(Certificate certificate) throws RefusalException {
    CertificateVerifier.CertifiedResult certified =
        state.authorizer.verifyCertificate(ReasonCode.FIELD_WATERMARK, certificate);
    Watermark watermark = certified.result().getWatermark();
    if (!certified.result().hasWatermark() || watermark.getHomeGroup() != state.group) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT, ReasonCode.CERTIFICATE_WITHOUT_WATERMARK, state.group);
    }
    state.retention.recordWatermark(
        certified.receipt().getGroup(), watermark.getSettledBeforeDate());
  }

  private void resumePruning(Principal sender, ResumePruningRequest request)
      throws RefusalException {
    Authorizer.checkRole(
        sender.equals(Principal.OPERATOR), sender, ReasonCode.ACTION_RESUME_PRUNING);
    state.retention.resumePruning(request.getPausedAtSequence(), state.rules);
  }
}
