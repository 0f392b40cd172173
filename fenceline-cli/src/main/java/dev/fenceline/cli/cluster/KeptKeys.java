package dev.fenceline.cli.cluster;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;

/**
 * The keys that {@code cluster replace-host --keep-keys} has left on old hosts, as one empty file
 * each in the operator's directory. The replacement is incomplete while one of them is valid.
 */
final class KeptKeys {
  private KeptKeys() {}

  static void addKey(ClusterDirectory directory, Principal member) throws IOException {
    DurableFiles.createDirectories(getMarkerDirectory(directory));
    DurableFiles.replaceFile(getMarkerFile(directory, member), new byte[0]);
  }

  static List<String> listAlarms(ClusterDirectory directory) {
    return directory.getConfig().members().keySet().stream()
        .filter(member -> Files.exists(getMarkerFile(directory, member)))
        .map(
            member ->
                "the replaced host of %1$s still has its valid key; run `fenceline member rotate %1$s`, or if that host is erased delete %2$s"
                    .formatted(member, getMarkerFile(directory, member)))
        .toList();
  }

  private static Path getMarkerFile(ClusterDirectory directory, Principal member) {
    byte[] publicKey = directory.getConfig().getPublicKey(member).toByteArray();
    return getMarkerDirectory(directory).resolve(HexFormat.of().formatHex(publicKey));
  }

  private static Path getMarkerDirectory(ClusterDirectory directory) {
    return directory.getRoot().resolve("kept-keys");
  }
}
