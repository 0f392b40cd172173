package dev.fenceline.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.gateway.Gateway;
import dev.fenceline.gateway.credentials.Credentials;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Refusal;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.testkit.fixture.SampleBranch;
import dev.fenceline.testkit.fixture.SigningGroup;
import dev.fenceline.testkit.fixture.StreamSource;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A gateway whose replicas serve the test's blocks, on ports that change after its start. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class EffectStreamIT {
  private static final String ROUTE = "/v1/effects?terminal=T01&cursor=";

  private final Deque<AutoCloseable> closeables = new ArrayDeque<>();
  private ClusterDirectory directory;
  private final List<StreamSource> sources = new ArrayList<>();
  private SigningGroup group;
  private GatewayCaller caller;

  @BeforeEach
  void startGateway(@TempDir Path root) throws IOException {
    LocalCluster.initialize(root, 1, 1, 1, Map.of()).close();
    Principal coordinator = Principal.ofCoordinator(0);
    var gateway =
        new Gateway(
            ClusterDirectory.open(root),
            coordinator,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Credentials.Options.DEFAULTS);
    closeables.push(gateway);
    Path clusterFile = ClusterDirectory.getClusterFile(root);
    JsonNode config = Json.parseValue(Files.readAllBytes(clusterFile));
    for (JsonNode replica : config.get("replicas")) {
      ((ObjectNode) replica).set("port", ((ObjectNode) replica).remove("metrics_port"));
    }
    Files.writeString(clusterFile, config.toString());
    directory = ClusterDirectory.open(root);
    group = new SigningGroup(directory, 0);
    for (Principal replica : directory.getConfig().getPrincipals(Principal.Role.REPLICA)) {
      var node = new NettyNode(directory, replica);
      closeables.push(node);
      sources.add(node.start(environment -> new StreamSource(environment.scheduler(), group)));
      node.listen();
    }
    caller =
        new GatewayCaller(
            "http://127.0.0.1:" + gateway.getAddress().getPort(),
            Files.readString(directory.getGatewayTokenFile(coordinator)).strip());
  }

  @AfterEach
  void stopGateway() throws Exception {
    for (AutoCloseable closeable : closeables) {
      closeable.close();
    }
  }

  @Test
  void resumesACursorWithoutAHashAndRefusesOneOfAnotherHistory() throws IOException {
    appendBlocks(3, 1);
    assertThat(readFirstData("0:2")).contains("\"sequence\":3");
    assertRefusal("0:4", 409, "POSITION_BEYOND_HEAD");
    assertRefusal("0:2:0:" + "0".repeat(64), 409, "HISTORY_MISMATCH");
  }

  @Test
  void refusesAPrunedCursorWithItsOwnStatus() throws IOException {
    appendBlocks(3, 1);
    Refusal refusal = Refusal.newBuilder().setCode(ErrorCode.DATE_OUT_OF_RETENTION).build();
    for (StreamSource source : sources) {
      source.setPageFilter(page -> page.toBuilder().setRefusal(refusal).build());
    }
    assertRefusal("start", 410, "DATE_OUT_OF_RETENTION");
  }

  @Test
  void startsNowAfterTheBlockThatAppliesAQueuedCommit() throws IOException {
    appendBlocks(1, 1);
    for (StreamSource source : sources) {
      var reportCount = new AtomicInteger();
      source.setStatusFilter(status -> reportQueuedCommit(status, reportCount));
    }
    try (Stream<String> lines = caller.openStream(ROUTE + "now")) {
      assertThat(lines.filter(line -> line.startsWith("id: ")).findFirst().orElseThrow())
          .startsWith("id: 0:2:");
    }
  }

  /** Block 2 applies the commit, once a replica has reported it twice. */
  private synchronized void reportQueuedCommit(
      ReplicaStatus.Builder status, AtomicInteger reportCount) {
    if (status.hasSettlement() && status.getExecutedSequence() == 1) {
      status.getSettlementBuilder().setTimestamp(1).setOldestUnsettledTimestamp(1);
      if (reportCount.incrementAndGet() == 2 && group.getHeadSequence() == 1) {
        group.appendBlock();
      }
    }
  }

  private void assertRefusal(String cursor, int expectedStatus, String expectedCode)
      throws IOException {
    JsonNode problem = caller.getJson(ROUTE + cursor, expectedStatus);
    assertThat(problem.get("code").asText()).isEqualTo(expectedCode);
    assertThat(problem.get("retryable").asBoolean()).isFalse();
  }

  @Test
  void replacesABlockedReaderButNoOther() throws IOException {
    for (int count = 0; count < 2_048; count++) {
      closeables.push(caller.openStream(ROUTE + "start"));
    }
    assertThatThrownBy(() -> caller.openStream(ROUTE + "start")).hasMessageContaining("429");
    // 10 MB exceed the socket buffers.
    appendBlocks(200, 50);
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreException(IOException.class)
        .until(() -> readFirstData("0:199").contains("\"sequence\":200"));
  }

  @Test
  void servesAThousandReadersFromOneSubscription() throws IOException {
    appendBlocks(2, 1);
    List<Iterator<String>> readers = new ArrayList<>();
    for (int index = 0; index < 1_000; index++) {
      readers.add(openReader("prefix=T01/quay/berth-" + index % 10));
    }
    await().until(() -> caller.getText("/metrics").contains("gateway_effect_streams 1000.0"));
    // A reader that has caught up then leaves its own subscription.
    await().until(() -> caller.getText("/metrics").contains("gateway_effect_subscriptions 1.0"));

    appendBranch(3, "T01/quay/account");
    appendBranch(
        4,
        IntStream.range(0, 10).mapToObj(index -> "T01/quay/berth-" + index).toArray(String[]::new));

    for (int index = 0; index < readers.size(); index++) {
      assertThat(readEffects(readers.get(index)).findValuesAsText("resource"))
          .containsExactly("T01/quay/berth-" + index % 10);
    }
  }

  @Test
  void refusesABadCursorBesideAReaderThatContinues() throws IOException {
    appendBlocks(3, 1);
    Iterator<String> reader = openReader("terminal=T01");

    assertRefusal("0:9", 409, "POSITION_BEYOND_HEAD");
    assertRefusal("0:3:0:" + "0".repeat(64), 409, "HISTORY_MISMATCH");
    appendBranch(4, "T01/quay/account");

    assertThat(readEffects(reader).get("sequence").asInt()).isEqualTo(4);
  }

  @Test
  void dropsTheCommitsOfASnapshotInAnyOrder() throws IOException {
    for (long timestamp : new long[] {11, 10, 9, 12}) {
      appendBranch(timestamp, "T01/quay/account");
    }
    Iterator<String> reader = openReader("cursor=0:0@10");
    assertThat(readEffects(reader).findValuesAsText("commit_timestamp")).containsExactly("11");
    assertThat(readEffects(reader).findValuesAsText("commit_timestamp")).containsExactly("12");

    String id = readValue(openReader("cursor=0:0@10"), "event: effects");
    assertThat(id).startsWith("0:1:").endsWith("@10");
    assertThat(readEffects(openReader("prefix=T01/&cursor=" + id)).get("sequence").asInt())
        .isEqualTo(4);
  }

  @Test
  void servesNoLostBlockAfterARestore() throws IOException {
    appendBlocks(3, 1);
    Iterator<String> reader = openReader("terminal=T01&cursor=start");
    String keptId = readValue(reader, "event: effects");
    Iterator<String> snapshotReader = openReader("cursor=" + keptId + "@1");
    readEffects(snapshotReader);
    readEffects(snapshotReader);

    restoreToFirstBlock(/* lastReinstatedSequence= */ 0);

    assertThat(readValue(reader, "event: error")).contains("COMMITS_LOST");
    assertThat(readValue(snapshotReader, "event: error")).contains("SNAPSHOT_EXPIRED");
    assertThat(
            readEffects(openReader("terminal=T01&cursor=" + keptId)).findValuesAsText("resource"))
        .containsExactly("T01/quay/restored");
    assertThat(readValue(openReader("cursor=" + keptId + "@1"), "event: error"))
        .contains("SNAPSHOT_EXPIRED");
  }

  @Test
  void repeatsNoReinstatedEffectForReadersAtDifferentPositions() throws IOException {
    appendBlocks(3, 1);
    Iterator<String> reader = openReader("terminal=T01&cursor=start");
    readEffects(reader);
    String lostId = readValue(reader, "event: effects");
    readEffects(reader);

    restoreToFirstBlock(/* lastReinstatedSequence= */ 3);

    assertThat(readEffects(reader).findValuesAsText("commit_timestamp")).containsExactly("7");
    Iterator<String> laterReader = openReader("terminal=T01&cursor=" + lostId);
    JsonNode reinstated = readEffects(laterReader);
    assertThat(reinstated.findValuesAsText("commit_timestamp")).containsExactly("3");
    assertThat(reinstated.get("sequence").asInt()).as("a block of the new history").isNotEqualTo(3);
    assertThat(readEffects(laterReader).findValuesAsText("commit_timestamp")).containsExactly("7");
  }

  private void restoreToFirstBlock(long lastReinstatedSequence) {
    SigningGroup lost = group;
    group = lost.createRestoredGroup(1);
    group.reinstateBlocks(lost, lastReinstatedSequence);
    appendBranch(7, "T01/quay/restored");
    sources.forEach(source -> source.setGroup(group));
  }

  private Iterator<String> openReader(String query) throws IOException {
    Stream<String> lines = caller.openStream("/v1/effects?" + query);
    closeables.push(lines);
    return lines.iterator();
  }

  /** Returns the value of the first field after {@code expectedLine}. */
  private static String readValue(Iterator<String> lines, String expectedLine) {
    while (!lines.next().equals(expectedLine)) {}
    return lines.next().split(": ", 2)[1];
  }

  private static JsonNode readEffects(Iterator<String> lines) throws IOException {
    readValue(lines, "event: effects");
    return Json.MAPPER.readTree(lines.next().substring("data: ".length()));
  }

  private void appendBranch(long timestamp, String... accounts) {
    List<Effect> effects =
        Stream.of(accounts).<Effect>map(name -> new Effect.PostLedgerLine(name, 1, 0, "")).toList();
    appendBranch(timestamp, effects);
  }

  private String readFirstData(String cursor) throws IOException {
    try (Stream<String> lines = caller.openStream(ROUTE + cursor)) {
      return lines.limit(24).filter(line -> line.startsWith("data: {\"")).findFirst().orElseThrow();
    }
  }

  private void appendBlocks(int blockCount, int effectsPerBlock) {
    Effect line = new Effect.PostLedgerLine("T01/quay/account", 1, 0, "m".repeat(1_000));
    for (int sequence = 1; sequence <= blockCount; sequence++) {
      appendBranch(sequence, Collections.nCopies(effectsPerBlock, line));
    }
  }

  private void appendBranch(long timestamp, List<Effect> effects) {
    DecisionKey decision =
        SampleBranch.createDecision(directory.getConfig(), 0, "decision-" + timestamp);
    var branch = new SampleBranch(directory.getConfig(), decision, effects);
    long[] versions = new long[effects.size()];
    Arrays.fill(versions, timestamp);
    group.appendBlock(branch.createApplied(0, timestamp, versions));
  }
}
