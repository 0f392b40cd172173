package dev.fenceline.server.storage;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The file that tells a replica in which epoch its group was restarted from a backup. */
public final class RestartMarker {
  private static final String FILE_NAME = "restart";
  private static final Pattern CONTENT =
      Pattern.compile("format_version=1\nrestart_epoch=([0-9]{1,18})\n");

  private RestartMarker() {}

  public static void writeEpoch(DataDirectory data, long restartEpoch) throws IOException {
    DurableFiles.replaceFile(
        data.getPath().resolve(FILE_NAME),
        ("format_version=1\nrestart_epoch=" + restartEpoch + "\n")
            .getBytes(StandardCharsets.UTF_8));
  }

  /** Returns 0 if no restart of the group has filled this directory. */
  public static long readEpoch(DataDirectory data) throws IOException {
    Path file = data.getPath().resolve(FILE_NAME);
    if (!DurableFiles.isPresent(file)) {
      return 0;
    }
    Matcher matcher = CONTENT.matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
    if (!matcher.matches()) {
      throw new IOException(file + " is damaged, or does not have format_version=1");
    }
    return Long.parseLong(matcher.group(1));
  }
}
