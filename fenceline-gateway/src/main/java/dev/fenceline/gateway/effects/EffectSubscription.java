package dev.fenceline.gateway.effects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.client.BranchId;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.stream.GroupStream;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.client.stream.StreamConsumer;
import dev.fenceline.client.stream.StreamListener;
import dev.fenceline.client.stream.StreamPosition;
import dev.fenceline.gateway.api.ResultJson;
import dev.fenceline.gateway.http.EventStream;
import dev.fenceline.gateway.http.Problem;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.json.EffectJson;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Sends one terminal's committed effects to one HTTP client. It runs on its own node's thread. */
final class EffectSubscription {
  private static final long POSITION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Scheduler scheduler;
  private final String terminal;
  private final EventStream output;
  private final List<GroupStream> streams = new ArrayList<>();

  /** For each group, the last block that needs no further event. */
  private final Map<Integer, Long> sequences = new TreeMap<>();

  private int unfinishedWriteCount;

  EffectSubscription(Scheduler scheduler, String terminal, EventStream output) {
    this.scheduler = scheduler;
    this.terminal = terminal;
    this.output = output;
  }

  /** Streams stay paused until every group's position is known, so each event id is complete. */
  void subscribe(StreamConsumer consumer, Map<Integer, StreamPosition> positions) {
    positions.forEach(
        (group, position) -> {
          GroupStream stream = consumer.subscribe(group, position, new GroupListener(group));
          stream.setPaused(true);
          streams.add(stream);
        });
    positions.forEach(
        (group, position) -> {
          if (!position.equals(StreamPosition.HEAD)) {
            setInitialSequence(group, position.sequence());
          }
        });
  }

  private void setInitialSequence(int group, long sequence) {
    if (sequences.putIfAbsent(group, sequence) == null && sequences.size() == streams.size()) {
      sendPosition();
    }
  }

  /** Also keeps the connection alive, and advances the cursor past other terminals' blocks. */
  private void sendPosition() {
    scheduler.schedule(POSITION_INTERVAL_NANOS, this::sendPosition);
    if (unfinishedWriteCount == 0) {
      output.addEvent("position", Cursor.formatCursor(sequences), Json.MAPPER.createObjectNode());
      flushEvents();
    }
  }

  /** Requests no further page until the client has taken these events. */
  private void flushEvents() {
    unfinishedWriteCount++;
    streams.forEach(stream -> stream.setPaused(true));
    output.flush(
        () ->
            scheduler.execute(
                () -> {
                  unfinishedWriteCount--;
                  streams.forEach(stream -> stream.setPaused(unfinishedWriteCount > 0));
                }));
  }

  private void closeWithProblem(String code, String detail) {
    streams.forEach(GroupStream::close);
    output.closeWithProblem(Problem.fromCode(code, detail));
  }

  private ArrayNode formatBranches(StreamBlock block) {
    ArrayNode branches = Json.MAPPER.createArrayNode();
    for (Applied applied : block.listApplied()) {
      List<Effect> effects = PartCodec.decodePart(applied.getPart().toByteArray());
      JsonNode formattedEffects = EffectJson.formatEffects(effects);
      ArrayNode visibleEffects = Json.MAPPER.createArrayNode();
      for (int index = 0; index < effects.size(); index++) {
        if (applied.getVersions(index) != 0
            && Names.getTerminal(effects.get(index).resource()).equals(terminal)) {
          visibleEffects.add(
              ((ObjectNode) formattedEffects.get(index))
                  .put("version", applied.getVersions(index)));
        }
      }
      if (!visibleEffects.isEmpty()) {
        branches.add(
            ResultJson.formatBranch(
                    DecisionId.fromKey(applied.getDecision()),
                    new BranchId(applied.getBranchId()),
                    applied.getCommitTimestamp())
                .<JsonNode>set("effects", visibleEffects));
      }
    }
    return branches;
  }

  private final class GroupListener implements StreamListener {
    private final int group;

    GroupListener(int group) {
      this.group = group;
    }

    @Override
    public void onBlocks(List<StreamBlock> blocks, StreamPosition position) {
      for (StreamBlock block : blocks) {
        long sequence = block.receipt().getSequence();
        sequences.put(group, sequence);
        ArrayNode branches = formatBranches(block);
        if (!branches.isEmpty()) {
          output.addEvent(
              "effects",
              Cursor.formatCursor(sequences),
              Json.MAPPER
                  .createObjectNode()
                  .put("group", group)
                  .put("sequence", sequence)
                  .set("branches", branches));
        }
      }
      flushEvents();
    }

    @Override
    public void onHead(long headSequence) {
      setInitialSequence(group, headSequence);
    }

    @Override
    public void onRefusal(Refusal refusal, long prunedSequence) {
      closeWithProblem(refusal.getCode().name(), "group=" + group + ": " + refusal.getMessage());
    }

    @Override
    public void onFork(String description) {
      closeWithProblem("GROUP_DISTRUSTED", description);
    }
  }
}
