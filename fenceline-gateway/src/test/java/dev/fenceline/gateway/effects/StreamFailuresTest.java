package dev.fenceline.gateway.effects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.protocol.config.ConfigException;
import org.junit.jupiter.api.Test;

final class StreamFailuresTest {
  @Test
  void reportsTheGatewaysRetiredKeyAsRetryableAndAMissingGrantAsFinal() {
    var code = DeliveryException.Code.PERMISSION_DENIED;
    var retirement = new ConfigException("the key of coordinator-0 is retired");

    assertThat(formatCode(new DeliveryException(code, 0, "retired", null, retirement)))
        .isEqualTo("UNAVAILABLE");
    assertThat(formatCode(new DeliveryException(code, 0, "no grant")))
        .isEqualTo("PERMISSION_DENIED");
  }

  private static String formatCode(DeliveryException failure) {
    return StreamFailures.createProblem(failure, /* followsSnapshot= */ false)
        .formatJson()
        .path("code")
        .asText();
  }
}
