package dev.fenceline.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.admin.receipt.OlderPins;
import dev.fenceline.admin.receipt.ReceiptDownload;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.ScriptedReplicasFixture;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateJson;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReceiptPin;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.SignedChange;
import dev.fenceline.testkit.fixture.SigningGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restore has cut 41 blocks back to 2, and a pin from before rules version 3 follows. */
class OlderPinsIT extends ScriptedReplicasFixture {
  private static final long CUT_SEQUENCE = 2;

  private Certificate lost;
  private SigningGroup restored;
  private long restartEpoch;

  @BeforeEach
  void restoreGroup() {
    IntStream.range(0, 40).forEach(_ -> group.appendBlock());
    lost = commitDecision(group, "imported");
    restored = group.createRestoredGroup(CUT_SEQUENCE);
    restored.reinstateBlocks(group, CUT_SEQUENCE);
    restartEpoch = restored.getBlock(CUT_SEQUENCE + 1).receipt().getEpoch();
  }

  @Test
  void takesTheRestartEpochOfAnOlderPinFromItsSavedReceipt() throws Exception {
    long sequence = restored.getHeadSequence();
    Certificate late = commitDecision(restored.createFork(sequence), "late");
    restored.setEpoch(2 * restartEpoch);
    restored.appendBlock();
    saveReceipts(restored);
    savePin(createPin(restored, sequence), 2 * restartEpoch);

    assertVerdict(lost, "VALID");
    assertVerdict(late, "INVALID");
    assertThat(runOnCluster("audit", "--offline", "--certificate", writeCertificate(lost)).errors())
        .isEmpty();
  }

  @Test
  void cannotTellALostCertificateFromAForgedOneAboveAnOlderPinOfTheCut() throws Exception {
    Certificate forged = commitDecision(group.createFork(CUT_SEQUENCE), "forged");
    saveReceipts(restored);
    savePin(createPin(restored, CUT_SEQUENCE), restartEpoch - 1);

    assertVerdict(lost, "UNDECIDED");
    assertVerdict(forged, "UNDECIDED");
  }

  @Test
  void verifiesALostCertificateAfterAnOlderPinWithoutItsReceipt() throws IOException {
    savePin(createPin(restored, restored.getHeadSequence()), 2 * restartEpoch);
    assertVerdict(lost, "UNDECIDED");

    saveRestoreChange();

    assertVerdict(lost, "VALID");
  }

  @Test
  void takesARestoreFromALaterReceiptOnlyWithTheOperatorsSignature() throws IOException {
    savePin(createPin(restored, restored.getHeadSequence()), 2 * restartEpoch);
    Receipt.Builder later = restored.getBlock(restored.getHeadSequence()).receipt().toBuilder();
    later.setSequence(1_000);
    Receipt.Builder forged = later.clone();
    forged.getRestoresBuilder(0).setKeptSequence(1);
    Path file = Files.createDirectory(root.resolve("receipts")).resolve("group-0.txt");
    Files.write(file, List.of("fenceline-receipts 1", encodeReceipt(forged)));
    assertVerdict(lost, "UNDECIDED");

    Files.write(file, List.of(encodeReceipt(later)), StandardOpenOption.APPEND);

    assertVerdict(lost, "VALID");
  }

  @Test
  void takesARestoreThatAwaitsItsAcceptanceFromTheGroup() throws Exception {
    savePin(createPin(restored, CUT_SEQUENCE), restartEpoch - 1);
    Receipt first = createFirstReceipt(Restore.Builder::clearKeptEpoch);

    assertThat(verifyLostProof(createOlderPins(first).createRecordCheck(first)).getSequence())
        .isEqualTo(41);
  }

  @Test
  void acceptsNoSavedCertificateAboveAPinAtTheCutOfASuspendedGroup() throws IOException {
    savePin(createPin(group, CUT_SEQUENCE), 1);

    assertUndecided(createOlderPins(createFirstReceipt(Restore.Builder::clearKeptEpoch)));
  }

  @Test
  void acceptsNoRecordAboveAPinAtTheCutOfARestoreUnderLaterRules() throws IOException {
    savePin(createPin(group, CUT_SEQUENCE), 1);
    Receipt first = createFirstReceipt(restore -> restore.setKeptEpoch(0));

    assertUndecided(createOlderPins(first).createRecordCheck(first));
  }

