package dev.fenceline.testkit.simulation;

import com.google.protobuf.ByteString;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.Decision;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.DeliveredBranch;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.testkit.simulation.world.NetworkProfile;
import dev.fenceline.testkit.workload.DecisionSource;
import dev.fenceline.testkit.workload.PlannedDecision;
import dev.fenceline.testkit.workload.ProfileOptions;
import dev.fenceline.testkit.workload.ProfileWorkload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Runs the port profile on simulated machines with a 2 ms round trip and free CPU, once for each
 * client variant. It isolates the cost of rounds and conflicts, and counts messages exactly.
 *
 * <p>Arguments: the seed, the hot berth's branches per second, and the names of the variants.
 * System properties such as {@code -Dlaunch_linger_ms=15} override settings. {@code -Drate} sets
 * the decisions per second, and {@code -Dsite_round_trip_ms} spreads each group over 3 sites.
 * {@code -Dhot} replaces the hot berth with another component, and {@code -Dcertificate_format=1}
 * commits with the home last. {@code -Dgroups} and {@code -Dcoordinators} size the terminal, and
 * {@code -Dround_trip_us} replaces the 2 ms.
 */
final class LatencyStudy {
  private static final int GROUP_COUNT = Integer.getInteger("groups", 3);
  private static final int COORDINATOR_COUNT = Integer.getInteger("coordinators", 2);
  private static final int RATE = Integer.getInteger("rate", 500);
  private static final CertificateFormat FORMAT =
      CertificateFormat.fromVersion(Integer.getInteger("certificate_format", 2));
  private static final int SECONDS = Integer.getInteger("seconds", 16);
  private static final int READ_INTERVAL = 10;
  private static final long WARMUP_NANOS = 4_000_000_000L;

  private static final Map<String, UnaryOperator<ClientOptions>> VARIANTS =
      Map.of(
          "default", options -> options,
          "no-speculation", options -> options.withSpeculationEnabled(false),
          "best-only",
              options -> options.withFallbackPolicy(ClientOptions.FallbackPolicy.BEST_ONLY),
          "all", options -> options.withFallbackPolicy(ClientOptions.FallbackPolicy.ALL));

  private final SimulatedCluster cluster;
  private final Map<String, List<Long>> latenciesByClass = new TreeMap<>();
  private long decisionCount;
  private long attemptCount;
  private long firstChoiceCount;
  private long messageCount;
  private long batchCount;
  private long groupMessageCount;
  private long submittedByteCount;
  private final int[] observedBlockCounts = new int[GROUP_COUNT];
  private final Map<String, Long> choiceNanosByName = new HashMap<>();
  private long loggedPartCount;

  /** One entry for each proof whose signatures a recipient must verify. */
  private final Set<List<?>> forwardedSignatures = new HashSet<>();

  private LatencyStudy(long seed) {
    var network =
        new NetworkProfile(
            Long.getLong("round_trip_us", 2_000) * 500 - 100_000, 200_000, 1, 5_000_000_000L, 4096);
    cluster =
        new SimulatedCluster(
            new ClusterPlan(
                GROUP_COUNT,
                COORDINATOR_COUNT,
                readSettings(),
                network,
                700_000,
                Map.of(),
                Set.of()),
            seed,
            null);
  }

  public static void main(String[] arguments) {
    long seed = Long.parseLong(arguments[0]);
    for (String variant : List.of(arguments).subList(2, arguments.length)) {
      LatencyStudy study = new LatencyStudy(seed);
      study.runWorkload(seed, Double.parseDouble(arguments[1]), VARIANTS.get(variant));
      System.out.printf("%-15s %s%n", variant, study.formatFigures());
    }
  }

  static Map<Setting, Long> readSettings() {
    Map<Setting, Long> settings = new EnumMap<>(Setting.class);
    for (Setting setting : Setting.values()) {
      Optional.ofNullable(Long.getLong(setting.getKey()))
          .ifPresent(value -> settings.put(setting, value));
    }
    return settings;
  }

