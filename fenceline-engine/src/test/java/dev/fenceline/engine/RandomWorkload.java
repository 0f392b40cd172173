package dev.fenceline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.TestGroup.Reply;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.LeaseRecord;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Racing coordinators whose requests are delayed, reordered, replayed and lost. */
final class RandomWorkload {
  /** One attempt, and the replies to it so far. */
  record Run(
      Attempt attempt,
      List<List<Effect>> branches,
      boolean hasAgeProof,
      Map<Integer, Reply> votes) {}

  private record Message(int group, Principal sender, Request request, Run run) {}

  static final List<String> RESOURCES =
      List.of("T01/z0/a", "T01/z0/b", "T01/z1/a", "T01/z1/b", "T02/z1/c", "T01/z2/a", "T01/z2/b");

  final TestCluster cluster;
  final Map<DecisionKey, DecisionOutcome> outcomes = new HashMap<>();
  final Map<ByteString, Run> runsById = new HashMap<>();
  final List<Map.Entry<String, ResourceAnswer>> reads = new ArrayList<>();

  private final SplittableRandom random;
  private final boolean usesExtremeAmounts;
  private final List<Run> runs = new ArrayList<>();
  private final List<Message> pending = new ArrayList<>();
  private final List<Message> delivered = new ArrayList<>();
  private final Map<DecisionKey, Reply> ageProofs = new HashMap<>();
  private final Map<ByteString, Release> releases = new HashMap<>();
  private final Set<ByteString> releasedAttemptIds = new HashSet<>();
  private final List<AdmissionOracle> oracles = new ArrayList<>();

  RandomWorkload(long seed) {
    random = new SplittableRandom(seed);
    usesExtremeAmounts = random.nextInt(3) == 0;
    cluster =
        new TestCluster(
            Map.of(
                Setting.CHECKPOINT_INTERVAL_MS,
                random.nextLong(1, 60),
                Setting.RESOURCE_FLUSH_INTERVAL_MS,
                random.nextLong(200)),
            seed);
    cluster.groups.forEach(group -> oracles.add(new AdmissionOracle(cluster, group.group)));
  }

  void runStep() {
    int choice = random.nextInt(100);
    if (pending.size() < 8 || choice < 5) {
      startAttempt();
    } else if (choice < 12 && !delivered.isEmpty()) {
      pending.add(selectAny(delivered));
    } else if (choice < 15) {
      Run run = selectAny(runs);
      sendToHome(run, Principal.ofReplica(1, 0), TestCluster.createResolve(run.attempt()));
    } else if (choice < 17) {
      Run run = runs.getLast();
      sendToHome(
          run,
          Principal.ofCoordinator(1),
          random.nextBoolean()
              ? TestCluster.createAbort(run.attempt().getDecision())
              : TestCluster.createResolve(run.attempt()));
    } else if (choice < 18) {
      injectFault();
    } else if (choice < 30) {
      String resource = selectAny(RESOURCES);
      reads.add(Map.entry(resource, readResource(resource)));
    } else {
      deliverMessages(selectAny(pending).group());
    }
  }

  /** Settles every reservation without a coordinator, once all attempts have expired. */
  void resolveReservations() {
    pending.clear();
    cluster.timeMs += 60_000;
    for (TestGroup group : cluster.groups) {
      for (StateMachine.Reservation reservation :
          group.engine.listReservations(cluster.timeMs, 0, 1000)) {
        Run run = runsById.get(reservation.attempt().id());
        sendToHome(
            run, Principal.ofReplica(group.group, 0), TestCluster.createResolve(run.attempt()));
      }
    }
    while (!pending.isEmpty()) {
      deliverMessages(pending.getFirst().group());
    }
    for (TestGroup group : cluster.groups) {
      while (group.engine.isBacklogDue()) {
        group.executeBlock(List.of());
      }
    }
  }

  ResourceAnswer readResource(String resource) {
    return cluster.getGroup(cluster.config.getGroup(resource)).readResource(resource);
  }

  private void injectFault() {
    switch (random.nextInt(4)) {
      case 0 -> selectAny(cluster.groups).epoch++;
      case 1 -> selectAny(cluster.groups).clockSkewMs = random.nextLong(-20_000, 3_000);
      case 2 -> cluster.timeMs += 500;
      default -> pending.remove(random.nextInt(pending.size()));
    }
  }

