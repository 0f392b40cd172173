package dev.fenceline.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.client.ClusterOperations;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.client.ledger.NoExternalServiceException;
import dev.fenceline.doubles.RecordingConnection;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.LedgerRequest;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A command lookup must stay retryable while its group moves between shards. */
class UnassignedGroupTest {
  private static final String CRANE = "T01/quay/crane";

  @Test
  void failsALookupAsUnavailableWhileNoShardHasTheGroup(@TempDir Path root) throws IOException {
    assertThat(getLookupFailure(root, 2))
        .hasMessage("no ledger shard in the cluster file consumes group=0")
        .isExactlyInstanceOf(IOException.class);
  }

  @Test
  void refusesALookupInAClusterWithoutAShard(@TempDir Path root) throws IOException {
    assertThat(getLookupFailure(root, 1)).isInstanceOf(NoExternalServiceException.class);
  }

  /** Looks up a command of group 0, after the first of {@code shardCount} shards is removed. */
  private Throwable getLookupFailure(Path root, int shardCount) throws IOException {
    ClusterDirectory directory =
        new ClusterGenerator(ClusterLayout.createLocal(2, 1, 2, shardCount, 25_900), Map.of())
            .writeTo(root.resolve("cluster"));
    var members = new HashMap<>(directory.getConfig().members());
    members.remove(Principal.ofConsumer(0));
    DecisionKey decision = DecisionKey.newBuilder().setHome("T01/quay").setName("call").build();
    byte[] part = PartCodec.encodePart(List.of(new Effect.ExternalCommand(CRANE, "lift")));
    Answer.Builder answer = Answer.newBuilder();
    answer
        .getAppliedEffectsBuilder()
        .addAppliedBuilder()
        .setDecision(decision)
        .setBranchId(ByteString.copyFrom(new byte[32]))
        .setCommitTimestamp(1)
        .setPart(ByteString.copyFrom(part))
        .addVersions(1);
    var result = new ClusterOperations.QueryResult(answer.build(), Optional.empty());
    var replicas =
        (ClusterOperations)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ClusterOperations.class},
                (_, method, _) ->
                    method.getName().equals("followConfig")
                        ? (Runnable) () -> {}
                        : CompletableFuture.completedFuture(result));

    try (var client =
        new LedgerClient(
            directory.withConfig(directory.getConfig().withMembers(members)),
            Principal.OPERATOR,
            Duration.ofMinutes(1),
            replicas)) {
      return client.readCommandState(CRANE, decision, 1).exceptionNow();
    }
  }

  @Test
  void refusesALookupAsUnavailableInAShardWithoutTheGroup() {
    var connection = new RecordingConnection(Principal.ofCoordinator(0));
    LedgerRequest.Builder request = LedgerRequest.newBuilder();
    request.getCommandBuilder().setResource(CRANE);

    new RequestHandler(null, Map.of(), Runnable::run).handleRequest(connection, request.build());

    assertThat(connection.frames)
        .extracting(frame -> frame.getLedgerReply().getRefusal().getCode())
        .containsExactly(ErrorCode.UNAVAILABLE);
  }
}
