package dev.fenceline.transport;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterFileReader;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.crypto.Ed25519Keyring;
import dev.fenceline.protocol.crypto.Keyring;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The current members, their keys and their addresses. They follow changes to the cluster file, so
 * that a removed member or replaced key is refused and a moved one is found without a restart.
 */
final class Membership {
  private static final Logger LOGGER = LoggerFactory.getLogger(Membership.class);

  private record Snapshot(
      ClusterConfig config, Keyring verifier, Map<String, Principal> principalsByName) {}

  private final Path clusterFile;
  private volatile Snapshot snapshot;

  /** Null until the first reload, because the file may have changed since the process read it. */
  private @Nullable FileTime modifiedTime;

  Membership(ClusterDirectory directory) {
    clusterFile = directory.getClusterFile();
    snapshot = createSnapshot(directory.getConfig());
  }

  ClusterConfig getConfig() {
    return snapshot.config();
  }

  /** Returns whether {@code name} is a member, and {@code signature} is from its current key. */
  boolean isMemberSignature(String name, KeyProof proof, ByteString signature) {
    Principal peer = findPrincipal(name);
    return peer != null && proof.verifyPeerSignature(snapshot.verifier(), peer, signature);
  }

  @Nullable Principal findPrincipal(String name) {
    return snapshot.principalsByName().get(name);
  }

  ClusterConfig.@Nullable Member findMember(Principal principal) {
    return snapshot.config().members().get(principal);
  }

  /** Returns whether it loaded a new cluster file. It blocks on the disk. */
  synchronized boolean reloadIfModified() {
    FileTime newModifiedTime = readModifiedTime();
    if (newModifiedTime.equals(modifiedTime)) {
      return false;
    }
    modifiedTime = newModifiedTime;
    try {
      ClusterConfig config = ClusterFileReader.readFile(clusterFile);
      if (!config.clusterId().equals(snapshot.config().clusterId())) {
        throw new ConfigException(clusterFile + " has another cluster_id");
      }
      snapshot = createSnapshot(config);
      return true;
    } catch (ConfigException exception) {
      LOGGER.warn("Keeping the current members and addresses: {}", exception.getMessage());
      return false;
    }
  }

  private FileTime readModifiedTime() {
    return FileTime.fromMillis(clusterFile.toFile().lastModified());
  }

  private static Snapshot createSnapshot(ClusterConfig config) {
    Map<String, Principal> principalsByName = new HashMap<>();
    config
        .members()
        .keySet()
        .forEach(principal -> principalsByName.put(principal.toString(), principal));
    return new Snapshot(config, Ed25519Keyring.createVerifier(config), principalsByName);
  }
}
