package dev.fenceline.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fenceline.protocol.Names;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Checks that the JVM decoded this process's arguments as UTF-8 and without loss. A search for
 * U+FFFD would not do, because a stored name can contain that character.
 */
final class ArgumentEncoding {
  private ArgumentEncoding() {}

  /** Describes the first of {@code arguments} that differs from the bytes that the process got. */
  static Optional<String> findError(String[] arguments) throws IOException {
    if (US_ASCII.newEncoder().canEncode(String.join("", arguments))) {
      return Optional.empty();
    }
    // Each word ends with a zero byte, so the last element is empty.
    List<String> words =
        List.of(Files.readString(Path.of("/proc/self/cmdline"), ISO_8859_1).split("\0", -1));
    for (int index = 0; index < arguments.length; index++) {
      String expected = new String(arguments[index].getBytes(UTF_8), ISO_8859_1);
      int wordIndex = words.size() - 1 - arguments.length + index;
      if (wordIndex < 0 || !words.get(wordIndex).equals(expected)) {
        return Optional.of(
            "argument %d, %s, %s"
                .formatted(index + 1, Names.quote(arguments[index]), describeCause()));
      }
    }
    return Optional.empty();
  }

  private static String describeCause() {
    return UTF_8.name().equals(System.getProperty("native.encoding"))
        ? "is not valid UTF-8"
        : "is not ASCII, so the JVM needs LC_ALL=C.UTF-8 and that locale must be installed";
  }
}
