package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.limit.FieldRule;
import dev.fenceline.protocol.limit.FrameLimits;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.SenderRole;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import dev.fenceline.testkit.fuzz.FuzzingEndpoint;
import dev.fenceline.testkit.simulation.world.SimulatedProcess;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One faulty member of each role sends generated frames to group 0 and to its own clients. The
 * simulator reports every exception, also one that the real transport would contain. {@code
 * -Dfuzz.seeds=N} and {@code -Dfuzz.first=N} select more seeds.
 */
class GeneratedFrameTest {
  private static final Principal FAULTY_COORDINATOR = Principal.ofCoordinator(2);
  private static final int FRAME_COUNT = 2500;
  private static final long FRAME_INTERVAL_NANOS = 2_000_000;
  private static final long BURST_NANOS = 500_000_000;
  private static final int MOVE_PERIOD_COUNT = 3;
  private static final long MOVE_PERIOD_NANOS = 4_000_000_000L;

  /** After an invalid message, a replica ignores its sender for 10 ticks. */
  private static final long PEER_FRAME_INTERVAL_NANOS = 20_000_000;

  static Stream<Arguments> listRuns() {
    long firstSeed = Long.getLong("fuzz.first", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("fuzz.seeds", 1))
        .boxed()
        .flatMap(
            seed ->
                Stream.of(
                        FAULTY_COORDINATOR,
                        Principal.ofConsumer(0),
                        Principal.OPERATOR,
                        Principal.ofReplica(1, 3),
                        Principal.ofReplica(0, 0),
                        Principal.ofReplica(0, 3))
                    .map(sender -> Arguments.of(sender, seed)));
  }

  @ParameterizedTest(name = "sender={0} seed={1}")
  @MethodSource("listRuns")
  void othersCommitReadAndConsumeWithoutAnException(Principal sender, long seed) {
    Scenario scenario = createScenario(sender);
    SimulatedCluster cluster = scenario.cluster;
    Node node = findNode(cluster, sender);
    FuzzingEndpoint fuzzer =
        startFuzzer(
            scenario,
            node,
            node instanceof ReplicaNode replica ? replica.getReplica() : null,
            seed,
            () -> true);

    for (int round = 0; fuzzer.getSentFrameCount() < FRAME_COUNT; round++) {
      if (round == 20) {
        // The replica then accepts pages and snapshot messages.
        cluster.getReplica(0, 5).wipeDisk();
        cluster.getReplica(0, 5).start();
      }
      Branch branch =
          Branch.of(
              new Effect.AcquireLease(Scenario.getBerth(0), round, round + 1, "honest"),
              new Effect.AcquireLease(Scenario.getBerth(1), round, round + 1, "honest"));
      scenario.awaitCommit(scenario.startCommit(0, "round-" + round, branch));
      assertThat(scenario.readHolders(1, round % 2)).hasSize(round + 1);
      ClientNode reader = cluster.getCoordinator(1);
      assertThat(scenario.awaitResult(reader.readOutcome(Scenario.createId("round-" + round))))
          .isPresent();
      scenario.awaitResult(reader.readHistory(Scenario.getBerth(0), 2));
      scenario.awaitResult(reader.getClient().explainDecision(Scenario.createId("round-" + round)));
      cluster.runFor(Duration.ofMillis(500));
    }

    SenderRole role = FrameLimits.getRole(sender, Principal.ofReplica(0, 6), false);
    assertThat(Frame.getDescriptor().getFields())
        .filteredOn(kind -> FieldRule.getLimit(kind).getSendersList().contains(role))
        .allMatch(
            kind -> fuzzer.getSentKinds().contains(Frame.KindCase.forNumber(kind.getNumber())));
    // A consumer rightly refuses to resume below the acknowledgements that were sent with its key.
    if (sender.role() != Principal.Role.CONSUMER) {
      node.kill();
      node.start();
      scenario.awaitSettlement();
    }
    assertThat(cluster.getAlarms()).isEmpty();
  }

  static Stream<Arguments> listRunsWithAnHonestOperator() {
    return listRuns().filter(run -> !Principal.OPERATOR.equals(run.get()[0]));
  }

