package dev.fenceline.testkit.history;

import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.json.JsonFields;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Streams one history file. Each {@link IOException} names the file and the line. */
public final class HistoryReader implements Closeable {
  private final LineReader lines;
  private final HistoryHeader header;
  private long callCount;
  private boolean isComplete;

  public HistoryReader(Path file) throws IOException {
    lines = new LineReader(file);
    try {
      JsonFields fields = readFields();
      if (fields == null) {
        throw new IllegalArgumentException("the history has no header");
      }
      header = CallParser.parseHeader(fields);
    } catch (IllegalArgumentException exception) {
      lines.close();
      throw lines.createError(exception.getMessage(), exception);
    }
  }

  public HistoryHeader getHeader() {
    return header;
  }

  /** Returns the next call, or null at the end. A truncated last line is skipped. */
  public @Nullable Call readCall() throws IOException {
    try {
      JsonFields fields = readFields();
      if (fields == null) {
        return null;
      }
      if (fields.getText("type").equals("footer")) {
        isComplete = fields.getLong("call_count") == callCount;
        if (readFields() != null) {
          throw new IllegalArgumentException("a line follows the footer");
        }
        return null;
      }
      callCount++;
      return CallParser.parseCall(fields);
    } catch (IllegalArgumentException exception) {
      throw lines.createError(exception.getMessage(), exception);
    }
  }

  /** After the last call: returns whether a footer confirms that no call is missing. */
  public boolean isComplete() {
    return isComplete;
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }

  private @Nullable JsonFields readFields() throws IOException {
    try {
      byte[] line = lines.readLine();
      return line == null ? null : new JsonFields(Json.parseValue(line));
    } catch (EOFException truncatedGzipStream) {
      return null;
    } catch (IllegalArgumentException exception) {
      if (lines.isLineTerminated()) {
        throw exception;
      }
      return null;
    }
  }
}
