package dev.fenceline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.config.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class SettingsDocumentationTest {
  @Test
  void configurationPageHasEverySettingWithItsDefault() throws IOException {
    String page = Files.readString(Path.of("../docs/configuration.md"));

    assertThat(
            Arrays.stream(Setting.values())
                .map(
                    setting ->
                        "| `%s` | %d |".formatted(setting.getKey(), setting.getDefaultValue()))
                .filter(row -> !page.contains(row)))
        .as("rows that docs/configuration.md lacks")
        .isEmpty();
  }
}
