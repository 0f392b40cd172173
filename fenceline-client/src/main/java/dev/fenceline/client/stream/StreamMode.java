package dev.fenceline.client.stream;

/** Selects the checks of a stream. */
enum StreamMode {
  /** For tools: it also reads a suspended group, and trusts a position that has no hash. */
  BLOCKS,
  /** For a subscription that may start before the consumer's acknowledged position. */
  REPLAY,
  /** For any other subscription. */
  RESUME
}