  private void startAttempt() {
    DecisionKey decision =
        runs.isEmpty() || random.nextInt(3) > 0
            ? cluster.createDecision().toBuilder().setHome("T01/z" + random.nextInt(3)).build()
            : runs.get(Math.max(0, runs.size() - 1 - random.nextInt(4))).attempt().getDecision();
    List<List<Effect>> branches = new ArrayList<>();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      branches.add(random.ints(random.nextInt(1, 4)).mapToObj(_ -> createEffect()).toList());
    }
    Attempt attempt =
        cluster.createAttempt(decision, branches).toBuilder()
            .setCoordinator(random.nextInt(2))
            .setIsLast(random.nextBoolean())
            .build();
    Run run = new Run(attempt, branches, ageProofs.containsKey(decision), new TreeMap<>());
    runs.add(run);
    runsById.put(Digests.computeDigest(Digests.Domain.ATTEMPT, attempt.toByteString()), run);
    sendToParticipants(run, TestCluster.createReserve(attempt, ageProofs.get(decision)));
  }

  private Effect createEffect() {
    String resource = selectAny(RESOURCES);
    long start = random.nextInt(12);
    String holder = "holder-" + random.nextInt(2);
    ResourceAnswer state = readResource(resource);
    return switch (random.nextInt(12)) {
      case 0, 1, 2 ->
          new Effect.AcquireLease(resource, start, start + random.nextInt(1, 4), holder);
      case 3, 4 -> {
        LeaseRecord lease = state.getLeasesCount() == 0 ? null : selectAny(state.getLeasesList());
        yield lease == null || random.nextInt(4) == 0
            ? new Effect.ReleaseLease(resource, start, holder)
            : new Effect.ReleaseLease(resource, lease.getStart(), lease.getHolder());
      }
      case 5 -> new Effect.ExternalCommand(resource, "move");
      case 6 -> new Effect.ExpectVersion(resource, state.getVersion() + random.nextInt(4) / 3);
      default -> {
        long unit = usesExtremeAmounts ? Long.MAX_VALUE / 5 : 1;
        yield TestCluster.postLine(
            resource, random.nextInt(-5, 6) * unit, random.nextBoolean() ? Long.MIN_VALUE : 0);
      }
    };
  }

  private void deliverMessages(int group) {
    List<Message> messages = new ArrayList<>();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      List<Message> eligible =
          pending.stream().filter(message -> message.group() == group).toList();
      if (!eligible.isEmpty()) {
        messages.add(selectAny(eligible));
        pending.remove(messages.getLast());
      }
    }
    TestGroup target = cluster.getGroup(group);
    List<Reply> replies =
        target.executeBlock(
            messages.stream()
                .map(message -> target.createBatch(message.sender(), message.request()))
                .toList());
    for (int index = 0; index < messages.size(); index++) {
      handleReply(messages.get(index), replies.get(index));
    }
    delivered.addAll(messages);
  }

  private void handleReply(Message message, Reply reply) {
    Run run = message.run();
    Result result = reply.result();
    if (message.request().hasCertifiedResults()) {
      assertThat(result.hasAcknowledged()).isTrue();
      ByteString verdict = message.request().getCertifiedResults().getVerdicts(0).getResult();
      oracles
          .get(message.group())
          .observeVerdict(
              KeySpace.parseRow(Result.parser(), verdict.toByteArray()).getVerdict(), runsById);
    } else if (result.hasVote()) {
      handleVote(message.group(), run, reply);
    } else if (result.getVerdict().getStateCase() != Verdict.StateCase.STATE_NOT_SET) {
      handleVerdict(message, reply);
    }
  }

  private void handleVote(int group, Run run, Reply reply) {
    Reply first = run.votes().putIfAbsent(group, reply);
    if (first != null) {
      if (reply.getReleaseReason() != ReleaseReason.EXPIRED
          && reply.getReleaseReason() != ReleaseReason.CANCELLED) {
        assertThat(reply.result()).isEqualTo(first.result());
      }
      return;
    }
    oracles.get(group).observeVote(run, reply.getVote());
    DecisionKey decision = run.attempt().getDecision();
    if (reply.listStatuses().contains(CandidateStatus.BLOCKED)) {
      ageProofs.putIfAbsent(decision, reply);
    }
    if (run.votes().size() == 2 || random.nextInt(10) == 0) {
      sendToHome(
          run,
          TestCluster.getSender(run.attempt()),
          TestCluster.createCommit(run.attempt(), ageProofs.get(decision), run.votes().values()));
    }
  }

  private void handleVerdict(Message message, Reply reply) {
    Verdict verdict = reply.result().getVerdict();
    if (verdict.hasOutcome()) {
      DecisionOutcome first = outcomes.putIfAbsent(verdict.getDecision(), verdict.getOutcome());
      assertThat(first).isIn(null, verdict.getOutcome());
      assertThat(releasedAttemptIds).doesNotContain(verdict.getOutcome().getAttemptId());
    } else {
      checkRelease(message, verdict);
      if (reply.getReleaseReason() == ReleaseReason.CONTENDED) {
        ageProofs.putIfAbsent(verdict.getDecision(), reply);
      }
    }
    oracles.get(message.group()).observeVerdict(verdict, runsById);
    sendToParticipants(message.run(), TestCluster.createFinalize(reply));
  }

  private void checkRelease(Message message, Verdict verdict) {
    DecisionOutcome outcome = outcomes.get(verdict.getDecision());
    if (outcome != null) {
      // Only a replica gets a release after the outcome, and only for an attempt that lost.
      assertThat(message.sender().role()).isEqualTo(Principal.Role.REPLICA);
      assertThat(outcome.getAttemptId()).isNotEqualTo(verdict.getAttemptId());
    }
    releasedAttemptIds.add(verdict.getAttemptId());
    assertThat(releases.get(verdict.getAttemptId())).isIn(null, verdict.getRelease());
    // Resolve does not record a stale epoch, so a later reply may give another reason.
    if (!message.request().hasResolve()
        || verdict.getRelease().getReason() != ReleaseReason.STALE_EPOCH) {
      releases.put(verdict.getAttemptId(), verdict.getRelease());
    }
  }

  private void sendToHome(Run run, Principal sender, Request request) {
    pending.add(new Message(cluster.getHome(run.attempt()).group, sender, request, run));
  }

  private void sendToParticipants(Run run, Request request) {
    for (TestGroup group : cluster.groups) {
      if (!group.equals(cluster.getHome(run.attempt()))) {
        pending.add(new Message(group.group, TestCluster.getSender(run.attempt()), request, run));
      }
    }
  }

  private <T> T selectAny(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
