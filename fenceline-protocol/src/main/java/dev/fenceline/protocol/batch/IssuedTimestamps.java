package dev.fenceline.protocol.batch;

import dev.fenceline.protocol.wire.Result;

/** Reads from any kind of result how far its group's clock has advanced. */
public final class IssuedTimestamps {
  private IssuedTimestamps() {}

  /** Returns the timestamp that the group's clock had reached at {@code result}, or 0. */
  public static long getIssuedTimestamp(Result result) {
    return result.hasRead()
        ? result.getRead().getAnswer().getGroupTime().getTimestamp()
        : Math.max(
            result.getVote().getProposedTimestamp(),
            result.getVerdict().getOutcome().getCommitTimestamp());
  }
}
