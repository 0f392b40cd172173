package dev.fenceline.gateway.effects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.SnapshotCursor;
import dev.fenceline.client.delivery.ZoneMoveEvent;
import dev.fenceline.gateway.http.Problem;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.config.GroupAdditions;
import dev.fenceline.protocol.config.MemberSecrets;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.wire.GroupActivation;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.TerminalAddition;
import dev.fenceline.protocol.wire.ZoneMoveEnd;
import dev.fenceline.protocol.wire.ZoneMoveStart;
import dev.fenceline.protocol.wire.ZoneSeal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway that lacks a membership change. T01 has the groups 0 and 1, and T02 2 and 3. */
final class WatchedGroupsTest {
  private static final Principal COORDINATOR = Principal.ofCoordinator(0);
  private static final String SNAPSHOT_CURSOR = "0:1,1:1,2:1@5";

  private static final List<String> ZONES =
      List.of("T01/quay-1", "T01/quay-2", "T01/yard-1", "T01/yard-2");

  @TempDir Path root;
  private ClusterDirectory directory;
  private ClusterConfig config;
  private CompletableFuture<Void> barrier = CompletableFuture.allOf();

  /** The head queries that have started, by group. */
  private final Map<Integer, CompletableFuture<Position>> headQueries = new TreeMap<>();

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
  void learnsAMissedTerminalBeforeItRefusesAPrefix() throws IOException {
    createCluster("T01", "T02");
    barrier = new CompletableFuture<>();
    CompletableFuture<Cursor> cursor = resolveCursor("T03/", "2:1");

    var terminal = TerminalAddition.newBuilder().setName("T03").addGroups(2).addCoordinators(0);
    applyChange(MembershipChange.newBuilder().setTerminal(terminal));
    barrier.complete(null);

    assertThat(cursor.join().groups()).containsExactly(2);
  }

  @ParameterizedTest
  @CsvSource({
    "T09/, now, 400, no terminal matches",
    "T02/, now, 403, no grant",
    "T02/quay/, start, 403, no grant",
    "T01/, now, 403, shares group=0",
    "T01/, start, 403, shares group=0"
  })
  void refusesAPrefixOnceItsConfigurationIsCurrent(
      String prefix, String text, int status, String message) throws IOException {
    createCluster("T01");
    applyChange(
        MembershipChange.newBuilder()
            .setTerminal(TerminalAddition.newBuilder().setName("T03").addGroups(0)));
    barrier = new CompletableFuture<>();
    CompletableFuture<Cursor> cursor = resolveCursor(prefix, text);
    assertThat(cursor).isNotDone();

    barrier.complete(null);

    assertThatThrownBy(cursor::join).hasMessageContaining(message);
    assertThat(Problem.fromFailure(cursor.exceptionNow()).formatJson().get("status").asInt())
        .isEqualTo(status);
  }

  private CompletableFuture<Cursor> resolveCursor(String prefix, String text) {
    return WatchedGroups.selectGroups(() -> config, COORDINATOR, _ -> prefix, _ -> barrier)
        .thenCompose(groups -> groups.resolveCursor(text));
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
    assertThat(selectGroups("T01/").parseCursor("0:1,1:1@9").positions())
        .hasSize(3)
        .contains(target);
    assertThat(selectGroups("T01/").parseCursor("1:1,2:80@10").groups()).containsExactly(1, 2);
    assertThat(selectGroups("T02/").parseCursor("start").groups()).containsExactly(2, 3);
  }

  /** Each cursor is from a gateway that knows of a move to group 2, or needs that group's head. */
  @ParameterizedTest
  @ValueSource(strings = {"now", "0:1,1:1,2:1", "0:1,1:1,2:1@5"})
  void learnsAMissedMoveBeforeItResolvesACursor(String text) throws IOException {
    createCluster("T01", "T02");
    barrier = new CompletableFuture<Void>();
    CompletableFuture<Cursor> cursor = selectGroups("T01/").resolveCursor(text);
    assertThat(cursor).isNotDone();
    applyChange(
        MembershipChange.newBuilder()
            .setZoneMoveStart(ZoneMoveStart.newBuilder().setSelector("T01/*").setTarget(2)));
    barrier.complete(null);

    assertThat(cursor.join().groups()).containsExactly(0, 1, 2);
    barrier = new CompletableFuture<>();
    assertThat(selectGroups("T01/").resolveCursor("0:1,1:1")).isCompleted();
  }

