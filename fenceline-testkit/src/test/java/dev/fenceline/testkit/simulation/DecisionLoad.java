package dev.fenceline.testkit.simulation;

import dev.fenceline.client.Branch;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.Decision;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.delivery.DeliveredBranch;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.testkit.simulation.world.NetworkProfile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * An open-loop load of debits with think times, which records what becomes of each decision. Times
 * are in seconds from its creation.
 */
final class DecisionLoad {
  /** The groups of a decision. */
  enum Kind {
    /** Only group 0. */
    LOCAL,
    /** Another group, and the hot account in group 0. */
    HOT,
    /** Only another group. */
    UNRELATED
  }

  /** A time that is infinite has not come. */
  static final class Sample {
    final Kind kind;
    final int coordinator;
    final double launchSeconds;
    double choiceSeconds = Double.POSITIVE_INFINITY;
    double certifiedSeconds = Double.POSITIVE_INFINITY;
    double deliveredSeconds = Double.POSITIVE_INFINITY;
    boolean isRefused;
    boolean hasFailed;

    private Sample(Kind kind, int coordinator, double launchSeconds) {
      this.kind = kind;
      this.coordinator = coordinator;
      this.launchSeconds = launchSeconds;
    }

    boolean isRunning() {
      return !isRefused && !hasFailed && Double.isInfinite(certifiedSeconds);
    }

    boolean usesHotGroup() {
      return kind != Kind.UNRELATED;
    }

    double getCommitSeconds() {
      return isRefused ? Double.POSITIVE_INFINITY : certifiedSeconds - choiceSeconds;
    }

    double getDeliverySeconds() {
      return isRefused ? Double.POSITIVE_INFINITY : deliveredSeconds - choiceSeconds;
    }
  }

  private static final int BRANCH_COUNT = 3;
  private static final int ACCOUNTS_PER_GROUP = 200;

  /** Think times are log-normal with a median of 1 s and a p99 of 7 s, as in the port profile. */
  private static final double THINK_SIGMA = 0.836;

  private static final double MAX_THINK_SECONDS = 7;

  final SimulatedCluster cluster;

  private final SplittableRandom random;
  private final Map<String, Sample> samplesByName = new LinkedHashMap<>();
  private final long startNanos;

  DecisionLoad(ClusterPlan plan, long seed) {
    cluster = new SimulatedCluster(plan, seed, null);
    random = new SplittableRandom(seed);
    cluster.getConsumer().followRestores(this::recordDelivery);
    cluster.runFor(Duration.ofSeconds(1));
    startNanos = cluster.getQueue().getNowNanos();
  }

  /** Returns a plan with round trips of about 2 ms and syncs of up to 0.7 ms. */
  static ClusterPlan createPlan(int groupCount, int coordinatorCount) {
    var network = new NetworkProfile(700_000, 200_000, 1, 5_000_000_000L, 1 << 16);
    return new ClusterPlan(
        groupCount, coordinatorCount, Map.of(), network, 700_000, Map.of(), Set.of());
  }

  /** Schedules Poisson arrivals of {@code rate} a second, each at a random coordinator. */
  void addLoad(Kind kind, double rate, double startSeconds, double endSeconds) {
    int coordinatorCount = cluster.getPlan().coordinatorCount();
    addLoad(kind, rate, startSeconds, endSeconds, () -> random.nextInt(coordinatorCount));
  }

  void addLoad(
      Kind kind, double rate, double startSeconds, double endSeconds, IntSupplier coordinator) {
    for (double seconds = startSeconds + random.nextExponential() / rate;
        seconds < endSeconds;
        seconds += random.nextExponential() / rate) {
      scheduleAt(seconds, () -> launchDecision(kind, coordinator.getAsInt()));
    }
  }

  void scheduleAt(double seconds, Runnable task) {
    cluster.getQueue().schedule((long) ((seconds - getSeconds()) * 1e9), task);
  }

  void runUntil(double seconds) {
    cluster.runFor(Duration.ofNanos((long) ((seconds - getSeconds()) * 1e9)));
  }

  double getSeconds() {
    return (cluster.getQueue().getNowNanos() - startNanos) / 1e9;
  }

