package dev.fenceline.protocol.config;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterConfig.Member;
import dev.fenceline.protocol.crypto.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** Generates the identity and keys of a new cluster, and writes cluster directories. */
public final class ClusterGenerator {
  private final SecureRandom random = new SecureRandom();
  private final Map<Principal, MemberSecrets> secrets = new HashMap<>();
  private final CertificateAuthority authority;
  private final ClusterConfig config;
  private final String clusterFileText;

  public ClusterGenerator(ClusterLayout layout, Map<Setting, Long> settings) {
    this(layout, settings, ProtocolVersion.LATEST);
  }

  public ClusterGenerator(
      ClusterLayout layout, Map<Setting, Long> settings, ProtocolVersion version) {
    settings.forEach(Setting::checkValue);
    ByteString clusterId = ByteString.copyFrom(generateBytes(ClusterFileReader.CLUSTER_ID_BYTES));
    authority = new CertificateAuthority(clusterId);
    Map<Principal, Member> members = new LinkedHashMap<>();
    for (var entry : layout.members().entrySet()) {
      var memberSecrets = new MemberSecrets(entry.getKey(), authority);
      secrets.put(entry.getKey(), memberSecrets);
      members.put(entry.getKey(), entry.getValue().withPublicKey(memberSecrets.getPublicKey()));
    }
    config =
        new ClusterConfig(
            clusterId,
            authority.getCertificate(),
            layout.groupCount(),
            members,
            layout.terminals(),
            settings,
            MembershipLog.createEmpty(version));
    clusterFileText = ClusterFileWriter.formatFile(config);
  }

  public ClusterConfig getConfig() {
    return config;
  }

  /** Writes the cluster file and every private key. It formats no data directory. */
  public ClusterDirectory writeTo(Path root) throws IOException {
    ClusterDirectory directory = ClusterDirectory.ofConfig(root, config);
    writeKeys(directory, config.members().keySet());
    ConfigFiles.writeSecretFile(directory.getAuthorityKeyFile(), authority.getPrivateKey());
    return finishDirectory(directory);
  }

  /** Writes the cluster file and the private keys of {@code principals} alone. */
  public ClusterDirectory writeBundle(Path root, Collection<Principal> principals)
      throws IOException {
    ClusterDirectory directory = ClusterDirectory.ofConfig(root, config);
    writeKeys(directory, principals);
    return finishDirectory(directory);
  }

  /** Writes the cluster file last, so that a directory with that file has durable keys. */
  private ClusterDirectory finishDirectory(ClusterDirectory directory) throws IOException {
    ConfigFiles.syncKeys(directory);
    ConfigFiles.writePublicFile(directory.getClusterFile(), clusterFileText);
    return directory;
  }

  private void writeKeys(ClusterDirectory directory, Collection<Principal> principals)
      throws IOException {
    for (Principal principal : principals) {
      Objects.requireNonNull(secrets.get(principal)).writeTo(directory);
    }
  }

  private byte[] generateBytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }
}
