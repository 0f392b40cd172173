package dev.fenceline.engine.attempt;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.block.Results;
import dev.fenceline.engine.decision.DecisionIndex;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.ExpiringRecords;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionRow;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Verdict;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Executes one Resolve request for an attempt on which this group has no vote. The attempt is
 * unsigned, so a replica may have forged it: a forged attempt must neither reveal the decision's
 * state nor leave a row. See journal/resolve-authorization.md.
 */
public final class AttemptResolution {
  /** A replica's share of {@link ExpiringRecords}, and how long a report counts. */
  private record ReportLimits(int maxCount, long lifetimeMs) {}

  /**
   * Each replica reports its own random samples. They overlap only if the home keeps a large part
   * of the reservations, for longer than the 50 s between the batches of a follower that backs off.
   */
  private static final ReportLimits REPORT_LIMITS = new ReportLimits(1 << 13, 60_000);

  private static final ReportLimits VERSION_4_REPORT_LIMITS = new ReportLimits(128, 10_000);

  private static final Release OUT_OF_RETENTION =
      Results.createRelease(ReleaseReason.OUT_OF_RETENTION);

  private final GroupState state;
  private final Principal sender;
  private final ParsedAttempt attempt;
  private final DecisionKey decision;
  private final RowKey decisionId;
  private final GroupFence fence;

  /** Throws if {@code sender} may not resolve the attempt in this group. */
  AttemptResolution(GroupState state, Principal sender, ParsedAttempt attempt)
      throws RefusalException {

    state.authorizer.checkResolveSender(sender, attempt);
    this.state = state;
    this.sender = sender;
    this.attempt = attempt;
    this.decision = attempt.attempt().getDecision();
    this.decisionId = DecisionIds.createDecisionId(attempt);
    this.fence = Objects.requireNonNull(attempt.findFence(state.group));
  }

  /** Returns a verdict with neither an outcome nor a release if none is due. */
  Verdict.Builder decideVerdict() throws RefusalException {
    Verdict.Builder verdict = Results.startVerdict(attempt);
    DecisionRow row = state.decisions.getRow(decisionId);
    boolean isDecided = DecisionIndex.isDecided(row);
    // A replica that knows the winning attempt's bytes, with its nonce, has not forged them.
    if (isDecided
        && (sender.role() != Principal.Role.REPLICA
            || row.getOutcome().getAttemptId().equals(attempt.id())
            || Restores.findReconstructedWinner(row.getOutcome(), attempt) >= 0)) {
      return state.decisions.addOutcome(verdict, decisionId, row.getOutcome());
    }

    Release release = state.decisions.findRelease(attempt, row);
    if (release == null) {
      release = findPermanentRelease();
    }
    if (release != null) {
      return verdict.setRelease(release);
    }
    release = findEarlyRelease();
    if (release == null) {
      return verdict;
    }
    if (isDecided) {
      return state.decisions.addOutcome(verdict, decisionId, row.getOutcome());
    }
    state.decisions.recordRelease(attempt, decisionId, release.toByteArray());
    return verdict.setRelease(release);
  }

  /** Returns why this participant will never vote on the attempt, and throws if it still may. */
  Release declineAttempt() throws RefusalException {
    Release release = findPermanentRelease();
    if (release != null) {
      return release;
    }
    release = findEarlyRelease();
    if (release == null) {
      throw new RefusalException(
          ErrorCode.UNAVAILABLE, ReasonCode.VOTE_STILL_POSSIBLE, state.group);
    }
    state.decisions.recordDecline(attempt);
    return release;
  }

  /**
   * These releases need no record. The clock and the epoch never decrease, and the date floor does
   * so only once every attempt within the expiry cap has expired.
   */
  private @Nullable Release findPermanentRelease() {
    long dateFloor =
        fence.getExpiryMs() <= state.getMaximumExpiryMs()
            ? state.retention.getDateFloor()
            : state.retention.getPermanentDateFloor();
    if (attempt.getRetentionDate() < dateFloor) {
      return OUT_OF_RETENTION;
    }
    if (fence.getExpiryMs() <= state.clock.getNowMs()) {
      return Results.EXPIRED;
    }
    return Long.compareUnsigned(fence.getEpoch(), state.epoch) < 0
        ? Releases.createStaleEpochRelease(state, fence)
        : null;
  }

  /** Returns the release of an attempt that could otherwise commit later, if one is allowed. */
  private @Nullable Release findEarlyRelease() throws RefusalException {
    Release release = findPrematureRelease();
    return switch (sender.role()) {
      case COORDINATOR -> {
        if (!state.acceptsDate(decisionId, attempt.getRetentionDate())) {
          state.retention.checkReleaseDate(decision.getDate());
        }
        yield release == null ? Results.createRelease(ReleaseReason.CANCELLED) : release;
      }
      case REPLICA -> release != null && addReport() >= Quorums.WEAK_QUORUM ? release : null;
      case CONSUMER, OPERATOR -> null;
    };
  }

  /** Returns a release if the attempt's date or expiry is not accepted yet. */
  private @Nullable Release findPrematureRelease() {
    if (!state.acceptsDate(decisionId, attempt.getRetentionDate())) {
      return OUT_OF_RETENTION;
    }
    try {
      state.checkExpiryCap(fence);
      return null;
    } catch (RefusalException exception) {
      return Releases.createInvalidRelease(state, exception);
    }
  }

  /**
   * Records that the sender reports a reservation of the attempt, and returns how many replicas of
   * its group have done so. Three include an honest one.
   */
  private int addReport() throws RefusalException {
    int owner = ExpiringRecords.getSenderOwner(sender);
    int reportCount = 1;
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      if (index != sender.index() && state.recentRecords.getValue(createReportKey(index)) != null) {
        reportCount++;
      }
    }
    if (reportCount < Quorums.WEAK_QUORUM) {
      boolean keepsAll = state.rules.keepsReportsOfAllReservations();
      ReportLimits limits = keepsAll ? REPORT_LIMITS : VERSION_4_REPORT_LIMITS;
      int recordCount = state.recentRecords.getRecordCount(owner);
      if (recordCount >= limits.maxCount() || (keepsAll && state.lacksRecordMemory(owner))) {
        throw new RefusalException(
            ErrorCode.RESOURCE_EXHAUSTED,
            ReasonCode.TOO_MANY_REPORTS,
            sender,
            Math.min(recordCount, limits.maxCount()));
      }
      state.recentRecords.addRecord(
          createReportKey(sender.index()),
          ByteString.EMPTY,
          state.clock.getNowMs() + limits.lifetimeMs(),
          owner);
    }
    return reportCount;
  }

  /** The first byte separates it from a decision id, and the length from an attempt id. */
  private RowKey createReportKey(int replicaIndex) {
    return new RowKey(
        KeySpace.RELEASE
            .startKey(Principal.ofReplica(sender.group(), replicaIndex).encode(), Digests.SIZE)
            .put(attempt.id().toByteArray())
            .array());
  }
}
