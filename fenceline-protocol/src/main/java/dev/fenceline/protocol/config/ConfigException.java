package dev.fenceline.protocol.config;

import java.nio.file.Path;

/** A cluster file, host list or key file that is missing or invalid. The message names the file. */
public final class ConfigException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public ConfigException(String message) {
    super(message);
  }

  public ConfigException(Path file, int line, String message) {
    super(file + ", line " + line + ": " + message);
  }
}
