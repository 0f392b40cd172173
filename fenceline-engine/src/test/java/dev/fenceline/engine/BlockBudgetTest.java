package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.acquireLease;
import static dev.fenceline.engine.TestCluster.createCommit;
import static dev.fenceline.engine.TestCluster.createFinalize;
import static dev.fenceline.engine.TestCluster.createReserve;
import static dev.fenceline.engine.TestCluster.postLine;
import static dev.fenceline.engine.TestCluster.releaseLease;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.TestGroup.Reply;
import dev.fenceline.engine.access.BlockBudget;
import dev.fenceline.engine.admission.Claims;
import dev.fenceline.engine.resource.Quotas;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.state.ExpiringRecords;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Legal workloads at the limits. The second replica of each group shows that they are
 * deterministic.
 */
class BlockBudgetTest {
  private static final String ACCOUNT = "T02/z1/account";
  private static final int EFFECT_COUNT = Limits.MAX_EFFECTS_PER_BRANCH;

  private final TestCluster cluster =
      new TestCluster(Map.of(Setting.RESERVATION_QUOTA_BYTES, (long) Quotas.TOTAL_BYTES), 1);
  private final TestGroup group = cluster.getGroup(1);
  private int resourceCount;

  @Test
  void releasesASendersExcessForARetryAndStillServesOthers() {
    List<Attempt> remaining =
        Stream.generate(() -> createLocalAttempt(0, createNewResources())).limit(150).toList();
    int commitCost = EFFECT_COUNT * (BlockBudget.EFFECT_COST + Resource.BASE_BYTES);
    int commitsPerBlock = Math.ceilDiv(BlockBudget.LIMIT / 2, commitCost);
    while (!remaining.isEmpty()) {
      List<Reply> replies =
          group.executeBlock(
              List.of(
                  createCommits(remaining),
                  createCommits(List.of(createLocalAttempt(1, createNewResources())))));
      int committedCount = Math.min(commitsPerBlock, remaining.size());
      assertThat(replies.subList(0, committedCount)).allMatch(BlockBudgetTest::isCommitted);
      assertThat(replies.subList(committedCount, remaining.size()))
          .allMatch(reply -> reply.getReleaseReason() == ReleaseReason.QUOTA_EXCEEDED);
      assertThat(isCommitted(replies.getLast())).isTrue();
      remaining = remaining.stream().skip(committedCount).map(cluster::createRetry).toList();
    }
  }

  @ParameterizedTest
  @CsvSource({"V4, 39", "V5, 13"})
  void chargesForThePagesOfRejectedBookingsWhetherOrNotTheyAreCached(
      RulesVersion rules, int expectedCount) {
    group.rules = rules;
    List<Effect> leases =
        IntStream.range(0, EFFECT_COUNT)
            .mapToObj(index -> acquireLease(ACCOUNT, index, index + 1))
            .toList();
    assertThat(isCommitted(cluster.commitAttempt(createLocalAttempt(0, leases)))).isTrue();

    List<Reply> replies =
        group.executeBlock(
            List.of(
                createCommits(
                    Stream.generate(() -> createLocalAttempt(0, leases)).limit(60).toList())));

    assertThat(replies)
        .filteredOn(reply -> reply.getReleaseReason() != ReleaseReason.QUOTA_EXCEEDED)
        .hasSize(expectedCount);
  }

  @Test
  void appliesNoBudgetToABlockOfTheFirstRules() {
    group.rules = RulesVersion.V1;
    List<Attempt> attempts =
        Stream.generate(() -> createLocalAttempt(0, createNewResources())).limit(80).toList();
    assertThat(group.executeBlock(List.of(createCommits(attempts))))
        .allMatch(BlockBudgetTest::isCommitted);
  }

