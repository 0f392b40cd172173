package dev.fenceline.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.doubles.ManualScheduler;
import dev.fenceline.doubles.RecordingConnection;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Frame;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Which connection a replica of group 1 uses for its results. */
class GroupLinksTest {
  private static final Principal LOWER_LEADER = Principal.ofReplica(0, 0);
  private static final Principal HIGHER_LEADER = Principal.ofReplica(2, 0);
  private static final Frame FRAME = Frame.getDefaultInstance();

  private final ManualScheduler scheduler = new ManualScheduler();
  private final GroupLinks links =
      new GroupLinks(
          new Environment(
              new ClusterConfig(
                  ByteString.copyFromUtf8("cluster"), "", 3, Map.of(), Map.of(), Map.of()),
              new DigestKeyring(Principal.ofReplica(1, 0)),
              scheduler,
              RecordingConnection::new,
              new Random(0)));

  @Test
  void usesTheConnectionOfALowerGroupUntilItCloses() {
    links.getConnection(LOWER_LEADER);
    RecordingConnection inbound = new RecordingConnection(LOWER_LEADER);
    exchangeResults(inbound);
    scheduler.advance(5_000);
    links.onTick(scheduler.getMonotonicNanos(), false);
    links.sendResults(LOWER_LEADER, FRAME);
    assertThat(inbound.frames).hasSize(2);
    assertThat(listOutboundFrames(LOWER_LEADER)).isEmpty();

    links.onDisconnected(inbound);
    links.sendResults(LOWER_LEADER, FRAME);
    assertThat(inbound.frames).hasSize(2);
    assertThat(listOutboundFrames(LOWER_LEADER)).hasSize(1);
  }

  @Test
  void usesItsOwnConnectionToAHigherGroup() {
    links.getConnection(HIGHER_LEADER);
    exchangeResults(new RecordingConnection(HIGHER_LEADER));
    assertThat(listOutboundFrames(HIGHER_LEADER)).hasSize(1);
  }

  @Test
  void usesTheConnectionOfAHigherGroupIfItHasNone() {
    RecordingConnection inbound = new RecordingConnection(HIGHER_LEADER);
    exchangeResults(inbound);
    assertThat(inbound.frames).hasSize(1);
    assertThat(links.isConnected(HIGHER_LEADER)).isFalse();
  }

  @Test
  void usesItsOwnConnectionIfTheSharedOneIsClosed() {
    exchangeResults(
        new RecordingConnection(LOWER_LEADER) {
          @Override
          public boolean isConnected() {
            return false;
          }
        });
    assertThat(listOutboundFrames(LOWER_LEADER)).hasSize(1);
  }

  private void exchangeResults(RecordingConnection inbound) {
    links.recordResults(inbound);
    links.sendResults(inbound.getPeer(), FRAME);
  }

  private List<Frame> listOutboundFrames(Principal replica) {
    return ((RecordingConnection) links.getConnection(replica)).frames;
  }
}
