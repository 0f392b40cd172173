package dev.fenceline.admin.zone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.limit.FrameLimits;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.ReplicaState;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.StatusRequest;
import dev.fenceline.protocol.wire.ZoneMoveStart;
import dev.fenceline.server.storage.backup.BackupManifest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZoneMovePreflightTest {
  private static final ZoneMoveStart START =
      ZoneMoveStart.newBuilder().setSelector("T01/a").setSource(0).setTarget(2).build();

  private final Map<Principal, ClusterConfig.Member> members = new HashMap<>();

  @Test
  void selectsSourceOrRefusesAmbiguousSelector() {
    ClusterConfig config = createConfig();

    assertThat(ZoneMovePreflight.createStart(config, "T01/a", null, 2).orElseThrow().build())
        .isEqualTo(START);
    assertThat(ZoneMovePreflight.createStart(config, "T01/a", null, 0)).isEmpty();
    assertThat(ZoneMovePreflight.createStart(config, "T01/*", null, 0).orElseThrow().getSource())
        .isOne();
    assertThatThrownBy(() -> ZoneMovePreflight.createStart(config, "T01/*", null, 2))
        .hasMessageContaining("--from");
    assertThatThrownBy(() -> ZoneMovePreflight.createStart(config, "T01/a", 1, 2))
        .hasMessageContaining("groups=[0]");
    assertThatThrownBy(() -> ZoneMovePreflight.createStart(config, "T01/a", null, 3))
        .hasMessageContaining("--to=3");
    assertThatThrownBy(() -> ZoneMovePreflight.createStart(config, "T09/a", null, 1))
        .hasMessageContaining("unknown terminal");
    assertThatThrownBy(
            () ->
                ZoneMovePreflight.createStart(
                    config.withInitialProtocolVersion(ProtocolVersion.V3), "T01/a", null, 1))
        .hasMessageContaining("finalize-upgrade");
  }

  @Test
  void fitsTheLongestSelectorIntoAStatusFrame() {
    StatusRequest request =
        ZoneMovePreflight.createStatusRequest(
            START.toBuilder().setSelector("T01/" + "z".repeat(124)));
    Frame frame = Frame.newBuilder().setStatus(request.toBuilder().setRequestId(-1)).build();

    assertThat(FrameLimits.isOversized(frame)).isFalse();
  }

  @Test
  void refusesWildcardThatIsPartOfAZoneName() {
    for (String selector : List.of("T01/quay-*", "T01/*-1", "T01/**")) {
      assertThatThrownBy(() -> ZoneMovePreflight.createStart(createConfig(), selector, null, 2))
          .hasMessageContaining("or T01/* for all zones");
    }
  }

  @Test
  void refusesTargetWithoutShardOrApplicationConsumer() {
    addMember(Principal.ofConsumer(0), 7000, Set.of(), List.of(0, 1));
    assertThatThrownBy(() -> ZoneMovePreflight.checkConsumers(createConfig(), START))
        .hasMessageContaining("no ledger shard");

    addMember(Principal.ofConsumer(1), 7001, Set.of(), List.of(2));
    assertThatCode(() -> ZoneMovePreflight.checkConsumers(createConfig(), START))
        .doesNotThrowAnyException();

    addMember(Principal.ofConsumer(2), 0, Set.of(), List.of(0));
    assertThatThrownBy(() -> ZoneMovePreflight.checkConsumers(createConfig(), START))
        .hasMessageContaining("consumer-2 consumes group=0");
  }

  @ParameterizedTest
  @CsvSource({"T01, T02", "T02, T01"})
  void refusesMoveThatEndsStream(String granted, String missing) {
    addMember(Principal.ofCoordinator(0), 0, Set.of("T01", "T02"), List.of());
    assertThatCode(() -> ZoneMovePreflight.checkStreamGrants(createConfig(), START))
        .doesNotThrowAnyException();

    addMember(Principal.ofCoordinator(1), 0, Set.of(granted), List.of());
    assertThatThrownBy(() -> ZoneMovePreflight.checkStreamGrants(createConfig(), START))
        .hasMessageContainingAll("coordinator-1", "[" + missing + "]");
  }

  @Test
  void refusesGroupWithoutQuorumOrSpaceDespiteTwoLiars() {
    Map<Integer, ReplicaStatus> source = createStatuses(7, 100, 300);
    source.put(0, createStatus(Long.MAX_VALUE, 0));
    source.put(1, createStatus(Long.MAX_VALUE, 0));

    assertThat(
            ZoneMovePreflight.checkGroups(START, Map.of(0, source, 2, createStatuses(5, 0, 400))))
        .isEqualTo(100);
    assertThatThrownBy(
            () ->
                ZoneMovePreflight.checkGroups(
                    START, Map.of(0, source, 2, createStatuses(7, 0, 399))))
        .hasMessageContaining("0 replicas of group=2 have 400 bytes");
    assertThatThrownBy(
            () ->
                ZoneMovePreflight.checkGroups(
                    START, Map.of(0, source, 2, createStatuses(4, 0, 400))))
        .hasMessageContaining("group=2 has 4 active replicas");
  }

  @Test
  void refusesSourceThatHoldsBlocksForRemovedShard() {
    Map<Integer, ReplicaStatus> source = createStatuses(7, 0, 0);
    source.replaceAll((_, status) -> status.toBuilder().setHeldSequence(3).build());

    assertThatThrownBy(
            () ->
                ZoneMovePreflight.checkGroups(START, Map.of(0, source, 2, createStatuses(7, 0, 0))))
        .hasMessageContaining("removed ledger shard");
  }

  @Test
  void refusesPurgeWithoutBackup() {
    ClusterConfig config = createConfig();
    ZoneMove move = new ZoneMove(1, "T01/a", 0, 2, ZoneMove.State.COMPLETED);
    List<BackupManifest> unsuitable = List.of(createBackup(0, 99), createBackup(2, 50));

    assertThatThrownBy(() -> ZoneMovePreflight.checkBackups(config, move, 50, unsuitable))
        .hasMessageContaining("a backup of group=2 that ends after sequence=50");
    assertThatCode(
            () -> ZoneMovePreflight.checkBackups(config, move, 50, List.of(createBackup(2, 51))))
        .doesNotThrowAnyException();
  }

  private static BackupManifest createBackup(int group, long sequence) {
    return new BackupManifest(1, "", group, 0, "", 0, 0, sequence, Map.of(), List.of());
  }

  private static Map<Integer, ReplicaStatus> createStatuses(
      int count, long measuredBytes, long spareBytes) {
    Map<Integer, ReplicaStatus> statuses = new HashMap<>();
    IntStream.range(0, count)
        .forEach(index -> statuses.put(index, createStatus(measuredBytes, spareBytes)));
    return statuses;
  }

  private static ReplicaStatus createStatus(long measuredBytes, long spareBytes) {
    return ReplicaStatus.newBuilder()
        .setState(ReplicaState.ACTIVE)
        .setMeasuredBytes(measuredBytes)
        .setSpareDiskBytes(spareBytes)
        .build();
  }

  private void addMember(
      Principal principal, int port, Set<String> terminals, List<Integer> groups) {
    members.put(
        principal,
        new ClusterConfig.Member(ByteString.EMPTY, "localhost", port, 0, terminals, groups));
  }

  private ClusterConfig createConfig() {
    return new ClusterConfig(
        ByteString.EMPTY,
        "",
        3,
        Map.copyOf(members),
        Map.of(
            "T01",
            new ClusterConfig.Terminal(List.of(0, 1), Map.of("a", 0)),
            "T02",
            new ClusterConfig.Terminal(List.of(2), Map.of())),
        Map.of());
  }
}
