package dev.fenceline.cli;

import dev.fenceline.protocol.config.Setting;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The option that overrides the settings of a new cluster. */
public final class SettingsOption {
  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Override a setting; see docs/configuration.md. Repeatable.")
  Map<String, Long> settingValues = new LinkedHashMap<>();

  /** Throws {@link IllegalArgumentException} if a key is unknown. */
  public Map<Setting, Long> parseSettings() {
    Map<Setting, Long> settings = new EnumMap<>(Setting.class);
    settingValues.forEach((key, value) -> settings.put(Setting.parseKey(key), value));
    return settings;
  }
}
