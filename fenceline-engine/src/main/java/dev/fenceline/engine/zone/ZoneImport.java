package dev.fenceline.engine.zone;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.engine.calendar.Calendar;
import dev.fenceline.engine.export.ZoneWalk;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.resource.BlockedWindows;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.protocol.InvalidInputException;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.NamedDecisionRow;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.StoredWindow;
import dev.fenceline.protocol.wire.ZoneCursor;
import dev.fenceline.protocol.wire.ZoneDecision;
import dev.fenceline.protocol.wire.ZoneLease;
import dev.fenceline.protocol.wire.ZoneMoveRow;
import dev.fenceline.protocol.wire.ZonePage;
import dev.fenceline.protocol.wire.ZoneRecords;
import dev.fenceline.protocol.wire.ZoneResource;
import java.util.List;
import java.util.function.Predicate;

/** Changes a copy of a zone that the group does not serve: it applies pages, and deletes them. */
public final class ZoneImport {
  /** Parses and checks the records of one page. */
  public interface PageParser<T> {
    T parseRecords() throws InvalidProtocolBufferException, RefusalException;
  }

  private final GroupState state;
  private final ZoneMove move;

  ZoneImport(GroupState state, ZoneMove move) {
    this.state = state;
    this.move = move;
  }

  /** Throws, with nothing changed, if {@code page} is invalid. */
  void applyPage(ZonePage page) throws RefusalException {
    ZoneRecords records = parsePage(page.getIndex(), () -> parseRecords(page));
    applyRecords(state, records, move.id());
    records.getCommitsList().forEach(name -> state.decisions.copies.retainName(move, name));
    state.zoneMoves.countPage(move, page.getRecords());
  }

  /** Deletes the next leases, and in a target then the outcomes of moves that were cancelled. */
  void clearNextRows() {
    state.redoLog.requireFlush();
    ZoneMoveRow.Builder row = state.zoneMoves.updateRow(move);
    row.setClearCursor(new Deletion(row.getClearCursor()).runStep());
  }

  private ZoneRecords parseRecords(ZonePage page)
      throws InvalidProtocolBufferException, RefusalException {
    ZoneRecords records = ZoneRecords.parseFrom(page.getRecords());
    checkRecords(state, records, name -> state.ownership.getShardMap().isMovedBy(name, move));
    return records;
  }

