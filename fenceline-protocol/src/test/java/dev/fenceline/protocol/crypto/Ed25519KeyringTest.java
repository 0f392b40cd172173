package dev.fenceline.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.crypto.Keyring.Domain;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class Ed25519KeyringTest {
  private static final Principal SIGNER = Principal.ofReplica(0, 2);
  private static final ByteString MESSAGE = ByteString.copyFromUtf8("receipt");
  private static final BigInteger GROUP_ORDER =
      BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));

  private ClusterDirectory directory;
  private Keyring verifier;
  private ByteString signature;

  @BeforeEach
  void signMessage(@TempDir Path root) throws IOException {
    directory =
        new ClusterGenerator(ClusterLayout.createLocal(1, 1, 1, 1, 7000), Map.of()).writeTo(root);
    verifier = Ed25519Keyring.createVerifier(directory.getConfig());
    signature = directory.loadKeyring(SIGNER).sign(Domain.COMMIT, MESSAGE);
  }

  @Test
  void signsTheDocumentedBytes() {
    ClusterConfig config = directory.getConfig();
    byte[] content =
        ByteString.copyFromUtf8("fenceline/1/commit\0")
            .concat(config.clusterId())
            .concat(MESSAGE)
            .toByteArray();

    assertThat(
            Ed25519.verify(
                signature.toByteArray(),
                0,
                config.getMember(SIGNER).publicKey().toByteArray(),
                0,
                content,
                0,
                content.length))
        .isTrue();
  }

  @Test
  void bindsTheSignerDomainAndMessage() {
    // The first call caches the signature, which must not affect the others.
    assertThat(verifier.verify(SIGNER, Domain.COMMIT, MESSAGE, signature)).isTrue();
    assertThat(verifier.verify(Principal.ofReplica(0, 3), Domain.COMMIT, MESSAGE, signature))
        .isFalse();
    assertThat(verifier.verify(Principal.ofReplica(9, 3), Domain.COMMIT, MESSAGE, signature))
        .isFalse();
    assertThat(verifier.verify(SIGNER, Domain.PREPARE, MESSAGE, signature)).isFalse();
    assertThat(verifier.verify(SIGNER, Domain.COMMIT, MESSAGE.substring(1), signature)).isFalse();
    assertThat(verifier.verify(SIGNER, Domain.COMMIT, MESSAGE, signature.substring(1))).isFalse();
    assertThat(verifier.verify(SIGNER, Domain.COMMIT, MESSAGE, signature)).isTrue();
  }

  @Test
  void rejectsEveryBitFlipAndStaysUsable() {
    for (int bit = 0; bit < 8 * signature.size(); bit++) {
      byte[] altered = signature.toByteArray();
      altered[bit / 8] ^= (byte) (1 << bit % 8);
      assertThat(verifier.verify(SIGNER, Domain.COMMIT, MESSAGE, ByteString.copyFrom(altered)))
          .isFalse();
      assertThat(verifier.verify(SIGNER, Domain.COMMIT, MESSAGE, signature)).isTrue();
    }
  }

  @Test
  void rejectsAMessageAboveTheProviderLimitAndStaysUsable() {
    ByteString oversized = ByteString.copyFrom(new byte[1_100_000]);
    assertThat(verifier.verify(SIGNER, Domain.COMMIT, oversized, signature)).isFalse();
    assertThat(verifier.verify(SIGNER, Domain.COMMIT, MESSAGE, signature)).isTrue();
  }

  @Test
  void rejectsAScalarThatIsNotReduced() {
    BigInteger scalar =
        new BigInteger(
            1, org.bouncycastle.util.Arrays.reverse(signature.substring(32).toByteArray()));
    byte[] unreduced = org.bouncycastle.util.Arrays.reverse(scalar.add(GROUP_ORDER).toByteArray());

    assertThat(unreduced).hasSize(32);
    assertThat(
            verifier.verify(
                SIGNER,
                Domain.COMMIT,
                MESSAGE,
                signature.substring(0, 32).concat(ByteString.copyFrom(unreduced))))
        .isFalse();
  }

  @Test
  void refusesAnotherMembersKeyFile() throws IOException {
    Files.copy(
        directory.getSigningKeyFile(Principal.OPERATOR),
        directory.getSigningKeyFile(SIGNER),
        StandardCopyOption.REPLACE_EXISTING);

    assertThatThrownBy(() -> directory.loadKeyring(SIGNER))
        .hasMessageContaining("does not match the public_key of replica-0-2");
  }

  @Test
  void keyFilesArePrivate() throws IOException {
    assertThat(Files.getPosixFilePermissions(directory.getSigningKeyFile(SIGNER)))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }
}
