package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.limit.FieldRule;
import dev.fenceline.protocol.limit.FrameLimits;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.SenderRole;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import dev.fenceline.testkit.fuzz.FuzzingEndpoint;
import dev.fenceline.testkit.simulation.world.SimulatedProcess;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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
    ClusterPlan plan = ClusterPlan.createDefault(2).withSetting(Setting.RETAINED_LOG_BYTES, 0);
    Scenario scenario =
        new Scenario(
            sender.role() == Principal.Role.REPLICA
                ? plan.withLiar(sender, FaultyBehavior.of())
                : plan);
    SimulatedCluster cluster = scenario.cluster;
    cluster.getMonitor().getClients().recordFaultyCoordinator(FAULTY_COORDINATOR.index());
    Node node =
        cluster.listNodes().stream()
            .filter(member -> member.getPrincipal().equals(sender))
            .findFirst()
            .orElseThrow();
    FuzzingEndpoint fuzzer = startFuzzer(scenario, node, seed);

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

  private static FuzzingEndpoint startFuzzer(Scenario scenario, Node node, long seed) {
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
            node instanceof ReplicaNode replica ? replica.getReplica() : null);
    process.setEndpoint(fuzzer);
    // It learns an honest client's frames late, when it can no longer abort their decision.
    cluster
        .getNetwork()
        .addFilter(
            (source, receiver, frame) -> {
              if (Principal.ofCoordinator(0)
                  .equals(source.role() == Principal.Role.REPLICA ? receiver : source)) {
                process.schedule(
                    Duration.ofMillis(400).toNanos(), () -> fuzzer.observeFrame(frame));
              }
              return true;
            });
    sendRepeatedly(
        process,
        fuzzer,
        principal.isReplicaOf(0) ? PEER_FRAME_INTERVAL_NANOS : FRAME_INTERVAL_NANOS);
    return fuzzer;
  }

  private static void sendRepeatedly(
      SimulatedProcess process, FuzzingEndpoint fuzzer, long intervalNanos) {
    fuzzer.sendFrame();
    process.schedule(intervalNanos, () -> sendRepeatedly(process, fuzzer, intervalNanos));
  }
}
