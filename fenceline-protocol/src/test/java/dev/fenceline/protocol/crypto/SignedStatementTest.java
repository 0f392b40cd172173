package dev.fenceline.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.crypto.Keyring.Domain;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SignedStatementTest {
  private static final Principal SIGNER = Principal.ofReplica(0, 2);
  private static final Principal RECIPIENT = Principal.ofReplica(0, 4);
  private static final ByteString MESSAGE = ByteString.copyFromUtf8("receipt");
  private static final ByteString SIGNATURE = ByteString.copyFromUtf8("signature");
  private static final SignedStatement STATEMENT =
      new SignedStatement(SIGNER, Domain.COMMIT, MESSAGE, SIGNATURE);

  private ClusterDirectory directory;
  private ByteString authenticator;

  @BeforeEach
  void createAuthenticator(@TempDir Path root) throws IOException {
    directory =
        new ClusterGenerator(ClusterLayout.createLocal(1, 1, 1, 1, 7000), Map.of()).writeTo(root);
    MacKey key = deriveKey(SIGNER, RECIPIENT);
    authenticator =
        STATEMENT.createAuthenticator(0, index -> index == RECIPIENT.index() ? key : null);
  }

  @Test
  void derivesOneKeyForEachPairFromReloadedKeyFiles() {
    assertThat(STATEMENT.hasValidMac(authenticator, RECIPIENT, deriveKey(RECIPIENT, SIGNER)))
        .isTrue();
    assertThat(
            STATEMENT.hasValidMac(
                authenticator, RECIPIENT, deriveKey(Principal.ofReplica(0, 5), SIGNER)))
        .isFalse();
  }

  @Test
  void coversSenderRecipientDomainMessageAndSignature() {
    MacKey key = deriveKey(RECIPIENT, SIGNER);
    assertThat(
            List.of(
                new SignedStatement(RECIPIENT, Domain.COMMIT, MESSAGE, SIGNATURE),
                new SignedStatement(SIGNER, Domain.BATCH, MESSAGE, SIGNATURE),
                new SignedStatement(SIGNER, Domain.COMMIT, SIGNATURE, SIGNATURE),
                new SignedStatement(SIGNER, Domain.COMMIT, MESSAGE, MESSAGE),
                new SignedStatement(
                    SIGNER, Domain.COMMIT, MESSAGE.concat(SIGNATURE), ByteString.EMPTY)))
        .noneMatch(altered -> altered.hasValidMac(authenticator, RECIPIENT, key));
    assertThat(STATEMENT.hasValidMac(authenticator, Principal.ofReplica(1, RECIPIENT.index()), key))
        .isFalse();
  }

  @Test
  void rejectsMissingKeyAndTruncatedAuthenticator() {
    assertThat(STATEMENT.hasValidMac(authenticator, Principal.ofReplica(0, 5), null)).isFalse();
    assertThat(
            STATEMENT.hasValidMac(
                authenticator.substring(0, 70), RECIPIENT, deriveKey(RECIPIENT, SIGNER)))
        .isFalse();
  }

  @Test
  void derivesNoKeyFromMalformedOrSmallOrderPoint() {
    KeyAgreement agreement = loadAgreement(SIGNER);
    assertThat(agreement.deriveKey(ByteString.copyFrom(new byte[32]))).isNull();
    assertThat(agreement.deriveKey(MESSAGE)).isNull();
    assertThat(agreement.deriveKey(ByteString.EMPTY)).isNull();
  }

  private MacKey deriveKey(Principal owner, Principal peer) {
    return Objects.requireNonNull(
        loadAgreement(owner).deriveKey(loadAgreement(peer).getPublicKey()));
  }

  private KeyAgreement loadAgreement(Principal principal) {
    return Objects.requireNonNull(directory.loadKeyring(principal).createKeyAgreement());
  }
}
