package dev.fenceline.cli.membership;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.admin.membership.OperatorSession;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

final class SecondShardTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  @Test
  void refusesASecondShardOfAGroupOnlyUnderVersion3(@TempDir Path root) throws Exception {
    ClusterConfig config =
        new ClusterGenerator(ClusterLayout.createLocal(1, 1, 1, 1, 7000), Map.of())
            .writeTo(root)
            .getConfig();
    ClusterConfig.Member shard = config.getMember(Principal.ofConsumer(0));
    var addition = new MemberCommand.Add();
    new CommandLine(addition)
        .parseArgs("--directory=" + root, "consumer-1", "--groups=0", "--port=7900");
    ClusterDirectory version3 =
        ClusterDirectory.open(root)
            .withConfig(config.withInitialProtocolVersion(ProtocolVersion.V3));
    version3.saveClusterFile();

    try (var session = new OperatorSession(version3, Principal.OPERATOR, TIMEOUT, TIMEOUT)) {
      assertThatThrownBy(() -> addition.publishChanges(session))
          .hasMessageContaining("has the ledger shard consumer-0");
    }
    assertThatNoException()
        .isThrownBy(
            () ->
                addition.checkSingleShard(
                    config.withInitialProtocolVersion(ProtocolVersion.V4), shard));
  }
}
