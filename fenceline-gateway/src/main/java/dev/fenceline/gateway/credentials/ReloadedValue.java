package dev.fenceline.gateway.credentials;

import dev.fenceline.protocol.config.ConfigException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last valid value of some text files. It compares their content, so it also follows a renamed
 * file or a changed symbolic link. One thread calls {@link #pollFiles}, and any thread the getters.
 */
final class ReloadedValue<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReloadedValue.class);

  private final List<Path> files;
  private final BiFunction<List<String>, @Nullable T, T> parser;

  /** Null until the files have existed. */
  private @Nullable List<String> loadedTexts;

  private @Nullable List<String> polledTexts;
  private volatile T value;
  private volatile @Nullable String failure;

  /**
   * Throws {@link ConfigException} unless the files are valid.
   *
   * @param parser also gets the value in use, which is null at the start
   * @param absentValue if not null, the value until the files exist
   */
  ReloadedValue(
      List<Path> files, BiFunction<List<String>, @Nullable T, T> parser, @Nullable T absentValue) {
    this.files = files;
    this.parser = parser;
    if (absentValue != null && areFilesAbsent()) {
      value = absentValue;
    } else {
      List<String> texts = readTexts();
      value = parseTexts(texts, null);
      loadedTexts = texts;
    }
  }

  T getValue() {
    return value;
  }

  boolean hasFailed() {
    return failure != null;
  }

  /** Loads a change once two successive calls have read it, which skips a write in progress. */
  void pollFiles() {
    if (loadedTexts == null && areFilesAbsent()) {
      failure = null;
      return;
    }
    try {
      List<String> texts = readTexts();
      if (!texts.equals(polledTexts)) {
        polledTexts = texts;
        return;
      }
      if (!texts.equals(loadedTexts)) {
        value = parseTexts(texts, value);
        loadedTexts = texts;
        LOGGER.info("Reloaded {}", formatFiles());
      }
      failure = null;
    } catch (ConfigException exception) {
      String message = String.valueOf(exception.getMessage());
      if (!message.equals(failure)) {
        LOGGER.warn("The previous content stays in use: {}", message);
      }
      failure = message;
    }
  }

  private boolean areFilesAbsent() {
    return files.stream().allMatch(Files::notExists);
  }

  private List<String> readTexts() {
    List<String> texts = new ArrayList<>();
    for (Path file : files) {
      try {
        String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
        if (text.indexOf(0) >= 0) {
          throw new ConfigException(file + " has zero bytes, as in UTF-16; save it as UTF-8 text");
        }
        texts.add(text.replace("\uFEFF", ""));
      } catch (NoSuchFileException _) {
        throw new ConfigException(file + " does not exist");
      } catch (IOException exception) {
        throw new ConfigException("cannot read " + file + ": " + exception);
      }
    }
    return texts;
  }

  private T parseTexts(List<String> texts, @Nullable T previous) {
    try {
      return parser.apply(texts, previous);
    } catch (RuntimeException exception) {
      throw new ConfigException(formatFiles() + ": " + exception.getMessage());
    }
  }

  private String formatFiles() {
    return files.stream().distinct().map(Path::toString).collect(Collectors.joining(" and "));
  }
}
