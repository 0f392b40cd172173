package dev.fenceline.testkit.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.json.JsonFields;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A report on disk. It carries the histograms behind its figures, so that reports can merge. */
public final class ReportFile {
  private static final int FORMAT_VERSION = 1;

  private ReportFile() {}

  public static void writeReport(Path file, ObjectNode report, Measurements measurements)
      throws IOException {
    ByteArrayOutputStream state = new ByteArrayOutputStream();
    Json.MAPPER.writeValue(new GZIPOutputStream(state), measurements);
    ObjectNode content = report.deepCopy().put("format_version", FORMAT_VERSION);
    content.put("measurements", state.toByteArray());
    Files.writeString(file, Json.formatIndented(content) + "\n");
  }

  public static Measurements readMeasurements(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    try {
      JsonFields report = new JsonFields(Json.parseValue(content));
      if (report.getInt("format_version") != FORMAT_VERSION) {
        throw new IllegalArgumentException(
            "unsupported format_version=" + report.getInt("format_version"));
      }
      byte[] state = Base64.getDecoder().decode(report.getText("measurements"));
      return Json.MAPPER.readValue(
          new GZIPInputStream(new ByteArrayInputStream(state)), Measurements.class);
    } catch (IOException | IllegalArgumentException exception) {
      throw new IOException(file + " is not a bench report: " + exception.getMessage(), exception);
    }
  }
}
