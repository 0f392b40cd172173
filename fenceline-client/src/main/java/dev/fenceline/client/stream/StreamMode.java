package dev.fenceline.client.stream;

import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;

/**
 * Selects the checks of a stream.
 *
 * @param isSubscription false for tools, which also read a suspended group and trust a position
 *     that has no hash
 * @param replayEndSequence the last acknowledged block that a subscription may deliver again
 * @param replayEndEpoch an epoch of that block's history
 * @param needsEveryEffect false for an executor, which runs no command from before a restore
 */
record StreamMode(
    boolean isSubscription, long replayEndSequence, long replayEndEpoch, boolean needsEveryEffect) {
  StreamMode(boolean isSubscription, long replayEndSequence, long replayEndEpoch) {
    this(isSubscription, replayEndSequence, replayEndEpoch, /* needsEveryEffect= */ true);
  }

  static final StreamMode BLOCKS = new StreamMode(false, 0, 0);

  /** Returns the part of the replay that the history of {@code head} has kept. */
  long getReplayEndSequence(Receipt head) {
    Restore loss = Restores.findLoss(head, replayEndEpoch, replayEndSequence);
    return loss == null ? replayEndSequence : loss.getKeptSequence();
  }
}