  @Test
  void refusesASnapshotCursorOfOtherGroupsOnceItsConfigurationIsCurrent() throws IOException {
    createCluster("T01", "T02");
    assertThatThrownBy(selectGroups("T01/").resolveCursor("3:1@5")::join)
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

  @Test
  void readsTheHeadOfAnOpenMovesSourceAfterThatOfItsTarget() throws IOException {
    createCluster("T01", "T02");
    startMove(0, 1);
    var heads = selectGroups("T01/").readHeads(this::startHeadQuery);
    assertThat(headQueries).containsOnlyKeys(1);

    answerHeadQueries("1:50", "0:40");
    assertThat(heads.join()).hasToString("[0:40, 1:50]");
  }

  @Test
  void readsTheHeadsAgainIfAMoveHasStartedMeanwhile() throws IOException {
    createCluster("T01", "T02");
    barrier = new CompletableFuture<>();
    var heads = selectGroups("T01/").readHeads(this::startHeadQuery);
    answerHeadQueries("0:10", "1:50");
    startMove(0, 1);
    barrier.complete(null);
    assertThat(heads).isNotDone();

    answerHeadQueries("1:51", "0:40");
    assertThat(heads.join()).hasToString("[0:40, 1:51]");
  }

  /** The zone moves from group 0 through group 2 to group 1. */
  @Test
  void holdsAnActivationUntilItFollowsTheSourceOfThatMove() throws IOException {
    createCluster("T01", "T02");
    WatchedGroups groups = selectGroups("T01/");
    List<Position> positions = new ArrayList<>(groups.parseCursor("0:1,1:1").positions());
    var seal = Optional.of(Position.parseText("2:90"));
    var events = List.of(new ZoneMoveEvent(3, ZoneMoveEvent.Kind.ACTIVATED, seal));
    assertThat(groups.isBeforeSeal(events, positions)).isTrue();

    completeMove(startMove(0, 2), 9);
    startMove(2, 1);
    positions.addAll(groups.pollNewGroups());
    assertThat(groups.isBeforeSeal(events, positions)).isTrue();
    positions.set(2, seal.orElseThrow());
    assertThat(groups.isBeforeSeal(events, positions)).isFalse();
  }

  @Test
  void addsNoTargetOfAMoveThatPrecedesTheWatchOfItsSource() throws IOException {
    createCluster("T01", "T02");
    var seal = ZoneSeal.newBuilder().setTimestamp(9).setSequence(40);
    applyChange(
        MembershipChange.newBuilder()
            .setZoneMoveEnd(ZoneMoveEnd.newBuilder().setMoveId(startMove(1, 2)).setSeal(seal)));
    startMove(0, 1);

    assertThat(selectGroups("").parseCursor("0:1,1:70@5").groups()).containsExactly(0, 1);
    assertThat(selectGroups("").parseCursor("0:1,1:39@5").groups()).containsExactly(0, 1, 2);
  }

  @Test
  void holdsTheFreezeOfAMoveWhoseTargetItHasNotAdded() throws IOException {
    createCluster("T01", "T02");
    WatchedGroups groups = selectGroups("");
    List<Position> positions = groups.parseCursor("0:1@5").positions();
    var events =
        List.of(new ZoneMoveEvent(startMove(0, 2), ZoneMoveEvent.Kind.FROZEN, Optional.empty()));
    assertThat(groups.isBeforeSeal(events, positions)).isTrue();

    assertThat(groups.pollNewGroups()).extracting(Position::getGroup).containsExactly(2);
    assertThat(groups.isBeforeSeal(events, positions)).isFalse();
  }

  /** Each cursor must stay valid through all later moves, and name the owner of each zone. */
  @ParameterizedTest
  @ValueSource(strings = {"T0", "T01/", "T01/quay-", "T01/quay-1", "T01/quay-1/", "T01/yard-1/a"})
  void followsEverySelectedZoneThroughRandomMoves(String prefix) throws IOException {
    createCluster("T01", "T02");
    ClusterConfig initial = config;
    for (int seed = 0; seed < 20; seed++) {
      config = initial;
      var random = new Random(seed);
      List<String> cursors = new ArrayList<>();
      for (long timestamp = 10; timestamp <= 80; timestamp += 10) {
        cursors.add(createSnapshotCursor(prefix, timestamp));
        String zone = ZONES.get(random.nextInt(ZONES.size()));
        int source = config.getGroup(zone);
        var start =
            ZoneMoveStart.newBuilder()
                .setSelector(random.nextInt(3) == 0 ? "T01/*" : zone)
                .setSource(source)
                .setTarget((source + 1 + random.nextInt(3)) % 4);
        applyChange(MembershipChange.newBuilder().setZoneMoveStart(start));
        var heads =
            selectGroups(prefix)
                .readHeads(group -> CompletableFuture.completedFuture(Position.createStart(group)));
        cursors.add(Cursor.formatCursor(heads.join(), null));
        assertFollowsOwners(prefix, cursors);
        completeMove(config.getGeneration(), timestamp + 5);
        assertFollowsOwners(prefix, cursors);
      }
    }
  }

  private String createSnapshotCursor(String prefix, long timestamp) {
    Stream<Integer> groups =
        prefix.indexOf('/') != prefix.lastIndexOf('/')
            ? Stream.of(config.getGroup(prefix))
            : (prefix.contains("/") ? Stream.of("T01") : Stream.of("T01", "T02"))
                .flatMap(terminal -> config.getShardMap().listGroups(terminal).stream());
    return new SnapshotCursor(timestamp, groups.distinct().map(Position::createStart).toList())
        .toString();
  }

  private void assertFollowsOwners(String prefix, List<String> cursors) {
    List<Integer> owners =
        ZONES.stream()
            .filter(zone -> (zone + "/a").startsWith(prefix))
            .map(config::getGroup)
            .toList();
    for (String cursor : cursors) {
      assertThat(selectGroups(prefix).resolveCursor(cursor).join().groups())
          .as("cursor=%s after %s", cursor, config.getShardMap().moves())
          .containsAll(owners);
    }
  }

  @Test
  void refusesAPrefixThatIsWiderThanTheCursorOfASnapshot() throws IOException {
    createCluster("T01", "T02");
    assertThat(selectGroups("").resolveCursor("0:1@5").join().groups()).containsExactly(0);
    assertMissingGroups("T01/", "0:1@5", "[1]");
    assertMissingGroups("T0", "0:1,1:1@5", "[2, 3]");

    completeMove(startMove(1, 0), 9);
    assertMissingGroups("T01/", "0:1@5", "[1]");
    assertThat(selectGroups("T01/").resolveCursor("0:1@10").join().groups()).containsExactly(0);
  }

  @Test
  void acceptsASnapshotThatFollowsAMoveWhichTheGatewayHasMissed() throws IOException {
    createCluster("T01", "T02");
    barrier = new CompletableFuture<>();
    CompletableFuture<Cursor> cursor = selectGroups("T01/").resolveCursor("0:1@10");
    startMove(1, 0);
    barrier.complete(null);

    assertThat(cursor.join().groups()).containsExactly(0);
  }

  @Test
  void endsTheStreamOfASnapshotWhosePrefixGainsAnotherGroup() throws IOException {
    createCluster("T01", "T02");
    WatchedGroups groups = selectGroups("T01");
    groups.parseCursor("0:1,1:1@5");
    var terminal = TerminalAddition.newBuilder().setName("T01b").addGroups(2).addCoordinators(0);
    applyChange(MembershipChange.newBuilder().setTerminal(terminal));

    assertThatIllegalArgumentException()
        .isThrownBy(groups::pollNewGroups)
        .withMessageContaining("also selects the groups [2]");
  }

  @Test
  void refusesAPrefixThatSelectsATerminalAddedBeforeTheSnapshot() throws IOException {
    createCluster("T01", "T02");
    var terminal = TerminalAddition.newBuilder().setName("T01b").addGroups(2).addCoordinators(0);
    applyChange(MembershipChange.newBuilder().setTerminal(terminal));

    // The cursor is that of a later snapshot of "T01/".
    assertMissingGroups("T01", "0:9,1:9@5", "[2]");
  }

  @Test
  void startsAGroupOfALaterGrantAfterItsFirstBlock() throws IOException {
    createCluster("T01");
    Map<Principal, ClusterConfig.Member> replicas = new HashMap<>();
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      Principal replica = Principal.ofReplica(4, index);
      ClusterConfig.Member template = config.getMember(Principal.ofReplica(0, index));
      replicas.put(
          replica,
          template
              .withAddress(template.host(), 9000 + index, 0)
              .withPublicKey(new MemberSecrets(replica, directory.loadAuthority()).getPublicKey()));
    }
    applyChange(GroupAdditions.createAddition(config, replicas, List.of()));
    applyChange(
        MembershipChange.newBuilder().setGroupActivation(GroupActivation.newBuilder().setGroup(4)));
    applyChange(
        MembershipChange.newBuilder()
            .setTerminal(TerminalAddition.newBuilder().setName("T03").addGroups(4)));
    WatchedGroups groups = selectGroups("");
    groups.parseCursor("start");
    ClusterConfig.Member granted =
        config.getMember(COORDINATOR).withAccess(Set.of("T01", "T03"), List.of());
    applyChange(
        MembershipChanges.createMemberChange(config, COORDINATOR, granted)
            .addGrantPositions("4:70"));
    applyChange(
        MembershipChange.newBuilder()
            .setTerminal(
                TerminalAddition.newBuilder().setName("T04").addGroups(4).addCoordinators(0))
            .addGrantPositions("4:90"));

    assertThat(groups.pollNewGroups()).containsExactly(Position.parseText("4:70"));
    assertThat(selectGroups("").parseCursor("0:1,1:1").positions())
        .contains(Position.parseText("4:70"));
  }