  private void runWorkload(long seed, double hotBerthRate, UnaryOperator<ClientOptions> variant) {
    for (int index = 0; index < COORDINATOR_COUNT; index++) {
      cluster.getCoordinator(index).changeOptions(variant);
    }
    separateSites(Long.getLong("site_round_trip_ms", 2));
    cluster.runFor(Duration.ofSeconds(1));
    observeBlocks();
    cluster.getConsumer().followRestores(this::recordDelivery);
    cluster.getNetwork().addFilter(this::countFrame);
    ProfileOptions profile =
        ProfileOptions.createPort(RATE, SECONDS, seed)
            .withExtraRate(
                ProfileOptions.Component.valueOf(System.getProperty("hot", "HOT_BERTH")),
                hotBerthRate);
    DecisionSource source =
        new ProfileWorkload(cluster.getConfig(), profile, "study").openAllSources(0);
    for (PlannedDecision next = source.readDecision(); next != null; next = source.readDecision()) {
      PlannedDecision plan = next;
      cluster.getQueue().schedule(plan.launchNanos(), () -> launchDecision(plan));
    }
    cluster.runFor(Duration.ofSeconds(SECONDS + 10));
  }

  private void separateSites(long roundTripMs) {
    List<Principal> principals = cluster.listNodes().stream().map(Node::getPrincipal).toList();
    for (Principal source : principals) {
      cluster
          .getNetwork()
          .delayLinks(
              List.of(source),
              principals.stream().filter(other -> getSite(other) != getSite(source)).toList(),
              (roundTripMs - 2) * 500_000);
    }
  }

  private static int getSite(Principal principal) {
    return (principal.group() + principal.index()) % 3;
  }

  /** Records the time from each choice until a participant applies its part. */
  private void observeBlocks() {
    for (int group = 0; group < GROUP_COUNT; group++) {
      List<BlockResults> chain = cluster.getMonitor().getState().getChain(group);
      while (observedBlockCounts[group] < chain.size()) {
        for (ByteString result :
            StreamBlock.selectApplied(chain.get(observedBlockCounts[group]++).getResultsList())) {
          DecisionKey decision = StreamBlock.parseResult(result).getApplied().getDecision();
          if (cluster.getConfig().getGroup(decision.getHome()) != group) {
            latenciesByClass
                .computeIfAbsent("applied", _ -> new ArrayList<>())
                .add(cluster.getQueue().getNowNanos() - choiceNanosByName.get(decision.getName()));
          }
        }
      }
    }
    cluster.getQueue().schedule(200_000, this::observeBlocks);
  }

  /** Records the time from each choice until the consumer gets a part. */
  private void recordDelivery(Delivery delivery) {
    for (DeliveredBlock block : delivery.blocks()) {
      for (DeliveredBranch branch : block.listBranches()) {
        recordLatency("delivered", choiceNanosByName.get(branch.decision().name()));
      }
    }
  }

  /**
   * Reads a resource of every tenth winner right after its certificate, which is the slowest case.
   */
  private void readResource(PlannedDecision plan, Outcome outcome) {
    if (outcome instanceof Outcome.Committed committed && decisionCount % READ_INTERVAL == 0) {
      List<Effect> effects = plan.branches().get(committed.branchIndex().orElseThrow()).effects();
      long startNanos = cluster.getQueue().getNowNanos();
      var _ =
          cluster
              .getCoordinator(plan.coordinator())
              .getClient()
              .readResource(effects.get((int) (decisionCount % effects.size())).resource())
              .thenAccept(
                  state -> {
                    recordLatency("read", startNanos);
                    if (state.isOrdered()) {
                      recordLatency("ordered read", startNanos);
                    }
                  });
    }
  }

  private void recordLatency(String latencyClass, long startNanos) {
    if (startNanos >= WARMUP_NANOS && startNanos < SECONDS * 1_000_000_000L) {
      latenciesByClass
          .computeIfAbsent(latencyClass, _ -> new ArrayList<>())
          .add(cluster.getQueue().getNowNanos() - startNanos);
    }
  }

