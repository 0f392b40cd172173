package dev.fenceline.testkit.history;

import java.io.IOException;

/** Writes the records of one history format. Closing it closes its stream. */
interface CallWriter extends java.io.Closeable {
  void writeHeader(HistoryHeader header) throws IOException;

  void writeCall(Call call) throws IOException;

  void writeFooter(long callCount) throws IOException;
}
