package dev.fenceline.engine.export;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.access.ZoneMoveRows;
import dev.fenceline.engine.access.ZoneOwnership;
import dev.fenceline.engine.calendar.Calendar;
import dev.fenceline.engine.decision.DecisionIndex;
import dev.fenceline.engine.decision.DecisionTransfer;
import dev.fenceline.engine.resource.Commit;
import dev.fenceline.engine.resource.ResolvedEffect;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.rules.ExecutionRules;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.table.ResourceTable;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.restore.MovedParts;
import dev.fenceline.protocol.restore.RepairIds;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.NamedDecisionRow;
import dev.fenceline.protocol.wire.StoredWindow;
import dev.fenceline.protocol.wire.WinnerPart;
import dev.fenceline.protocol.wire.ZoneCursor;
import dev.fenceline.protocol.wire.ZoneDecision;
import dev.fenceline.protocol.wire.ZoneLease;
import dev.fenceline.protocol.wire.ZoneMoveRow;
import dev.fenceline.protocol.wire.ZoneRecords;
import dev.fenceline.protocol.wire.ZoneResource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Turns the zone of the open move into pages: each change from the first request on, and a scan.
 * Records are absolute and in execution order, so the two may overlap. Between two blocks all of
 * its state is in the move's row.
 */
public final class ZoneExport implements ResourceTable.ChangeListener {
  private static final int MAX_LEASES_PER_RECORD = 256;

  /** The changes of a resource with more blocked windows share one later record of those. */
  private static final int MAX_REPEATED_WINDOWS = 4;

  /**
   * Their records take up to 4 MiB, which a freeze must copy. Further resources are not deferred.
   */
  private static final int MAX_DEFERRED_RESOURCES = 1024;

  /** Larger than the pages of the scan, since the zone may be frozen. */
  private static final int DEFERRED_PAGE_BYTES = 4 * Limits.ZONE_PAGE_BYTES;

  private final int group;
  private final ExecutionRules rules;
  private final ZoneOwnership ownership;
  private final ResourceTable resources;
  private final DecisionTransfer decisions;
  private final ZoneMoveRows moveRows;
  private final ZoneMove move;

  /** A changed resource is dirty, and so is not evicted before the block's end. */
  private final Map<Resource, ZoneResource.Builder> changedResources = new LinkedHashMap<>();

  private final Set<DecisionKey> changedDecisions = new LinkedHashSet<>();
  private final List<WinnerPart> appliedCommits = new ArrayList<>();

  /** The row's {@code deferred_resources}. */
  private final SequencedSet<String> deferredNames;

  public ZoneExport(
      int group,
      ExecutionRules rules,
      ZoneOwnership ownership,
      ResourceTable resources,
      DecisionTransfer decisions,
      ZoneMoveRows moveRows,
      ZoneMove move) {
    this.group = group;
    this.ownership = ownership;
    this.resources = resources;
    this.decisions = decisions;
    this.moveRows = moveRows;
    this.move = move;
    this.rules = rules;
    this.deferredNames = new LinkedHashSet<>(moveRows.getRow(move).getDeferredResourcesList());
  }

  @Override
  public void onEffectCommitted(ResolvedEffect effect) {
    Resource resource = effect.resource;
    if (!ownership.isLeaving(resource)) {
      return;
    }
    ZoneResource.Builder record = startRecord(resource);
    if (effect.isAcquire()) {
      record
          .addLeasesBuilder()
          .setStart(effect.first)
          .setEnd(effect.second)
          .setHolder(ByteString.copyFrom(effect.part, effect.textOffset, effect.textLength))
          .setOrigin(effect.leaseOrigin);
    } else if (effect.isRelease()) {
      record
          .addLeasesBuilder()
          .setStart(effect.first)
          .setEnd(effect.releasedLeaseEnd)
          .setIsDeleted(true);
    } else if (effect.operation == EffectCursor.VOID_WINDOW) {
      record.addVoidedOrigins(effect.leaseOrigin);
    }
  }

