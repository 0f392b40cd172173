package dev.fenceline.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.wire.DecisionKey;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClosedClientTest {
  @Test
  void failsARequestAfterClose(@TempDir Path root) throws IOException {
    ClusterDirectory directory =
        new ClusterGenerator(ClusterLayout.createLocal(1, 1, 2, 1, 15_900), Map.of())
            .writeTo(root.resolve("cluster"));
    var client = new LedgerClient(directory, Principal.OPERATOR, Duration.ofMinutes(1));
    client.close();
    assertThat(client.readStatus(0).exceptionNow()).hasMessage("the ledger client is closed");
    assertThat(
            client
                .readCommandState("T01/quay/crane", DecisionKey.getDefaultInstance(), 1)
                .exceptionNow())
        .isInstanceOf(IOException.class)
        .hasMessage("the ledger client is closed");
  }
}
