package dev.fenceline.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.doubles.RecordingConnection;
import dev.fenceline.doubles.StoppedScheduler;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Frame;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LedgerEndpointTest {
  private static final Principal COORDINATOR = Principal.ofCoordinator(0);

  @Test
  void followsTheGrantsOfAnEditedClusterFile(@TempDir Path root) throws IOException {
    ClusterDirectory directory =
        new ClusterGenerator(ClusterLayout.createLocal(1, 1, 2, 1, 15_900), Map.of())
            .writeTo(root.resolve("cluster"));
    ClusterConfig original = directory.getConfig();
    var membership = new Membership(original);
    List<Runnable> workerTasks = new ArrayList<>();
    var endpoint =
        new LedgerEndpoint(
            new Environment(
                membership,
                directory.loadKeyring(Principal.ofConsumer(0)),
                new StoppedScheduler(),
                RecordingConnection::new,
                new SplittableRandom(0)),
            Map.of(0, new GroupWorker(0, null, workerTasks::add, new CompletableFuture<>())),
            root.resolve("evidence"),
            Runnable::run);
    workerTasks.clear();
    var connection = new RecordingConnection(COORDINATOR);
    Frame.Builder request = Frame.newBuilder();
    request.getLedgerBuilder().getRecordBuilder();
    Map<Principal, ClusterConfig.Member> members = new HashMap<>(original.members());
    members.put(
        COORDINATOR, new ClusterConfig.Member(ByteString.EMPTY, "", 0, 0, Set.of(), List.of()));

    membership.replaceFile(original.withMembers(members));
    endpoint.onFrame(connection, request.build());

    assertThat(workerTasks).isEmpty();
    assertThat(connection.frames)
        .extracting(frame -> frame.getLedgerReply().getRefusal().getCode())
        .containsExactly(ErrorCode.PERMISSION_DENIED);

    membership.replaceFile(original);
    endpoint.onFrame(connection, request.build());

    assertThat(workerTasks).hasSize(1);
  }
}