  /**
   * Group 0 is the source of some moves and the target of others. {@code EngineFuzzer} alters the
   * operator's own steps, since a move needs the operator's connections.
   */
  @ParameterizedTest(name = "sender={0} seed={1}")
  @MethodSource("listRunsWithAnHonestOperator")
  void zonesMoveWithoutAnException(Principal sender, long seed) {
    Scenario scenario = createScenario(sender);
    SimulatedCluster cluster = scenario.cluster;
    Node node = findNode(cluster, sender);
    // The consumer would refuse to start below an acknowledgement that was generated with its key.
    scenario.awaitCommit(scenario.startCommit(0, "first", Scenario.createLease("vessel", 0, 1)));
    scenario.awaitSettlement();
    Map<String, Integer> counts = new TreeMap<>();
    var zones =
        new ZoneMoveOperator(
            cluster,
            new MembershipOperator(cluster),
            new ZoneMoveOperator.Plan(
                ZoneMoveOperator.Interruption.KILL_COMMAND, ZoneMoveOperator.Step.ACTIVATE, true),
            name -> counts.merge(name, 1, Integer::sum));
    var workload =
        new Workload(cluster, new RandomSampler(new SplittableRandom(seed)), SwarmProfile.GENERAL);

    BooleanSupplier isSending = trackPhaseChanges(cluster);
    FuzzingEndpoint fuzzer = startFuzzer(scenario, node, findDelegate(node), seed, isSending);
    int sentFrameCount = 0;
    SimulatedProcess fuzzedProcess = node.getProcess();
    for (int period = 0; period < MOVE_PERIOD_COUNT; period++) {
      // An interruption of a move can have restarted the member, and so ended its fuzzer.
      if (node.isRunning() && !fuzzedProcess.isAlive()) {
        sentFrameCount += fuzzer.getSentFrameCount();
        fuzzer = startFuzzer(scenario, node, findDelegate(node), seed + period, isSending);
        fuzzedProcess = node.getProcess();
      }
      workload.scheduleOperations(30, MOVE_PERIOD_NANOS);
      zones.moveZones(MOVE_PERIOD_NANOS);
    }

    assertThat(counts).containsKeys("completed", "returns");
    assertThat(sentFrameCount + fuzzer.getSentFrameCount()).isGreaterThan(FRAME_COUNT / 10);
    // A consumer rightly refuses to resume below the acknowledgements that were sent with its key.
    if (sender.role() != Principal.Role.CONSUMER) {
      node.kill();
      node.start();
      zones.finishOpenMove();
      scenario.awaitSettlement();
    }
    assertThat(cluster.getAlarms()).isEmpty();
  }

  /** A move waits for a coordinator's abandoned reservations, so the frames come in bursts. */
  private static BooleanSupplier trackPhaseChanges(SimulatedCluster cluster) {
    AtomicLong burstEndNanos = new AtomicLong();
    cluster
        .getNetwork()
        .addFilter(
            (source, _, frame) -> {
              if (source.equals(Principal.OPERATOR)
                  && Scenario.listRequests(frame).stream()
                      .map(Request::getZoneMove)
                      .anyMatch(
                          step -> step.hasClear() || step.hasFreeze() || step.hasActivate())) {
                burstEndNanos.set(cluster.getQueue().getNowNanos() + BURST_NANOS);
              }
              return true;
            });
    return () -> cluster.getQueue().getNowNanos() < burstEndNanos.get();
  }

  /** A move needs the consumer's honest acknowledgements too. */
  private static @Nullable Endpoint findDelegate(Node node) {
    return node instanceof ClientNode ? null : node.getProcess().getEndpoint();
  }

  private static Scenario createScenario(Principal sender) {
    ClusterPlan plan = ClusterPlan.createDefault(2).withSetting(Setting.RETAINED_LOG_BYTES, 0);
    Scenario scenario =
        new Scenario(
            sender.role() == Principal.Role.REPLICA
                ? plan.withLiar(sender, FaultyBehavior.of())
                : plan);
    scenario.cluster.getMonitor().getClients().recordFaultyCoordinator(FAULTY_COORDINATOR.index());
    return scenario;
  }

  private static Node findNode(SimulatedCluster cluster, Principal principal) {
    return cluster.listNodes().stream()
        .filter(node -> node.getPrincipal().equals(principal))
        .findFirst()
        .orElseThrow();
  }

  private static FuzzingEndpoint startFuzzer(
      Scenario scenario,
      Node node,
      @Nullable Endpoint delegate,
      long seed,
      BooleanSupplier isSending) {
    SimulatedCluster cluster = scenario.cluster;
    SimulatedProcess process = node.getProcess();
    Principal principal = node.getPrincipal();
    FuzzingEndpoint fuzzer =
        new FuzzingEndpoint(
            new Environment(
                cluster.getConfig(),
                cluster.createKeyring(principal),
                process,
                process,
                new SplittableRandom(seed)),
            0,
            scenario.listPrincipals(0),
            delegate);
    process.setEndpoint(fuzzer);
    // It learns an honest client's frames late, when it can no longer abort their decision.
    cluster
        .getNetwork()
        .addFilter(
            (source, receiver, frame) -> {
              Principal client = source.role() == Principal.Role.REPLICA ? receiver : source;
              if (client.equals(Principal.ofCoordinator(0))
                  || (client.equals(Principal.OPERATOR) && !client.equals(principal))) {
                process.schedule(
                    Duration.ofMillis(400).toNanos(), () -> fuzzer.observeFrame(frame));
              }
              return true;
            });
    sendRepeatedly(
        process,
        () -> {
          if (isSending.getAsBoolean()) {
            fuzzer.sendFrame();
          }
        },
        principal.isReplicaOf(0) ? PEER_FRAME_INTERVAL_NANOS : FRAME_INTERVAL_NANOS);
    return fuzzer;
  }

  private static void sendRepeatedly(
      SimulatedProcess process, Runnable sendFrame, long intervalNanos) {
    sendFrame.run();
    process.schedule(intervalNanos, () -> sendRepeatedly(process, sendFrame, intervalNanos));
  }
}
