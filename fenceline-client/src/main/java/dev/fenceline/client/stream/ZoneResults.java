package dev.fenceline.client.stream;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.ZoneMoveEvent;
import dev.fenceline.client.delivery.ZoneRecordPage;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import dev.fenceline.protocol.wire.ZoneRecords;
import dev.fenceline.protocol.wire.ZoneResource;
import dev.fenceline.protocol.wire.ZoneSeal;
import java.util.List;
import java.util.Optional;

/** Decodes the results of zone moves. */
public final class ZoneResults {
  private ZoneResults() {}

  public static List<ZoneMoveStatus> listStatuses(List<ByteString> results) {
    return results.stream()
        .filter(result -> StreamBlock.getKind(result) == Result.KindCase.ZONE_MOVE)
        .map(result -> StreamBlock.parseResult(result).getZoneMove())
        .toList();
  }

  /** Requires {@code imported_page}, which the group has validated. */
  public static ZoneRecordPage decodePage(ZoneMoveStatus status) {
    try {
      return new ZoneRecordPage(
          status.getMoveId(),
          status.getImportedPage().getIndex(),
          ZoneRecords.parseFrom(status.getImportedPage().getRecords()).getResourcesList().stream()
              .map(ZoneResults::decodeResource)
              .toList());
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException(
          "malformed zone records: " + exception.getMessage(), exception);
    }
  }

  static Optional<ZoneMoveEvent> decodeEvent(ZoneMoveStatus status) {
    ZoneSeal seal = status.getSeal();
    return switch (status.getPhase()) {
      case ZONE_FROZEN ->
          Optional.of(
              new ZoneMoveEvent(status.getMoveId(), ZoneMoveEvent.Kind.FROZEN, Optional.empty()));
      case ZONE_ACTIVE ->
          status.getActivationSequence() != status.getSequence()
              ? Optional.empty()
              : Optional.of(
                  new ZoneMoveEvent(
                      status.getMoveId(),
                      ZoneMoveEvent.Kind.ACTIVATED,
                      Optional.of(
                          new Position(
                              status.getSource(), seal.getSequence(), seal.getEpoch(), ""))));
      default -> Optional.empty();
    };
  }

  private static ZoneRecordPage.ResourceRecord decodeResource(ZoneResource resource) {
    return new ZoneRecordPage.ResourceRecord(
        resource.getResource(),
        resource.getVersion(),
        resource.getBalance(),
        resource.getBlockedWindowsList().stream()
            .map(window -> new TimeWindow(window.getStart(), window.getEnd()))
            .toList(),
        resource.getLeasesList().stream()
            .map(
                lease ->
                    new ZoneRecordPage.LeaseChange(
                        new ResourceState.Lease(
                            lease.getStart(), lease.getEnd(), lease.getHolder().toStringUtf8()),
                        lease.getIsDeleted()))
            .toList());
  }
}
