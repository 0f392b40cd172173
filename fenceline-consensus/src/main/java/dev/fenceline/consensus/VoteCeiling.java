package dev.fenceline.consensus;

/**
 * Lets a replica sign prepare votes without a sync. With each sync it logs a ceiling a few blocks
 * above its last vote, and after a restart it casts no prepare vote up to that ceiling. So it never
 * contradicts a vote that its log lost. See journal/vote-ceiling.md.
 */
final class VoteCeiling {
  private static final int MARGIN_BLOCK_COUNT = 8;

  /**
   * After this many ticks without a vote the ceiling is withdrawn, so that a restart costs none.
   */
  private static final int IDLE_TICKS = 10;

  private final NodeContext context;
  private long durableSequence;
  private int pendingSyncCount;
  private int idleTicks;

  VoteCeiling(NodeContext context) {
    this.context = context;
  }

  /** Returns whether the last logged vote may be signed at once, and every earlier one has been. */
  boolean coversLastVote() {
    idleTicks = 0;
    return pendingSyncCount == 0 && context.state.getLastVote().getSequence() <= durableSequence;
  }

  /**
   * Syncs the log with a higher ceiling. An epoch gets its ceiling only with its first vote, which
   * is the one that may extend a block of an earlier epoch.
   */
  void raiseAndSync(Runnable onDurable) {
    Rank lastVote = Rank.fromBlockId(context.state.getLastVote());
    boolean hasVoted = lastVote.epoch() == context.getEpoch() && lastVote.sequence() > 0;
    long sequence = hasVoted ? lastVote.sequence() + MARGIN_BLOCK_COUNT : 0;
    if (hasVoted) {
      logCeiling(new Rank(lastVote.epoch(), sequence));
    }
    idleTicks = 0;
    pendingSyncCount++;
    context.log.sync(
        () -> {
          pendingSyncCount--;
          durableSequence = sequence;
          onDurable.run();
        });
  }

  void onTick() {
    if (++idleTicks >= IDLE_TICKS && pendingSyncCount == 0 && durableSequence > 0) {
      durableSequence = 0;
      // A log that holds this record also holds every earlier vote.
      logCeiling(Rank.GENESIS);
      context.log.sync(() -> {});
    }
  }

  private void logCeiling(Rank ceiling) {
    context.state.setVoteCeiling(ceiling);
    context.log.appendVoteCeiling();
  }
}
