package dev.fenceline.engine.state;

/**
 * Temporary space for changed rows that the cache has no room for. It need not survive a restart.
 * Threads may use different positions at once.
 */
public interface SpillFile {
  void writeRow(long position, byte[] row);

  /** Returns the row that was last written at {@code position}, which has {@code length} bytes. */
  byte[] readRow(long position, int length);

  /** Frees the space. */
  void close();
}
