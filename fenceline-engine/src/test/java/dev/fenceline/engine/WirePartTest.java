package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.postLine;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.internal.query.Reversal;
import dev.fenceline.client.stream.AppliedCursor;
import dev.fenceline.engine.TestGroup.Reply;
import dev.fenceline.engine.WirePart.Operand;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.HistoryRecord;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.ResourceAnswer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Passes each accepted part through every later path. {@link TestGroup} adds the restarts: its
 * second replica is rebuilt from the rows that a snapshot would hold.
 */
class WirePartTest {
  private static final String ZONE = "T01/z0";
  private static final String ACCOUNT = ZONE + "/account";
  private static final int SEED_COUNT = 40;
  private static final int PARTS_PER_SEED = 10;

  private TestCluster cluster = new TestCluster();

  @ParameterizedTest
  @CsvSource({"40, 1000", "129, 0", "256, 200"})
  void readsAndImportsLinePairsOfVersion2(int pairCount, int memoLength) {
    cluster.getGroup(0).rules = RulesVersion.V2;
    cluster.commitEffects(postLine(ZONE + "/other", 1));
    byte[] part = createLinePairs(pairCount, memoLength);
    assertThat(commitPart(cluster.createDecision(), part, List.of()).getOutcome().getKind())
        .isEqualTo(OutcomeKind.COMMITTED);
    readOrderedRecord(ACCOUNT);

    cluster.getGroup(0).rules = RulesVersion.CURRENT;
    checkReads(cluster.getGroup(0).appliedResults.getLast());
    checkImport(0, List.of(ACCOUNT));
  }

