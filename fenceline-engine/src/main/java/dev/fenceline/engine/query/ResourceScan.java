package dev.fenceline.engine.query;

import dev.fenceline.engine.access.Authorizer;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.table.ResourceListing;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import dev.fenceline.protocol.wire.ScanAnswer;
import dev.fenceline.protocol.wire.ScanPosition;
import dev.fenceline.protocol.wire.ScanQuery;
import dev.fenceline.protocol.wire.ScanSelection;
import dev.fenceline.protocol.wire.ScannedResource;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one page of a snapshot. Blocks may execute between its steps, since each resource
 * is rewound to the timestamp through its history. It adds nothing to the cache, and holds no
 * reference to the state. See journal/snapshot-reads.md.
 */
public final class ResourceScan {
  private static final int NAMES_PER_STEP = 128;

  /** What an undone version counts against the limit, besides the bytes read from the store. */
  private static final int VERSION_BYTES = 1 << 10;

  /** The heap of a lease with the longest holder, and at most that of a resource's name. */
  private static final int LEASE_BYTES = 448;

  private static final int WINDOW_BYTES = 48;

  /** One resource's later changes may take {@code scan_undo_bytes} divided by this in the heap. */
  private static final int UNDO_BYTES_PER_HEAP_BYTE = 4;

  private final ScanQuery query;
  private final ScanAnswer.Builder page = ScanAnswer.newBuilder();

  /** The next resources to read. The first is in progress if {@code undo} is set. */
  private final Deque<String> names = new ArrayDeque<>();

  /** The name after which the prefix has yet to be listed, or null after the last. */
  private byte @Nullable [] listedName;

  private @Nullable ResourceUndo undo;

  /** Identifies the state whose barrier the scan has passed. */
  private @Nullable Object stateToken;

  private int leaseCount;
  private long pageByteCount;
  private long undoByteCount;

  public ResourceScan(ScanQuery query) {
    this.query = query;
    ScanSelection selection = query.getSelection();
    byte[] startName = query.getStart().getResourceBytes().toByteArray();
    if (!selection.getPrefix().isEmpty()) {
      listedName = startName;
      if (startName.length > 0) {
        names.add(query.getStart().getResource());
      }
    }
    for (String name : selection.getResourcesList()) {
      if (Names.SCAN_ORDER.compare(name.getBytes(StandardCharsets.UTF_8), startName) >= 0) {
        names.add(name);
      }
    }
  }

  public Barrier createBarrier(GroupState state, Principal reader) throws RefusalException {
    if (!state.getUnorderedReadRules().answersScans()) {
      throw new RefusalException(
          ErrorCode.UPGRADE_PENDING, ProtocolVersion.V4.describeRequirement("a snapshot"));
    }
    checkQuery(state.authorizer, reader);
    Predicate<String> isRouted = ZoneScans.selectResources(state, query);
    for (String name : names) {
      if (!isRouted.test(name)) {
        throw new RefusalException(
            ErrorCode.INVALID_ARGUMENT,
            ReasonCode.RESOURCE_IN_OTHER_GROUP,
            name,
            state.ownership.getShardMap().getGroup(name),
            state.group);
      }
    }
    stateToken = state.instanceToken;
    if (query.getTimestamp() == 0) {
      return new ScanBarrier(state, query.getSelection(), state.clock.getTimestamp());
    }
    checkHistory(state);
    if (Long.compareUnsigned(query.getTimestamp(), state.clock.getTimestamp()) > 0
        || Long.compareUnsigned(query.getSequence(), state.lastReceipt.getSequence()) > 0) {
      // The 3 honest replicas among those that have certified the timestamp do not say so.
      throw createExpiry("the replica has not reached it");
    }
    return new ScanBarrier(state, query.getSelection(), query.getTimestamp());
  }

  /** Returns the heap that the steps so far have retained. */
  public long getByteCount() {
    return pageByteCount
        + (undo == null
            ? 0
            : (long) undo.getLeaseCount() * LEASE_BYTES + undo.getChangeByteCount());
  }

  /** Lists some names, undoes one version or reads one resource. Returns null unless it is done. */
  public @Nullable ScanAnswer runStep(GroupState state, MissingResults missingResults)
      throws RefusalException {
    if (!state.instanceToken.equals(stateToken)) {
      throw new RefusalException(ErrorCode.UNAVAILABLE, "the replica has reloaded its state");
    }
    Predicate<String> isRouted = ZoneScans.selectResources(state, query);
    if (query.getTimestamp() == 0) {
      return page.build();
    }
    checkHistory(state);
    if (names.isEmpty()) {
      if (listedName == null) {
        return page.build();
      }
      listNextNames(state, listedName);
      names.removeIf(isRouted.negate());
      return null;
    }
    String name = names.element();
    Resource resource = state.resources.peekResource(name);
    if (undo == null) {
      long keptVersion = resource.history.findFirstVersion(query.getSequence()) - 1;
      undo = new ResourceUndo(name, query.getTimestamp(), keptVersion, createLeaseQuery(name));
    }
    checkUndoBytes(state, undo.getChangeByteCount() * UNDO_BYTES_PER_HEAP_BYTE);
    if (undo.getLastAddedVersion() < resource.version) {
      undo.addVersion(readVersion(state, missingResults, resource, undo.getLastAddedVersion() + 1));
      return null;
    }
    Queries.checkBacklog(resource);
    ResourceAnswer answer = undo.readState(resource, state);
    if (answer == null) {
      return null;
    }
    undo = null;
    names.remove();
    return addResource(name, answer) ? null : page.build();
  }