  @Test
  void boundsWhatQueuesBehindAReservationAndNeverRefusesItsSettlement() {
    Attempt reserved = cluster.createAttempt(postLine(ACCOUNT, 1));
    cluster.reserveAttempt(1, reserved);
    List<Effect> pairs = new ArrayList<>();
    while (pairs.size() < EFFECT_COUNT) {
      Collections.addAll(pairs, acquireLease(ACCOUNT, 0, Long.MAX_VALUE), releaseLease(ACCOUNT, 0));
    }
    long queuedCount = 0;
    for (int coordinator : new int[] {0, 0, 1, 1}) {
      List<Attempt> attempts =
          Stream.generate(() -> createLocalAttempt(coordinator, pairs)).limit(200).toList();
      queuedCount +=
          group.executeBlock(List.of(createCommits(attempts))).stream()
              .filter(BlockBudgetTest::isCommitted)
              .count();
    }

    assertThat(queuedCount * EFFECT_COUNT * Quotas.LIMIT_BYTES_PER_EFFECT)
        .isEqualTo(Quotas.TOTAL_BYTES);
    List<List<Effect>> branches =
        Stream.generate(this::createNewResources).limit(Limits.MAX_BRANCHES).toList();
    Attempt largest =
        cluster
            .createAttempt(cluster.createDecision().toBuilder().setHome("T02/z0").build(), branches)
            .toBuilder()
            .setCoordinator(2)
            .build();
    assertThat(cluster.reserveAttempt(1, largest).listStatuses())
        .containsOnly(CandidateStatus.RESERVED);

    Request finalize = createFinalize(cluster.resolveAttempt(Principal.ofCoordinator(0), reserved));
    List<Attempt> flood =
        Stream.generate(() -> createLocalAttempt(0, createNewResources())).limit(70).toList();
    List<Reply> replies =
        group.executeBlock(
            List.of(createCommits(flood), group.createBatch(Principal.ofCoordinator(0), finalize)));
    assertThat(replies.get(flood.size() - 1).getReleaseReason())
        .isEqualTo(ReleaseReason.QUOTA_EXCEEDED);
    assertThat(replies.getLast().result().hasAcknowledged()).isTrue();
    assertThat(group.readResource(ACCOUNT).getVersion()).isEqualTo(queuedCount);
  }

  @Test
  void leavesRoomForCommitsWhenReservationsFillTheQuota() {
    List<Effect> credits = Collections.nCopies(EFFECT_COUNT, postLine(ACCOUNT, 1));
    Reply vote;
    do {
      Request[] reserves =
          Stream.generate(
                  () ->
                      createReserve(
                          cluster.createAttempt(cluster.createDecision(), List.of(credits)), null))
              .limit(50)
              .toArray(Request[]::new);
      vote =
          group
              .executeBlock(List.of(group.createBatch(Principal.ofCoordinator(0), reserves)))
              .getLast();
    } while (!vote.getVote().hasDeclined());
    assertThat(group.engine.getQuotaUse()).isBetween(0.9, 1.0);
    assertThat(isCommitted(cluster.commitAttempt(createLocalAttempt(0, credits)))).isTrue();
  }

  @Test
  void sharesTheAnswerBytesOfOrderedReadsAmongSenders() {
    String holder = "h".repeat(Limits.MAX_NAME_BYTES);
    List<Effect> leases =
        IntStream.range(0, EFFECT_COUNT)
            .<Effect>mapToObj(start -> new Effect.AcquireLease(ACCOUNT, start, start + 1, holder))
            .toList();
    cluster.commitAttempt(createLocalAttempt(0, leases));
    Request.Builder read = Request.newBuilder();
    read.getReadBuilder()
        .getQueryBuilder()
        .getResourceBuilder()
        .setResource(ACCOUNT)
        .setTo(EFFECT_COUNT)
        .setLeaseLimit(EFFECT_COUNT);
    List<Reply> replies =
        group.executeBlock(
            List.of(
                group.createBatch(
                    Principal.ofCoordinator(0),
                    Collections.nCopies(100, read.build()).toArray(Request[]::new)),
                group.createBatch(Principal.ofCoordinator(1), read.build())));
    assertThat(replies.stream().mapToInt(reply -> reply.result().getSerializedSize()).sum())
        .isBetween(1 << 20, 5 << 18);
    assertThat(replies.get(99).getErrorCode()).isEqualTo(ErrorCode.RESOURCE_EXHAUSTED);
    assertThat(replies.getLast().result().hasRead()).isTrue();
  }

