package dev.fenceline.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.ledger.LedgerDirectory.RecoveryRequest;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.wire.LedgerRecovery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each of two shards starts with the group of its own index. */
final class GroupAssignmentsTest {
  private static final Principal FIRST = Principal.ofConsumer(0);
  private static final Principal SECOND = Principal.ofConsumer(1);

  private ClusterDirectory directory;

  @BeforeEach
  void createCluster(@TempDir Path root) throws IOException {
    directory =
        new ClusterGenerator(ClusterLayout.createLocal(2, 2, 1, 2, 15_900), Map.of())
            .writeTo(root.resolve("cluster"));
    new LedgerDirectory(directory, FIRST).format();
    new LedgerDirectory(directory, SECOND).format();
  }

  @Test
  void needsARecoveryOfAGroupThatReturnsToItsShard() throws IOException {
    setGroups(FIRST, 0);
    openGroup(FIRST);
    setGroups(FIRST);
    setGroups(FIRST, 0);
    assertThatThrownBy(() -> openGroup(FIRST)).hasMessageContaining("generation=2");
    recoverGroup(FIRST);
    openGroup(FIRST);
  }

  @Test
  void needsARecoveryOfAJournalOfAnEarlierReleaseOnlyIfItsGroupHasLeft() throws IOException {
    writeEntryWithoutAssignment();
    setGroups(FIRST, 0);
    setGroups(SECOND, 1);
    openGroup(FIRST);

    setGroups(FIRST);
    setGroups(FIRST, 0);
    assertThatThrownBy(() -> openGroup(FIRST)).hasMessageContaining("generation=3");
    recoverGroup(FIRST);
    openGroup(FIRST);
  }

  @Test
  void needsARecoveryOfTheJournalOfAnotherShard() throws IOException {
    recoverGroup(FIRST);
    moveGroupWithJournal();
    assertThatThrownBy(() -> openGroup(SECOND)).hasMessageContaining("that of consumer-0");
    recoverGroup(SECOND);
    openGroup(SECOND);
  }

  @Test
  void needsARecoveryOfAnotherShardsJournalOfAnEarlierRelease() throws IOException {
    writeEntryWithoutAssignment();
    moveGroupWithJournal();
    assertThatThrownBy(() -> openGroup(SECOND)).hasMessageContaining("names no shard");
    recoverGroup(SECOND);
    openGroup(SECOND);
  }

  @Test
  void opensAJournalOfAnEarlierReleaseAfterKeyReplacements() throws IOException {
    writeEntryWithoutAssignment();
    replaceKey(SECOND);
    replaceKey(FIRST);
    openGroup(FIRST);
  }

  @Test
  void leavesNoCopyAfterAFailedRecovery() throws IOException {
    Path root = directory.getDataDirectory(FIRST);
    recoverGroup(FIRST);
    List<Path> expectedFiles = listFiles(root);
    // Reading this segment fails after the copy has begun.
    Path segment =
        listFiles(root.resolve("group-0")).stream()
            .filter(file -> file.toString().endsWith(".journal"))
            .findFirst()
            .orElseThrow();
    Files.delete(segment);
    Files.createDirectories(segment.resolve("child"));

    assertThatThrownBy(() -> recoverGroup(FIRST)).isInstanceOf(IOException.class);

    assertThat(listFiles(root)).isEqualTo(expectedFiles);
  }

  @Test
  void startsAStandbyAndKeepsTheFirstJournal() throws IOException {
    openGroup(FIRST);
    setGroups(SECOND, 0, 1);
    recoverGroup(SECOND);

    assertThatCode(() -> openGroup(SECOND)).doesNotThrowAnyException();
    assertThatCode(() -> openGroup(FIRST)).doesNotThrowAnyException();
  }

  @Test
  void startsNoSecondShardOfAGroupUnderVersion3() throws IOException {
    directory =
        directory.withConfig(directory.getConfig().withInitialProtocolVersion(ProtocolVersion.V3));
    setGroups(SECOND, 0, 1);
    recoverGroup(SECOND);
    assertThatThrownBy(() -> openGroup(SECOND)).hasMessageContaining("each would run its commands");
  }

