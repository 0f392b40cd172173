package dev.fenceline.client.internal.decision;

import com.google.protobuf.ByteString;
import dev.fenceline.client.Branch;
import dev.fenceline.client.ClientEndpoint;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.DecisionId;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.doubles.ManualScheduler;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Network;
import dev.fenceline.protocol.wire.Acknowledged;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.CandidateVote;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.EffectFailure;
import dev.fenceline.protocol.wire.FailureReason;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.Vote;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/** Three groups whose every message a test writes. Zone {@code T01/gN} lives in group N. */
final class ScriptedCluster {
  static final DecisionId ID = new DecisionId("T01/g0", 0, "call-1");
  static final Principal COORDINATOR = Principal.ofCoordinator(0);
  static final ClusterConfig CONFIG = createConfig();

  final ManualScheduler scheduler = new ManualScheduler();
  final List<ScriptedGroup> groups;
  final Environment environment;
  final ClientEndpoint client;

  ScriptedCluster(ClientOptions options) {
    groups = IntStream.range(0, 3).mapToObj(group -> new ScriptedGroup(this, group)).toList();
    Network network = replica -> groups.get(replica.group()).connect(replica.index());
    environment =
        new Environment(CONFIG, new DigestKeyring(COORDINATOR), scheduler, network, new Random(1));
    client = ClientEndpoint.create(environment, options);
  }

  /** Returns a branch with one lease in each of {@code groups}, in that order. */
  static Branch createBranch(String name, int... groups) {
    return new Branch(
        Arrays.stream(groups)
            .<Effect>mapToObj(
                group -> new Effect.AcquireLease("T01/g" + group + "/" + name, 0, 10, "holder"))
            .toList());
  }

  static EffectFailure createFailure(int group, int effectIndex) {
    return EffectFailure.newBuilder()
        .setGroup(group)
        .setEffectIndex(effectIndex)
        .setReason(FailureReason.LEASE_OVERLAP)
        .build();
  }

  static Result createCommitted(ParsedAttempt attempt, int candidateIndex) {
    DecisionOutcome.Builder outcome =
        DecisionOutcome.newBuilder()
            .setKind(OutcomeKind.COMMITTED)
            .setCommitTimestamp(1)
            .setAttemptId(attempt.id())
            .setBranchId(attempt.branchIds().get(candidateIndex))
            .setBranch(attempt.attempt().getCandidates(candidateIndex));
    return Result.newBuilder().setVerdict(startVerdict(attempt).setOutcome(outcome)).build();
  }

  static Result createReleased(
      ParsedAttempt attempt, ReleaseReason reason, EffectFailure... failures) {
    Release.Builder release =
        Release.newBuilder().setReason(reason).addAllFailures(List.of(failures));
    return Result.newBuilder().setVerdict(startVerdict(attempt).setRelease(release)).build();
  }

  static Result createVote(ParsedAttempt attempt, CandidateStatus status) {
    return Result.newBuilder()
        .setVote(
            Vote.newBuilder()
                .setAttemptId(attempt.id())
                .addCandidates(CandidateVote.newBuilder().setStatus(status)))
        .build();
  }

  static Result createAcknowledged(ByteString batchDigest, int index) {
    return Result.newBuilder()
        .setAcknowledged(
            Acknowledged.newBuilder().setBatchDigest(batchDigest).setRequestIndex(index))
        .build();
  }

  static Verdict.Builder startVerdict(ParsedAttempt attempt) {
    return Verdict.newBuilder()
        .setDecision(attempt.attempt().getDecision())
        .setAttemptId(attempt.id());
  }

  private static ClusterConfig createConfig() {
    Map<Principal, ClusterConfig.Member> members = new HashMap<>();
    var member =
        new ClusterConfig.Member(ByteString.EMPTY, "", 0, 0, Set.of("T01", "T03"), List.of());
    members.put(COORDINATOR, member);
    IntStream.range(0, 21)
        .forEach(index -> members.put(Principal.ofReplica(index / 7, index % 7), member));
    var terminal = new ClusterConfig.Terminal(List.of(0, 1, 2), Map.of("g0", 0, "g1", 1, "g2", 2));
    return new ClusterConfig(
        ByteString.copyFromUtf8("scripted-cluster"),
        "",
        3,
        members,
        Map.of(
            "T01",
            terminal,
            "T02",
            terminal,
            "T03",
            new ClusterConfig.Terminal(List.of(0), Map.of())),
        Map.of(Setting.MAX_BLOCK_INTERVAL_US, 4_000L));
  }
}