  /** The certificate is then of a block that the group has dropped, as stolen keys can sign it. */
  @Test
  void rejectsABlockAboveAPinThatTheRestoreHasFollowed() throws Exception {
    SigningGroup rotated = group.createFork(CUT_SEQUENCE);
    rotated.setEpoch(1);
    rotated.appendBlock();
    saveReceipts(rotated);
    savePin(createPin(rotated, CUT_SEQUENCE), 1);
    saveRestoreChange();

    assertVerdict(lost, "INVALID");
  }

  @Test
  void acceptsNoBlockAboveAPinThatTheRestoreHasFollowedWithoutSavedReceipts() throws IOException {
    savePin(createPin(group, CUT_SEQUENCE), 1);
    saveRestoreChange();

    assertVerdict(lost, "UNDECIDED");
  }

  @Test
  void acceptsNoBlockAboveAPinThatTheRestoreHasLost() throws IOException {
    savePin(createPin(group, 20), 1);
    saveRestoreChange();

    assertVerdict(lost, "UNDECIDED");
  }

  @Test
  void trustsAPinThatNamesNoRestoreUnderVersion3() throws IOException {
    savePin(createPin(group, CUT_SEQUENCE).setRestartEpoch(0), 1);
    saveRestoreChange();

    assertVerdict(lost, "INVALID");
  }

  private Receipt createFirstReceipt(Consumer<Restore.Builder> editRestore) {
    Receipt.Builder first = restored.getBlock(CUT_SEQUENCE + 1).receipt().toBuilder();
    editRestore.accept(first.getRestoresBuilder(0));
    return first.build();
  }

  private OlderPins createOlderPins(Receipt head) {
    var olderPins = new OlderPins(directory);
    olderPins.addHead(head);
    return olderPins;
  }

  private Receipt verifyLostProof(CertificateVerifier.OlderPinCheck check)
      throws IOException, InvalidCertificateException {
    return new CertificateVerifier(directory.getConfig(), directory.loadKeyring(Principal.OPERATOR))
        .withOlderPinCheck(check)
        .verifyProof(lost.getProof());
  }

  private void assertUndecided(CertificateVerifier.OlderPinCheck check) {
    assertThatThrownBy(() -> verifyLostProof(check))
        .isInstanceOf(InvalidCertificateException.class)
        .hasMessageContaining("its cut exactly at the pin");
  }

  private void saveReceipts(SigningGroup history) throws Exception {
    sources.forEach(source -> source.setGroup(history));
    ReceiptDownload.saveReceipts(directory, Principal.OPERATOR, 0, Duration.ofMinutes(1));
  }

  private void savePin(ReceiptPin.Builder pin, long startEpoch) throws IOException {
    saveConfig(replaceKey(directory.getConfig(), 6, pin, ByteString.EMPTY, startEpoch));
  }

  private void saveRestoreChange() throws IOException {
    SignedChange change =
        MembershipChanges.signChange(
            directory.getConfig(),
            directory.loadKeyring(Principal.OPERATOR),
            MembershipChanges.createRestoreChange(0, restartEpoch, CUT_SEQUENCE));
    saveConfig(MembershipChanges.applyChanges(directory.getConfig(), List.of(change)));
  }

  private void saveConfig(ClusterConfig config) throws IOException {
    directory = directory.withConfig(config);
    directory.saveClusterFile();
  }

  private static String encodeReceipt(Receipt.Builder receipt) {
    return Base64.getEncoder().encodeToString(receipt.build().toByteArray());
  }

  private Path writeCertificate(Certificate certificate) throws IOException {
    return Files.writeString(
        root.resolve("certificate.json"),
        CertificateJson.formatCertificate(certificate).toString());
  }

  private void assertVerdict(Certificate certificate, String expectedVerdict) throws IOException {
    CommandResult result = runOnCluster("certificate", "verify", writeCertificate(certificate));
    assertThat(result.output()).startsWith(expectedVerdict);
    if (!expectedVerdict.equals("VALID")) {
      assertThat(result.output()).contains("end with another receipt");
    }
    assertThat(result.exitCode()).isEqualTo(expectedVerdict.equals("VALID") ? 0 : 1);
  }
}
