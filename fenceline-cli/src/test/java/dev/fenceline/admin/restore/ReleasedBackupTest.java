package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.config.GroupConfigs;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.GroupConfig;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.SignedChange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores that meet the external service's entries and the cluster files of release 0.1.0. */
class ReleasedBackupTest {
  @TempDir Path directory;

  private final EngineCluster cluster = new EngineCluster();

  @Test
  void reconstructsNoOutcomeThatTheRecordHasAfterItsPart() throws IOException {
    Planner planner = new Planner(cluster);
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(0), Planner.createLine(1));
    cluster.legacyBlockCount = cluster.groups.get(0).blocks.size();
    planner.abortDecision(run);
    cluster.recordBlocks(0);
    cluster.restoreGroup(cluster.groups.get(0), 0);

    assertThat(cluster.acceptRestores(directory, List.of()).summary())
        .contains("without a certificate");

    assertThat(cluster.groups.get(0).readOutcome(run.getDecision()))
        .isEqualTo(Planner.parseOutcome(run.certificate.orElseThrow()));
  }

  @Test
  void namesTheTerminalsThatTheBackupLacksBeforeItSigns() {
    cluster.appendBlock(0);
    cluster.restoreGroup(cluster.groups.get(0), 1);
    cluster.setClusterFile(addTerminal(cluster.config));

    assertThatThrownBy(() -> cluster.acceptRestores(directory, List.of()))
        .hasMessageContaining("Run `fenceline terminal add T02 --groups 0 --zone quay=0`, and");
    assertThat(cluster.getLog().listRestores(0)).isEmpty();
  }

  @Test
  void namesTheOnlyUnsignedTerminalIfTheBackupLacksIt() {
    cluster.appendBlock(0);
    cluster.restoreGroup(cluster.groups.get(0), 1);
    ClusterConfig file = addTerminal(cluster.config);
    MembershipChange.Builder change = MembershipChange.newBuilder();
    change.getTerminalBuilder().setName("T01").addAllGroups(List.of(0, 1, 2));
    for (int group = 0; group < EngineCluster.GROUP_COUNT; group++) {
      change.getTerminalBuilder().addZoneOverridesBuilder().setZone("z" + group).setGroup(group);
    }
    SignedChange addition =
        MembershipChanges.signChange(file, new DigestKeyring(Principal.OPERATOR), change);
    cluster.setClusterFile(MembershipChanges.applyChanges(file, List.of(addition)));

    assertThatThrownBy(() -> cluster.acceptRestores(directory, List.of()))
        .hasMessageContaining("Run `fenceline terminal add T02 --groups 0 --zone quay=0`, and");
    assertThat(cluster.getLog().listRestores(0)).isEmpty();
  }

  @Test
  void signsATerminalOfTheFileOnceAndOnlyWithTheSameZones() throws IOException {
    ClusterDirectory generated =
        new ClusterGenerator(ClusterLayout.createLocal(1, 1, 1, 0, 15_900), Map.of())
            .writeTo(directory.resolve("cluster"));
    Keyring operator = generated.loadKeyring(Principal.OPERATOR);
    GroupConfig backup = GroupConfigs.createConfig(generated.getConfig(), 0);
    ClusterConfig file = addTerminal(generated.getConfig());
    MembershipChange.Builder change = MembershipChange.newBuilder();
    change.getTerminalBuilder().setName("T02").addGroups(0);
    SignedChange withoutZone = MembershipChanges.signChange(file, operator, change);
    change.getTerminalBuilder().addZoneOverridesBuilder().setZone("quay");
    SignedChange addition = MembershipChanges.signChange(file, operator, change);

    ClusterConfig signed = Membership.verifyChange(file, addition, operator);

    assertThat(GroupConfigs.applyChange(signed, 0, backup, addition).getTerminalsList())
        .containsExactly("T01", "T02");
    assertThatThrownBy(() -> Membership.verifyChange(file, withoutZone, operator))
        .hasMessageContaining("exists");
    SignedChange repetition = MembershipChanges.signChange(signed, operator, change);
    assertThatThrownBy(() -> Membership.verifyChange(signed, repetition, operator))
        .hasMessageContaining("exists");
  }

  private static ClusterConfig addTerminal(ClusterConfig config) {
    var terminals = new HashMap<>(config.terminals());
    terminals.put("T02", new ClusterConfig.Terminal(List.of(0), Map.of("quay", 0)));
    return new ClusterConfig(
        config.clusterId(),
        config.certificateAuthority(),
        config.groupCount(),
        config.members(),
        terminals,
        config.settings());
  }
}
