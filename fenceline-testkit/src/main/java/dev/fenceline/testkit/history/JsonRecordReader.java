package dev.fenceline.testkit.history;

import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.json.JsonFields;
import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Reads a history in JSON Lines. */
final class JsonRecordReader implements RecordReader {
  private static final byte[] LAUNCH_PREFIX =
      "{\"type\":\"launch\"".getBytes(StandardCharsets.US_ASCII);

  private final LineReader lines;

  JsonRecordReader(Path file) throws IOException {
    lines = new LineReader(file);
  }

  @Override
  public @Nullable HistoryRecordBytes readRecord() throws IOException {
    try {
      byte[] line = lines.readLine();
      return line == null || (!lines.isLineTerminated() && !isJsonObject(line))
          ? null
          : new HistoryRecordBytes(line, lines.getLineNumber());
    } catch (EOFException truncatedGzipStream) {
      return null;
    }
  }

  @Override
  public HistoryHeader parseHeader(byte[] content) {
    return CallParser.parseHeader(parseFields(content));
  }

  @Override
  public Call parseCall(byte[] content) {
    return CallParser.parseCall(parseFields(content));
  }

  @Override
  public OptionalLong parseFooter(byte[] content) {
    JsonFields fields = parseFields(content);
    return fields.getText("type").equals("footer")
        ? OptionalLong.of(fields.getLong("call_count"))
        : OptionalLong.empty();
  }

  @Override
  public boolean isLaunch(byte[] content) {
    int length = LAUNCH_PREFIX.length;
    return content.length > length && Arrays.equals(content, 0, length, LAUNCH_PREFIX, 0, length);
  }

  @Override
  public String getRecordNoun() {
    return "line";
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }

  private static JsonFields parseFields(byte[] line) {
    return new JsonFields(Json.parseValue(line));
  }

  private static boolean isJsonObject(byte[] line) {
    try {
      return Json.parseValue(line).isObject();
    } catch (IllegalArgumentException _) {
      return false;
    }
  }
}