  @Override
  public void onVersionAdded(Resource resource) {
    if (!ownership.isLeaving(resource)) {
      return;
    }
    startRecord(resource);
    // The scan lists no resource without a version, although a queued commit may have changed it.
    Calendar calendar = resource.version == 1 ? resource.calendar : null;
    for (long time = Long.MIN_VALUE; calendar != null && calendar.seekLease(time); ) {
      time = calendar.getEnd();
      ZoneLease lease = readLease(calendar);
      startRecord(resource).addLeases(lease);
    }
  }

  public void onOutcomeChanged(RowKey decisionId) {
    DecisionKey decision = DecisionIds.parseDecision(decisionId);
    if (ownership.isLeaving(decision.getHome())) {
      changedDecisions.add(decision.toBuilder().clearIsCompensation().build());
    }
  }

  /** Names the commits that write the zone, since a restore of this group can lose them. */
  public void onCommitsApplied(List<Commit> commits, DecisionIndex index) {
    for (Commit commit : commits) {
      if (commit.part.effects.stream()
          .noneMatch(effect -> effect.isWrite() && ownership.isLeaving(effect.resource))) {
        continue;
      }
      WinnerPart.Builder name = MovedParts.createName(move, commit.describeResult());
      // Only its attempt id tells a repair from a planner's commit under the same name.
      if (RepairIds.isRepair(name.getDecision())) {
        name.setAttemptId(index.getRow(commit.decisionId).getOutcome().getAttemptId());
      }
      appliedCommits.add(name.build());
    }
  }

  /** Adds the changes so far to the pages. It must end each block. */
  public void appendChanges(long sequence) {
    if (changedResources.isEmpty() && changedDecisions.isEmpty() && appliedCommits.isEmpty()) {
      return;
    }
    changedResources.forEach(this::appendChange);
    changedResources.clear();
    changedDecisions.forEach(decision -> appendDecision(decision, decisions.readRow(decision)));
    changedDecisions.clear();
    appliedCommits.forEach(commit -> appendRecords(ZoneRecords.newBuilder().addCommits(commit)));
    appliedCommits.clear();
    moveRows.updateRow(move).setLastChangeSequence(sequence);
  }

  /**
   * Fills the open page from the scan and then with deferred records, and closes it unless it is
   * empty.
   */
  public void closeNextPage() {
    ZoneMoveRow.Builder row = moveRows.updateRow(move);
    long pageCount = row.getPageCount();
    long byteCount = row.getByteCount() + row.getOpenPage().size();
    row.setExportCursor(new Scan(row.getExportCursor(), pageCount).runStep());
    row.setScannedByteCount(
        row.getScannedByteCount() + row.getByteCount() + row.getOpenPage().size() - byteCount);
    if (row.getPageCount() == pageCount
        && row.getExportCursor().getStage() == ZoneCursor.Stage.COMPLETE) {
      appendDeferredResources(row);
    }
    // An empty zone has one page too, with which the target's consumers clear their copy.
    if (row.getPageCount() == pageCount && (pageCount == 0 || !row.getOpenPage().isEmpty())) {
      closePage(row);
    }
  }

  private ZoneResource.Builder startRecord(Resource resource) {
    ZoneResource.Builder record =
        changedResources.computeIfAbsent(resource, _ -> ZoneResource.newBuilder());
    if (record.getLeasesCount() + record.getVoidedOriginsCount() >= MAX_LEASES_PER_RECORD) {
      appendChange(resource, record);
      record.clear();
    }
    return record;
  }

  private static ZoneLease readLease(Calendar calendar) {
    return ZoneLease.newBuilder()
        .setStart(calendar.getStart())
        .setEnd(calendar.getEnd())
        .setHolder(ByteString.copyFromUtf8(calendar.getHolder()))
        .setOrigin(calendar.getOrigin())
        .build();
  }

  private void appendChange(Resource resource, ZoneResource.Builder record) {
    if (!tryDeferResource(resource)) {
      appendResource(resource, record);
    } else if (record.getLeasesCount() + record.getVoidedOriginsCount() > 0) {
      appendRecords(ZoneRecords.newBuilder().addResources(addHeader(resource, record)));
    }
  }

  private boolean tryDeferResource(Resource resource) {
    if (!rules.defersBlockedWindowsInZonePages()
        || resource.blockedWindows.windows().size() <= MAX_REPEATED_WINDOWS) {
      return false;
    }
    String name = resource.getName();
    if (deferredNames.size() < MAX_DEFERRED_RESOURCES && deferredNames.add(name)) {
      moveRows.updateRow(move).addDeferredResources(name);
    }
    return deferredNames.contains(name);
  }

