package dev.fenceline.admin.membership;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.MemberSecrets;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Holds new private keys until the cluster file names them, so that a crash at any point leaves
 * each member with a key that the file accepts.
 */
final class StagedKeys {
  private StagedKeys() {}

  static void stageKeys(ClusterDirectory directory, MemberSecrets secrets) throws IOException {
    ClusterDirectory staging = getStagingDirectory(directory, secrets.getPublicKey());
    DurableFiles.createDirectories(staging.getKeyDirectory());
    secrets.writeTo(staging);
    for (Path file : DurableFiles.listFiles(staging.getKeyDirectory())) {
      DurableFiles.syncFile(file);
    }
    DurableFiles.syncFile(staging.getKeyDirectory());
  }

  /**
   * Moves the staged keys that the cluster file names into the key directory, and deletes any
   * others.
   */
  static void installKeys(ClusterDirectory directory) throws IOException {
    for (ClusterConfig.Member member : directory.getConfig().members().values()) {
      Path staged = getStagingDirectory(directory, member.publicKey()).getKeyDirectory();
      if (Files.isDirectory(staged)) {
        for (Path file : DurableFiles.listFiles(staged)) {
          DurableFiles.renameFile(file, directory.getKeyDirectory().resolve(file.getFileName()));
        }
      }
    }
    DurableFiles.deleteRecursively(getStagingRoot(directory));
  }

  private static ClusterDirectory getStagingDirectory(
      ClusterDirectory directory, ByteString publicKey) {
    return ClusterDirectory.ofConfig(
        getStagingRoot(directory).resolve(Digests.formatHex(publicKey)), directory.getConfig());
  }

  private static Path getStagingRoot(ClusterDirectory directory) {
    return directory.getKeyDirectory().resolve("staged");
  }
}