  /** Refuses the page at {@code index} if {@code parser} finds it malformed. */
  public static <T> T parsePage(long index, PageParser<T> parser) throws RefusalException {
    try {
      return parser.parseRecords();
    } catch (InvalidProtocolBufferException | IllegalArgumentException exception) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT,
          ReasonCode.ZONE_PAGE_INVALID,
          index,
          Reason.fromException(exception));
    }
  }

  private static boolean isValid(ZoneLease lease) {
    return lease.getStart() < lease.getEnd() && lease.getHolder().size() <= Limits.MAX_NAME_BYTES;
  }

  /** Throws unless each record is well formed, and its resource or home is expected. */
  public static void checkRecords(
      GroupState state, ZoneRecords records, Predicate<String> isExpected) throws RefusalException {
    for (ZoneResource record : records.getResourcesList()) {
      state.authorizer.checkResource(record.getResource());
      checkRecord(
          record.getResource(),
          isExpected.test(record.getResource())
              && record.getVersion() >= 0
              && record.getLeasesList().stream().allMatch(ZoneImport::isValid)
              && record.getBlockedWindowsList().stream().allMatch(ZoneImport::isValid));
    }
    for (ZoneDecision record : records.getDecisionsList()) {
      DecisionKey decision = record.getDecision();
      state.authorizer.checkDecision(decision);
      checkRecord(
          decision.getHome(), !decision.getIsCompensation() && isExpected.test(decision.getHome()));
    }
  }

  private static void checkRecord(String name, boolean isValid) {
    if (!isValid) {
      throw new InvalidInputException(ReasonCode.ZONE_RECORD_INVALID, name);
    }
  }

  /** Applies checked {@code records}. {@code moveId} is 0 if no move has copied them. */
  public static void applyRecords(GroupState state, ZoneRecords records, int moveId) {
    state.redoLog.requireFlush();
    records.getResourcesList().forEach(record -> applyResource(state, record));
    for (ZoneDecision record : records.getDecisionsList()) {
      state.decisions.transfer.mergeRecord(record, moveId, state.group);
    }
  }

  private static void applyResource(GroupState state, ZoneResource record) {
    Resource resource = state.resources.getResource(record.getResource());
    // With a version, a resource that has only a queued commit is listed, and so can be cleared.
    state.resources.adoptVersion(resource, Math.max(1, record.getVersion()));
    List<StoredWindow> windows =
        record.getBlockedWindowsList().stream()
            .map(
                window ->
                    StoredWindow.newBuilder()
                        .setStart(window.getStart())
                        .setEnd(window.getEnd())
                        .setOrigin(window.getOrigin())
                        .build())
            .toList();
    state.resources.replaceState(resource, record.getBalance(), BlockedWindows.fromRows(windows));
    for (ZoneLease lease : record.getLeasesList()) {
      Calendar calendar = resource.calendar;
      while (calendar != null
          && calendar.seekLease(lease.getStart())
          && calendar.getStart() < lease.getEnd()) {
        calendar.removeLease();
      }
      if (!lease.getIsDeleted()) {
        byte[] holder = lease.getHolder().toByteArray();
        state
            .resources
            .openCalendar(resource)
            .insertLease(
                lease.getStart(),
                lease.getEnd(),
                holder,
                0,
                holder.length,
                lease.getOrigin(),
                Calendar.computePageCapacity(holder.length));
      }
    }
    record.getVoidedOriginsList().forEach(origin -> state.resources.voidOrigin(resource, origin));
  }

  /** Keeps the versions that this group has given, and their history, which readers still need. */
  private final class Deletion extends ZoneWalk {
    Deletion(ZoneCursor cursor) {
      super(
          state.ownership, state.resources, state.decisions.transfer, ZoneImport.this.move, cursor);
    }

    @Override
    public ZoneCursor.Stage getDecisionStage() {
      return move.target() == state.group
          ? ZoneCursor.Stage.NAMED_DECISIONS
          : ZoneCursor.Stage.COMPLETE;
    }

    /** A later move to this group has replaced the copy. */
    @Override
    public boolean isSelected(String name) {
      return super.isSelected(name)
          && state.ownership.getShardMap().listMoves(name).stream()
              .noneMatch(
                  later ->
                      later.id() > move.id()
                          && later.target() == state.group
                          && state.zoneMoves.getRow(later).hasClearCursor());
    }

    @Override
    public void visitResource(Resource resource) {
      // A later move may have begun since the last step ended in this resource.
      if (!isSelected(resource.getName())) {
        cursor.clearLeaseTime();
        return;
      }
      state.resources.replaceState(resource, 0, BlockedWindows.NONE);
      Calendar calendar = resource.calendar;
      while (calendar != null && calendar.seekLease(Long.MIN_VALUE)) {
        if (isFull()) {
          return;
        }
        calendar.removeLease();
        addCost(1);
      }
      cursor.clearLeaseTime();
      // A restore of the source can lose a resource that a cancelled move has copied.
      if (move.target() == state.group && state.rules.dropsVersionsOfClearedCopies()) {
        state.resources.dropAdoptedVersions(resource);
      }
    }

    @Override
    public void visitDecision(DecisionKey decision, NamedDecisionRow row) {
      state.decisions.transfer.deleteOutcomes(
          decision,
          row,
          moveId ->
              state.ownership.getShardMap().moves().stream()
                  .anyMatch(
                      other -> other.id() == moveId && other.state() == ZoneMove.State.CANCELLED));
    }
  }
}
