package dev.fenceline.client.internal.group;

import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Refusal;
import org.jspecify.annotations.Nullable;

/** Counts the refusals of one request. They have no proof, so only 3 with one code are believed. */
public final class RefusalTally {
  private final @Nullable Refusal[] refusals = new Refusal[Quorums.GROUP_SIZE];

  /** Records a replica's latest refusal, and returns whether 3 replicas have given its code. */
  public boolean addRefusal(int replicaIndex, Refusal refusal) {
    refusals[replicaIndex] = refusal;
    int matchCount = 0;
    for (Refusal other : refusals) {
      if (other != null && other.getCodeValue() == refusal.getCodeValue()) {
        matchCount++;
      }
    }
    return matchCount >= Quorums.WEAK_QUORUM;
  }

  /** Returns whether sending the same request again soon may succeed. */
  static boolean isTransient(Refusal refusal) {
    return switch (refusal.getCode()) {
      case INVALID_ARGUMENT,
          PERMISSION_DENIED,
          DATE_OUT_OF_RETENTION,
          DISK_FULL,
          RESTORE_PENDING,
          UPGRADE_PENDING,
          EFFECTS_LOST ->
          false;
      default -> true;
    };
  }

  public static FencelineException createFailure(int group, Refusal refusal) {
    if (refusal.getCode() == ErrorCode.ZONE_MOVING || refusal.getCode() == ErrorCode.ZONE_MOVED) {
      return createMoveFailure(group);
    }
    FencelineException.Code code =
        switch (refusal.getCode()) {
          case INVALID_ARGUMENT -> FencelineException.Code.INVALID_ARGUMENT;
          case PERMISSION_DENIED -> FencelineException.Code.PERMISSION_DENIED;
          case RESOURCE_EXHAUSTED -> FencelineException.Code.RESOURCE_EXHAUSTED;
          case DATE_OUT_OF_RETENTION -> FencelineException.Code.DATE_OUT_OF_RETENTION;
          case DISK_FULL -> FencelineException.Code.DISK_FULL;
          case EFFECTS_LOST -> FencelineException.Code.EFFECTS_LOST;
          case RESTORE_PENDING -> FencelineException.Code.RESTORE_PENDING;
          case UPGRADE_PENDING -> FencelineException.Code.UPGRADE_PENDING;
          case SNAPSHOT_EXPIRED -> FencelineException.Code.SNAPSHOT_EXPIRED;
          default -> FencelineException.Code.UNAVAILABLE;
        };
    Reason reason = Reason.fromRefusal(refusal);
    return new FencelineException(
        code,
        "group=" + group + " refused the request: " + reason.formatEscaped(),
        refusal.getReasonsCount() == 0 ? "" : reason.getCode().name());
  }

  public static FencelineException createMoveFailure(int group) {
    return new FencelineException(
        FencelineException.Code.UNAVAILABLE,
        "group=" + group + " does not serve the zone now, because of a zone move",
        ReasonCode.ZONE_IN_TRANSFER.name());
  }
}
