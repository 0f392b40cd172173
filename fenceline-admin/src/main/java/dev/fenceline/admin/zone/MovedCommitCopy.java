package dev.fenceline.admin.zone;

import dev.fenceline.admin.restore.GroupScanner;
import dev.fenceline.ledger.GroupAssignments;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.MovedCommits;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.ZoneSeal;
import java.io.IOException;

/**
 * Names, in the target's blocks, the source's commits with a home or an effect in a moved zone. The
 * pages have only their effects, so a restore of the source would leave those decisions undecided.
 */
public final class MovedCommitCopy {
  private final ZoneTransfer transfer;
  private final ZoneMove move;
  private final MovedCommits.Builder page = MovedCommits.newBuilder();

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
  }

  /**
   * Sends the last page. {@code prunedTimestamp} is the source's, from after {@link #copyCommits}.
   */
  public void finishCopy(long prunedTimestamp) throws IOException {
    transfer.recordCommits(page.setPrunedTimestamp(prunedTimestamp).build());
  }

  private void addResult(Result result) throws IOException {
    if (result.hasApplied() && involvesZone(result.getApplied())) {
      page.addCommits(Restores.describePart(move.source(), result.getApplied()));
    }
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