  private void checkQuery(Authorizer authorizer, Principal reader) throws RefusalException {
    ScanSelection selection = query.getSelection();
    String prefix = selection.getPrefix();
    try {
      if (prefix.isEmpty() == (selection.getResourcesCount() == 0)) {
        throw new IllegalArgumentException("a selection needs either a prefix or resources");
      }
      if (query.getTimestamp() != 0
          && (query.getResourceLimit() < 1
              || query.getResourceLimit() > Limits.MAX_SCAN_RESOURCES
              || query.getSequence() == 0
              || query.getFrom() >= query.getTo())) {
        throw new IllegalArgumentException(
            "a page needs a sequence, a window and a resource_limit of 1 to "
                + Limits.MAX_SCAN_RESOURCES);
      }
      if (!prefix.isEmpty()) {
        Names.getTerminal(prefix);
        authorizer.checkReader(reader, prefix);
      }
      for (String name : names) {
        if (!name.startsWith(prefix)) {
          throw new IllegalArgumentException(
              "start=%s lacks prefix=%s".formatted(Names.quote(name), Names.quote(prefix)));
        }
        authorizer.checkResource(name);
        authorizer.checkReader(reader, name);
      }
    } catch (IllegalArgumentException exception) {
      throw new RefusalException(exception);
    }
  }

  /** Refuses the scan unless the results after its block are all that changed the state since. */
  private void checkHistory(GroupState state) throws RefusalException {
    if (Long.compareUnsigned(state.restores.getRestartEpoch(), query.getEpoch()) > 0) {
      throw createExpiry("the group was restored from a backup since");
    }
    if (Long.compareUnsigned(state.retention.getPrunedSequence(), query.getSequence()) > 0) {
      throw createExpiry("the blocks after it are pruned");
    }
  }

  private void listNextNames(GroupState state, byte[] afterName) {
    ResourceListing listing = state.resources.listing;
    if (listing.sortNames(NAMES_PER_STEP)) {
      byte[] prefix = query.getSelection().getPrefixBytes().toByteArray();
      List<byte[]> listed = listing.listNames(prefix, afterName, NAMES_PER_STEP);
      listed.forEach(name -> names.add(new String(name, StandardCharsets.UTF_8)));
      listedName = listed.size() < NAMES_PER_STEP ? null : listed.getLast();
    }
  }

  private Applied readVersion(
      GroupState state, MissingResults missingResults, Resource resource, long version)
      throws RefusalException {
    checkUndoBytes(state, undoByteCount + (resource.version - version + 1) * VERSION_BYTES);
    // The boundary only falls, so the page's first version checks it for the others.
    if (undoByteCount == 0 && missingResults.lacksBlocksAfter(query.getSequence())) {
      throw new RefusalException(
          ErrorCode.UNAVAILABLE, "the replica is still fetching the blocks after the snapshot");
    }
    long loadedByteCount = state.outbox.getLoadedByteCount();
    Applied applied =
        state.outbox.readApplied(resource.history.listLocations(version, 1).getLong(0)).applied();
    undoByteCount += VERSION_BYTES + state.outbox.getLoadedByteCount() - loadedByteCount;
    return applied;
  }

  private void checkUndoBytes(GroupState state, long byteCount) throws RefusalException {
    long maxByteCount = state.config.getSetting(Setting.SCAN_UNDO_BYTES);
    if (byteCount > maxByteCount) {
      throw createExpiry("the page's later commits exceed scan_undo_bytes=" + maxByteCount);
    }
  }

  private ResourceQuery createLeaseQuery(String name) {
    ScanPosition start = query.getStart();
    boolean isContinued = start.hasLeaseTime() && start.getResource().equals(name);
    return ResourceQuery.newBuilder()
        .setFrom(isContinued ? start.getLeaseTime() : query.getFrom())
        .setTo(query.getTo())
        .setLeaseLimit(isFull() ? 0 : Limits.MAX_PAGE_SIZE)
        .build();
  }

  private boolean isFull() {
    return page.getResourcesCount() == query.getResourceLimit()
        || leaseCount >= Limits.MAX_SCAN_LEASES;
  }

  /** Returns whether the page continues. Only what existed at the timestamp counts against it. */
  private boolean addResource(String name, ResourceAnswer answer) {
    if (answer.getVersion() == 0 && !query.getSelection().getPrefix().isEmpty()) {
      return true;
    }
    if (isFull()) {
      page.getNextBuilder().setResource(name);
      return false;
    }
    page.addResources(ScannedResource.newBuilder().setResource(name).setState(answer));
    leaseCount += answer.getLeasesCount();
    pageByteCount +=
        (answer.getLeasesCount() + 1L) * LEASE_BYTES
            + (long) answer.getBlockedWindowsCount() * WINDOW_BYTES;
    if (answer.getHasMoreLeases()) {
      long lastEnd = answer.getLeases(answer.getLeasesCount() - 1).getEnd();
      page.getNextBuilder().setResource(name).setLeaseTime(lastEnd);
    }
    return !answer.getHasMoreLeases();
  }

  private RefusalException createExpiry(String cause) {
    return createExpiry(query, cause);
  }

  static RefusalException createExpiry(ScanQuery query, String cause) {
    return new RefusalException(
        ErrorCode.SNAPSHOT_EXPIRED,
        "cannot read snapshot_timestamp=%s, because %s; open a new snapshot"
            .formatted(Long.toUnsignedString(query.getTimestamp()), cause));
  }
}
