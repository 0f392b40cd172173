package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.delivery.ClaimedCommand;
import dev.fenceline.client.delivery.CommandResult;
import dev.fenceline.client.delivery.ExecutorOptions;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.testkit.simulation.invariant.CommandOracle;
import dev.fenceline.testkit.simulation.invariant.CommandOracle.ChainCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Splits an executor by filters and merges it again, while commands commit. Its instances are
 * restarted, added and revoked in a random order. Each layout selects every crane, so the simulated
 * ledger must never answer.
 */
final class ExecutorScopeScenarioTest {
  private static final int LAYOUT_COUNT = 4;
  private static final Duration LAYOUT_TIMEOUT = Duration.ofSeconds(30);
  private static final List<String> CRANES =
      IntStream.range(0, 3).mapToObj(index -> ClusterPlan.getZone(0) + "/crane" + index).toList();

  private record Instance(ExecutorNode node, ExecutorOptions options) {}

  private final Map<Integer, Instance> instances = new TreeMap<>();
  private final List<ClaimedCommand> starts = new ArrayList<>();
  private final Set<String> startedNames = new HashSet<>();

  /** For each decision, its block or a later one. */
  private final Map<String, Integer> commitSequences = new HashMap<>();

  /** The decisions whose commands an active instance may have claimed when it was stopped. */
  private final Set<String> abandonedNames = new HashSet<>();

