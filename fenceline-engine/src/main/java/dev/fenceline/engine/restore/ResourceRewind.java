package dev.fenceline.engine.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.calendar.Calendar;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.resource.ResolvedEffect;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.table.VisibleState;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.StoredWindow;
import dev.fenceline.protocol.wire.VersionGap;
import dev.fenceline.protocol.wire.ZoneLease;
import dev.fenceline.protocol.wire.ZoneResource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/** Undoes the effects after a version of one resource, including those of queued commits. */
final class ResourceRewind {
  private static final int MAX_ENTRIES_PER_RECORD = 256;

  private final GroupState state;
  private final Resource resource;
  private final ZoneResource.Builder header;

  /** By start. The first later effect shows what was there before. */
  private final Map<Long, ZoneLease> earlierLeases = new TreeMap<>();

  /** By start and end, likewise. */
  private final Map<List<Long>, ZoneLease> earlierWindows = new LinkedHashMap<>();

  private final Set<Long> laterVoidedOrigins = new HashSet<>();

  /**
   * Requires that the group retains the results of all later versions.
   *
   * @param isOverwritten whether the zone has left since, and its state is gone. The records then
   *     have only a state on which those results can be repeated, and which no group serves.
   */
  ResourceRewind(GroupState state, Resource resource, long version, boolean isOverwritten) {
    this.state = state;
    this.resource = resource;
    header =
        ZoneResource.newBuilder()
            .setResource(resource.getName())
            .setVersion(version)
            .setBalance(isOverwritten ? Long.MAX_VALUE / 2 : VisibleState.readBalance(resource));
    VersionGap gap = resource.history.findGap(version + 1);
    long lastVersion = gap == null ? resource.version : gap.getFirstVersion() - 1;
    for (long later = version + 1; later <= lastVersion; later++) {
      long location = resource.history.listLocations(later, 1).getLong(0);
      undoResult(state.outbox.readApplied(location).applied());
    }
    if (!isOverwritten) {
      addCommittedState();
    }
    earlierWindows.values().stream()
        .filter(window -> !window.getIsDeleted())
        .sorted(Comparator.comparingLong(ZoneLease::getStart).thenComparingLong(ZoneLease::getEnd))
        .forEach(header::addBlockedWindows);
  }

  private void addCommittedState() {
    for (ResolvedEffect effect : VisibleState.listQueuedEffects(resource, state.backlog)) {
      undoLeaseEffect(
          effect.operation,
          effect.first,
          effect.isRelease() ? effect.releasedLeaseEnd : effect.second,
          effect.getText(),
          effect.leaseOrigin);
    }
    for (StoredWindow window : resource.blockedWindows.windows()) {
      earlierWindows.putIfAbsent(
          List.of(window.getStart(), window.getEnd()),
          createLease(window.getStart(), window.getEnd(), "", window.getOrigin()).build());
    }
    Calendar calendar = resource.calendar;
    for (long time = Long.MIN_VALUE; calendar != null && calendar.seekLease(time); ) {
      time = calendar.getEnd();
      earlierLeases.putIfAbsent(
          calendar.getStart(),
          createLease(calendar.getStart(), time, calendar.getHolder(), calendar.getOrigin())
              .build());
    }
  }

  /** Returns the state at the version, in at least one record. */
  List<ZoneResource> listRecords() {
    List<ZoneResource> records = new ArrayList<>(List.of(header.build()));
    earlierLeases.values().stream()
        .filter(lease -> !lease.getIsDeleted())
        .gather(Gatherers.windowFixed(MAX_ENTRIES_PER_RECORD))
        .forEach(leases -> records.add(header.clone().addAllLeases(leases).build()));
    state.resources.listVoidedOrigins(resource, 0, Integer.MAX_VALUE).stream()
        .filter(origin -> !laterVoidedOrigins.contains(origin))
        .gather(Gatherers.windowFixed(MAX_ENTRIES_PER_RECORD))
        .forEach(origins -> records.add(header.clone().addAllVoidedOrigins(origins).build()));
    return records.size() == 1 ? records : records.subList(1, records.size());
  }

  private void undoResult(Applied applied) {
    Iterator<Long> origins = PartCodec.decodeLeaseOrigins(applied).iterator();
    Iterator<Long> releasedEnds = applied.getReleasedLeaseEndsList().iterator();
    for (var cursor = new EffectCursor(applied.getPart().toByteArray()); cursor.advance(); ) {
      int operation = cursor.getOperation();
      long origin =
          ResolvedEffect.isLeaseEffect(operation) && origins.hasNext() ? origins.next() : 0;
      if (applied.getVersions(cursor.getIndex()) == 0) {
        continue;
      }
      long end =
          operation == EffectCursor.RELEASE_LEASE ? releasedEnds.next() : cursor.getSecondOperand();
      if (cursor.getResource().equals(resource.getName())) {
        if (operation == EffectCursor.POST_LEDGER_LINE) {
          header.setBalance(header.getBalance() - cursor.getFirstOperand());
        }
        undoLeaseEffect(operation, cursor.getFirstOperand(), end, cursor.getText(), origin);
      }
    }
  }

  private void undoLeaseEffect(int operation, long start, long end, String holder, long origin) {
    ZoneLease earlier =
        createLease(start, end, holder, origin)
            .setIsDeleted(
                operation == EffectCursor.ACQUIRE_LEASE || operation == EffectCursor.BLOCK_RESOURCE)
            .build();
    switch (operation) {
      case EffectCursor.ACQUIRE_LEASE, EffectCursor.RELEASE_LEASE ->
          earlierLeases.putIfAbsent(start, earlier);
      case EffectCursor.BLOCK_RESOURCE, EffectCursor.UNBLOCK_RESOURCE ->
          earlierWindows.putIfAbsent(List.of(start, end), earlier);
      case EffectCursor.VOID_WINDOW -> laterVoidedOrigins.add(origin);
      default -> {}
    }
  }

  private static ZoneLease.Builder createLease(long start, long end, String holder, long origin) {
    return ZoneLease.newBuilder()
        .setStart(start)
        .setEnd(end)
        .setHolder(ByteString.copyFromUtf8(holder))
        .setOrigin(origin);
  }
}
