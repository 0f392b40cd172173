package dev.fenceline.cli.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Branch;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.wire.ResourceQuery;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The first start of a ledger shard on a replacement host, after its group has pruned blocks. */
class ReplacedShardIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String ACCOUNT = "T01/quay/account";
  private static final Principal SHARD = Principal.ofConsumer(0);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  private int decisionCount;

  @Test
  void copiesTheStateOnlyAtTheFirstStart() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.initialize(root, 1, 1, 1, StateCopyIT.SHORT_RETENTION);
        FencelineClient client =
            FencelineClient.open(
                root, Principal.ofCoordinator(0), ClientOptions.DEFAULTS.withTimeout(TIMEOUT))) {
      cluster.startWithoutGateway();
      await()
          .atMost(TIMEOUT)
          .until(
              () -> {
                postLedgerLine(client);
                return client.readHistory(ACCOUNT, 1, 1).join().prunedVersion() > 0;
              });
      destroyShard(cluster);

      ReplacedShard.writeMarker(cluster.getDirectory(), SHARD);
      // Silent replicas are no evidence that the first block exists.
      List<Principal> replicas = client.getConfig().getPrincipals(Principal.Role.REPLICA);
      cluster.stop(replicas);
      cluster.startMember(SHARD);
      Path log = root.resolve("logs").resolve(SHARD + ".log");
      await().atMost(TIMEOUT).until(() -> Files.readString(log).contains("only 0 replicas"));
      cluster.start(replicas);
      cluster.start(List.of(SHARD));

      postLedgerLine(client);
      try (var ledger = new LedgerClient(cluster.getDirectory(), Principal.OPERATOR, TIMEOUT)) {
        ResourceQuery query = ResourceQuery.newBuilder().setResource(ACCOUNT).build();
        await()
            .atMost(TIMEOUT)
            .until(() -> ledger.readResource(query).join().getVersion() == decisionCount);
        assertThat(ledger.readResource(query).join().getBalance()).isEqualTo(decisionCount);
      }
      destroyShard(cluster);
      assertThatThrownBy(() -> cluster.start(List.of(SHARD)))
          .hasMessageContaining("cannot open its journals");
    }
  }

  private static void destroyShard(LocalCluster cluster) throws Exception {
    cluster.killMember(SHARD);
    DurableFiles.deleteRecursively(cluster.getDirectory().getDataDirectory(SHARD));
  }

  private void postLedgerLine(FencelineClient client) {
    DecisionId id = client.createDecisionId("T01/quay", "decision-" + ++decisionCount);
    assertThat(
            client
                .commit(
                    id, List.of(new Branch(List.of(new Effect.PostLedgerLine(ACCOUNT, 1, 0, "")))))
                .join())
        .isInstanceOf(Outcome.Committed.class);
  }
}
