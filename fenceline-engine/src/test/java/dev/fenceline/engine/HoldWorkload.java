package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.acquireLease;
import static dev.fenceline.engine.TestCluster.postLine;
import static dev.fenceline.engine.TestCluster.releaseLease;

import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.CandidateVote;
import dev.fenceline.protocol.wire.DecisionKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps dozens of holds on a few resources of group 1, with several attempts and candidates for
 * some decisions, and settles them in random order.
 */
final class HoldWorkload {
  private static final int LEASE_COUNT = 120;
  private static final int MAX_OPEN_ATTEMPTS = 70;
  private static final long[] AMOUNTS = {
    1, 7, 30, -1, -7, -30, Long.MAX_VALUE / 3, Long.MIN_VALUE / 3
  };

  private record OpenAttempt(Attempt attempt, TestGroup.Reply vote) {}

  private final TestCluster cluster;
  private final SplittableRandom random;
  private final List<OpenAttempt> openAttempts = new ArrayList<>();

  HoldWorkload(long seed) {
    cluster = new TestCluster(Map.of(), seed);
    random = new SplittableRandom(seed);
  }

  /** Returns every candidate's vote. */
  List<CandidateVote> runAttempts(int attemptCount) {
    cluster.commitRemotely(
        IntStream.range(0, LEASE_COUNT)
            .mapToObj(index -> acquireLease("T01/z1/berth", 2L * index, 2L * index + 1))
            .toArray(Effect[]::new));
    List<CandidateVote> votes = new ArrayList<>();
    for (int index = 0; index < attemptCount; index++) {
      votes.addAll(reserveAttempt());
      if (random.nextInt(2 * MAX_OPEN_ATTEMPTS) < openAttempts.size()) {
        OpenAttempt open = openAttempts.remove(random.nextInt(openAttempts.size()));
        if (random.nextInt(3) == 0) {
          cluster.finalizeVerdict(1, cluster.commitAttempt(open.attempt(), open.vote()));
        } else {
          cluster.cancelAttempt(open.attempt());
        }
      }
    }
    return votes;
  }

  private List<CandidateVote> reserveAttempt() {
    DecisionKey decision =
        openAttempts.isEmpty() || random.nextInt(4) > 0
            ? cluster.createDecision()
            : openAttempts.get(random.nextInt(openAttempts.size())).attempt().getDecision();
    Attempt attempt =
        cluster.createAttempt(
            decision, Stream.generate(this::createBranch).limit(random.nextInt(1, 3)).toList());
    TestGroup.Reply vote = cluster.reserveAttempt(1, attempt);
    if (vote.listStatuses().contains(CandidateStatus.BLOCKED)) {
      // The claim would otherwise block later candidates, and hide what the holds decide.
      cluster.finalizeVerdict(1, cluster.abortDecision(decision));
      openAttempts.removeIf(open -> open.attempt().getDecision().equals(decision));
    } else if (vote.listStatuses().contains(CandidateStatus.RESERVED)) {
      openAttempts.add(new OpenAttempt(attempt, vote));
    }
    return vote.getVote().getCandidatesList();
  }

  private List<Effect> createBranch() {
    String berth = "T01/z1/berth";
    String crane = "T01/z1/crane";
    long time = random.nextInt(2 * LEASE_COUNT);
    long leaseStart = time / 2 * 2;
    long amount = AMOUNTS[random.nextInt(AMOUNTS.length)];
    long version = cluster.getGroup(1).readResource(crane).getVersion();
    long balance = cluster.getGroup(1).readResource("T01/z1/account").getBalance();
    return switch (random.nextInt(15)) {
      case 0, 1 ->
          cluster.getGroup(1).readResource(berth, time, Long.MAX_VALUE, 4).getLeasesList().stream()
              .map(lease -> releaseLease(berth, lease.getStart()))
              .collect(Collectors.toCollection(() -> new ArrayList<>(List.of(postLine(berth, 1)))));
      case 2 -> List.of(releaseLease(berth, leaseStart));
      case 3, 4 -> List.of(acquireLease(berth, leaseStart + 1, leaseStart + 2));
      case 5, 6 -> List.of(acquireLease(berth, time, time + random.nextInt(2, 8)));
      case 7 ->
          List.of(
              releaseLease(berth, leaseStart),
              acquireLease(berth, time - 3, time + 3),
              releaseLease(berth, time - 3));
      case 8 -> List.of(postLine("T01/z1/unlimited", amount));
      case 13 ->
          List.of(
              postLine("T01/z1/unlimited", 2 * amount), postLine("T01/z1/unlimited", -2 * amount));
      case 9, 12 ->
          List.of(postLine("T01/z1/account", amount % 100, balance + 20 - random.nextInt(150)));
      case 10 -> List.of(postLine("T01/z1/account", amount % 100), postLine(berth, 1));
      case 11 ->
          Collections.nCopies(6, new Effect.ExpectVersion(crane, version + random.nextInt(4)));
      default ->
          Stream.of(crane, "T01/z1/account", "T01/z1/unlimited")
              .flatMap(name -> Collections.nCopies(6, postLine(name, 1)).stream())
              .toList();
    };
  }
}
