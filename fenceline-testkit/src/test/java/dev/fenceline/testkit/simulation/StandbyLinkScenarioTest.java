package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The handshakes between 16 groups after leader changes. Group 0 has the hot berth. */
final class StandbyLinkScenarioTest {
  private static final int TERMINAL_COUNT = 4;
  private static final int GROUP_COUNT = TERMINAL_COUNT * HotBerthLoad.GROUPS_PER_TERMINAL;
  private static final int HOT_BRANCH_RATE = 150;
  private static final Duration STANDBY_DURATION = Duration.ofSeconds(24);
  private static final Duration RECOVERY_DURATION = Duration.ofSeconds(3);

  private record Handshake(Principal dialer, Principal acceptor) {
    boolean hasReplicaOf(int group) {
      return dialer.isReplicaOf(group) || acceptor.isReplicaOf(group);
    }
  }

  private final HotBerthLoad load = new HotBerthLoad(TERMINAL_COUNT, 1);
  private final SimulatedCluster cluster = load.cluster;
  private final List<Handshake> handshakes = new ArrayList<>();

  @BeforeEach
  void openStandbyLinks() {
    load.scheduleDecisions(HOT_BRANCH_RATE, 60);
    cluster.runFor(STANDBY_DURATION);
    cluster
        .getNetwork()
        .setHandshakeListener(
            (dialer, acceptor) -> {
              if (dialer.role() == Principal.Role.REPLICA && dialer.group() != acceptor.group()) {
                handshakes.add(new Handshake(dialer, acceptor));
              }
            });
  }

  @Test
  void replacesTheHotLeaderTwiceWithoutAHandshake() {
    killLeaders(group -> group == 0);
    assertThat(handshakes).isEmpty();

    cluster.runFor(STANDBY_DURATION);
    handshakes.clear();
    killLeaders(group -> group == 0);
    assertThat(handshakes).isEmpty();
  }

  @Test
  void replacesAnOrdinaryLeaderWithoutAHandshake() {
    killLeaders(group -> group == GROUP_COUNT - 1);
    assertThat(handshakes).isEmpty();
  }

  /** Only two new leaders have no link, and each may dial the other. */
  @Test
  void replacesAQuarterOfTheLeadersWithAHandshakeForEachPairOfThem() {
    killLeaders(group -> group % HotBerthLoad.GROUPS_PER_TERMINAL == 0);
    assertThat(handshakes)
        .hasSizeLessThanOrEqualTo(2 * (TERMINAL_COUNT - 1))
        .allMatch(handshake -> handshake.hasReplicaOf(0));
  }

  /** Only the first two followers of each other group dial it, and each only once. */
  @Test
  void opensFewConnectionsWhileTheHotGroupIsSlow() {
    List<Principal> hotGroup = cluster.listReplicas(0).stream().map(Node::getPrincipal).toList();
    List<Principal> remoteReplicas =
        cluster.getConfig().getPrincipals(Principal.Role.REPLICA).stream()
            .filter(replica -> replica.group() >= HotBerthLoad.GROUPS_PER_TERMINAL)
            .toList();
    cluster.getNetwork().delayLinks(hotGroup, remoteReplicas, Duration.ofSeconds(2).toNanos());
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(handshakes.stream().filter(handshake -> handshake.acceptor.isReplicaOf(0)))
        .hasSizeBetween(1, 2 * (GROUP_COUNT - HotBerthLoad.GROUPS_PER_TERMINAL));
  }

  /** Each of those groups must change its leader once, and no other group at all. */
  private void killLeaders(IntPredicate isAffected) {
    List<Integer> expectedLeaders =
        IntStream.range(0, GROUP_COUNT)
            .mapToObj(group -> getLeaderIndex(group) + (isAffected.test(group) ? 1 : 0))
            .toList();
    IntStream.range(0, GROUP_COUNT)
        .filter(isAffected)
        .forEach(group -> cluster.getLeader(group).kill());
    cluster.runFor(RECOVERY_DURATION);
    assertThat(IntStream.range(0, GROUP_COUNT).mapToObj(this::getLeaderIndex))
        .isEqualTo(expectedLeaders);
    assertThat(load.getFailureCount()).isZero();
  }

  private int getLeaderIndex(int group) {
    return Quorums.getLeaderIndex(cluster.getEpoch(group));
  }
}
