package dev.fenceline.protocol.config;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.CertificateAuthority;
import dev.fenceline.protocol.crypto.Ed25519Keyring;
import dev.fenceline.protocol.crypto.Pem;
import dev.fenceline.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.SecureRandom;
import java.util.Base64;

/** The new private keys of one member. */
public final class MemberSecrets {
  private static final int TOKEN_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Principal principal;
  private final KeyPair signingKeys = Ed25519Keyring.generateKeyPair();
  private final String tlsIdentity;
  private final byte[] gatewayToken = new byte[TOKEN_BYTES];

  public MemberSecrets(Principal principal, CertificateAuthority authority) {
    this.principal = principal;
    tlsIdentity = authority.issueIdentity(principal);
    RANDOM.nextBytes(gatewayToken);
  }

  public ByteString getPublicKey() {
    return Ed25519Keyring.encodePublicKey(signingKeys.getPublic());
  }

  /** Writes the member's key files, and replaces any that it had. */
  public void writeTo(ClusterDirectory directory) throws IOException {
    DurableFiles.createDirectories(directory.getRoot());
    Files.createDirectories(
        directory.getKeyDirectory(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    ConfigFiles.writeSecretFile(
        directory.getSigningKeyFile(principal), Pem.formatPrivateKey(signingKeys.getPrivate()));
    ConfigFiles.writeSecretFile(directory.getTlsFile(principal), tlsIdentity);
    if (principal.role() == Principal.Role.COORDINATOR) {
      String token = Base64.getUrlEncoder().withoutPadding().encodeToString(gatewayToken);
      ConfigFiles.writeSecretFile(directory.getGatewayTokenFile(principal), token + "\n");
    }
  }
}
