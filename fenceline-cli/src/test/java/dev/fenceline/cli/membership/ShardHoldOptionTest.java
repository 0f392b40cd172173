package dev.fenceline.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.wire.MemberChange;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ShardHoldOptionTest {
  private static final Principal SHARD = Principal.ofConsumer(0);

  @Test
  void declaresADiscardedShardForLaterRestores() {
    MemberChange change = revokeShard(ProtocolVersion.V5);

    assertThat(change.getDiscardsUndeliveredBlocks()).isTrue();
    assertThat(change.getHoldsUndeliveredBlocks()).isFalse();
  }

  @Test
  void refusesADiscardThatVersion4CannotDeclare() {
    assertThatThrownBy(() -> revokeShard(ProtocolVersion.V4))
        .hasMessageContaining("finalize-upgrade");
  }

  private static MemberChange revokeShard(ProtocolVersion version) {
    var member =
        new ClusterConfig.Member(ByteString.EMPTY, "localhost", 1, 0, Set.of(), List.of(0));
    ClusterConfig config =
        new ClusterConfig(
                ByteString.copyFromUtf8("sixteen-byte-id!"),
                "",
                1,
                Map.of(SHARD, member),
                Map.of(),
                Map.of())
            .withInitialProtocolVersion(version);
    ShardHoldOption option = new ShardHoldOption();
    option.discardsUndelivered = true;
    return option
        .applyTo(config, MembershipChanges.createMemberChange(config, SHARD, null))
        .getMember();
  }
}