  private void assertMissingGroups(String prefix, String cursor, String expectedGroups) {
    assertThatThrownBy(selectGroups(prefix).resolveCursor(cursor)::join)
        .hasCauseInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("also selects the groups " + expectedGroups);
  }

  private CompletableFuture<Position> startHeadQuery(int group) {
    var query = new CompletableFuture<Position>();
    headQueries.put(group, query);
    return query;
  }

  private void answerHeadQueries(String... heads) {
    for (String text : heads) {
      Position head = Position.parseText(text);
      Objects.requireNonNull(headQueries.remove(head.getGroup())).complete(head);
    }
  }

  /** Starts a move of all zones of T01 in {@code source}, and returns its id. */
  private int startMove(int source, int target) {
    var start = ZoneMoveStart.newBuilder().setSelector("T01/*").setSource(source).setTarget(target);
    applyChange(MembershipChange.newBuilder().setZoneMoveStart(start));
    return config.getGeneration();
  }

  private void completeMove(int id, long sealTimestamp) {
    var seal = ZoneSeal.newBuilder().setTimestamp(sealTimestamp).setSequence(sealTimestamp);
    applyChange(
        MembershipChange.newBuilder()
            .setZoneMoveEnd(ZoneMoveEnd.newBuilder().setMoveId(id).setSeal(seal)));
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
    return new WatchedGroups(() -> config, COORDINATOR, prefix, _ -> barrier);
  }
}
