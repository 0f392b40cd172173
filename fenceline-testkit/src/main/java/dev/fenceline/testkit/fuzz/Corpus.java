package dev.fenceline.testkit.fuzz;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import dev.fenceline.protocol.limit.FieldRule;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockPayload;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RequestBatch;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.SnapshotRows;
import dev.fenceline.protocol.wire.ZonePage;
import dev.fenceline.protocol.wire.ZoneRecords;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Recent genuine messages and values. With them, a generated message names pending requests and
 * carries valid certificates, and so passes its recipient's first checks.
 */
final class Corpus {
  private static final int SAMPLES_PER_KEY = 16;

  /** The messages in {@code bytes} fields, by the field's content option or else by its name. */
  private static final Map<String, Message> CONTENT_TYPES =
      Map.of(
          "Receipt", Receipt.getDefaultInstance(),
          "Attempt", Attempt.getDefaultInstance(),
          "body", RequestBatch.getDefaultInstance(),
          "block", Block.getDefaultInstance(),
          "payload", BlockPayload.getDefaultInstance(),
          "result", Result.getDefaultInstance(),
          "results", Result.getDefaultInstance(),
          "answer", Answer.getDefaultInstance(),
          "frame", Frame.getDefaultInstance(),
          "rows", SnapshotRows.getDefaultInstance());

  /** Messages are keyed by their type, and other values by their field's name and type. */
  private final Map<String, List<Object>> samplesByKey = new HashMap<>();

  private final RandomGenerator random;

  Corpus(RandomGenerator random) {
    this.random = random;
  }

  /** Returns the message that {@code value} of {@code field} is or holds, if any. */
  static @Nullable Message findContent(FieldDescriptor field, Object value) {
    if (!(value instanceof ByteString bytes)) {
      return value instanceof Message message ? message : null;
    }
    String option = FieldRule.getLimit(field).getContent();
    Message empty =
        field.getContainingType().equals(ZonePage.getDescriptor())
            ? ZoneRecords.getDefaultInstance()
            : CONTENT_TYPES.get(option.isEmpty() ? field.getName() : option);
    try {
      return empty == null ? null : empty.getParserForType().parseFrom(bytes);
    } catch (InvalidProtocolBufferException _) {
      return empty;
    }
  }

  void addMessage(Message message) {
    addSample(message.getDescriptorForType().getFullName(), message);
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              Object element = value instanceof List<?> elements ? elements.getFirst() : value;
              Message content = findContent(field, element);
              if (content == null) {
                addSample(getKey(field), element);
              } else {
                addMessage(content);
              }
            });
  }

  @Nullable Message drawMessage(Descriptor type) {
    return (Message) drawSample(type.getFullName());
  }

  @Nullable Object drawValue(FieldDescriptor field) {
    return drawSample(getKey(field));
  }

  private static String getKey(FieldDescriptor field) {
    // The elements of "sequences" are values for "sequence".
    String name = field.getName();
    return (field.isRepeated() ? name.substring(0, name.length() - 1) : name)
        + " "
        + field.getJavaType()
        + " "
        + (field.getType() == FieldDescriptor.Type.ENUM ? field.getEnumType().getName() : "");
  }

  private void addSample(String key, Object sample) {
    List<Object> samples = samplesByKey.computeIfAbsent(key, _ -> new ArrayList<>());
    samples.add(sample);
    if (samples.size() > SAMPLES_PER_KEY) {
      samples.remove(random.nextInt(SAMPLES_PER_KEY));
    }
  }

  private @Nullable Object drawSample(String key) {
    List<Object> samples = samplesByKey.get(key);
    if (samples == null) {
      return null;
    }
    return random.nextBoolean() ? samples.getLast() : samples.get(random.nextInt(samples.size()));
  }
}
