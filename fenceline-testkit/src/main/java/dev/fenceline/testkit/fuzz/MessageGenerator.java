package dev.fenceline.testkit.fuzz;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.Message;
import dev.fenceline.protocol.limit.FieldRule;
import dev.fenceline.protocol.wire.SenderRole;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/**
 * Generates one message from its descriptor, with counts and sizes at and just above the limits of
 * its fields, and with extreme numbers. A new field needs no change here.
 */
final class MessageGenerator {
  private static final List<Long> NUMBERS =
      List.of(
          0L,
          1L,
          2L,
          6L,
          7L,
          32L,
          1000L,
          1001L,
          -1L,
          (long) Integer.MAX_VALUE,
          (long) Integer.MIN_VALUE,
          1L << 32,
          Long.MAX_VALUE - 1,
          Long.MAX_VALUE,
          Long.MIN_VALUE);

  private static final List<String> TEXTS =
      List.of(
          "",
          "/",
          "//",
          "T99/z",
          "T99/z/r",
          "\0",
          "a\nb\033[2J",
          "%s {}",
          "\ud83d\ude00".repeat(32));

  /** The limit assumed for a repeated field that only certified or vouched bytes hold. */
  private static final int UNDECLARED_COUNT = 100_000;

  /** One in this many counts and sizes is at a limit. */
  private static final int EXTREME_PERIOD = 16;

  private final RandomGenerator random;
  private final Corpus corpus;
  private final SenderRole role;
  private final UnaryOperator<Message> finisher;
  private int remainingBytes;

  /**
   * @param finisher receives each generated message, innermost first, to sign it
   * @param maxBytes the approximate limit of the large values and lists together
   */
  MessageGenerator(
      RandomGenerator random,
      Corpus corpus,
      SenderRole role,
      UnaryOperator<Message> finisher,
      int maxBytes) {
    this.random = random;
    this.corpus = corpus;
    this.role = role;
    this.finisher = finisher;
    remainingBytes = maxBytes;
  }

  /** Returns a small or an extreme number. */
  static long drawNumber(RandomGenerator random) {
    return NUMBERS.get(random.nextInt(NUMBERS.size()));
  }

  /** Returns a variant of {@code base}, or any message of its type if it is empty. */
  Message generateMessage(Message base) {
    Message.Builder builder = base.toBuilder();
    List<FieldDescriptor> fields = base.getDescriptorForType().getFields();
    if (!base.getAllFields().isEmpty()) {
      generateField(
          builder,
          selectItem(random.nextInt(4) == 0 ? fields : List.copyOf(base.getAllFields().keySet())));
      return finisher.apply(builder.build());
    }
    // A recipient stops at the first invalid field, so a large type often gets only one.
    int expectedFieldCount = fields.size() > 8 && random.nextBoolean() ? 1 : 4;
    for (FieldDescriptor field : fields) {
      if (field.getContainingOneof() == null
          && random.nextInt(fields.size() + 1) < expectedFieldCount) {
        generateField(builder, field);
      }
    }
    for (OneofDescriptor oneof : base.getDescriptorForType().getOneofs()) {
      // A kind with more fields is drawn more often.
      List<FieldDescriptor> ownKinds =
          oneof.getFields().stream()
              .filter(kind -> FieldRule.getLimit(kind).getSendersList().contains(role))
              .flatMap(
                  kind ->
                      Collections.nCopies(1 + kind.getMessageType().getFields().size(), kind)
                          .stream())
              .toList();
      generateField(
          builder, selectItem(ownKinds.isEmpty() || isExtreme() ? oneof.getFields() : ownKinds));
    }
    return finisher.apply(builder.build());
  }

  private void generateField(Message.Builder builder, FieldDescriptor field) {
    if (!field.isRepeated()) {
      builder.setField(field, generateValue(field, builder.getField(field)));
      return;
    }
    Object empty =
        switch (field.getJavaType()) {
          case MESSAGE -> builder.newBuilderForField(field).build();
          case BYTE_STRING -> ByteString.EMPTY;
          default -> generateScalar(field);
        };
    List<Object> elements = new ArrayList<>((List<?>) builder.getField(field));
    if (isExtreme()) {
      Object element = random.nextBoolean() ? empty : generateValue(field, empty);
      int declaredCount = FieldRule.getLimit(field).getCount();
      elements =
          Collections.nCopies(
              takeBytes(
                  declaredCount == 0 ? UNDECLARED_COUNT : declaredCount, 2 + estimateSize(element)),
              element);
    } else if (elements.isEmpty()) {
      for (int count = selectItem(List.of(1, 1, 2, 5)); count > 0; count--) {
        elements.add(generateValue(field, empty));
      }
    } else if (random.nextInt(4) == 0) {
      elements.remove(random.nextInt(elements.size()));
    } else {
      int index = random.nextInt(elements.size());
      elements.set(index, generateValue(field, elements.get(index)));
    }
    builder.setField(field, elements);
  }

  private Object generateValue(FieldDescriptor field, Object current) {
    Message content = Corpus.findContent(field, current);
    if (content == null) {
      return generateScalar(field);
    }
    Message genuine = corpus.drawMessage(content.getDescriptorForType());
    Message generated;
    if (isExtreme()) {
      generated = content.getDefaultInstanceForType();
    } else if (genuine == null || content.getSerializedSize() > 0 || random.nextBoolean()) {
      generated = generateMessage(content);
    } else {
      generated = random.nextBoolean() ? genuine : generateMessage(genuine);
    }
    if (current instanceof Message) {
      return generated;
    }
    return isExtreme() ? generateScalar(field) : generated.toByteString();
  }

  private Object generateScalar(FieldDescriptor field) {
    Object genuine = corpus.drawValue(field);
    if (genuine != null && random.nextInt(3) > 0) {
      return genuine instanceof Long number
          ? number + selectItem(List.of(0, 0, 0, 1, 2, -1))
          : genuine;
    }
    long number = drawNumber(random);
    return switch (field.getJavaType()) {
      case INT -> (int) number;
      case LONG -> number;
      case BOOLEAN -> random.nextBoolean();
      case ENUM ->
          field
              .getEnumType()
              .findValueByNumberCreatingIfUnknown(
                  random.nextBoolean() ? random.nextInt(16) : (int) number);
      case STRING ->
          isExtreme() ? "\n".repeat(takeBytes(FieldRule.getMaxBytes(field), 1)) : selectItem(TEXTS);
      case BYTE_STRING -> {
        byte[] bytes =
            new byte
                [isExtreme()
                    ? takeBytes(FieldRule.getMaxBytes(field), 1)
                    : selectItem(List.of(0, 1, 5, 9, 32, 64))];
        Arrays.fill(bytes, (byte) number);
        yield ByteString.copyFrom(bytes);
      }
      default -> throw new IllegalArgumentException(field + " has an unsupported type");
    };
  }

  /** Returns {@code maxCount}, or sometimes one more, as far as the remaining bytes allow. */
  private int takeBytes(int maxCount, int bytesPerElement) {
    int count =
        Math.min(maxCount + (random.nextInt(8) == 0 ? 1 : 0), remainingBytes / bytesPerElement);
    remainingBytes -= count * bytesPerElement;
    return count;
  }

  private static int estimateSize(Object value) {
    return switch (value) {
      case Message message -> message.getSerializedSize();
      case ByteString bytes -> bytes.size();
      case String text -> text.length();
      default -> Long.BYTES;
    };
  }

  private boolean isExtreme() {
    return random.nextInt(EXTREME_PERIOD) == 0;
  }

  private <T> T selectItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
