package dev.fenceline.cli.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Compensation;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.wire.CommandState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * Opens what commit 834f8e4 and releases 0.2.0 and 0.3.0 stored in
 * src/test/releases/write-restored-data-set.
 */
class ReleasedRestoredIT extends ReleasedDataTestBase {
  private static final String ACCOUNT = "T01/remote/saved-account";

  @ParameterizedTest
  @CsvSource({"state-4.tar.xz, CLAIM", "0.2.0.tar.xz, CLAIM", "0.3.0.tar.xz, ZONE_MOVE"})
  void continuesAClusterWithReservationsAndABacklog(String archiveName, KeySpace furtherRows)
      throws Exception {
    unpackDataSet(archiveName);
    assertHasRows(KeySpace.RESERVATION, KeySpace.BACKLOG_COMMIT, furtherRows);
    Path history = root.resolve("history.jsonl");
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster.startWithoutGateway();
      await().atMost(CommitLoad.TIMEOUT).until(() -> countReservations(cluster) == 0);
      runOnCluster("check", "--history", history).getOutput();

      finalizeUpgrade();

      // One replica starts from a backup that precedes the switch, and one from nothing.
      List<Principal> replaced = List.of(Principal.ofReplica(1, 4), Principal.ofReplica(0, 4));
      cluster.kill(replaced);
      for (Principal replica : replaced) {
        DurableFiles.deleteRecursively(directory.getDataDirectory(replica));
      }
      runOnCluster("restore", "--group=1", "--index=4", "--input", root.resolve("backup-1"))
          .getOutput();
      cluster.start(replaced);

      try (FencelineClient client = openClient();
          var ledger = new LedgerClient(directory, Principal.OPERATOR, CommitLoad.TIMEOUT)) {
        assertThat(client.readResource(ACCOUNT).join().balance()).isEqualTo(750);
        if (furtherRows == KeySpace.ZONE_MOVE) {
          assertThat(client.readResource("T01/moved/account").join().balance()).isEqualTo(70);
          assertThat(
                  client
                      .compensate(client.createDecisionId("T01/moved", "before-move"))
                      .join()
                      .status())
              .isEqualTo(Compensation.Status.REVERSED);
          assertThat(client.readResource("T01/moved/account").join().balance()).isZero();
        }
        assertThat(List.of("before-backup", "after-backup", "after-recovery"))
            .map(name -> readCommandState(client, ledger, name))
            .containsExactly(
                CommandState.COMMAND_UNKNOWN,
                CommandState.COMMAND_UNKNOWN,
                CommandState.COMMAND_EXECUTED);
        assertThat(client.compensate(createId(client, "after-backup")).join().status())
            .isEqualTo(Compensation.Status.REVERSED);
        assertThat(client.readResource(ACCOUNT).join().balance()).isEqualTo(500);
        assertThat(client.readResource("T01/home/after-backup").join().leases()).isEmpty();
      }
      runOnCluster("certificate", "save-receipts").getOutput();
      runOnCluster("certificate", "verify", root.resolve("before-backup.json")).getOutput();
      runOnCluster("audit", "--history", history).getOutput();
    }
  }

  private static DecisionId createId(FencelineClient client, String name) {
    return client.createDecisionId("T01/home", name);
  }

  private static CommandState readCommandState(
      FencelineClient client, LedgerClient ledger, String name) {
    var outcome =
        (Outcome.Committed) client.readOutcome(createId(client, name)).join().orElseThrow();
    return ledger
        .readCommandState("T01/remote/crane", outcome.decision().toKey(), outcome.commitTimestamp())
        .join()
        .getState();
  }

  private void assertHasRows(KeySpace... spaces) throws IOException, RocksDBException {
    Path state = directory.getDataDirectory(Principal.ofReplica(1, 0)).resolve("state");
    Path database = state.resolve(Files.readString(state.resolve("current")).strip());
    try (RocksDB rocks = RocksDB.openReadOnly(database.toString());
        RocksIterator rows = rocks.newIterator()) {
      for (KeySpace space : spaces) {
        byte[] firstKey = space.createKey(0);
        rows.seek(firstKey);
        assertThat(rows.isValid() && rows.key()[0] == firstKey[0]).as(space.name()).isTrue();
      }
    }
  }
}
