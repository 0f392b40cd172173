package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.doubles.RecordingConnection;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.effect.PartRecords;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.LaunchAnswer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Launches that share a frame, and so a barrier. */
final class LaunchScenarioTest {
  private record LeasePart(String resource) implements PartRecords.Source {
    @Override
    public ByteString getBranchId() {
      return Digests.computeDigest(Digests.Domain.BRANCH, getPart());
    }

    @Override
    public byte[] getPart() {
      return PartCodec.encodePart(List.of(new Effect.AcquireLease(resource, 0, 10, "rival")));
    }

    @Override
    public int getEffectCount() {
      return 1;
    }
  }

  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(2));
  private final SimulatedCluster cluster = scenario.cluster;
  private final RecordingConnection connection =
      new RecordingConnection(Principal.ofCoordinator(1));

  @Test
  void holdsOnlyTheLaunchWhoseResourceIsReserved() {
    scenario.dropFrames((_, _, frame) -> frame.hasCertifiedResults());
    scenario.awaitCommit(scenario.startCommit(0, "first", Scenario.createLease("a", 0, 1)));
    cluster.listReplicas(0).forEach(Node::kill);
    // Without a quorum, no block ends the reservation's timestamp window.
    ReplicaNode leader = cluster.getLeader(1);
    List<ReplicaNode> stopped =
        cluster.listReplicas(1).stream().filter(node -> !node.equals(leader)).limit(3).toList();
    stopped.forEach(Node::kill);
    String berth = Scenario.getBerth(1);
    leader
        .getReplica()
        .onFrame(connection, createFrame(berth, findCollision(berth), berth + "-free"));

    awaitAcknowledgements(1);
    assertThat(listAnsweredIds(false)).containsExactly(2L);
    assertThat(listAnsweredIds(true)).containsExactly(0L, 1L);
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(listAnsweredIds(false)).containsExactly(2L, 1L);
    assertThat(listAnsweredIds(true)).containsExactly(0L, 1L);
  }

  @Test
  void computesHintsAfterTheAwaitedCommit() {
    scenario.awaitCommit(scenario.startCommit(0, "first", Scenario.createLease("a", 0, 1)));
    String berth = Scenario.getBerth(1);
    assertThat(cluster.getLeader(1).getStatus().getReservationCount()).isEqualTo(1);
    // These launches exceed the capacity of one barrier.
    String[] resources =
        IntStream.range(0, 150)
            .mapToObj(index -> index % 2 == 0 ? berth : berth + "-free")
            .toArray(String[]::new);
    cluster.getLeader(1).getReplica().onFrame(connection, createFrame(resources));

    awaitAcknowledgements(resources.length);
    assertThat(listAnswers(false))
        .hasSize(resources.length)
        .allMatch(answer -> answer.getHints(0).hasFailure() == (answer.getLaunchId() % 2 == 0));
  }

  private void awaitAcknowledgements(int count) {
    cluster.runUntil(
        Scenario.TIMEOUT,
        "the launches are acknowledged",
        () -> listAnswers(false).size() >= count);
  }

  private List<Long> listAnsweredIds(boolean isPending) {
    return listAnswers(isPending).stream().map(LaunchAnswer::getLaunchId).toList();
  }

  private List<LaunchAnswer> listAnswers(boolean isPending) {
    return connection.frames.stream()
        .flatMap(frame -> frame.getLaunchReply().getAnswersList().stream())
        .filter(answer -> !answer.hasRefusal() && answer.getIsBarrierPending() == isPending)
        .toList();
  }

  /** Each launch has the index of its resource as its id. */
  private static Frame createFrame(String... resources) {
    Frame.Builder frame = Frame.newBuilder();
    for (int index = 0; index < resources.length; index++) {
      frame
          .getLaunchBuilder()
          .addLaunchesBuilder()
          .setLaunchId(index)
          .setPartRecords(encodeLease(resources[index]));
    }
    return frame.build();
  }

  private static String findCollision(String resource) {
    char hash = computeHash(resource);
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> resource + index)
        .filter(name -> computeHash(name) == hash)
        .findFirst()
        .orElseThrow();
  }

  private static char computeHash(String resource) {
    return new PartRecords(encodeLease(resource)).getResourceHash(0, 0);
  }

  private static ByteString encodeLease(String resource) {
    return PartRecords.encodeRecords(List.of(new LeasePart(resource)));
  }
}
