package dev.fenceline.cli.ledger;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.cli.gateway.GatewayCaller;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.testkit.fixture.SigningGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The alarms of the status page, from a real gateway that polls the shard and the replicas. */
final class StatusAlarmIT extends ScriptedGroupFixture {
  private GatewayCaller gateway;

  @BeforeEach
  void startGateway() throws IOException, InterruptedException {
    Principal coordinator = Principal.ofCoordinator(0);
    cluster.start(List.of(coordinator));
    gateway =
        new GatewayCaller(
            "http://127.0.0.1:" + directory.getConfig().getMember(coordinator).port(),
            Files.readString(directory.getGatewayTokenFile(coordinator)).strip());
    commitLine(group, 1);
    awaitDelivery();
    waitForAlarms(String::isEmpty);
  }

  @Test
  void reportsPausedPruningThenSkippedEffectsThenAFork() {
    sources.forEach(
        source -> source.setStatusFilter(status -> status.setPruningPausedAtSequence(1)));
    waitForAlarms(text -> text.contains("group=0 has paused pruning"));
    sources.forEach(source -> source.setStatusFilter(_ -> {}));
    waitForAlarms(String::isEmpty);

    SigningGroup fork = group.createFork(1);
    commitEffect(group, new Effect.PostLedgerLine(ACCOUNT, -5, 0, "below the minimum balance"));
    waitForAlarms(text -> text.contains("skipped effects of group=0"));

    commitLine(fork, 1_000);
    sources.get(5).setGroup(fork);
    waitForAlarms(text -> text.contains("fork in group=0"));
  }

  @Test
  void reportsAStoppedDelivery() {
    commitLine(group, 1);
    awaitDelivery();
    SigningGroup restored = group.createRestoredGroup(1);
    sources.forEach(source -> source.setGroup(restored));
    waitForAlarms(text -> text.contains("delivery of group=0 waits: RESTORE_PENDING"));
  }

  private void waitForAlarms(Predicate<String> condition) {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                gateway
                    .getJson("/v1/status")
                    .get("alarms")
                    .valueStream()
                    .map(JsonNode::asText)
                    .collect(Collectors.joining("\n")),
            condition);
  }
}