  private void appendDeferredResources(ZoneMoveRow.Builder row) {
    while (!deferredNames.isEmpty() && row.getOpenPage().size() < DEFERRED_PAGE_BYTES) {
      Resource resource = resources.getResource(deferredNames.removeFirst());
      extendOpenPage(row, createRecords(resource, ZoneResource.newBuilder()));
    }
    row.clearDeferredResources().addAllDeferredResources(deferredNames);
  }

  private void appendResource(Resource resource, ZoneResource.Builder record) {
    appendRecords(createRecords(resource, record));
  }

  private static ZoneResource.Builder addHeader(Resource resource, ZoneResource.Builder record) {
    return record
        .setResource(resource.getName())
        .setVersion(resource.version)
        .setBalance(resource.balance);
  }

  private static ZoneRecords.Builder createRecords(Resource resource, ZoneResource.Builder record) {
    for (StoredWindow window : resource.blockedWindows.windows()) {
      record
          .addBlockedWindowsBuilder()
          .setStart(window.getStart())
          .setEnd(window.getEnd())
          .setOrigin(window.getOrigin());
    }
    return ZoneRecords.newBuilder().addResources(addHeader(resource, record));
  }

  private void appendDecision(DecisionKey decision, NamedDecisionRow row) {
    ZoneDecision record = DecisionTransfer.createRecord(decision, row, group);
    if (record != null) {
      appendRecords(ZoneRecords.newBuilder().addDecisions(record));
    }
  }

  /** Concatenating two protobuf encodings merges their fields. */
  private static void extendOpenPage(ZoneMoveRow.Builder row, ZoneRecords.Builder records) {
    row.setOpenPage(row.getOpenPage().concat(records.build().toByteString()));
  }

  private void appendRecords(ZoneRecords.Builder records) {
    ZoneMoveRow.Builder row = moveRows.updateRow(move);
    extendOpenPage(row, records);
    if (row.getOpenPage().size() >= Limits.ZONE_PAGE_BYTES) {
      closePage(row);
    }
  }

  private void closePage(ZoneMoveRow.Builder row) {
    moveRows.appendPage(move, ByteString.copyFrom(row.getOpenPage().toByteArray()));
    row.clearOpenPage();
  }

  /** Reads the zone until one page is closed. */
  private final class Scan extends ZoneWalk {
    private final long pageCount;

    Scan(ZoneCursor cursor, long pageCount) {
      super(ownership, resources, decisions, ZoneExport.this.move, cursor);
      this.pageCount = pageCount;
    }

    @Override
    public boolean isFull() {
      return super.isFull() || moveRows.getRow(move).getPageCount() > pageCount;
    }

    @Override
    public ZoneCursor.Stage getDecisionStage() {
      return ZoneCursor.Stage.DATED_DECISIONS;
    }

    @Override
    public void visitResource(Resource resource) {
      ZoneResource.Builder record = ZoneResource.newBuilder();
      Calendar calendar = resource.calendar;
      while (cursor.hasLeaseTime() && record.getLeasesCount() < MAX_LEASES_PER_RECORD) {
        if (calendar != null && calendar.seekLease(cursor.getLeaseTime())) {
          cursor.setLeaseTime(calendar.getEnd());
          record.addLeases(readLease(calendar));
        } else {
          cursor.clearLeaseTime().setVoidedOrigin(0);
        }
      }
      if (cursor.hasVoidedOrigin()) {
        List<Long> origins =
            resources.listVoidedOrigins(resource, cursor.getVoidedOrigin(), MAX_LEASES_PER_RECORD);
        record.addAllVoidedOrigins(origins);
        if (origins.size() < MAX_LEASES_PER_RECORD) {
          cursor.clearVoidedOrigin();
        } else {
          cursor.setVoidedOrigin(origins.getLast() + 1);
        }
      }
      addCost(record.getLeasesCount() + record.getVoidedOriginsCount());
      appendResource(resource, record);
    }

    @Override
    public void visitDecision(DecisionKey decision, NamedDecisionRow row) {
      appendDecision(decision, row);
    }
  }
}
