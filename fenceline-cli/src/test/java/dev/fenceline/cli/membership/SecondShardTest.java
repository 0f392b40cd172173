package dev.fenceline.cli.membership;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

final class SecondShardTest {
  @Test
  void refusesASecondShardOfAGroupOnlyUnderVersion3(@TempDir Path root) throws IOException {
    ClusterConfig config =
        new ClusterGenerator(ClusterLayout.createLocal(1, 1, 1, 1, 7000), Map.of())
            .writeTo(root)
            .getConfig();
    ClusterConfig.Member shard = config.getMember(Principal.ofConsumer(0));
    var addition = new MemberCommand.Add();
    new CommandLine(addition).parseArgs("--directory", root.toString(), "consumer-1");
    ClusterConfig version3 = config.withInitialProtocolVersion(ProtocolVersion.V3);

    assertThatThrownBy(() -> addition.checkSingleShard(version3, shard))
        .hasMessageContaining("has the ledger shard consumer-0");
    assertThatNoException()
        .isThrownBy(
            () ->
                addition.checkSingleShard(
                    config.withInitialProtocolVersion(ProtocolVersion.V4), shard));
  }
}