  @Test
  void reservesALargeDecisionAgainOnlyAfterItsEarlierAttemptEnds() {
    List<List<Effect>> branches = Stream.generate(this::createNewResources).limit(3).toList();
    Attempt first = cluster.createAttempt(cluster.createDecision(), branches);
    cluster.reserveAttempt(1, first);
    assertThat(cluster.reserveAttempt(1, cluster.createRetry(first)).getReleaseReason())
        .isEqualTo(ReleaseReason.QUOTA_EXCEEDED);
    cluster.cancelAttempt(first);
    assertThat(cluster.reserveAttempt(1, cluster.createRetry(first)).listStatuses())
        .containsOnly(CandidateStatus.RESERVED);
  }

  @Test
  void keepsOnlyTheOldestClaimsOfAResource() {
    cluster.reserveAttempt(1, cluster.createAttempt(acquireLease(ACCOUNT, 0, 10)));
    cluster.reserveAttempt(2, cluster.createAttempt(acquireLease("T02/z2/berth", 0, 10)));
    Attempt old =
        cluster.createAttempt(acquireLease("T02/z2/berth", 0, 10), acquireLease(ACCOUNT, -5, 10));
    Reply ageProof = cluster.reserveAttempt(2, old);
    for (int count = 0;
        count < Claims.MAX_CLAIMS_PER_RESOURCE;
        count += Limits.MAX_REQUESTS_PER_BATCH) {
      List<Effect> blocked = List.of(acquireLease(ACCOUNT, 0, 10));
      group.executeBlock(
          List.of(
              createCommits(
                  Stream.generate(() -> createLocalAttempt(0, blocked))
                      .limit(Limits.MAX_REQUESTS_PER_BATCH)
                      .toList())));
    }
    cluster.commitAttempt(createLocalAttempt(1, List.of(acquireLease(ACCOUNT, 0, 15))));
    group.submitRequest(
        Principal.ofCoordinator(0), createReserve(cluster.createRetry(old), ageProof));

    assertThat(
            isCommitted(
                cluster.commitAttempt(
                    createLocalAttempt(1, List.of(acquireLease(ACCOUNT, 10, 15))))))
        .isTrue();
    assertThat(
            cluster
                .commitAttempt(createLocalAttempt(1, List.of(acquireLease(ACCOUNT, -5, 0))))
                .getReleaseReason())
        .isEqualTo(ReleaseReason.CONTENDED);
  }

  /** An invalid proof is not cached, so each repetition is verified again. */
  @ParameterizedTest
  @EnumSource(names = {"FINALIZE", "COMMIT"})
  void limitsTheProofsThatOneSenderHasVerifiedInABlock(Request.KindCase kind) {
    Certificate.Builder forged =
        cluster.abortDecision(cluster.createDecision()).certificate().toBuilder();
    forged.getProofBuilder().getSignaturesBuilder(4).setSignature(ByteString.EMPTY);
    Request[] requests = new Request[Limits.MAX_REQUESTS_PER_BATCH];
    for (int index = 0; index < requests.length; index++) {
      Request.Builder request =
          createCommit(createLocalAttempt(0, List.of(postLine(ACCOUNT, 1))), null, List.of())
              .toBuilder();
      if (kind == Request.KindCase.FINALIZE) {
        request.getFinalizeBuilder().setVerdict(forged);
      } else {
        request.getCommitBuilder().setAgeProof(forged);
      }
      requests[index] = request.build();
    }

    List<Reply> replies =
        group.executeBlock(
            List.of(
                group.createBatch(Principal.ofCoordinator(0), requests),
                createCommits(List.of(createLocalAttempt(1, createNewResources())))));

    assertThat(replies)
        .filteredOn(reply -> reply.result().toString().contains("SIGNATURE_INVALID"))
        .hasSize(BlockBudget.LIMIT / 2 / BlockBudget.PROOF_COST);
    assertThat(isCommitted(replies.getLast())).isTrue();
  }

