package dev.fenceline.protocol.certificate;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.Set;

/** Reads JSON objects that hold signed bytes in Base64, and readable fields derived from them. */
public final class SignedJson {
  public static final String BYTES_FIELD = "bytes";

  private SignedJson() {}

  public static JsonNode readFile(Path file) throws IOException, InvalidCertificateException {
    if (Files.size(file) > 2L * Limits.MAX_FRAME_BYTES) {
      throw new InvalidCertificateException(
          "the file has %d bytes; the limit is %d"
              .formatted(Files.size(file), 2L * Limits.MAX_FRAME_BYTES));
    }
    try {
      return Json.parseValue(Files.readAllBytes(file));
    } catch (IllegalArgumentException exception) {
      throw new InvalidCertificateException(String.valueOf(exception.getMessage()));
    }
  }

  public static byte[] decodeBytes(JsonNode json) throws InvalidCertificateException {
    if (!json.path(BYTES_FIELD).isTextual()) {
      throw new InvalidCertificateException("the field \"bytes\" is missing or is not a string");
    }
    try {
      return Base64.getDecoder().decode(json.path(BYTES_FIELD).textValue());
    } catch (IllegalArgumentException exception) {
      throw new InvalidCertificateException(
          "the field \"bytes\" is not Base64: " + exception.getMessage());
    }
  }

  /** Throws unless {@code actual} has exactly the fields and values of {@code expected}. */
  public static void checkReadableFields(JsonNode expected, JsonNode actual)
      throws InvalidCertificateException {
    Set<String> fields = new LinkedHashSet<>();
    expected.fieldNames().forEachRemaining(fields::add);
    actual.fieldNames().forEachRemaining(fields::add);
    for (String field : fields) {
      checkField(field, expected, actual);
    }
  }

  /** Throws unless both objects have the same value for {@code field}, or both lack it. */
  public static void checkField(String field, JsonNode expected, JsonNode actual)
      throws InvalidCertificateException {
    if (!expected.path(field).equals(SignedJson::compareValues, actual.path(field))) {
      throw new InvalidCertificateException(
          "the field %s disagrees with the signed bytes".formatted(Names.quote(field)));
    }
  }

  /** Jackson's node types for one integer differ between built and parsed trees. */
  private static int compareValues(JsonNode first, JsonNode second) {
    if (first.isNumber() && second.isNumber()) {
      return first.decimalValue().compareTo(second.decimalValue());
    }
    return first.equals(second) ? 0 : 1;
  }
}
