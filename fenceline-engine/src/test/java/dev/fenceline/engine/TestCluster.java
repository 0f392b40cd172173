package dev.fenceline.engine;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.TestGroup.Reply;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.AbortRequest;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.CommitRequest;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.PartReference;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.ReserveRequest;
import dev.fenceline.protocol.wire.ResolveRequest;
import dev.fenceline.protocol.wire.WatermarkRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Three groups, and the steps of a coordinator. Zone {@code zN} of T01 and T02 is in group N, and
 * T03 is in group 0. Coordinators 0 and 1 may act on T01 and T02, coordinator 2 on T02 alone, and
 * coordinator 3 on T03 alone. Consumer 0 is the shard of groups 0 and 1, consumer 1 an application
 * of group 1, and group 2 has no consumer.
 */
final class TestCluster {
  static final long START_TIME_MS = 1_800_000_000_000L;

  final ClusterConfig config;
  final ClusterConfig uncachedConfig;
  final Map<ByteString, byte[]> partsByDigest = new HashMap<>();
  final List<TestGroup> groups = new ArrayList<>();
  long timeMs = START_TIME_MS;

  private long nonce;

  TestCluster() {
    this(Map.of(), 1);
  }

  TestCluster(Map<Setting, Long> overrides, long seed) {
    this(overrides, seed, ProtocolVersion.LATEST);
  }

  TestCluster(Map<Setting, Long> overrides, long seed, ProtocolVersion version) {
    Map<Setting, Long> settings = new EnumMap<>(Setting.class);
    settings.put(Setting.CHECKPOINT_INTERVAL_MS, 1L);
    settings.put(Setting.DATE_GRANULARITY_SECONDS, 1L);
    settings.put(Setting.RESOURCE_FLUSH_INTERVAL_MS, 3L);
    settings.putAll(overrides);
    config = createConfig(settings).withInitialProtocolVersion(version);
    settings.put(Setting.ENGINE_CACHE_BYTES, 0L);
    uncachedConfig = createConfig(settings).withInitialProtocolVersion(version);
    SplittableRandom random = new SplittableRandom(seed);
    for (int group = 0; group < config.groupCount(); group++) {
      groups.add(new TestGroup(this, group, random.split()));
    }
  }

  TestGroup getGroup(int group) {
    return groups.get(group);
  }

  /** Returns a new decision with today's date and its home in group 0. */
  DecisionKey createDecision() {
    return DecisionKey.newBuilder()
        .setHome("T01/z0")
        .setDate(timeMs / 1000)
        .setName("decision-" + nonce++)
        .build();
  }

  /** Returns an attempt of a new decision with one candidate. */
  Attempt createAttempt(Effect... effects) {
    return createAttempt(createDecision(), List.of(List.of(effects)));
  }

  /** Returns coordinator 0's last attempt, with fences for all groups that expire in 2 s. */
  Attempt createAttempt(DecisionKey decision, List<List<Effect>> branches) {
    Attempt.Builder attempt =
        Attempt.newBuilder().setDecision(decision).setNonce(nonce++).setIsLast(true);
    for (List<Effect> branch : branches) {
      Candidate.Builder candidate = attempt.addCandidatesBuilder();
      for (TestGroup group : groups) {
        List<Effect> effects = selectEffects(branch, group.group);
        if (!effects.isEmpty()) {
          candidate.addParts(registerPart(group.group, PartCodec.encodePart(effects)));
        }
      }
    }
    for (TestGroup group : groups) {
      attempt
          .addFencesBuilder()
          .setGroup(group.group)
          .setEpoch(group.epoch)
          .setExpiryMs(group.engine.getGroupClockMs(timeMs + group.clockSkewMs) + 2000);
    }
    return attempt.build();
  }

  Attempt createRetry(Attempt attempt) {
    return attempt.toBuilder().setNonce(nonce++).build();
  }

  List<Effect> selectEffects(List<Effect> branch, int group) {
    return branch.stream().filter(effect -> config.getGroup(effect.resource()) == group).toList();
  }

  PartReference registerPart(int group, byte[] part) {
    ByteString digest = Digests.computeDigest(Digests.Domain.PART, part);
    partsByDigest.put(digest, part);
    return PartReference.newBuilder().setGroup(group).setDigest(digest).build();
  }

  Reply reserveAttempt(int group, Attempt attempt) {
    return getGroup(group).submitRequest(getSender(attempt), createReserve(attempt, null));
  }

  Reply commitAttempt(Attempt attempt, Reply... votes) {
    return getHome(attempt)
        .submitRequest(getSender(attempt), createCommit(attempt, null, List.of(votes)));
  }

  /** Commits effects that are all in group 0. */
  DecisionOutcome commitEffects(Effect... effects) {
    return commitAttempt(createAttempt(effects)).getOutcome();
  }

  /** Reserves in group 1, commits and finalizes. */
  DecisionOutcome commitRemotely(Effect... effects) {
    Attempt attempt = createAttempt(effects);
    Reply verdict = commitAttempt(attempt, reserveAttempt(1, attempt));
    finalizeVerdict(1, verdict);
    return verdict.getOutcome();
  }

