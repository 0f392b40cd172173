package dev.fenceline.testkit.check;

import dev.fenceline.protocol.json.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * One shard's result, and what {@link SummaryMerger} needs for the checks that span shards. The
 * file form is gzip-compressed JSON.
 *
 * @param isComplete whether each of the shard's histories has a footer
 * @param run shows whether the summaries of a merge are from the same load
 */
public record CheckSummary(
    int formatVersion,
    String clusterId,
    int shardIndex,
    int shardCount,
    boolean isComplete,
    Run run,
    CheckReport.Content report,
    List<Group> groups) {
  static final int FORMAT_VERSION = 2;

  /**
   * The load that a shard has checked. The times are in Unix microseconds.
   *
   * @param runIds of the shard's histories, sorted
   * @param lastCallEndMicros less the clock tolerance of that call's history
   */
  record Run(List<String> runIds, long lastCallEndMicros, long checkStartMicros) {}

  /**
   * One group's stream, as the shard saw it.
   *
   * @param committedParts the parts that this home group committed, by the group that applies them
   * @param appliedParts the parts that this group applied, by their home group
   */
  record Group(
      int group,
      long firstSequence,
      long lastSequence,
      long lastReceiptFingerprint,
      long restartEpoch,
      Outcomes outcomes,
      Map<Integer, PartSet.Digest> committedParts,
      Map<Integer, PartSet.Digest> appliedParts) {}

  /**
   * Bit sets, in Base64, over a home group's outcomes in stream order.
   *
   * @param required outcomes of the run that no call of this shard asked for
   * @param requested outcomes that a call of this shard asked for
   * @param descriptions of the first required outcomes
   */
  record Outcomes(
      String required, String requested, String commits, Map<Integer, String> descriptions) {}

  public static CheckSummary readFile(Path file) throws IOException {
    try (InputStream plain = Files.newInputStream(file);
        InputStream input = new GZIPInputStream(plain)) {
      CheckSummary summary = Json.MAPPER.readValue(input, CheckSummary.class);
      if (summary.formatVersion() != FORMAT_VERSION) {
        throw new IOException("unsupported formatVersion=" + summary.formatVersion());
      }
      return summary;
    } catch (IOException exception) {
      throw new IOException(
          file + " is not a summary of `check --summary`: " + exception, exception);
    }
  }

  public void writeFile(Path file) throws IOException {
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      Json.MAPPER.writeValue(output, this);
    }
  }

  /** Returns the findings of this shard alone. */
  public CheckReport createReport() {
    CheckReport copy = new CheckReport();
    copy.addContent(report);
    return copy;
  }

  static String encodeBits(BitSet bits) {
    return Base64.getEncoder().encodeToString(bits.toByteArray());
  }

  static BitSet decodeBits(String text) {
    return BitSet.valueOf(Base64.getDecoder().decode(text));
  }
}
