package dev.fenceline.client.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.doubles.RecordingConnection;
import dev.fenceline.doubles.StoppedScheduler;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.LedgerReply;
import dev.fenceline.protocol.wire.LedgerRequest;
import dev.fenceline.protocol.wire.LedgerRequest.KindCase;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LedgerChannelTest {
  private static final Principal SHARD = Principal.ofConsumer(0);

  @Test
  void repeatsAQueryButNoOutageChangeOnANewConnection(@TempDir Path root) throws IOException {
    ClusterDirectory directory =
        new ClusterGenerator(ClusterLayout.createLocal(1, 1, 1, 1, 15_900), Map.of())
            .writeTo(root.resolve("cluster"));
    var connection = new RecordingConnection(SHARD);
    var channel =
        new LedgerChannel(
            new Environment(
                new Membership(directory.getConfig()),
                directory.loadKeyring(Principal.OPERATOR),
                new StoppedScheduler(),
                peer -> connection,
                new SplittableRandom(0)));
    LedgerRequest.Builder change = LedgerRequest.newBuilder();
    change.getSetOutageBuilder().setResource("T01/quay/crane");
    LedgerRequest.Builder query = LedgerRequest.newBuilder();
    query.getStatusBuilder();
    var changeReply = new CompletableFuture<LedgerReply>();
    channel.sendRequest(SHARD, change, Duration.ofMinutes(1), changeReply);
    channel.sendRequest(SHARD, query, Duration.ofMinutes(1), new CompletableFuture<>());

    channel.onDisconnected(connection);
    channel.onConnected(connection);

    assertThat(connection.frames)
        .map(frame -> frame.getLedger().getKindCase())
        .containsExactly(KindCase.SET_OUTAGE, KindCase.STATUS, KindCase.STATUS);
    assertThat(changeReply).isDone();
  }
}
