package dev.fenceline.admin.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Vote;
import java.io.IOException;

/** Reads every certified result that a group retains. */
final class GroupScanner {
  interface ResultVisitor {
    void visitResult(Result result) throws IOException;
  }

  private GroupScanner() {}

  /**
   * Visits every retained result after {@code afterSequence}, up to {@code head}. Then throws if a
   * pruned block may have held a commit timestamp above {@code timestamp}.
   */
  static void scanResults(
      RestoreSession session,
      Receipt head,
      long afterSequence,
      long timestamp,
      ResultVisitor visitor)
      throws IOException {
    int group = head.getGroup();
    long prunedSequence = 0;
    boolean isComplete = true;
    for (long sequence = afterSequence; sequence < head.getSequence(); ) {
      HolderAccess.Page page = session.access.readPage(group, sequence);
      sequence = page.lastSequence();
      if (page.blocks().isEmpty()) {
        prunedSequence = sequence;
        isComplete = false;
      }
      for (StreamBlock block : page.blocks()) {
        for (ByteString bytes : block.results()) {
          Result result = StreamBlock.parseResult(bytes);
          isComplete = isComplete || getIssuedTimestamp(block.receipt(), result) <= timestamp;
          visitor.visitResult(result);
        }
      }
    }
    // This inspection follows the scan, and so covers whatever was pruned during it.
    if (!isComplete && session.inspectGroup(group).answer().getPrunedTimestamp() > timestamp) {
      throw new IOException(
          "it has pruned its blocks through sequence="
              + prunedSequence
              + ", which may be newer than the backup");
    }
  }

  /**
   * Returns the timestamp that the block of {@code receipt} issued for {@code result}, which
   * exceeds every earlier block's. Returns {@link Long#MAX_VALUE} for a repeated or an imported
   * result.
   */
  private static long getIssuedTimestamp(Receipt receipt, Result result) {
    Vote vote = result.getVote();
    if (vote.getSequence() == receipt.getSequence() && vote.getProposedTimestamp() != 0) {
      return vote.getProposedTimestamp();
    }
    DecisionOutcome outcome = result.getVerdict().getOutcome();
    boolean isNewCommit =
        outcome.getKind() == OutcomeKind.COMMITTED
            && !outcome.getIsVoted()
            && !outcome.getAttemptId().isEmpty()
            && outcome.getSequence() == receipt.getSequence()
            && outcome.getEpoch() == receipt.getEpoch();
    return isNewCommit ? outcome.getCommitTimestamp() : Long.MAX_VALUE;
  }
}
