package dev.fenceline.protocol.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.Ed25519Keyring;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.GroupConfig;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.ReceiptPin;
import dev.fenceline.protocol.wire.ReplicaState;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.SignedChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipTest {
  private static final Principal COORDINATOR = Principal.ofCoordinator(0);

  private ClusterDirectory directory;
  private ClusterConfig original;
  private Membership membership;
  private Keyring operator;

  @BeforeEach
  void createCluster(@TempDir Path root) throws IOException {
    directory =
        new ClusterGenerator(ClusterLayout.createLocal(1, 1, 1, 1, 15_900), Map.of()).writeTo(root);
    original = directory.getConfig();
    membership = new Membership(original);
    operator = directory.loadKeyring(Principal.OPERATOR);
  }

  @Test
  void keepsARevocationWhenTheOldFileReturns() throws IOException {
    changeMember(COORDINATOR, null);
    directory.withConfig(membership.getConfig()).saveLearnedChanges();

    membership.replaceFile(original);

    assertThat(membership.getConfig().members()).doesNotContainKey(COORDINATOR);
    assertThat(ClusterDirectory.open(directory.getRoot()).getConfig())
        .isEqualTo(membership.getConfig());
  }

  @Test
  void refusesARetiredKeyInAChangeAndInTheFile() throws IOException {
    changeMember(COORDINATOR, null);
    directory.withConfig(membership.getConfig().withMembers(original.members())).saveClusterFile();

    assertThatThrownBy(() -> changeMember(COORDINATOR, original.getMember(COORDINATOR)))
        .hasMessageContaining("is retired");
    assertThatThrownBy(() -> ClusterDirectory.open(directory.getRoot()))
        .hasMessageContaining("is retired");
  }

  @Test
  void acceptsTheRevocationOfAMemberThatItsFileAlreadyLacks() {
    Map<Principal, ClusterConfig.Member> members = new HashMap<>(original.members());
    members.remove(COORDINATOR);
    membership.replaceFile(original.withMembers(members));

    learnChange(MembershipChanges.createMemberChange(original, COORDINATOR, null));

    assertThat(membership.getConfig().log().isRetired(original.getPublicKey(COORDINATOR))).isTrue();
  }

  @Test
  void refusesAnEditedFileThatChangesAReplicasKey() {
    Principal replica = Principal.ofReplica(0, 3);
    Map<Principal, ClusterConfig.Member> members = new HashMap<>(original.members());
    members.put(replica, createRotatedMember(replica));

    assertThatThrownBy(() -> membership.replaceFile(original.withMembers(members)))
        .hasMessageContaining("the replicas' keys");
    assertThat(membership.getConfig()).isEqualTo(original);
  }

  @Test
  void refusesChangesOfTheOperatorsRetiredKey() {
    changeMember(Principal.OPERATOR, createRotatedMember(Principal.OPERATOR));

    assertThatThrownBy(() -> changeMember(COORDINATOR, null))
        .hasMessageContaining("signature of the operator");
    assertThat(membership.getConfig().getMember(Principal.OPERATOR).retiredPublicKeys())
        .containsExactly(original.getPublicKey(Principal.OPERATOR));
  }

  @Test
  void ignoresTheKeyFileThatAReplacedMemberLeavesOnItsHost() {
    replaceKey(0, 100);

    ClusterDirectory host = directory.withConfig(membership.getConfig());
    assertThat(host.hasKeys(Principal.ofReplica(0, 0))).isFalse();
    assertThat(host.hasKeys(Principal.ofReplica(0, 1))).isTrue();
  }

  @Test
  void refusesASecondChangeOfOneGeneration() {
    changeMember(COORDINATOR, null);
    SignedChange rival =
        MembershipChanges.signChange(
            original,
            operator,
            MembershipChanges.createMemberChange(original, Principal.ofConsumer(0), null));

    assertThatThrownBy(() -> membership.learnChange(rival, operator))
        .hasMessageContaining("two different membership changes");
  }

  @Test
  void replacesOneKeyOfAGroupAtATime() {
    replaceKey(0, 100);
    assertThatThrownBy(() -> replaceKey(1, 200)).hasMessageContaining("one key at a time");
    pinReceipt(100);

    assertThatThrownBy(() -> replaceKey(1, 100))
        .hasMessageContaining("start_epoch=100 is not above 100");
    assertThatThrownBy(() -> changeMember(Principal.ofReplica(0, 1), null))
        .hasMessageContaining("cannot be removed");
  }

  @Test
  void expiresAKeySetWithItsThirdRetiredKey() {
    int[] replacedIndexes = {0, 0, 1, 2};
    for (int step = 0; step < replacedIndexes.length; step++) {
      assertThat(membership.getConfig().log().isKeySetExpired(0, 0)).isFalse();
      replaceKey(replacedIndexes[step], 100L * (step + 1));
      pinReceipt(100L * (step + 1));
    }

    assertThat(membership.getConfig().log().isKeySetExpired(0, 199)).isTrue();
    assertThat(membership.getConfig().log().isKeySetExpired(0, 200)).isFalse();
  }

  @Test
  void derivesTheSameAppliedConfigFromAnOlderAndANewerFile() {
    replaceKey(0, 100);
    GroupConfig applied =
        GroupConfigs.applyChange(
            original,
            0,
            GroupConfigs.createConfig(original, 0),
            membership.getConfig().log().findChange(1));
    pinReceipt(100);
    replaceKey(0, 200);
    changeMember(COORDINATOR, null);

    assertThat(GroupConfigs.applyConfig(membership.getConfig(), 0, applied))
        .isEqualTo(GroupConfigs.applyConfig(original, 0, applied));
  }

  @Test
  void refusesAReplacementUntilFiveOthersHaveTheHistory() {
    Principal replica = Principal.ofReplica(0, 0);
    Map<Integer, ReplicaStatus> statuses = new HashMap<>();
    ReplicaStatus complete = ReplicaStatus.newBuilder().setState(ReplicaState.ACTIVE).build();
    for (int index = 0; index < 7; index++) {
      statuses.put(index, complete.toBuilder().setMissingHistoryBlockCount(index / 5).build());
    }
    ClusterConfig.Member member = createRotatedMember(replica);

    assertThatThrownBy(
            () -> ReplacementSteps.createReplacement(original, replica, member, statuses, 10_000))
        .hasMessageContaining("[replica-0-5, replica-0-6] are still fetching");

    statuses.put(5, complete);
    learnChange(ReplacementSteps.createReplacement(original, replica, member, statuses, 10_000));
  }

  @Test
  void keepsAnAddressThatIsEditedAfterAChangeUntilTheNextChange() throws IOException {
    changeMember(COORDINATOR, original.getMember(COORDINATOR).withAddress("signed", 1, 0));
    directory.withConfig(membership.getConfig()).saveLearnedChanges();
    assertThat(directory.reloadFiles().getConfig().getMember(COORDINATOR).host())
        .isEqualTo("signed");

    directory.withConfig(original.moveMembers(List.of(COORDINATOR), "edited")).saveClusterFile();
    ClusterDirectory edited = directory.reloadFiles();
    edited.saveLearnedChanges();
    assertThat(edited.reloadFiles().getConfig().getMember(COORDINATOR).host()).isEqualTo("edited");

    changeMember(COORDINATOR, original.getMember(COORDINATOR).withAddress("later", 1, 0));
    edited.withConfig(membership.getConfig()).saveLearnedChanges();
    assertThat(edited.reloadFiles().getConfig().getMember(COORDINATOR).host()).isEqualTo("later");
  }

  @Test
  void keepsAGrantWithdrawnThatIsEditedAfterAChange() throws IOException {
    ClusterConfig.Member rotated = createRotatedMember(COORDINATOR);
    changeMember(COORDINATOR, rotated);
    directory.withConfig(membership.getConfig()).saveLearnedChanges();
    Map<Principal, ClusterConfig.Member> members = new HashMap<>(original.members());
    members.put(COORDINATOR, original.getMember(COORDINATOR).withAccess(Set.of(), List.of()));

    directory.withConfig(original.withMembers(members)).saveClusterFile();

    assertThat(directory.reloadFiles().getConfig().getMember(COORDINATOR))
        .isEqualTo(rotated.withAccess(Set.of(), List.of()));
  }

  @Test
  void savesNoChangeWhileAnotherProcessHoldsTheLock() throws IOException {
    changeMember(COORDINATOR, null);
    ClusterDirectory changed = directory.withConfig(membership.getConfig());
    Files.createDirectories(directory.getDataRoot());

    try (LockFile lock = LockFile.tryAcquire(directory.getDataRoot(), "membership.json.lock")) {
      assertThat(lock).isNotNull();
      assertThat(changed.saveLearnedChanges()).isFalse();
      assertThat(directory.getLearnedFile()).doesNotExist();
    }
    assertThat(changed.saveLearnedChanges()).isTrue();
  }

  @Test
  void acceptsBundlesThatAreCopiedInReverseOrder() throws IOException {
    changeMember(COORDINATOR, createRotatedMember(COORDINATOR));
    ClusterConfig older = membership.getConfig();
    replaceKey(0, 100);

    directory.withConfig(membership.getConfig()).saveBundleFiles(Principal.ofReplica(0, 0));
    directory.withConfig(older).saveBundleFiles(COORDINATOR);

    assertThat(directory.reloadFiles().getConfig()).isEqualTo(membership.getConfig());
  }

  @Test
  void keepsAHostSettingWhenABundleIsInstalledAndCopiesItToNoBundle() throws IOException {
    Files.writeString(getHostSettingsFile(), "{\"direct_confirmations\": 1}");
    replaceKey(0, 100);

    directory.withConfig(membership.getConfig()).saveBundleFiles(Principal.ofReplica(0, 0));

    ClusterDirectory host = directory.reloadFiles();
    assertThat(host.getConfig().getSetting(Setting.DIRECT_CONFIRMATIONS)).isOne();
    ClusterDirectory bundle = host.getBundle(host.getRoot().resolve("bundle"));
    bundle.saveBundleFiles(COORDINATOR);
    host.saveClusterFile();
    assertThat(List.of(bundle.getClusterFile(), host.getClusterFile()))
        .allSatisfy(file -> assertThat(file).content().doesNotContain("direct_confirmations"));
  }

  @Test
  void refusesAHostSettingThatIsReplicated() throws IOException {
    Files.writeString(getHostSettingsFile(), "{\"retention_seconds\": 1}");

    assertThatThrownBy(directory::reloadFiles)
        .hasMessageContainingAll("host-settings.json", "retention_seconds is replicated");
  }

  private Path getHostSettingsFile() {
    return directory.getRoot().resolve("host-settings.json");
  }

  private void replaceKey(int index, long startEpoch) {
    Principal replica = Principal.ofReplica(0, index);
    MembershipChange.Builder change =
        MembershipChanges.createMemberChange(
            membership.getConfig(), replica, createRotatedMember(replica));
    change.getMemberBuilder().setStartEpoch(startEpoch);
    learnChange(change);
  }

  private void pinReceipt(long startEpoch) {
    learnChange(
        MembershipChange.newBuilder().setPin(ReceiptPin.newBuilder().setStartEpoch(startEpoch)));
  }

  private ClusterConfig.Member createRotatedMember(Principal principal) {
    return original
        .getMember(principal)
        .withPublicKey(
            Ed25519Keyring.encodePublicKey(Ed25519Keyring.generateKeyPair().getPublic()));
  }

  private void changeMember(Principal principal, ClusterConfig.Member member) {
    learnChange(MembershipChanges.createMemberChange(membership.getConfig(), principal, member));
  }

  private void learnChange(MembershipChange.Builder change) {
    membership.learnChange(
        MembershipChanges.signChange(membership.getConfig(), operator, change), operator);
  }
}
