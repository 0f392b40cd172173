package dev.fenceline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Branch;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.ResourceState;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Lying replicas as real processes. */
final class FaultyReplicaIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String BERTH = "T01/quay-1/berth";

  @TempDir Path root;

  @Test
  void twoLiarsChangeNoOutcomeAndRaiseNoAlarm() throws Exception {
    try (LocalCluster cluster = LocalCluster.initialize(root, 1, 1, 1, Map.of())) {
      startLiar(cluster, 0, "--behavior=equivocate,pick_winner,false_hints,stale_reads");
      startLiar(cluster, 1, "--behavior=twins,false_replies,hide_certificates,stale_reads");
      startReplicas(cluster, 2, 3, 4, 5, 6);
      try (FencelineClient client = FencelineClient.open(root, 0)) {
        assertThat(commitLease(client, "first", "a")).isInstanceOf(Outcome.Committed.class);
        assertThat(commitLease(client, "second", "b")).isInstanceOf(Outcome.Rejected.class);
        assertThat(client.readResource(BERTH).get().leases())
            .containsExactly(new ResourceState.Lease(0, 10, "a"));
      }
      assertThat(CommandResult.runCommand("audit", "--directory", root).getOutput())
          .contains("No conflict");
    }
  }

  @Test
  void auditNamesThreeColluders() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.initialize(root, 1, 1, 2, Map.of(Setting.LEADER_TIMEOUT_MS, 5_000L))) {
      for (int index = 0; index < 3; index++) {
        startLiar(cluster, index, "--behavior=twins", "--colluders=0,1,2");
      }
      // The honest halves run one after the other, as if they were partitioned.
      Outcome.Committed first = commitOnOneSide(cluster, 0, "a", 4, 6);
      Outcome.Committed second = commitOnOneSide(cluster, 1, "b", 3, 5);
      assertThat(first.branchId()).isNotEqualTo(second.branchId());

      startReplicas(cluster, 3, 4, 5, 6);
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(CommandResult.runCommand("audit", "--directory", root).output())
                      .contains("double signers: [replica-0-0, replica-0-1, replica-0-2]"));
      cluster.stop();
      CommandResult offline = CommandResult.runCommand("audit", "--directory", root, "--offline");
      assertThat(offline.exitCode()).isEqualTo(1);
      assertThat(offline.output()).contains("replica-0-2");
    }
  }

  private Outcome.Committed commitOnOneSide(
      LocalCluster cluster, int coordinator, String holder, int... indexes) throws Exception {
    List<Principal> side = startReplicas(cluster, indexes);
    try (FencelineClient client = FencelineClient.open(root, coordinator)) {
      return (Outcome.Committed) commitLease(client, "call", holder);
    } finally {
      cluster.kill(side);
    }
  }

  private static Outcome commitLease(FencelineClient client, String name, String holder)
      throws Exception {
    Branch branch = Branch.of(new Effect.AcquireLease(BERTH, 0, 10, holder));
    return client
        .commit(client.createDecisionId("T01/quay-1", name), List.of(branch), TIMEOUT)
        .get();
  }

  private static List<Principal> startReplicas(LocalCluster cluster, int... indexes)
      throws IOException {
    List<Principal> replicas =
        IntStream.of(indexes).mapToObj(index -> Principal.ofReplica(0, index)).toList();
    for (Principal replica : replicas) {
      cluster.startMember(replica);
    }
    return replicas;
  }

  private void startLiar(LocalCluster cluster, int index, String... options) throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of("faulty-replica", "--directory=" + root, "--group=0", "--index=" + index));
    arguments.addAll(List.of(options));
    cluster.startMember(Principal.ofReplica(0, index), arguments);
  }
}
