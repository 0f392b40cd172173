package dev.fenceline.gateway.status;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The body of {@code GET /v1/status}. */
final class StatusJson {
  private static final int MAX_LIST_SIZE = 10;
  private static final int MAX_CAUSE_LENGTH = 300;

  private StatusJson() {}

  /** {@code previous} is the last poll, or empty. */
  static ObjectNode formatStatus(
      ClusterConfig config,
      List<GroupReport> reports,
      List<GroupReport> previous,
      ForkDetector forks,
      Set<Integer> lateGroups) {
    ObjectNode json =
        Json.MAPPER
            .createObjectNode()
            .put("cluster_id", Digests.formatHex(config.clusterId()))
            .put("protocol_version", config.getProtocolVersion().getNumber())
            .put("time_ms", System.currentTimeMillis());
    ZoneMove move = config.getShardMap().findOpenMove();
    if (move == null) {
      json.putNull("zone_move");
    } else {
      json.putObject("zone_move")
          .put("id", move.id())
          .put("zone", move.selector())
          .put("source_group", move.source())
          .put("target_group", move.target());
    }
    ArrayNode groups = json.putArray("groups");
    ArrayNode alarms = json.putArray("alarms");
    forks.listForks().forEach(fork -> alarms.add(fork.formatAlarm()));
    for (GroupReport report : reports) {
      boolean isForked = forks.isForked(report.group());
      ObjectNode group =
          formatGroup(report, report.getHealth(isForked, lateGroups.contains(report.group())));
      groups.add(
          group.put(
              "commits_per_second",
              previous.isEmpty()
                  ? null
                  : report.computeCommitRate(previous.get(report.group())).orElse(null)));
      report.listAlarms(isForked).forEach(alarms::add);
      if (report.computeMedian(ReplicaStatus::getPruningPausedAtSequence) > 0) {
        alarms.add(
            "group=%d has paused pruning after a forward clock jump".formatted(report.group()));
      }
    }
    json.putArray("hot_resources")
        .addAll(
            selectLargest(reports.stream().flatMap(StatusJson::formatHotResources), "hold_count"));
    json.putArray("waiting_reservations")
        .addAll(selectLargest(reports.stream().flatMap(StatusJson::formatReservations), "age_ms"));
    return json;
  }

  private static ObjectNode formatGroup(GroupReport report, GroupReport.Health health) {
    Optional<Long> epoch = report.findMedian(ReplicaStatus::getEpoch);
    Optional<Long> sequence = report.findMedian(ReplicaStatus::getCommittedSequence);
    ObjectNode json =
        Json.MAPPER
            .createObjectNode()
            .put("group", report.group())
            .put("health", health.name())
            .put("epoch", epoch.orElse(null))
            .put("leader_index", epoch.map(Quorums::getLeaderIndex).orElse(null))
            .put("committed_sequence", sequence.orElse(null))
            .put(
                "order_latency_p50_ms",
                convertLatency(report, report.selectDetails().getOrderLatencyP50Us()))
            .put(
                "order_latency_p99_ms",
                convertLatency(report, report.selectDetails().getOrderLatencyP99Us()))
            .put(
                "provisional_entry_count",
                report.findMedian(ReplicaStatus::getProvisionalEntryCount).orElse(null))
            .put(
                "reservation_count",
                report.findMedian(ReplicaStatus::getReservationCount).orElse(null))
            .put(
                "consumer_lag_blocks",
                report
                    .ledger()
                    .flatMap(
                        ledger -> sequence.map(head -> Math.max(0, head - ledger.getSequence())))
                    .orElse(null));
    ArrayNode causes = json.putArray("recovery_causes");
    report
        .replicas()
        .forEach(
            replica ->
                causes.add(
                    replica
                        .map(ReplicaStatus::getRecoveryCause)
                        .filter(cause -> !cause.isEmpty())
                        .map(
                            cause -> cause.substring(0, Math.min(cause.length(), MAX_CAUSE_LENGTH)))
                        .orElse(null)));
    ArrayNode states = json.putArray("replica_states");
    report
        .replicas()
        .forEach(
            replica -> states.add(replica.map(status -> status.getState().name()).orElse("DOWN")));
    return json;
  }

  /**
   * A replica reports 0 without a recent sample, and its old samples after commits have stopped.
   */
  private static @Nullable Double convertLatency(GroupReport report, int micros) {
    return micros == 0 || !report.canOrderRequests() ? null : micros / 1000.0;
  }

  private static Stream<ObjectNode> formatHotResources(GroupReport report) {
    return report.selectDetails().getHotResourcesList().stream()
        .limit(MAX_LIST_SIZE)
        .map(
            hot ->
                Json.MAPPER
                    .createObjectNode()
                    .put("group", report.group())
                    .put("resource", hot.getResource())
                    .put("hold_count", hot.getProvisionalHoldCount()));
  }

  private static Stream<ObjectNode> formatReservations(GroupReport report) {
    return report.selectDetails().getWaitingReservationsList().stream()
        .limit(MAX_LIST_SIZE)
        .map(
            waiting ->
                formatDecision(waiting.getDecision())
                    .put("group", report.group())
                    .put("home_group", waiting.getHomeGroup())
                    .put("awaited_group", waiting.getAwaitedGroup())
                    .put("age_ms", waiting.getAgeMs())
                    .put(
                        "resource",
                        waiting.getResourcesCount() == 0 ? "" : waiting.getResources(0)));
  }

  static ObjectNode formatDecision(DecisionKey decision) {
    return Json.MAPPER
        .createObjectNode()
        .put("home", decision.getHome())
        .put("date", decision.getDate())
        .put("name", decision.getName());
  }

  private static List<ObjectNode> selectLargest(Stream<ObjectNode> rows, String field) {
    return rows.sorted(
            Comparator.comparingLong((ObjectNode row) -> row.path(field).asLong()).reversed())
        .limit(MAX_LIST_SIZE)
        .toList();
  }
}
