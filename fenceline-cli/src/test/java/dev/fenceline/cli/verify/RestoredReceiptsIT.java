package dev.fenceline.cli.verify;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.admin.receipt.ExpiringReceipts;
import dev.fenceline.admin.receipt.KnownRestores;
import dev.fenceline.admin.receipt.LinkedCertificates;
import dev.fenceline.admin.receipt.LostReceipts;
import dev.fenceline.admin.receipt.ReceiptDownload;
import dev.fenceline.admin.receipt.ReceiptFile;
import dev.fenceline.cli.ScriptedReplicasFixture;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReceiptPin;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.testkit.fixture.SigningGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore has cut 40 blocks back to 2, and a key is replaced afterward. */
class RestoredReceiptsIT extends ScriptedReplicasFixture {
  private SigningGroup restored;

  @BeforeEach
  void restoreGroup() {
    IntStream.range(0, 40).forEach(_ -> group.appendBlock());
    restored = group.createRestoredGroup(2);
    restored.reinstateBlocks(group, 2);
  }

  @Test
  void acceptsALostCertificateAboveThePinOfALaterHistory() throws Exception {
    CommitProof lost = group.createProof(30);
    ReceiptPin.Builder pin = createPin(restored, restored.getHeadSequence());
    assertThatThrownBy(() -> createVerifier(pin).verifyProof(lost))
        .hasMessageContaining("end with another receipt");
    pin.setRestartEpoch(restored.getBlock(3).receipt().getEpoch());
    assertThat(createVerifier(pin).verifyProof(lost).getSequence()).isEqualTo(30);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void linksAKeptReceiptToAPinInEitherHistory(boolean isLossImported) throws Exception {
    ReceiptDownload.saveReceipts(directory, Principal.OPERATOR, 0, Duration.ofMinutes(1));
    SigningGroup current = group.createRestoredGroup(2);
    current.reinstateBlocks(group, isLossImported ? 40 : 2);
    sources.forEach(source -> source.setGroup(current));
    ReceiptDownload.saveReceipts(directory, Principal.OPERATOR, 0, Duration.ofMinutes(1));

    ReceiptFile laterPin = openFile(createPin(current, current.getHeadSequence()));
    assertThat(laterPin.linksToPin(group.getBlock(1).receiptBytes())).isTrue();
    assertThat(laterPin.linksToPin(group.getBlock(3).receiptBytes())).isFalse();
    assertThat(openFile(createPin(group, 40)).linksToPin(group.getBlock(1).receiptBytes()))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsNoGapAfterAPinThatTheRestoreHasDropped(boolean isCutPinned) throws Exception {
    ReceiptDownload.saveReceipts(directory, Principal.OPERATOR, 0, Duration.ofMinutes(1));
    sources.forEach(source -> source.setGroup(restored));
    ReceiptDownload.saveReceipts(directory, Principal.OPERATOR, 0, Duration.ofMinutes(1));
    ClusterConfig config = replaceKey(directory.getConfig(), 0, createPin(group, 40));
    for (int index = 1; index <= 2; index++) {
      config =
          replaceKey(
              config, index, createPin(restored, isCutPinned ? 2 : restored.getHeadSequence()));
    }
    ClusterDirectory rotated = directory.withConfig(config);

    assertThatCode(
            () ->
                ExpiringReceipts.saveRequiredReceipts(
                    rotated, Principal.ofReplica(0, 3), Duration.ofSeconds(1)))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void needsOnlyTheRecordOfLostReceiptsForALostPinThatIsNotSaved(boolean isCutPinned)
      throws Exception {
    ClusterDirectory rotated = replaceKeysAroundRestore(isCutPinned);
    Principal replica = Principal.ofReplica(0, 2);

    ExpiringReceipts.saveRequiredReceipts(rotated, replica, Duration.ofSeconds(1));
    assertThat(new ReceiptFile(rotated, 0).linksToPin(group.getBlock(1).receiptBytes())).isTrue();
    assertThatThrownBy(() -> ExpiringReceipts.checkLostReceipts(rotated, replica))
        .hasMessageContaining("has no record of them");
    try (var lostReceipts = new LostReceipts(root, 0)) {
      lostReceipts.addRestore(getRestartEpoch());
    }
    ExpiringReceipts.checkLostReceipts(rotated, replica);
  }

  @Test
  void findsNoGapAfterTwoLostPinsBeforeAnyLaterPin() throws Exception {
    ClusterDirectory rotated = loseTwoPins();
    Principal replica = Principal.ofReplica(0, 2);

    ExpiringReceipts.saveRequiredReceipts(rotated, replica, Duration.ofMinutes(1));

    assertThatThrownBy(() -> ExpiringReceipts.checkLostReceipts(rotated, replica))
        .hasMessageContaining("has no record of them");
    try (var lostReceipts = new LostReceipts(root, 0)) {
      lostReceipts.addRestore(getRestartEpoch());
    }
    ExpiringReceipts.checkLostReceipts(rotated, replica);
    ClusterConfig expired =
        replaceKey(rotated.getConfig(), 2, createPin(restored, restored.getHeadSequence()));
    assertThat(
            new ReceiptFile(directory.withConfig(expired), 0)
                .linksToPin(group.getBlock(1).receiptBytes()))
        .isTrue();
  }

  @Test
  void findsAGapInTheKeptBlocksBeforeTwoLostPins() throws Exception {
    ClusterDirectory rotated = loseTwoPins();
    ReceiptDownload.saveReceipts(rotated, Principal.OPERATOR, 0, Duration.ofMinutes(1));
    Path file = new ReceiptFile(rotated, 0).getPath();
    List<String> lines = new ArrayList<>(Files.readAllLines(file));
    lines.remove(2);
    Files.write(file, lines);
    pruneBlocks(2);

    assertThatThrownBy(
            () ->
                ExpiringReceipts.saveRequiredReceipts(
                    rotated, Principal.ofReplica(0, 2), Duration.ofMinutes(1)))
        .hasMessageContaining("has a gap after sequence=0");
  }

  private ClusterDirectory loseTwoPins() {
    sources.forEach(source -> source.setGroup(restored));
    return directory.withConfig(
        replaceKey(
            replaceKey(directory.getConfig(), 5, createPin(group, 20)), 6, createPin(group, 40)));
  }

  @Test
  void needsTheRecordOfARestoreThatThePinnedReceiptNoLongerDeclares() throws Exception {
    for (int count = 0; count < Restores.MAX_RESTORES_PER_RECEIPT; count++) {
      restored.restoreInPlace(restored.getHeadSequence());
    }
    sources.forEach(source -> source.setGroup(restored));
    ReceiptDownload.saveReceipts(directory, Principal.OPERATOR, 0, Duration.ofMinutes(1));
    Receipt head = restored.getBlock(restored.getHeadSequence()).receipt();
    ReceiptPin.Builder pin = createPin(restored, head.getSequence());
    ClusterConfig config =
        replaceKey(directory.getConfig(), 5, pin, ByteString.EMPTY, head.getEpoch() + 1);
    ClusterDirectory rotated = directory.withConfig(replaceKey(config, 6, pin));
    try (var lostReceipts = new LostReceipts(root, 0)) {
      for (Restore restore : head.getRestoresList()) {
        lostReceipts.addRestore(restore.getRestartEpoch());
      }
    }

    assertThatThrownBy(() -> ExpiringReceipts.checkLostReceipts(rotated, Principal.ofReplica(0, 0)))
        .hasMessageContaining("restart_epoch=" + getRestartEpoch());
    assertThat(KnownRestores.addRestores(rotated, head).getRestores(0).getRestartEpoch())
        .isEqualTo(getRestartEpoch());
  }

  @Test
  void findsAGapInTheKeptBlocksBeforeALostPin() throws Exception {
    ClusterDirectory rotated = replaceKeysAroundRestore(false);
    var file = new ReceiptFile(rotated, 0);
    List<String> lines = new ArrayList<>(Files.readAllLines(file.getPath()));
    lines.remove(2);
    Files.write(file.getPath(), lines);

    MembershipLog log = rotated.getConfig().log();
    ReceiptPin lostPin = createPin(group, 40).setStartEpoch(1).build();
    assertThat(ExpiringReceipts.linksKeySet(file, log, ReceiptPin.getDefaultInstance(), lostPin))
        .isFalse();
  }

  /** Saves only the receipts of the restored history. */
  private ClusterDirectory replaceKeysAroundRestore(boolean isCutPinned) throws Exception {
    sources.forEach(source -> source.setGroup(restored));
    ReceiptDownload.saveReceipts(directory, Principal.OPERATOR, 0, Duration.ofMinutes(1));
    ReceiptPin.Builder laterPin =
        createPin(restored, isCutPinned ? 2 : restored.getHeadSequence())
            .setRestartEpoch(getRestartEpoch());
    return directory.withConfig(
        replaceKey(replaceKey(directory.getConfig(), 0, createPin(group, 40)), 1, laterPin));
  }

  @Test
  void verifiesALostCertificateAfterThreeOfItsKeysAreRetired() throws Exception {
    Certificate lost = commitDecision(group, "imported");
    Certificate forged = commitDecision(group.createFork(40), "forged");
    recordCertificate(lost);
    ReceiptPin.Builder pin =
        createPin(restored, restored.getHeadSequence())
            .setRestartEpoch(restored.getBlock(3).receipt().getEpoch());
    ClusterConfig config = directory.getConfig();
    for (int index = 0; index < 3; index++) {
      config = replaceKey(config, index, pin, LostReceipts.publishRecord(root, 0));
    }
    var verifier = new CertificateVerifier(config, directory.loadKeyring(Principal.OPERATOR));
    assertThat(
            LinkedCertificates.verifyCertificate(directory, verifier, lost).receipt().getSequence())
        .isEqualTo(41);

    // The attacker extends the list that the replacements name.
    Path list = DurableFiles.listFiles(root.resolve("receipts")).getFirst();
    recordCertificate(forged);
    Files.copy(root.resolve("restores/group-0-lost-receipts.txt"), list, REPLACE_EXISTING);
    assertThatThrownBy(() -> LinkedCertificates.verifyCertificate(directory, verifier, forged))
        .isInstanceOf(InvalidCertificateException.class);
  }

  @Test
  void recordsAKeptReceiptWhoseProofEndsInALostOne() throws IOException {
    ByteString kept = group.getBlock(2).receiptBytes();
    CommitProof.Builder proof = group.createProof(3).toBuilder().clearReceipts();
    proof.addReceipts(kept).addReceipts(group.getBlock(3).receiptBytes());
    recordCertificate(Certificate.newBuilder().setProof(proof).build());

    ClusterConfig config =
        replaceKey(
            directory.getConfig(), 0, createPin(restored, 3), LostReceipts.publishRecord(root, 0));
    assertThat(LostReceipts.isListed(directory.withConfig(config), 0, kept)).isTrue();
  }

  @Test
  void keepsTheLinesOfSimultaneousCommandsWhole() throws IOException {
    ByteString hash = createPin(group, 3).getReceiptHash();
    try (var first = new LostReceipts(root, 0);
        var second = new LostReceipts(root, 0)) {
      for (int count = 0; count < 1_000; count++) {
        first.addHash(hash);
        second.addHash(hash);
      }
    }
    assertThat(Files.readAllLines(root.resolve("restores/group-0-lost-receipts.txt")))
        .containsOnly("", Digests.formatHex(hash));
  }

  private long getRestartEpoch() {
    return restored.getBlock(3).receipt().getEpoch();
  }

  private void recordCertificate(Certificate certificate) throws IOException {
    try (var lostReceipts = new LostReceipts(root, 0)) {
      lostReceipts.addCertificate(restored.getBlock(3).receipt(), certificate);
    }
  }

  private ReceiptFile openFile(ReceiptPin.Builder pin) {
    return new ReceiptFile(directory.withConfig(replaceKey(directory.getConfig(), 6, pin)), 0);
  }

  private CertificateVerifier createVerifier(ReceiptPin.Builder pin) {
    return new CertificateVerifier(
        replaceKey(directory.getConfig(), 6, pin), directory.loadKeyring(Principal.OPERATOR));
  }
}