  Reply finalizeVerdict(int group, Reply verdict) {
    return getGroup(group).submitRequest(Principal.ofReplica(group, 3), createFinalize(verdict));
  }

  Reply resolveAttempt(Principal sender, Attempt attempt) {
    return getHome(attempt).submitRequest(sender, createResolve(attempt));
  }

  /** Cancels an attempt at its home and finalizes the release in group 1. */
  void cancelAttempt(Attempt attempt) {
    finalizeVerdict(1, resolveAttempt(getSender(attempt), attempt));
  }

  Reply abortDecision(DecisionKey decision) {
    return getGroup(config.getGroup(decision.getHome()))
        .submitRequest(Principal.ofCoordinator(1), createAbort(decision));
  }

  /** Returns the watermark of group 1 for group 0. */
  Reply requestWatermark() {
    return getGroup(1)
        .submitRequest(
            Principal.ofReplica(0, 0),
            Request.newBuilder().setGetWatermark(WatermarkRequest.getDefaultInstance()).build());
  }

  void reportWatermark() {
    Request.Builder request = Request.newBuilder();
    request.getReportWatermarkBuilder().setWatermark(requestWatermark().certificate());
    getGroup(0).submitRequest(Principal.ofReplica(0, 0), request.build());
  }

  TestGroup getHome(Attempt attempt) {
    return getGroup(config.getGroup(attempt.getDecision().getHome()));
  }

  static Principal getSender(Attempt attempt) {
    return Principal.ofCoordinator(attempt.getCoordinator());
  }

  static Request createReserve(Attempt attempt, @Nullable Reply ageProof) {
    ReserveRequest.Builder reserve = ReserveRequest.newBuilder().setAttempt(attempt.toByteString());
    if (ageProof != null) {
      reserve.setAgeProof(ageProof.certificate());
    }
    return Request.newBuilder().setReserve(reserve).build();
  }

  static Request createCommit(Attempt attempt, @Nullable Reply ageProof, Collection<Reply> votes) {
    CommitRequest.Builder commit = CommitRequest.newBuilder().setAttempt(attempt.toByteString());
    votes.forEach(vote -> commit.addVotes(vote.certificate()));
    if (ageProof != null) {
      commit.setAgeProof(ageProof.certificate());
    }
    return Request.newBuilder().setCommit(commit).build();
  }

  static Request createFinalize(Reply verdict) {
    return Request.newBuilder()
        .setCertifiedResults(
            CertifiedResults.newBuilder()
                .setProof(verdict.certificate().getProof())
                .addVerdicts(verdict.certificate().getIncluded()))
        .build();
  }

  static Request createResolve(Attempt attempt) {
    return Request.newBuilder()
        .setResolve(ResolveRequest.newBuilder().setAttempt(attempt.toByteString()))
        .build();
  }

  static Request createAbort(DecisionKey decision) {
    return Request.newBuilder().setAbort(AbortRequest.newBuilder().setDecision(decision)).build();
  }

  static Effect acquireLease(String resource, long start, long end) {
    return new Effect.AcquireLease(resource, start, end, "holder");
  }

  static Effect releaseLease(String resource, long start) {
    return new Effect.ReleaseLease(resource, start, "holder");
  }

  static Effect postLine(String resource, long amount) {
    return postLine(resource, amount, Effect.PostLedgerLine.NO_MINIMUM);
  }

  static Effect postLine(String resource, long amount, long minimumBalance) {
    return new Effect.PostLedgerLine(resource, amount, minimumBalance, "");
  }

  private static ClusterConfig createConfig(Map<Setting, Long> settings) {
    ClusterConfig.Terminal terminal =
        new ClusterConfig.Terminal(List.of(0, 1, 2), Map.of("z0", 0, "z1", 1, "z2", 2));
    return new ClusterConfig(
        ByteString.copyFromUtf8("0123456789abcdef"),
        "",
        3,
        Map.of(
            Principal.OPERATOR,
            createMember(Set.of(), List.of()),
            Principal.ofCoordinator(0),
            createMember(Set.of("T01", "T02"), List.of()),
            Principal.ofCoordinator(1),
            createMember(Set.of("T01", "T02"), List.of()),
            Principal.ofCoordinator(2),
            createMember(Set.of("T02"), List.of()),
            Principal.ofCoordinator(3),
            createMember(Set.of("T03"), List.of()),
            Principal.ofConsumer(0),
            createMember(Set.of(), List.of(0, 1)).withAddress("localhost", 1, 0),
            Principal.ofConsumer(1),
            createMember(Set.of(), List.of(1))),
        Map.of(
            "T01",
            terminal,
            "T02",
            terminal,
            "T03",
            new ClusterConfig.Terminal(List.of(0), Map.of())),
        Map.copyOf(settings));
  }

  private static ClusterConfig.Member createMember(Set<String> terminals, List<Integer> groups) {
    return new ClusterConfig.Member(ByteString.EMPTY, "localhost", 0, 0, terminals, groups);
  }
}
