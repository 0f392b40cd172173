package dev.fenceline.admin.zone;

import com.google.protobuf.ByteString;
import dev.fenceline.admin.restore.GroupScanner;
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
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Names, in the target's blocks, the source's commits with a home or an effect in a moving zone.
 * The pages name only those that follow the start of the export, so a restore of the source would
 * leave the earlier decisions undecided. An instance sends one run of pages.
 */
public final class MovedCommitCopy {
  /** Inspects the source. */
  public interface PrunedTimestampReader {
    long readPrunedTimestamp() throws IOException;
  }

  private final GroupScanner.PageReader reader;
  private final PrunedTimestampReader prunedTimestampReader;
  private final ZoneTransfer transfer;
  private final ZoneMove move;
  private final MovedCommits.Builder page = MovedCommits.newBuilder();

  /**
   * The commits of repairs wait for {@link #attemptIds}, since a verdict can follow its effects.
   */
  private final List<WinnerPart> repairs = new ArrayList<>();

  /** By repair. Only its attempt id tells it from a planner's commit under the same name. */
  private final Map<DecisionKey, ByteString> attemptIds = new HashMap<>();

  private long copiedSequence;

  public MovedCommitCopy(
      GroupScanner.PageReader reader,
      PrunedTimestampReader prunedTimestampReader,
      ZoneTransfer transfer,
      ZoneMove move) {
    this.reader = reader;
    this.prunedTimestampReader = prunedTimestampReader;
    this.transfer = transfer;
    this.move = move;
  }

  /** Returns whether the protocol version of {@code config} has names that {@code target} lacks. */
  public static boolean isNeeded(ClusterConfig config, ZoneMoveStatus target) {
    return config.getProtocolVersion().usesEveryRestoreSource() && !target.getHasCommitNames();
  }

  /** Reads the source's retained blocks through {@code lastSequence}, and sends every full page. */
  void copyCommits(long lastSequence) throws IOException {
    copiedSequence =
        GroupScanner.scanResults(
            reader, move.source(), copiedSequence, lastSequence, this::addResult);
  }

  /**
   * Copies the remaining names, and marks the run as complete.
   *
   * @param lastSequence the seal's block, or one after which the pages name every commit
   */
  public void finishCopy(long lastSequence) throws IOException {
    copyCommits(lastSequence);
    for (WinnerPart repair : repairs) {
      addCommit(
          repair.toBuilder()
              .setAttemptId(attemptIds.getOrDefault(repair.getDecision(), ByteString.EMPTY))
              .build());
    }
    transfer.recordCommits(
        page.setPrunedTimestamp(prunedTimestampReader.readPrunedTimestamp()).build());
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
