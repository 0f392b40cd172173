package dev.fenceline.protocol;

import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.ReasonOptions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The parsed option {@code (template)} of a reason code. reason.proto describes its syntax. */
final class ReasonTemplate {
  /** The type of a field. Each type other than NAME and REASON is encoded as numbers. */
  enum Type {
    NAME,
    REASON,
    NUMBER,
    LIST,
    UNSIGNED,
    PRINCIPAL,
    CODE_POINT,
    FAILURE,
    STATUS,
    RESULT_KIND;

    Type getEncodedType() {
      return this == NAME || this == REASON ? this : NUMBER;
    }
  }

  /** A field, with its index among the fields of the same encoded type. */
  record Field(Type type, int index) {}

  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)(?::(\\w+))?}");
  private static final Map<ReasonCode, ReasonTemplate> TEMPLATES = new ConcurrentHashMap<>();

  private final Map<String, Field> fields = new LinkedHashMap<>();
  private final List<Field> placeholders = new ArrayList<>();

  /** The text before each placeholder, and after the last one. */
  private final List<String> literals = new ArrayList<>();

  private ReasonTemplate(ReasonCode code) {
    String text =
        code == ReasonCode.UNRECOGNIZED
            ? "the reason code is unknown to this release"
            : code.getValueDescriptor().getOptions().getExtension(ReasonOptions.template);
    int offset = 0;
    for (Matcher matcher = PLACEHOLDER.matcher(text); matcher.find(); offset = matcher.end()) {
      String typeName = Objects.requireNonNullElse(matcher.group(2), "number");
      Type type = Type.valueOf(typeName.toUpperCase(Locale.ROOT));
      fields.putIfAbsent(matcher.group(1), new Field(type, countFields(type.getEncodedType())));
      placeholders.add(getField(matcher.group(1)));
      literals.add(text.substring(offset, matcher.start()));
    }
    literals.add(text.substring(offset));
  }

  static ReasonTemplate getTemplate(ReasonCode code) {
    return TEMPLATES.computeIfAbsent(code, ReasonTemplate::new);
  }

  Field getField(String name) {
    return Objects.requireNonNull(fields.get(name), name);
  }

  int countFields(Type encodedType) {
    return (int)
        fields.values().stream()
            .filter(field -> field.type.getEncodedType() == encodedType)
            .count();
  }

  boolean acceptsCounts(int numberCount, int nameCount, int reasonCount) {
    return (numberCount == countFields(Type.NUMBER)
            || placeholders.contains(new Field(Type.LIST, 0)))
        && nameCount == countFields(Type.NAME)
        && reasonCount == countFields(Type.REASON);
  }

  String formatText(Function<Field, String> fieldFormatter) {
    StringBuilder text = new StringBuilder(literals.get(0));
    for (int index = 0; index < placeholders.size(); index++) {
      text.append(fieldFormatter.apply(placeholders.get(index))).append(literals.get(index + 1));
    }
    return text.toString();
  }
}
