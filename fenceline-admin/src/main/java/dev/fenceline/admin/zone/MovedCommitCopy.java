package dev.fenceline.admin.zone;

import com.google.protobuf.ByteString;
import dev.fenceline.admin.restore.GroupScanner;
import dev.fenceline.ledger.GroupAssignments;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.RepairIds;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.MovedCommits;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.WinnerPart;
import dev.fenceline.protocol.wire.ZoneSeal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Names, in the target's blocks, the source's commits with a home or an effect in a moved zone. The
 * pages have only their effects, so a restore of the source would leave those decisions undecided.
 */
public final class MovedCommitCopy {
  private final ZoneTransfer transfer;
  private final ZoneMove move;
  private final MovedCommits.Builder page = MovedCommits.newBuilder();

  /**
   * The commits of repairs wait for {@link #attemptIds}, since a verdict can follow its effects.
   */
  private final List<WinnerPart> repairs = new ArrayList<>();

  /** By repair. Only its attempt id tells it from a planner's commit under the same name. */
  private final Map<DecisionKey, ByteString> attemptIds = new HashMap<>();

  public MovedCommitCopy(ZoneTransfer transfer, ZoneMove move) {
    this.transfer = transfer;
    this.move = move;
  }

  /** The record of a source's shard has the same commits, since the seal waits for it. */
  static boolean isNeeded(ClusterConfig config, ZoneMove move) {
    return config.getProtocolVersion().usesEveryRestoreSource()
        && GroupAssignments.listShards(config, move.source()).isEmpty();
  }

  /** Reads the source's retained blocks up to the seal, and sends every full page. */
  public void copyCommits(GroupScanner.PageReader reader, ZoneSeal seal) throws IOException {
    GroupScanner.scanResults(reader, move.source(), 0, seal.getSequence(), this::addResult);
    for (WinnerPart repair : repairs) {
      addCommit(
          repair.toBuilder()
              .setAttemptId(attemptIds.getOrDefault(repair.getDecision(), ByteString.EMPTY))
              .build());
    }
  }

  /**
   * Sends the last page. {@code prunedTimestamp} is the source's, from after {@link #copyCommits}.
   */
  public void finishCopy(long prunedTimestamp) throws IOException {
    transfer.recordCommits(page.setPrunedTimestamp(prunedTimestamp).build());
  }

  private void addResult(Result result) throws IOException {
    Verdict verdict = result.getVerdict();
    if (verdict.hasOutcome() && RepairIds.isRepair(verdict.getDecision())) {
      attemptIds.put(verdict.getDecision(), verdict.getOutcome().getAttemptId());
    } else if (result.hasApplied() && involvesZone(result.getApplied())) {
      WinnerPart commit = Restores.describePart(move.source(), result.getApplied());
      if (RepairIds.isRepair(commit.getDecision())) {
        repairs.add(commit);
      } else {
        addCommit(commit);
      }
    }
  }

  private void addCommit(WinnerPart commit) throws IOException {
    page.addCommits(commit);
    if (page.getCommitsCount() == Limits.MAX_REQUESTS_PER_BATCH) {
      transfer.recordCommits(page.build());
      page.clearCommits().setIndex(page.getIndex() + 1);
    }
  }

  private boolean involvesZone(Applied applied) {
    return move.matchesName(applied.getDecision().getHome())
        || PartCodec.decodePart(applied.getPart().toByteArray()).stream()
            .map(Effect::resource)
            .anyMatch(move::matchesName);
  }
}
