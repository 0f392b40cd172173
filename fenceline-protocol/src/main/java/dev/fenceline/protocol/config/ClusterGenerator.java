package dev.fenceline.protocol.config;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig.Member;
import dev.fenceline.protocol.crypto.CertificateAuthority;
import dev.fenceline.protocol.crypto.Ed25519Keyring;
import dev.fenceline.protocol.crypto.Pem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** Generates the identity and keys of a new cluster, and writes cluster directories. */
public final class ClusterGenerator {
  private static final int TOKEN_BYTES = 32;

  private record Secrets(String signingKey, String tlsIdentity, String gatewayToken) {}

  private final SecureRandom random = new SecureRandom();
  private final Map<Principal, Secrets> secrets = new HashMap<>();
  private final CertificateAuthority authority;
  private final ClusterConfig config;
  private final String clusterFileText;

  public ClusterGenerator(ClusterLayout layout, Map<Setting, Long> settings) {
    settings.forEach(Setting::checkValue);
    ByteString clusterId = ByteString.copyFrom(generateBytes(ClusterFileReader.CLUSTER_ID_BYTES));
    authority = new CertificateAuthority(clusterId);
    Map<Principal, Member> members = new LinkedHashMap<>();
    for (var entry : layout.members().entrySet()) {
      KeyPair keyPair = Ed25519Keyring.generateKeyPair();
      String token =
          Base64.getUrlEncoder().withoutPadding().encodeToString(generateBytes(TOKEN_BYTES));
      secrets.put(
          entry.getKey(),
          new Secrets(
              Pem.formatPrivateKey(keyPair.getPrivate()),
              authority.issueIdentity(entry.getKey()),
              token));
      Member member = entry.getValue();
      members.put(
          entry.getKey(),
          new Member(
              Ed25519Keyring.encodePublicKey(keyPair.getPublic()),
              member.host(),
              member.port(),
              member.metricsPort(),
              member.grantedTerminals(),
              member.consumedGroups()));
    }
    config =
        new ClusterConfig(
            clusterId,
            authority.getCertificate(),
            layout.groupCount(),
            members,
            layout.terminals(),
            settings);
    clusterFileText = ClusterFileWriter.formatFile(config);
  }

  public ClusterConfig getConfig() {
    return config;
  }

  /** Writes the cluster file and every private key. It formats no data directory. */
  public ClusterDirectory writeTo(Path root) throws IOException {
    ClusterDirectory directory = ClusterDirectory.ofConfig(root, config);
    writeKeys(directory, config.members().keySet());
    writeSecret(
        directory.getKeyDirectory().resolve("certificate-authority.pem"),
        authority.getPrivateKey());
    Files.writeString(directory.getClusterFile(), clusterFileText);
    return directory;
  }

  /** Writes the cluster file and the private keys of {@code principals} alone. */
  public ClusterDirectory writeBundle(Path root, Collection<Principal> principals)
      throws IOException {
    ClusterDirectory directory = ClusterDirectory.ofConfig(root, config);
    writeKeys(directory, principals);
    Files.writeString(directory.getClusterFile(), clusterFileText);
    return directory;
  }

  private void writeKeys(ClusterDirectory directory, Collection<Principal> principals)
      throws IOException {
    Files.createDirectories(directory.getRoot());
    Files.createDirectory(
        directory.getKeyDirectory(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    for (Principal principal : principals) {
      Secrets memberSecrets = Objects.requireNonNull(secrets.get(principal));
      writeSecret(directory.getSigningKeyFile(principal), memberSecrets.signingKey());
      writeSecret(directory.getTlsFile(principal), memberSecrets.tlsIdentity());
      if (principal.role() == Principal.Role.COORDINATOR) {
        writeSecret(directory.getGatewayTokenFile(principal), memberSecrets.gatewayToken() + "\n");
      }
    }
  }

  private static void writeSecret(Path file, String text) throws IOException {
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, text);
  }

  private byte[] generateBytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }
}
