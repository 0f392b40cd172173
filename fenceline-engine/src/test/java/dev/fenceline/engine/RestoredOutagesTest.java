package dev.fenceline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.CommandCursors;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.FailoverUpdate;
import dev.fenceline.protocol.wire.JournalOutages;
import dev.fenceline.protocol.wire.Outage;
import dev.fenceline.protocol.wire.OutageList;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.RestoreAnswer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The outages with which several ledger shards start a restored history. */
final class RestoredOutagesTest {
  private final TestCluster cluster = new TestCluster();

  @ParameterizedTest
  @CsvSource({"true, journal", "false, backup"})
  void selectsTheNewerOfTheJournalAndTheBackup(boolean isAfterBackup, String expectedResource) {
    submitUpdate(FailoverUpdate.newBuilder().setOutages(createList("backup")));
    TestRestore restore = restoreGroup();

    RestoreAnswer answer = restoreOutages(restore, "journal", isAfterBackup);
    restore.importEverything();

    OutageList stored = submitUpdate(FailoverUpdate.newBuilder());
    assertThat(listResources(stored)).containsExactly(expectedResource);
    assertThat(stored.getIsShared()).isTrue();
    assertThat(answer.getRestoredOutages().getOutages()).isEqualTo(stored);
  }

  @Test
  void ignoresAJournalAfterTheSignature() {
    submitUpdate(FailoverUpdate.newBuilder());
    TestRestore restore = restoreGroup();
    restoreOutages(restore, "current", true);
    restore.acceptRestore();

    assertThat(restoreOutages(restore, "stale", true).hasRestoredOutages()).isFalse();
    restore.importEverything();

    assertThat(listResources(submitUpdate(FailoverUpdate.newBuilder()))).containsExactly("current");
  }

  @Test
  void keepsTheListOfAnEarlierRestoreThatNoShardHasRead() {
    submitUpdate(FailoverUpdate.newBuilder().setOutages(createList("backup")));
    TestRestore first = restoreGroup();
    restoreOutages(first, "current", true);
    first.importEverything();

    TestRestore second = restoreGroup();
    restoreOutages(second, "stale", false);
    second.importEverything();

    assertThat(listResources(submitUpdate(FailoverUpdate.newBuilder()))).containsExactly("current");
  }

  private TestRestore restoreGroup() {
    return new TestRestore(cluster, 0, cluster.getGroup(0).engine.getLastReceipt().getSequence());
  }

  private OutageList submitUpdate(FailoverUpdate.Builder update) {
    update.setSharedConsumer(CommandCursors.LEDGER_CONSUMER);
    return cluster
        .getGroup(0)
        .submitRequest(Principal.ofConsumer(0), Request.newBuilder().setFailover(update).build())
        .result()
        .getFailover()
        .getState()
        .getOutages();
  }

  private static RestoreAnswer restoreOutages(
      TestRestore restore, String resource, boolean isAfterBackup) {
    JournalOutages.Builder journal =
        JournalOutages.newBuilder()
            .setOutages(createList(resource))
            .setIsAfterBackup(isAfterBackup);
    return restore.runStep(restore.createStep().setRestoreOutages(journal)).result().getRestore();
  }

  private static OutageList createList(String resource) {
    return OutageList.newBuilder()
        .addOutages(Outage.newBuilder().setResource(resource).setIsDown(true))
        .build();
  }

  private static List<String> listResources(OutageList list) {
    return list.getOutagesList().stream().map(Outage::getResource).toList();
  }
}