  private boolean countFrame(Principal sender, Principal receiver, Frame frame) {
    if (sender.role() == Principal.Role.REPLICA
        && receiver.role() == Principal.Role.REPLICA
        && sender.group() != receiver.group()) {
      groupMessageCount++;
      if (frame.hasCertifiedResults()) {
        forwardedSignatures.add(
            List.of(receiver, frame.getCertifiedResults().getProof().getSignatures(0)));
      }
    }
    if (sender.role() == Principal.Role.COORDINATOR
        || receiver.role() == Principal.Role.COORDINATOR) {
      messageCount++;
    }
    if (frame.hasSubmit() && sender.role() == Principal.Role.COORDINATOR) {
      batchCount++;
      submittedByteCount += frame.getSerializedSize();
      loggedPartCount +=
          ParsedBatch.parseBatch(
                  cluster.getConfig(), receiver.group(), frame.getSubmit().getBatch())
              .listRequiredParts(0)
              .getCount();
    }
    return true;
  }

  private void launchDecision(PlannedDecision plan) {
    FencelineClient client = cluster.getCoordinator(plan.coordinator()).getClient();
    Decision decision =
        client.launch(client.createDecisionId(plan.home(), plan.name()), plan.branches());
    cluster.getQueue().schedule(plan.thinkNanos(), () -> chooseBranch(plan, decision));
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void chooseBranch(PlannedDecision plan, Decision decision) {
    if (plan.action() != PlannedDecision.Action.COMMIT) {
      decision.abandon();
      return;
    }
    long startNanos = cluster.getQueue().getNowNanos();
    choiceNanosByName.put(plan.name(), startNanos);
    decision
        .commit(decision.getBranchIds(), ClientOptions.DEFAULTS.timeout(), FORMAT)
        .whenComplete(
            (outcome, failure) ->
                recordOutcome(plan, outcome, cluster.getQueue().getNowNanos() - startNanos));
  }

  private void recordOutcome(PlannedDecision plan, Outcome outcome, long latencyNanos) {
    decisionCount++;
    readResource(plan, outcome);
    attemptCount += outcome == null ? 0 : outcome.attemptCount();
    String latencyClass = outcome instanceof Outcome.Rejected ? "rejected" : "failed";
    if (outcome instanceof Outcome.Committed committed) {
      firstChoiceCount += committed.branchIndex().orElseThrow() == 0 ? 1 : 0;
      latencyClass =
          committed.groups().equals(List.of(cluster.getConfig().getGroup(plan.home())))
              ? "single"
              : "multi";
    }
    if (plan.category() == PlannedDecision.Category.HOT) {
      latencyClass = "hot";
    }
    if (plan.getChoiceNanos() >= WARMUP_NANOS) {
      latenciesByClass.computeIfAbsent(latencyClass, _ -> new ArrayList<>()).add(latencyNanos);
    }
  }

  private String formatFigures() {
    StringBuilder line =
        new StringBuilder(
            "attempts %.4f, first choice %.2f%%, client messages %.1f, batches %.2f, logged parts %.2f"
                .formatted(
                    (double) attemptCount / decisionCount,
                    100.0 * firstChoiceCount / decisionCount,
                    (double) messageCount / decisionCount,
                    (double) batchCount / decisionCount,
                    (double) loggedPartCount / decisionCount));
    line.append(
        ", submitted bytes %d, messages between groups %.2f, their proofs %.3f, blocks %.2f, signature checks %.1f (client) and %.1f (replicas)"
            .formatted(
                submittedByteCount / decisionCount,
                (double) groupMessageCount / decisionCount,
                (double) forwardedSignatures.size() / decisionCount,
                (double) cluster.getMonitor().getState().getBlockCount() / decisionCount,
                (double) cluster.getSignatures().getVerificationCount(Principal.Role.COORDINATOR)
                    / decisionCount,
                (double) cluster.getSignatures().getVerificationCount(Principal.Role.REPLICA)
                    / decisionCount));
    latenciesByClass.forEach(
        (latencyClass, nanos) -> {
          Collections.sort(nanos);
          line.append(
              "; %s (%d) p50 %.1f p99 %.1f"
                  .formatted(
                      latencyClass,
                      nanos.size(),
                      nanos.get(nanos.size() / 2) / 1e6,
                      nanos.get(nanos.size() * 99 / 100) / 1e6));
        });
    return line.toString();
  }
}
