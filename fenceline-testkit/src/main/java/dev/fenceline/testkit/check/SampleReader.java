package dev.fenceline.testkit.check;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.HistoryAnswer;
import dev.fenceline.protocol.wire.HistoryQuery;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import java.io.IOException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reads the replicas' current state of some resources and decisions of the histories. */
record SampleReader(CheckContext context, GroupHistory history) {
  private static final int SAMPLED_DECISION_COUNT = 16;
  private static final int SAMPLED_RECORD_COUNT = 20;

  /** Adds reads of the replicas' current state, which the replay checks like those of a history. */
  void readResources() throws IOException, InterruptedException {
    HistoryInstant now = HistoryInstant.AFTER_HISTORIES;
    for (String resource : history.sampledResources) {
      int group = context.config().getGroup(resource);
      ResourceQuery resourceQuery = createResourceQuery(resource);
      ResourceAnswer state =
          context
              .cluster()
              .runQuery(group, Query.newBuilder().setResource(resourceQuery).build())
              .getResource();
      history.addResourceRead(resourceQuery, state, now, now);
      HistoryQuery historyQuery =
          HistoryQuery.newBuilder()
              .setResource(resource)
              .setFromVersion(Math.max(1, state.getVersion() - SAMPLED_RECORD_COUNT / 2))
              .setLimit(SAMPLED_RECORD_COUNT)
              .build();
      HistoryAnswer records =
          context
              .cluster()
              .runQuery(group, Query.newBuilder().setHistory(historyQuery).build())
              .getHistory();
      if (records.getForeignVersion() != 0) {
        records = records.toBuilder().setHasMore(true).build();
      }
      if (!history.addHistoryRead(historyQuery, records, now, now)) {
        context
            .report()
            .addViolation(
                Promise.P4, "the history of resource=" + Names.quote(resource) + " has a gap");
      }
    }
  }

  /** Reads outcomes of every age among those that the group must still know. */
  Map<DecisionRecord, DecisionOutcome> readOutcomes() throws IOException, InterruptedException {
    long minRetainedUntil =
        Instant.now().getEpochSecond() + context.config().getSetting(Setting.RETENTION_SECONDS) / 2;
    List<DecisionRecord> retained =
        history.decisions.stream()
            .filter(decision -> decision.retainedUntil > minRetainedUntil)
            .toList();
    Map<DecisionRecord, DecisionOutcome> answers = new LinkedHashMap<>();
    int stride = Math.ceilDiv(retained.size(), SAMPLED_DECISION_COUNT);
    for (int index = retained.size() - 1; index >= 0; index -= stride) {
      DecisionRecord decision = retained.get(index);
      Answer answer =
          context
              .cluster()
              .runQuery(
                  context.config().getGroup(decision.key.getHome()),
                  Query.newBuilder().setOutcome(decision.key).build());
      answers.put(decision, answer.getOutcome().getOutcome());
    }
    return answers;
  }

  static ResourceQuery createResourceQuery(String resource) {
    return ResourceQuery.newBuilder()
        .setResource(resource)
        .setFrom(Long.MIN_VALUE)
        .setTo(Long.MAX_VALUE)
        .setLeaseLimit(Limits.MAX_PAGE_SIZE)
        .build();
  }
}
