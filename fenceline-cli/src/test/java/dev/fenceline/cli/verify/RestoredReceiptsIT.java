package dev.fenceline.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.cli.ScriptedReplicasFixture;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ReceiptPin;
import dev.fenceline.testkit.fixture.SigningGroup;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

  private CertificateVerifier createVerifier(ReceiptPin.Builder pin) {
    return new CertificateVerifier(
        replaceKey(directory.getConfig(), 6, pin), directory.loadKeyring(Principal.OPERATOR));
  }

  private static ReceiptPin.Builder createPin(SigningGroup history, long sequence) {
    return ReceiptPin.newBuilder()
        .setSequence(sequence)
        .setReceiptHash(
            Digests.computeDigest(
                Digests.Domain.RECEIPT, history.getBlock(sequence).receiptBytes()));
  }
}