  /** Each vote is from another block, so it has its own proof, as the votes of 250 groups do. */
  @Test
  void commitsTheAttemptsPastASendersProofLimitInTheNextBlock() {
    List<Attempt> attempts = Stream.generate(this::createCrossGroupAttempt).limit(250).toList();
    int proofLimit = BlockBudget.LIMIT / 2 / BlockBudget.PROOF_COST;

    List<Reply> verdicts = commitWithSeparateVotes(attempts);

    assertThat(verdicts.subList(0, proofLimit)).allMatch(BlockBudgetTest::isCommitted);
    assertThat(verdicts.subList(proofLimit, attempts.size()))
        .allMatch(reply -> reply.getReleaseReason() == ReleaseReason.QUOTA_EXCEEDED);
    List<Attempt> retries = attempts.stream().skip(proofLimit).map(cluster::createRetry).toList();
    assertThat(commitWithSeparateVotes(retries)).allMatch(BlockBudgetTest::isCommitted);
  }

  @Test
  void settlesEveryVerdictThatAReplicaOrdersPastTheProofLimit() {
    Request[] requests = new Request[Limits.MAX_REQUESTS_PER_BATCH];
    for (int index = 0; index < requests.length; index++) {
      Attempt attempt = createCrossGroupAttempt();
      requests[index] =
          createFinalize(cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt)));
    }

    group.executeBlock(List.of(group.createBatch(Principal.ofReplica(1, 0), requests)));

    assertThat(group.readResource(ACCOUNT).getBalance()).isEqualTo(requests.length);
  }

  @Test
  void sharesTheMemoryOfVotesAmongCoordinators() {
    ExpiringRecords records = new ExpiringRecords(new MemoryStateReader(), 0);
    ByteString vote = ByteString.copyFrom(new byte[500]);
    int voteCount = 0;
    for (int coordinator = 0; coordinator < 40; coordinator++) {
      assertThat(records.hasRoom(coordinator)).isTrue();
      while (records.hasRoom(coordinator)) {
        records.addRecord(
            new RowKey(KeySpace.RELEASE.createKey(voteCount++)), vote, 1, coordinator);
      }
    }
    assertThat(voteCount * vote.size()).isLessThan(ExpiringRecords.LIMIT_BYTES);
    records.removeExpired(1);
    assertThat(records.hasRoom(0)).isTrue();
  }

  private Attempt createCrossGroupAttempt() {
    return cluster.createAttempt(postLine(ACCOUNT, 1));
  }

  private List<Reply> commitWithSeparateVotes(List<Attempt> attempts) {
    Request[] commits =
        attempts.stream()
            .map(
                attempt -> createCommit(attempt, null, List.of(cluster.reserveAttempt(1, attempt))))
            .toArray(Request[]::new);
    TestGroup home = cluster.getGroup(0);
    return home.executeBlock(List.of(home.createBatch(Principal.ofCoordinator(0), commits)));
  }

  private List<Effect> createNewResources() {
    return Stream.generate(() -> postLine("T02/z1/" + resourceCount++, 1))
        .limit(EFFECT_COUNT)
        .toList();
  }

  private Attempt createLocalAttempt(int coordinator, List<Effect> effects) {
    return cluster
        .createAttempt(
            cluster.createDecision().toBuilder().setHome("T02/z1").build(), List.of(effects))
        .toBuilder()
        .setCoordinator(coordinator)
        .build();
  }

  private ParsedBatch createCommits(List<Attempt> attempts) {
    return group.createBatch(
        TestCluster.getSender(attempts.getFirst()),
        attempts.stream()
            .map(attempt -> createCommit(attempt, null, List.of()))
            .toArray(Request[]::new));
  }

  private static boolean isCommitted(Reply reply) {
    return reply.result().getVerdict().getOutcome().getKind() == OutcomeKind.COMMITTED;
  }
}
