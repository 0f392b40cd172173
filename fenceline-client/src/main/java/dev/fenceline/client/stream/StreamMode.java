package dev.fenceline.client.stream;

/**
 * Selects the checks of a stream.
 *
 * @param isSubscription false for tools, which also read a suspended group and trust a position
 *     that has no hash
 * @param replayEndSequence the last acknowledged block that a subscription may deliver again
 */
record StreamMode(boolean isSubscription, long replayEndSequence) {
  static final StreamMode BLOCKS = new StreamMode(false, 0);
}