  private RandomSampler sampler;
  private Scenario scenario;
  private SimulatedCluster cluster;
  private CommandOracle oracle;
  private MembershipOperator membership;
  private int consumerCount;
  private int lastConsumer;

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("seedCount", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void runsEachCommandOnceAcrossChangesOfScope(int seed) {
    sampler = new RandomSampler(new SplittableRandom(seed));
    // A consumer that has never started keeps commands pending, so some seeds must have none.
    consumerCount = sampler.selectOne(2, 3, 5, 8);
    scenario = new Scenario(ClusterPlan.createDefault(1), consumerCount);
    cluster = scenario.cluster;
    oracle = new CommandOracle(cluster.getMonitor().getViolations());
    membership = new MembershipOperator(cluster);
    boolean isFiltered = sampler.drawPercent(30);
    for (int index = 0; index < LAYOUT_COUNT; index++) {
      applyLayout(isFiltered);
      checkProgress();
      isFiltered = !isFiltered;
    }
  }

  /** Keeps, revokes and adds consumers, and gives each remaining one its new options. */
  private void applyLayout(boolean isFiltered) {
    List<Integer> previous = List.copyOf(instances.keySet());
    List<Integer> consumers = new ArrayList<>(previous);
    if (lastConsumer < consumerCount - 1) {
      consumers.removeIf(_ -> sampler.drawPercent(40));
    }
    while (lastConsumer < consumerCount
        && (consumers.size() < 2 || (consumers.size() < 4 && sampler.drawPercent(50)))) {
      consumers.add(++lastConsumer);
    }
    Map<String, Integer> owners = new HashMap<>();
    CRANES.forEach(crane -> owners.put(crane, sampler.selectItem(consumers)));

    List<Runnable> steps = new ArrayList<>();
    List<Runnable> lateSteps = new ArrayList<>();
    for (int consumer : consumers) {
      int shared =
          owners.containsValue(consumer) ? consumer : owners.get(sampler.selectItem(CRANES));
      ExecutorOptions options = ExecutorOptions.forSharedConsumer(shared);
      boolean isLate = !previous.contains(consumer) && sampler.drawPercent(50);
      (isLate ? lateSteps : steps)
          .add(
              () ->
                  restartInstance(
                      consumer,
                      isFiltered
                          ? options.withResourceFilter(crane -> owners.get(crane) == shared)
                          : options));
    }
    for (int consumer : previous) {
      if (!consumers.contains(consumer)) {
        steps.add(() -> revokeInstance(consumer));
      }
    }
    List<Runnable> orderedSteps = new ArrayList<>(sampler.selectItems(steps, steps.size()));
    orderedSteps.addAll(lateSteps);
    for (Runnable step : orderedSteps) {
      step.run();
      commitCommands();
    }
  }

  private void restartInstance(int consumer, ExecutorOptions options) {
    if (instances.containsKey(consumer)) {
      stopInstance(consumer);
      commitCommands();
    }
    var node =
        new ExecutorNode(
            cluster,
            Principal.ofConsumer(consumer),
            options,
            (scheduler, command) -> {
              var completion = new CompletableFuture<CommandResult>();
              CommandResult result = recordStart(command);
              scheduler.schedule(
                  sampler.selectOne(1, 300, 4_000) * 1_000_000L, () -> completion.complete(result));
              return completion;
            });
    instances.put(consumer, new Instance(node, options));
    node.start();
  }

  private void revokeInstance(int consumer) {
    stopInstance(consumer);
    Principal principal = Principal.ofConsumer(consumer);
    membership.submitChange(
        MembershipChanges.createMemberChange(cluster.getMembership().getConfig(), principal, null));
  }

  private void stopInstance(int consumer) {
    CRANES.forEach(this::commitCommand);
    cluster.runFor(Duration.ofMillis(sampler.selectOne(1, 60, 200, 200)));
    Instance instance = instances.remove(consumer);
    if (instance.node().isActive(0)) {
      long finishedSequence = instance.node().getExecutor().getStatus(0).finishedSequence();
      listCommands().stream()
          .filter(command -> commitSequences.get(command.decision().name()) > finishedSequence)
          .filter(command -> instance.options().resourceFilter().test(command.resource()))
          .forEach(command -> abandonedNames.add(command.decision().name()));
    }
    if (sampler.drawPercent(50)) {
      scenario.awaitResult(instance.node().getExecutor().startClosing());
    }
    instance.node().kill();
  }

  private CommandResult recordStart(ClaimedCommand command) {
    CommandResult result = CommandResult.ofExecuted(command.text());
    oracle.observeStart(command, result);
    startedNames.add(command.decision().name());
    starts.add(command);
    return result;
  }

  private void commitCommands() {
    for (int count = sampler.selectOne(0, 1, 3); count > 0; count--) {
      commitCommand(sampler.selectItem(CRANES));
      cluster.runFor(Duration.ofMillis(sampler.selectOne(1, 80, 1_500, 6_000)));
    }
  }

  private String commitCommand(String crane) {
    String name = "command-" + commitSequences.size();
    scenario.awaitCommit(
        scenario.startCommit(0, name, Branch.of(new Effect.ExternalCommand(crane, name))));
    commitSequences.put(name, cluster.getMonitor().getState().getChain(0).size());
    return name;
  }

  private void checkProgress() {
    List<String> names = CRANES.stream().map(this::commitCommand).toList();
    cluster.runUntil(LAYOUT_TIMEOUT, names + " start", () -> startedNames.containsAll(names));
    for (ChainCommand command : listCommands()) {
      oracle.checkLookup(command, ExecutorWorkload.readReport(cluster, command));
      String name = command.decision().name();
      assertThat(startedNames.contains(name) || abandonedNames.contains(name))
          .as("%s has started, or a stopped instance may have claimed it", name)
          .isTrue();
    }
    for (String crane : CRANES) {
      assertThat(starts)
          .filteredOn(command -> command.resource().equals(crane))
          .isSortedAccordingTo(Comparator.comparingLong(command -> command.id().commitTimestamp()))
          .isSortedAccordingTo(Comparator.comparing(ClaimedCommand::token));
    }
    cluster.getMonitor().getViolations().throwFirst();
  }

  private List<ChainCommand> listCommands() {
    return CommandOracle.listCommands(0, cluster.getMonitor().getState().getChain(0));
  }
}
