package dev.fenceline.server.storage.backup;

import dev.fenceline.protocol.crypto.Digests;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Carries the first host's {@link RestartChoice} to the other hosts. Its checksum covers the
 * cluster, the group, both numbers and the digest of each file of the backup, so hosts that accept
 * one token restore the same bytes.
 */
public record RestartToken(long restartEpoch, long keptSequence) {
  private static final Pattern FORMAT = Pattern.compile("([0-9]{1,18})-([0-9]{1,18})-[0-9a-f]{16}");

  public String formatToken(BackupManifest backup) {
    String numbers = restartEpoch + "-" + keptSequence;
    String content =
        "%s %s %d %s"
            .formatted(numbers, backup.clusterId(), backup.group(), new TreeMap<>(backup.files()));
    byte[] checksum = Digests.createSha256().digest(content.getBytes(StandardCharsets.UTF_8));
    return numbers + "-" + HexFormat.of().formatHex(checksum, 0, 8);
  }

  /** Returns the token {@code text}, unless it is malformed or was made for another backup. */
  public static Optional<RestartToken> parseToken(String text, BackupManifest backup) {
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    return Optional.of(
            new RestartToken(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2))))
        .filter(token -> token.formatToken(backup).equals(text));
  }
}
