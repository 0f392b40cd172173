package dev.fenceline.admin.zone;

import com.google.protobuf.ByteString;
import dev.fenceline.admin.restore.GroupScanner;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.MovedParts;
import dev.fenceline.protocol.restore.RepairIds;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.MovedCommits;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RestoreInspection;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.WinnerPart;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import dev.fenceline.protocol.wire.ZoneSeal;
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
  /** Up to 512 KiB of names share a round trip to the target. */
  private static final int PAGES_PER_ROUND = 8;

  private final GroupScanner.PageReader reader;
  private final GroupScanner.Inspector inspector;
  private final ZoneTransfer transfer;
  private final ZoneMove move;
  private final List<MovedCommits> fullPages = new ArrayList<>();
  private final MovedCommits.Builder page = MovedCommits.newBuilder();

  /**
   * The commits of repairs wait for {@link #attemptIds}, since a verdict can follow its effects.
   */
  private final List<WinnerPart> repairs = new ArrayList<>();

  /** By repair. Only its attempt id tells it from a planner's commit under the same name. */
  private final Map<DecisionKey, ByteString> attemptIds = new HashMap<>();

  private long copiedSequence;
  private int pageByteCount;

  public MovedCommitCopy(
      GroupScanner.PageReader reader,
      GroupScanner.Inspector inspector,
      ZoneTransfer transfer,
      ZoneMove move) {
    this.reader = reader;
    this.inspector = inspector;
    this.transfer = transfer;
    this.move = move;
  }

  /** Returns whether the protocol version of {@code config} has names that {@code target} lacks. */
  static boolean isNeeded(ClusterConfig config, ZoneMoveStatus target) {
    return config.getProtocolVersion().usesEveryRestoreSource() && !target.getHasCommitNames();
  }

  /**
   * Reads the source's retained blocks through {@code lastSequence}, and sends most of their names.
   */
  void copyCommits(long lastSequence) throws IOException {
    copiedSequence =
        GroupScanner.scanResults(
            reader, move.source(), copiedSequence, lastSequence, this::addResult);
  }

  /**
   * For a sealed move: copies the names that the target lacks, after a move of protocol version 4
   * or a restore. A source that has lost the seal has other blocks at those sequences.
   */
  public void copyMissingNames(ClusterConfig config, ZoneSeal seal) throws IOException {
    if (config.log().listRestores(move.source()).stream()
            .noneMatch(restore -> Restores.isLost(restore, seal.getEpoch(), seal.getSequence()))
        && isNeeded(config, transfer.inspectTarget())
        && hasSeal(readSourceHead(), seal)) {
      copyCommits(seal.getSequence());
      if (hasSeal(copyPrunedCommits(seal.getTimestamp()), seal)) {
        finishRun();
      }
    }
  }

  /** The membership log has a restore only from its acceptance on. */
  private static boolean hasSeal(Receipt head, ZoneSeal seal) {
    return Restores.findLoss(head, seal.getEpoch(), seal.getSequence()) == null;
  }

  private Receipt readSourceHead() throws IOException {
    return VoteCertificates.parseAnyFormat(
            inspector.inspectGroup(
                RestoreInspection.newBuilder().setAfterTimestamp(Long.MAX_VALUE)))
        .receipt();
  }

  /** Copies the remaining names. The pages name every commit after {@code lastSequence}. */
  void finishCopy(long lastSequence) throws IOException {
    copyCommits(lastSequence);
    copyPrunedCommits(Long.MAX_VALUE);
    finishRun();
  }

  private Receipt copyPrunedCommits(long maxTimestamp) throws IOException {
    return GroupScanner.scanRetainedResults(
        inspector,
        result -> {
          if (result.getApplied().getCommitTimestamp() <= maxTimestamp) {
            addResult(result);
          }
        });
  }

  private void finishRun() throws IOException {
    for (WinnerPart repair : repairs) {
      addCommit(
          repair.toBuilder()
              .setAttemptId(attemptIds.getOrDefault(repair.getDecision(), ByteString.EMPTY))
              .build());
    }
    sendFullPages();
    transfer.recordCommits(List.of(page.setIsLast(true).build()));
  }

  private void addResult(Result result) throws IOException {
    Verdict verdict = result.getVerdict();
    if (verdict.hasOutcome() && RepairIds.isRepair(verdict.getDecision())) {
      attemptIds.put(verdict.getDecision(), verdict.getOutcome().getAttemptId());
    } else if (result.hasApplied() && involvesZone(result.getApplied())) {
      WinnerPart commit = MovedParts.createName(move, result.getApplied()).build();
      if (RepairIds.isRepair(commit.getDecision())) {
        repairs.add(commit);
      } else {
        addCommit(commit);
      }
    }
  }

  private void addCommit(WinnerPart commit) throws IOException {
    page.addCommits(commit);
    pageByteCount += commit.getSerializedSize();
    if (page.getCommitsCount() == Limits.MAX_REQUESTS_PER_BATCH
        || pageByteCount >= Limits.ZONE_PAGE_BYTES) {
      fullPages.add(page.build());
      page.clearCommits();
      pageByteCount = 0;
    }
    if (fullPages.size() == PAGES_PER_ROUND) {
      sendFullPages();
    }
  }

  private void sendFullPages() throws IOException {
    if (!fullPages.isEmpty()) {
      transfer.recordCommits(fullPages);
      fullPages.clear();
    }
  }

  private boolean involvesZone(Applied applied) {
    return move.matchesName(applied.getDecision().getHome())
        || PartCodec.decodePart(applied.getPart().toByteArray()).stream()
            .map(Effect::resource)
            .anyMatch(move::matchesName);
  }
}