  @Test
  void remembersThatRevokedConsumersMayHaveBeenShards() {
    setMember(FIRST, null);
    setMember(SECOND, null);
    assertThat(GroupAssignments.mayHaveHadShard(directory.getConfig())).isTrue();
  }

  @Test
  void remembersShardsThatAnUnsignedEditHasRemoved() {
    ClusterConfig config = directory.getConfig();
    var members = new HashMap<>(config.members());
    members.keySet().removeAll(List.of(FIRST, SECOND));
    var edited =
        new ClusterConfig(
            config.clusterId(), "", config.groupCount(), members, config.terminals(), Map.of());

    assertThat(GroupAssignments.mayBeWithdrawnShard(edited, 0, FIRST)).isTrue();
    assertThat(GroupAssignments.mayBeWithdrawnShard(config, 0, FIRST)).isFalse();
  }

  @Test
  void takesNoSignedMoveOfAGroupForAnUnsignedEdit() {
    setGroups(FIRST);
    setMember(SECOND, null);

    assertThat(GroupAssignments.mayBeWithdrawnShard(directory.getConfig(), 0, FIRST)).isFalse();
    assertThat(GroupAssignments.mayBeWithdrawnShard(directory.getConfig(), 1, SECOND)).isFalse();
  }

  @Test
  void takesNoAddedApplicationForAShard(@TempDir Path root) throws IOException {
    ClusterConfig.Member application =
        new ClusterConfig.Member(
            directory.getConfig().getPublicKey(FIRST), "", 0, 0, Set.of(), List.of(0));
    directory =
        new ClusterGenerator(ClusterLayout.createLocal(1, 1, 1, 0, 15_900), Map.of())
            .writeTo(root.resolve("other"));
    setMember(FIRST, application);
    setMember(FIRST, null);
    assertThat(GroupAssignments.mayHaveHadShard(directory.getConfig())).isFalse();
  }

  private void writeEntryWithoutAssignment() throws IOException {
    // This entry has no assignment, like those of an earlier release.
    try (var ledger =
        new GroupLedger(
            directory.getDataDirectory(FIRST).resolve("group-0"),
            0,
            new GroupLedger.Options(Duration.ofDays(1)),
            Runnable::run)) {
      ledger.addRecovery(LedgerRecovery.getDefaultInstance());
    }
  }

  private void moveGroupWithJournal() throws IOException {
    setGroups(FIRST);
    setGroups(SECOND, 0, 1);
    Files.move(
        directory.getDataDirectory(FIRST).resolve("group-0"),
        directory.getDataDirectory(SECOND).resolve("group-0"));
  }

  private static List<Path> listFiles(Path parent) throws IOException {
    try (Stream<Path> files = Files.list(parent)) {
      return files.sorted().toList();
    }
  }

  private void replaceKey(Principal shard) {
    ClusterConfig.Member member = directory.getConfig().getMember(shard);
    setMember(
        shard,
        new ClusterConfig.Member(
            ByteString.copyFromUtf8("%032d".formatted(shard.index())),
            member.host(),
            member.port(),
            member.metricsPort(),
            Set.of(),
            member.consumedGroups()));
  }

  private void setGroups(Principal shard, Integer... groups) {
    setMember(shard, directory.getConfig().getMember(shard).withAccess(Set.of(), List.of(groups)));
  }

  private void setMember(Principal principal, ClusterConfig.@Nullable Member member) {
    ClusterConfig config = directory.getConfig();
    var change = MembershipChanges.createMemberChange(config, principal, member);
    directory =
        directory.withConfig(
            MembershipChanges.applyChanges(
                config,
                List.of(
                    MembershipChanges.signChange(
                        config, directory.loadKeyring(Principal.OPERATOR), change))));
  }

  private void recoverGroup(Principal shard) throws IOException {
    new LedgerDirectory(directory, shard)
        .recoverGroup(0, new RecoveryRequest(false, 0, null, true, List.of()));
  }

  private void openGroup(Principal shard) throws IOException {
    new LedgerDirectory(directory, shard)
        .openGroup(0, new GroupLedger.Options(Duration.ofDays(1)), Runnable::run)
        .close();
  }
}
