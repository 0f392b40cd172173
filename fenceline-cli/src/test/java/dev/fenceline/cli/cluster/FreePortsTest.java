package dev.fenceline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.BindException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FreePortsTest {
  @Test
  void usesOnlyTheAllowedRange() throws Exception {
    int basePort = FreePorts.findRange(3);
    String allowedRange = basePort + "-" + (basePort + 2);
    assertThat(FreePorts.findRange(3, allowedRange)).isEqualTo(basePort);
    assertThatThrownBy(() -> FreePorts.findRange(4, allowedRange))
        .isInstanceOf(BindException.class)
        .hasMessageContaining(allowedRange);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "20000", "0-100", "20000-70000", "a-b"})
  void rejectsAMalformedRange(String allowedRange) {
    assertThatThrownBy(() -> FreePorts.findRange(1, allowedRange))
        .hasMessageContaining("FENCELINE_PORT_RANGE=" + allowedRange + " is not a range");
  }
}
