package dev.fenceline.testkit.history;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** Streams the non-blank lines of a plain or gzip-compressed JSON Lines file. */
public final class LineReader implements Closeable {
  private static final int MAX_LINE_BYTES = 32 << 20;
  private static final int BUFFER_BYTES = 1 << 16;

  private final Path file;
  private final InputStream input;
  private byte[] buffer = new byte[BUFFER_BYTES];
  private int position;
  private int limit;
  private long lineNumber;
  private boolean isLineTerminated = true;

  public LineReader(Path file) throws IOException {
    this.file = file;
    InputStream plain = new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES);
    try {
      plain.mark(2);
      boolean isGzip = (plain.read() | plain.read() << 8) == GZIPInputStream.GZIP_MAGIC;
      plain.reset();
      input = isGzip ? new GZIPInputStream(plain, BUFFER_BYTES) : plain;
    } catch (IOException exception) {
      plain.close();
      throw new IOException(file + ": " + exception.getMessage(), exception);
    }
  }

  /**
   * Returns the next line that is not blank, or null at the end.
   *
   * @throws EOFException if the gzip stream is truncated
   */
  public byte @Nullable [] readLine() throws IOException {
    while (true) {
      lineNumber++;
      int length = findLineLength();
      if (length < 0) {
        return null;
      }
      byte[] line = Arrays.copyOfRange(buffer, position, position + length);
      position = Math.min(limit, position + length + 1);
      if (!isBlank(line)) {
        return line;
      }
    }
  }

  long getLineNumber() {
    return lineNumber;
  }

  /** Returns whether the last line that was read ended with a line feed. */
  public boolean isLineTerminated() {
    return isLineTerminated;
  }

  /** Returns an error that names the file and the current line. */
  public IOException createError(@Nullable String message, @Nullable Throwable cause) {
    return new IOException(file + ", line " + lineNumber + ": " + message, cause);
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private int findLineLength() throws IOException {
    int length = 0;
    do {
      for (; position + length < limit; length++) {
        if (buffer[position + length] == '\n') {
          return length;
        }
      }
    } while (fillBuffer());
    isLineTerminated = length == 0;
    return length == 0 ? -1 : length;
  }

  private boolean fillBuffer() throws IOException {
    System.arraycopy(buffer, position, buffer, 0, limit - position);
    limit -= position;
    position = 0;
    if (limit == MAX_LINE_BYTES) {
      throw createError("the line exceeds " + MAX_LINE_BYTES + " bytes", null);
    }
    if (limit == buffer.length) {
      buffer = Arrays.copyOf(buffer, limit * 2);
    }
    int byteCount = input.read(buffer, limit, buffer.length - limit);
    limit += Math.max(byteCount, 0);
    return byteCount >= 0;
  }

  private static boolean isBlank(byte[] line) {
    boolean hasByteOrderMark =
        line.length >= 3
            && line[0] == (byte) 0xef
            && line[1] == (byte) 0xbb
            && line[2] == (byte) 0xbf;
    for (int index = hasByteOrderMark ? 3 : 0; index < line.length; index++) {
      if (line[index] != ' ' && line[index] != '\t' && line[index] != '\r') {
        return false;
      }
    }
    return true;
  }
}
