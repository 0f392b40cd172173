package dev.fenceline.gateway.effects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.gateway.http.Problem;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.TerminalAddition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A gateway that lacks a membership change. T01 has the groups 0 and 1, and T02 2 and 3. */
final class WatchedGroupsTest {
  private static final Principal COORDINATOR = Principal.ofCoordinator(0);
  private static final String SNAPSHOT_CURSOR = "0:1,1:1,2:1@5";

  @TempDir Path root;
  private ClusterDirectory directory;
  private ClusterConfig config;

  @Test
  void followsAGroupOfTheSnapshotForATerminalThatItLacks() throws IOException {
    createCluster("T01", "T02");

    assertThat(selectGroups("T01").parseCursor(SNAPSHOT_CURSOR).groups()).containsExactly(0, 1, 2);
    assertThat(selectGroups("T01/").parseCursor(SNAPSHOT_CURSOR).groups()).containsExactly(0, 1);
  }

  @Test
  void refusesASnapshotCursorOfAGroupWithoutAKnownGrant() throws IOException {
    createCluster("T01");

    assertThatThrownBy(() -> selectGroups("").parseCursor(SNAPSHOT_CURSOR))
        .isInstanceOf(Problem.class)
        .hasMessageContaining("the cursor names group=2");
  }

  @Test
  void endsAStreamWhoseSelectionGainsAnOriginalGroup() throws IOException {
    createCluster("T01", "T02");
    WatchedGroups groups = selectGroups("T01");
    groups.parseCursor("start");
    var terminal = TerminalAddition.newBuilder().setName("T01b").addGroups(2).addCoordinators(0);
    var change =
        MembershipChanges.signChange(
            config,
            directory.loadKeyring(Principal.OPERATOR),
            MembershipChange.newBuilder().setTerminal(terminal));
    config = MembershipChanges.applyChanges(config, List.of(change));

    assertThatIllegalArgumentException()
        .isThrownBy(groups::pollNewGroups)
        .withMessageContaining("now also selects the groups [2]");
  }

  private void createCluster(String... grantedTerminals) throws IOException {
    ClusterLayout layout =
        ClusterLayout.createLocal(4, 2, 1, 1, 7000)
            .withGrants(COORDINATOR, List.of(grantedTerminals));
    directory = new ClusterGenerator(layout, Map.of()).writeTo(root);
    config = directory.getConfig();
  }

  private WatchedGroups selectGroups(String prefix) {
    return new WatchedGroups(() -> config, COORDINATOR, prefix);
  }
}
