package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.wire.SignedChange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The only shard has recorded a commit, and an unsigned edit removes it from the cluster file. */
class WithdrawnShardTest {
  @TempDir Path directory;

  private final EngineCluster cluster = new EngineCluster();
  private ClusterConfig editedFile;
  private Planner.Run lost;

  @BeforeEach
  void removeShard() {
    cluster.appendBlock(0);
    lost = new Planner(cluster).commitEffects(0, false, Planner.createLine(0));
    cluster.recordBlocks(0);
    var members = new HashMap<>(cluster.config.members());
    members.remove(Principal.ofConsumer(0));
    editedFile = createClusterFile(members);
    cluster.setClusterFile(editedFile);
  }

  @Test
  void importsTheRecordOfAShardInTheBackupOnceTheEditIsUndone() throws IOException {
    cluster.consumersWithKeys = List.of();
    cluster.restoreGroup(cluster.groups.get(0), 1);
    assertStaysSuspended("group=0");

    cluster.setClusterFile(cluster.config);

    assertThat(cluster.acceptRestores(directory, List.of()).hasResumed()).isTrue();
    assertThat(cluster.groups.get(0).readOutcome(lost.getDecision()).getCommitTimestamp())
        .isPositive();
  }

  @Test
  void reportsTheShardOfAnotherSuspendedGroup() throws IOException {
    cluster.appendBlock(1);
    cluster.restoreGroup(cluster.groups.get(1), 1);
    cluster.restoreGroup(cluster.groups.get(0), 1);

    assertStaysSuspended("group=1");
  }

  @Test
  void findsTheShardByItsKeyAfterABackupWithoutBlocks() throws IOException {
    cluster.restoreGroup(new EngineGroup(editedFile, 0), 0);

    assertStaysSuspended("group=0");
  }

  @Test
  void resumesAGroupWhoseBackupHasNoConsumer() throws IOException {
    cluster.groups.set(0, new EngineGroup(editedFile, 0));
    cluster.appendBlock(0);
    cluster.restoreGroup(cluster.groups.get(0), 1);

    assertThat(cluster.acceptRestores(directory, List.of()).hasResumed()).isTrue();
  }

  @Test
  void findsAShardWithoutEntryAndKeyAfterABackupWithoutBlocks() throws IOException {
    cluster.consumersWithKeys = List.of();
    cluster.restoreGroup(new EngineGroup(editedFile, 0), 0);

    assertThat(cluster.acceptRestores(directory, List.of()).hasResumed()).isFalse();
  }

  @Test
  void reportsAShardWhosePortAnEditHasRemoved() throws IOException {
    var members = new HashMap<>(cluster.config.members());
    members.put(
        Principal.ofConsumer(0),
        new ClusterConfig.Member(ByteString.EMPTY, "", 0, 0, Set.of(), List.of(0, 1, 2)));
    cluster.setClusterFile(createClusterFile(members));
    cluster.restoreGroup(cluster.groups.get(0), 1);

    assertStaysSuspended("group=0");
  }

  @Test
  void resumesAGroupWhoseOnlyConsumerIsASignedApplication() throws IOException {
    Principal consumer = Principal.ofConsumer(0);
    var application =
        new ClusterConfig.Member(ByteString.EMPTY, "", 0, 0, Set.of(), List.of(0, 1, 2));
    SignedChange change =
        MembershipChanges.signChange(
            editedFile,
            new DigestKeyring(Principal.OPERATOR),
            MembershipChanges.createMemberChange(editedFile, consumer, application));
    cluster.setClusterFile(MembershipChanges.applyChanges(editedFile, List.of(change)));
    cluster.restoreGroup(cluster.groups.get(0), 1);

    assertThat(cluster.acceptRestores(directory, List.of()).hasResumed()).isTrue();
  }

  private ClusterConfig createClusterFile(Map<Principal, ClusterConfig.Member> members) {
    ClusterConfig config = cluster.config;
    return new ClusterConfig(
        config.clusterId(),
        "",
        config.groupCount(),
        members,
        config.terminals(),
        config.settings());
  }

  private void assertStaysSuspended(String expectedGroup) throws IOException {
    EngineCluster.Acceptance acceptance = cluster.acceptRestores(directory, List.of());
    assertThat(acceptance.hasResumed()).isFalse();
    assertThat(acceptance.summary())
        .contains("UNREACHABLE: consumer-0", "lost blocks of " + expectedGroup);
  }
}
