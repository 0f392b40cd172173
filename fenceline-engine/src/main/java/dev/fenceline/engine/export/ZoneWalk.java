package dev.fenceline.engine.export;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.access.ZoneOwnership;
import dev.fenceline.engine.decision.DecisionTransfer;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.table.ResourceTable;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.NamedDecisionRow;
import dev.fenceline.protocol.wire.ZoneCursor;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** One bounded step of a pass over the resources and the decisions that a move transfers. */
public abstract class ZoneWalk {
  private static final int NAMES_PER_READ = 64;
  private static final int DECISION_ROWS_PER_READ = 256;

  /** A step ends at this cost, which is about 2 ms of work. */
  private static final int MAX_COST = 4096;

  private static final int RESOURCE_COST = 16;
  private static final int DECISION_COST = 4;

  private final ZoneOwnership ownership;
  private final ResourceTable resources;
  private final DecisionTransfer decisions;
  public final ZoneMove move;
  public final ZoneCursor.Builder cursor;
  private int cost;

  public ZoneWalk(
      ZoneOwnership ownership,
      ResourceTable resources,
      DecisionTransfer decisions,
      ZoneMove move,
      ZoneCursor cursor) {
    this.ownership = ownership;
    this.resources = resources;
    this.decisions = decisions;
    this.move = move;
    this.cursor = cursor.toBuilder();
  }

  /**
   * Continues from {@code cursor.lease_time} or {@code voided_origin}, and clears both when done.
   */
  public abstract void visitResource(Resource resource);

  public abstract void visitDecision(DecisionKey decision, NamedDecisionRow row);

  /** Returns the stage that follows the resources. */
  public abstract ZoneCursor.Stage getDecisionStage();

  public boolean isSelected(String name) {
    return ownership.getShardMap().isMovedBy(name, move);
  }

  public boolean isFull() {
    return cost >= MAX_COST;
  }

  /** A unit is about the work for one lease. */
  public final void addCost(int units) {
    cost += units;
  }

  public final ZoneCursor runStep() {
    while (!isFull() && cursor.getStage() != ZoneCursor.Stage.COMPLETE) {
      if (cursor.getStage() != ZoneCursor.Stage.RESOURCES) {
        visitDecisions();
      } else if (isInResource()) {
        visitResource(resources.getResource(cursor.getKey().toStringUtf8()));
      } else {
        visitResources();
      }
    }
    return cursor.build();
  }

  private boolean isInResource() {
    return cursor.hasLeaseTime() || cursor.hasVoidedOrigin();
  }

  private void visitResources() {
    List<byte[]> names =
        resources.listing.listNames(
            move.getResourcePrefix().getBytes(StandardCharsets.UTF_8),
            cursor.getKey().toByteArray(),
            NAMES_PER_READ);
    if (names.isEmpty()) {
      cursor.clearKey().setStage(getDecisionStage());
    }
    for (byte[] bytes : names) {
      String name = new String(bytes, StandardCharsets.UTF_8);
      cursor.setKey(ByteString.copyFrom(bytes));
      addCost(RESOURCE_COST);
      if (isSelected(name)) {
        cursor.setLeaseTime(Long.MIN_VALUE);
        visitResource(resources.getResource(name));
      }
      if (isFull() || isInResource()) {
        return;
      }
    }
  }

  private void visitDecisions() {
    boolean isDated = cursor.getStage() == ZoneCursor.Stage.DATED_DECISIONS;
    byte[] fromKey = cursor.getKey().toByteArray();
    List<DecisionTransfer.Entry> entries =
        isDated
            ? decisions.listDatedRows(fromKey, DECISION_ROWS_PER_READ)
            : decisions.listNamedRows(move, fromKey, DECISION_ROWS_PER_READ);
    if (entries.isEmpty()) {
      cursor
          .clearKey()
          .setStage(isDated ? ZoneCursor.Stage.NAMED_DECISIONS : ZoneCursor.Stage.COMPLETE);
    }
    for (DecisionTransfer.Entry entry : entries) {
      cursor.setKey(entry.getNextKey());
      addCost(DECISION_COST);
      DecisionKey decision = entry.decision();
      if (decision != null
          && move.matchesName(decision.getHome())
          && isSelected(decision.getHome())) {
        NamedDecisionRow row = entry.row();
        visitDecision(decision, row == null ? decisions.readRow(decision) : row);
      }
      if (isFull()) {
        return;
      }
    }
  }
}