  @Test
  void keepsTheCertifiedBytesOfAnOrderedReadUnderVersion2() {
    cluster.getGroup(0).rules = RulesVersion.V2;
    byte[] part = createLinePairs(129, 0);
    commitPart(cluster.createDecision(), part, List.of());

    assertThat(readOrderedRecord(ACCOUNT).getEffects().toByteArray())
        .isEqualTo(PartCodec.encodePart(PartCodec.decodePart(part)));
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "40, 1000", "129, 0", "256, 200"})
  void compensatesLinePairsOfVersion2(int pairCount, int memoLength) {
    cluster.getGroup(0).rules = RulesVersion.V2;
    commitPart(cluster.createDecision(), createLinePairs(pairCount, memoLength), List.of());

    cluster.getGroup(0).rules = RulesVersion.CURRENT;
    checkCompensation(cluster.getGroup(0).appliedResults.getLast());
  }

  @Test
  void refusesALinePairOutsideACompensation() {
    Reply reply = commitPart(cluster.createDecision(), createLinePairs(1, 0), List.of());

    assertThat(reply.getReleaseReason()).isEqualTo(ReleaseReason.INVALID_ATTEMPT);
    assertThat(Reason.fromRelease(reply.result().getVerdict().getRelease()).formatText())
        .contains("line pair");
  }

  @ParameterizedTest
  @EnumSource(names = {"V2", "V3"})
  void handlesEveryAcceptedPartOnEveryLaterPath(RulesVersion rules) {
    int acceptedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      cluster = new TestCluster(Map.of(), seed);
      acceptedCount += checkGeneratedParts(new SplittableRandom(seed), rules);
    }
    assertThat(acceptedCount).isGreaterThan(SEED_COUNT * PARTS_PER_SEED / 4);
  }

  /** The parts share their resources, so they also become claims and queued commits. */
  @Test
  void settlesAndImportsGeneratedPartsThatContend() {
    long backlogCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      cluster = new TestCluster(Map.of(), seed);
      SplittableRandom random = new SplittableRandom(seed);
      TestGroup participant = cluster.getGroup(1);
      participant.executeBlock(List.of());
      List<Reply> verdicts = new ArrayList<>();
      for (int index = 0; index < PARTS_PER_SEED; index++) {
        byte[] part = WirePart.generatePart(random, "T01/z1", "shared-");
        Attempt.Builder builder =
            cluster.createAttempt(cluster.createDecision(), List.of()).toBuilder();
        builder.addCandidatesBuilder().addParts(cluster.registerPart(1, part));
        Attempt attempt = builder.build();
        verdicts.add(cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt)));
        if (random.nextBoolean()) {
          cluster.finalizeVerdict(1, verdicts.removeLast());
        }
        cluster.timeMs += random.nextInt(1_000);
      }
      backlogCount += participant.store.countRows(KeySpace.BACKLOG_COMMIT);
      verdicts.forEach(verdict -> cluster.finalizeVerdict(1, verdict));
      while (participant.engine.isBacklogDue()) {
        participant.executeBlock(List.of());
      }
      for (HistoryRecord record :
          participant.readHistory("T01/z1/shared-0", 1, 99).getRecordsList()) {
        assertThat(PartCodec.decodePart(record.getEffects().toByteArray())).isNotEmpty();
      }
      checkImport(1, List.of("T01/z1/shared-0", "T01/z1/shared-1"));
    }
    assertThat(backlogCount).isPositive();
  }

  /** Returns the number of accepted parts. */
  private int checkGeneratedParts(SplittableRandom random, RulesVersion rules) {
    TestGroup group = cluster.getGroup(0);
    group.rules = rules;
    cluster.commitEffects(postLine(ACCOUNT, 1));
    for (int index = 0; index < PARTS_PER_SEED; index++) {
      byte[] part = WirePart.generatePart(random, ZONE, "r" + index + "-");
      DecisionKey decision = cluster.createDecision();
      if (random.nextInt(4) == 0) {
        cluster.commitAttempt(
            cluster.createAttempt(decision, List.of(List.of(postLine(ACCOUNT, 1)))));
        decision = decision.toBuilder().setIsCompensation(true).build();
      }
      commitPart(decision, part, List.of());
    }
    group.rules = RulesVersion.CURRENT;
    List<String> resources = new ArrayList<>();
    int acceptedCount = 0;
    for (Applied applied : List.copyOf(group.appliedResults)) {
      List<Effect> effects = PartCodec.decodePart(applied.getPart().toByteArray());
      if (effects.getFirst().resource().equals(ACCOUNT)) {
        continue;
      }
      acceptedCount++;
      effects.forEach(effect -> resources.add(effect.resource()));
      checkReads(applied);
      if (!applied.getDecision().getIsCompensation()) {
        checkCompensation(applied);
      }
    }
    checkImport(0, resources.stream().distinct().toList());
    return acceptedCount;
  }

  /** Requires that {@code applied} is the first commit on its resources. */
  private void checkReads(Applied applied) {
    TestGroup group = cluster.getGroup(0);
    List<Effect> effects = PartCodec.decodePart(applied.getPart().toByteArray());
    List<Effect> writes =
        effects.stream().filter(effect -> !(effect instanceof Effect.ExpectVersion)).toList();
    assertThat(AppliedCursor.decodeBranch(applied).effects())
        .extracting(delivered -> delivered.effect())
        .isEqualTo(writes);
    assertThat(
            group
                .readAnswer(Query.newBuilder().setAppliedEffects(applied.getDecision()))
                .getAppliedEffects()
                .getAppliedList())
        .containsExactly(applied);
    Map<String, List<Effect>> effectsByResource =
        effects.stream()
            .collect(
                Collectors.groupingBy(Effect::resource, LinkedHashMap::new, Collectors.toList()));
    for (String resource : writes.stream().map(Effect::resource).distinct().limit(3).toList()) {
      HistoryRecord record = group.readHistory(resource, 1, 1).getRecords(0);
      assertThat(PartCodec.decodePart(record.getEffects().toByteArray()))
          .isEqualTo(effectsByResource.get(resource));
      assertThat(readOrderedRecord(resource)).isEqualTo(record);
    }
  }

  private void checkCompensation(Applied applied) {
    Reversal reversal = Reversal.createReversal(0, applied);
    if (reversal.listEffects().isEmpty()) {
      return;
    }
    Reply reply =
        commitPart(
            applied.getDecision().toBuilder().setIsCompensation(true).build(),
            PartCodec.encodePart(reversal.listEffects()),
            reversal.listLeaseOrigins());
    assertThat(reply.getOutcome().getKind()).isEqualTo(OutcomeKind.COMMITTED);
    for (Effect effect : reversal.listEffects()) {
      ResourceAnswer answer = cluster.getGroup(0).readResource(effect.resource());
      assertThat(answer.getBalance()).isZero();
      assertThat(answer.getLeasesList()).isEmpty();
    }
  }

  private void checkImport(int group, List<String> resources) {
    List<ResourceAnswer> expected =
        resources.stream().map(cluster.getGroup(group)::readResource).toList();
    TestRestore restore = new TestRestore(cluster, group, 1);
    restore.importEverything();
    assertThat(resources.stream().map(restore.group::readResource).toList()).isEqualTo(expected);
  }

  private HistoryRecord readOrderedRecord(String resource) {
    Request.Builder read = Request.newBuilder();
    read.getReadBuilder()
        .getQueryBuilder()
        .getHistoryBuilder()
        .setResource(resource)
        .setFromVersion(1)
        .setLimit(1);
    return cluster
        .getGroup(0)
        .submitRequest(Principal.OPERATOR, read.build())
        .result()
        .getRead()
        .getAnswer()
        .getHistory()
        .getRecords(0);
  }

  private Reply commitPart(DecisionKey decision, byte[] part, List<Long> leaseOrigins) {
    Attempt.Builder attempt = cluster.createAttempt(decision, List.of()).toBuilder();
    attempt.addCandidatesBuilder().addParts(cluster.registerPart(0, part));
    attempt.getFencesBuilder(0).addAllLeaseOrigins(leaseOrigins);
    return cluster.commitAttempt(attempt.build());
  }

  private static byte[] createLinePairs(int pairCount, int memoLength) {
    WirePart part = new WirePart();
    int zoneOffset = part.addString(ZONE);
    int memoOffset = part.addString("m".repeat(memoLength));
    for (int index = 0; index < pairCount; index++) {
      part.addRecord(
          WirePart.LINE_PAIR, zoneOffset, "account", memoOffset, new Operand(5, 1), Operand.ABSENT);
    }
    return part.toByteArray();
  }
}
