package dev.fenceline.engine.query;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.rules.ExecutionRules;
import dev.fenceline.engine.state.Outbox;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.HistoryAnswer;
import dev.fenceline.protocol.wire.HistoryQuery;
import dev.fenceline.protocol.wire.HistoryRecord;
import dev.fenceline.protocol.wire.VersionGap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** Answers the queries for a page of one resource's history. */
final class HistoryQueries {
  /** A history page ends at the record that reaches one of these limits. */
  private static final int MAX_HISTORY_ANSWER_BYTES = 256 << 10;

  private static final int MAX_HISTORY_READ_BYTES = 4 << 20;

  /** A record holds a repeated text once, but a reader expands it for each effect. */
  private static final int MAX_HISTORY_TEXT_BYTES = 512 << 10;

  /** The longest JSON form of a control character. */
  private static final int ESCAPED_CONTROL_BYTES = 6;

  private final GroupState state;

  HistoryQueries(GroupState state) {
    this.state = state;
  }

  HistoryAnswer readHistory(HistoryQuery query, ExecutionRules rules) {
    Resource resource = state.resources.getResource(query.getResource());
    HistoryAnswer.Builder answer = HistoryAnswer.newBuilder();
    if (Long.compareUnsigned(query.getFromVersion(), resource.version) > 0) {
      return answer.build();
    }
    long firstVersion = resource.history.findFirstVersion(state.retention.getPrunedSequence());
    long fromVersion = Math.max(query.getFromVersion(), 1);
    long startVersion = Math.max(fromVersion, resource.history.getImportedVersion() + 1);
    VersionGap gap = resource.history.findGap(startVersion);
    long endVersion =
        gap == null ? resource.version + 1 : Math.max(startVersion, gap.getFirstVersion());
    long version = Math.min(Math.max(startVersion, firstVersion), endVersion);
    if (fromVersion < version) {
      answer.setPrunedVersion(version - 1);
    }
    int count = (int) Math.min(query.getLimit(), endVersion - version);
    LongArrayList locations = resource.history.listLocations(version, count);
    long blockSequence = 0;
    int readBytes = 0;
    int answerBytes = 0;
    int textBytes = 0;
    for (int index = 0; index < count && answerBytes < MAX_HISTORY_ANSWER_BYTES; index++) {
      long location = locations.getLong(index);
      boolean isNewBlock = Outbox.getSequence(location) != blockSequence;
      if (isNewBlock && readBytes >= MAX_HISTORY_READ_BYTES) {
        break;
      }
      blockSequence = Outbox.getSequence(location);
      Outbox.LocatedResult result = state.outbox.readApplied(location);
      readBytes += isNewBlock ? result.blockByteCount() : 0;
      HistoryRecord entry = createRecord(resource, version++, result.applied(), rules);
      answerBytes += entry.getSerializedSize();
      answer.addRecords(entry);
      textBytes += rules.limitsHistoryTextAndEffects() ? countTextBytes(entry) : 0;
      if (textBytes >= MAX_HISTORY_TEXT_BYTES) {
        break;
      }
    }
    state.budget.addCost(readBytes);
    if (gap != null && version == endVersion) {
      answer.setForeignVersion(gap.getLastVersion());
      state.ownership.getShardMap().listMoves(query.getResource()).stream()
          .mapToInt(ZoneMove::id)
          .max()
          .ifPresent(answer::setLastMoveId);
    }
    return answer.setHasMore(version <= resource.version).build();
  }

  private static int countTextBytes(HistoryRecord entry) {
    int byteCount = 0;
    byte[] effects = entry.getEffects().toByteArray();
    for (var cursor = new EffectCursor(effects); cursor.advance(); ) {
      for (int index = 0; index < cursor.getTextLength(); index++) {
        int value = Byte.toUnsignedInt(effects[cursor.getTextOffset() + index]);
        byteCount += value < ' ' ? ESCAPED_CONTROL_BYTES : 1;
      }
    }
    return byteCount;
  }

  private static HistoryRecord createRecord(
      Resource resource, long version, Applied applied, ExecutionRules rules) {
    String name = resource.getName();
    List<Effect> effects = new ArrayList<>();
    for (EffectCursor cursor = new EffectCursor(applied.getPart().toByteArray());
        cursor.advance(); ) {
      if (cursor.getResource().equals(name)) {
        effects.add(PartCodec.decodeEffect(cursor));
      }
    }
    // Rules version 2 has certified records that exceed the limit on effects.
    int maxRecordCount =
        rules.limitsHistoryTextAndEffects() ? Limits.MAX_EFFECTS_PER_BRANCH : Integer.MAX_VALUE;
    return HistoryRecord.newBuilder()
        .setVersion(version)
        .setDecision(applied.getDecision())
        .setBranchId(applied.getBranchId())
        .setCommitTimestamp(applied.getCommitTimestamp())
        .setEffects(ByteString.copyFrom(PartCodec.encodeSubset(effects, maxRecordCount)))
        .build();
  }
}
