package dev.fenceline.gateway.effects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.ZoneMoveEvent;
import dev.fenceline.gateway.http.Problem;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.TerminalAddition;
import dev.fenceline.protocol.wire.ZoneMoveEnd;
import dev.fenceline.protocol.wire.ZoneMoveStart;
import dev.fenceline.protocol.wire.ZoneSeal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    applyChange(MembershipChange.newBuilder().setTerminal(terminal));

    assertThatIllegalArgumentException()
        .isThrownBy(groups::pollNewGroups)
        .withMessageContaining("now also selects the groups [2]");
  }

  @Test
  void resumesCursorFromBeforeMove() throws IOException {
    createCluster("T01", "T02");
    WatchedGroups open = selectGroups("T01/");
    open.parseCursor("0:1,1:1");
    applyChange(
        MembershipChange.newBuilder()
            .setZoneMoveStart(
                ZoneMoveStart.newBuilder()
                    .setSelector("T01/*")
                    .setTarget(2)
                    .setTargetPosition("2:70")));
    applyChange(
        MembershipChange.newBuilder()
            .setZoneMoveEnd(
                ZoneMoveEnd.newBuilder()
                    .setMoveId(1)
                    .setSeal(ZoneSeal.newBuilder().setTimestamp(9))));

    Position target = Position.parseText("2:70");
    assertThat(open.pollNewGroups()).containsExactly(target);
    assertThat(selectGroups("T01/").parseCursor("0:1,1:1").positions()).hasSize(3).contains(target);
    assertThat(selectGroups("T01/").parseCursor("0:1@9").positions()).hasSize(2).contains(target);
    assertThat(selectGroups("T01/").parseCursor("0:1@10").groups()).containsExactly(0);
    assertThat(selectGroups("T02/").parseCursor("start").groups()).containsExactly(2, 3);
  }

  /** Each cursor is from a gateway that knows of a move to group 2, or needs that group's head. */
  @ParameterizedTest
  @ValueSource(strings = {"now", "0:1,1:1,2:1", "0:1,1:1,2:1@5"})
  void learnsAMissedMoveBeforeItResolvesACursor(String text) throws IOException {
    createCluster("T01", "T02");
    var barrier = new CompletableFuture<Void>();
    CompletableFuture<Cursor> cursor = selectGroups("T01/").resolveCursor(text, _ -> barrier);
    assertThat(cursor).isNotDone();
    applyChange(
        MembershipChange.newBuilder()
            .setZoneMoveStart(ZoneMoveStart.newBuilder().setSelector("T01/*").setTarget(2)));
    barrier.complete(null);

    assertThat(cursor.join().groups()).containsExactly(0, 1, 2);
    assertThat(selectGroups("T01/").resolveCursor("0:1,1:1", _ -> new CompletableFuture<>()))
        .isCompleted();
  }

  @Test
  void refusesASnapshotCursorOfOtherGroupsOnceItsConfigurationIsCurrent() throws IOException {
    createCluster("T01", "T02");
    assertThatThrownBy(
            selectGroups("T01/").resolveCursor("3:1@5", _ -> CompletableFuture.allOf())::join)
        .hasCauseInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("is of other groups");
  }

  @Test
  void endsAStreamThatCrossesAMoveAndARestoreOfItsSource() throws IOException {
    createCluster("T01", "T02");
    applyChange(
        MembershipChange.newBuilder()
            .setZoneMoveStart(ZoneMoveStart.newBuilder().setSelector("T01/*").setTarget(2)));
    var activation =
        new ZoneMoveEvent(
            1, ZoneMoveEvent.Kind.ACTIVATED, Optional.of(Position.parseText("0:90:1:")));
    applyChange(MembershipChanges.createRestoreChange(0, 1_000, 90));
    selectGroups("T01/").checkActivation(activation);
    applyChange(MembershipChanges.createRestoreChange(0, 2_000, 89));

    selectGroups("T02/").checkActivation(activation);
    assertThatThrownBy(() -> selectGroups("T01/").checkActivation(activation))
        .isInstanceOf(Problem.class)
        .hasMessageContaining("open a new snapshot");
  }

  private void applyChange(MembershipChange.Builder change) {
    config =
        MembershipChanges.applyChanges(
            config,
            List.of(
                MembershipChanges.signChange(
                    config, directory.loadKeyring(Principal.OPERATOR), change)));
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