  List<Sample> listSamples(Predicate<Sample> filter) {
    return samplesByName.values().stream().filter(filter).toList();
  }

  List<Sample> listChoices(double startSeconds, double endSeconds) {
    return listSamples(
        sample -> sample.choiceSeconds >= startSeconds && sample.choiceSeconds < endSeconds);
  }

  int countRefusals(double startSeconds) {
    return listSamples(sample -> sample.isRefused && sample.launchSeconds >= startSeconds).size();
  }

  /** Counts the admitted decisions that have no certificate. */
  int countFailures() {
    return listSamples(sample -> !sample.isRefused && Double.isInfinite(sample.certifiedSeconds))
        .size();
  }

  /** Runs until every admitted decision is certified or has failed. */
  void finishDecisions() {
    while (!listSamples(Sample::isRunning).isEmpty()) {
      cluster.runFor(Duration.ofMillis(500));
    }
  }

  /** Returns the commits a second of the decisions that use group 0. */
  double computeHotGroupRate(double startSeconds, double endSeconds) {
    return listSamples(
                sample ->
                    sample.usesHotGroup()
                        && sample.certifiedSeconds >= startSeconds
                        && sample.certifiedSeconds < endSeconds)
            .size()
        / (endSeconds - startSeconds);
  }

  static double computePercentile(
      List<Sample> samples, ToDoubleFunction<Sample> getValue, int percent) {
    return samples.stream()
        .mapToDouble(getValue)
        .sorted()
        .toArray()[samples.size() * percent / 100];
  }

  /** Lists the causes for which the replicas of {@code group} have entered later epochs. */
  List<String> listEpochCauses(int group) {
    return cluster.listReplicas(group).stream()
        .flatMap(replica -> replica.listEpochCauses().stream())
        .distinct()
        .sorted()
        .toList();
  }

  private void launchDecision(Kind kind, int coordinator) {
    int homeGroup = kind == Kind.LOCAL ? 0 : random.nextInt(1, cluster.getPlan().groupCount());
    String home = ClusterPlan.getZone(homeGroup);
    List<Branch> branches = new ArrayList<>();
    for (int rank = 0; rank < BRANCH_COUNT; rank++) {
      Effect debit = createDebit(home + "/account-" + random.nextInt(ACCOUNTS_PER_GROUP));
      branches.add(
          kind == Kind.HOT
              ? Branch.of(debit, createDebit(ClusterPlan.getZone(0) + "/hot-account"))
              : Branch.of(debit));
    }
    double thinkSeconds =
        Math.min(Math.exp(THINK_SIGMA * random.nextGaussian()), MAX_THINK_SECONDS);
    String name = "d-" + samplesByName.size();
    var sample = new Sample(kind, coordinator, getSeconds());
    samplesByName.put(name, sample);
    FencelineClient client = cluster.getCoordinator(coordinator).getClient();
    try {
      Decision decision = client.launch(client.createDecisionId(home, name), branches);
      scheduleAt(getSeconds() + thinkSeconds, () -> commitDecision(decision, sample));
    } catch (FencelineException refusal) {
      if (refusal.getCode() != FencelineException.Code.RESOURCE_EXHAUSTED) {
        throw refusal;
      }
      sample.isRefused = true;
    }
  }

  private Effect createDebit(String account) {
    return new Effect.PostLedgerLine(account, -random.nextInt(1, 1000), -1_000_000_000_000L, "");
  }

  private void commitDecision(Decision decision, Sample sample) {
    sample.choiceSeconds = getSeconds();
    var _ =
        decision
            .commit(
                decision.getBranchIds(), ClientOptions.DEFAULTS.timeout(), CertificateFormat.VOTES)
            .whenComplete(
                (outcome, _) -> {
                  if (outcome instanceof Outcome.Certified) {
                    sample.certifiedSeconds = getSeconds();
                  } else {
                    sample.hasFailed = true;
                  }
                });
  }

  private void recordDelivery(Delivery delivery) {
    for (DeliveredBranch branch : delivery.listBranches()) {
      samplesByName.get(branch.decision().name()).deliveredSeconds = getSeconds();
    }
  }
}
