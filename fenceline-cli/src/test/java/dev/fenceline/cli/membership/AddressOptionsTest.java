package dev.fenceline.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AddressOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "localhost, LOCALHOST",
    "localhost, localhost.",
    "::1, 0::1",
    "127.0.0.01, 127.0.0.01"
  })
  void refusesAPeersHostInAnySpelling(String peerHost, String requestedHost) {
    Principal moved = Principal.ofReplica(0, 0);
    Principal peer = Principal.ofReplica(0, 1);
    var members = Map.of(moved, createMember("127.0.0.2"), peer, createMember(peerHost));
    var config =
        new ClusterConfig(ByteString.copyFromUtf8("cluster"), "", 1, members, Map.of(), Map.of());
    AddressOptions options = new AddressOptions();
    options.host = requestedHost;

    assertThatThrownBy(() -> options.applyTo(config, moved, config.getMember(moved)))
        .hasMessageContaining("of the same group");
    assertThat(options.applyTo(config, peer, config.getMember(peer)).host())
        .isEqualTo(requestedHost);
  }

  @Test
  void refusesAnAddressWithLeadingZeros() {
    Principal moved = Principal.ofReplica(0, 0);
    var members = Map.of(moved, createMember("127.0.0.2"));
    var config =
        new ClusterConfig(ByteString.copyFromUtf8("cluster"), "", 1, members, Map.of(), Map.of());
    AddressOptions options = new AddressOptions();
    options.host = "127.000.000.011";

    assertThatThrownBy(() -> options.applyTo(config, moved, config.getMember(moved)))
        .hasMessageContaining("leading zeros");
  }

  private static ClusterConfig.Member createMember(String host) {
    return new ClusterConfig.Member(ByteString.EMPTY, host, 0, 0, Set.of(), List.of());
  }
}
