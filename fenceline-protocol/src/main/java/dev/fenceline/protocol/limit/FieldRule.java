package dev.fenceline.protocol.limit;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import dev.fenceline.protocol.wire.FieldLimit;
import dev.fenceline.protocol.wire.LimitOptions;
import dev.fenceline.protocol.wire.SenderRole;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One field's encoding and {@code (limit)} option, with the defaults applied. */
public final class FieldRule {
  /** Covers every digest, signature, name, key and error message. */
  private static final int DEFAULT_MAX_BYTES = 4096;

  final int wireType;
  final boolean hasTagPerElement;

  /** The tag that an element of a packed field would have by itself; 0 for other fields. */
  final int packedElementTag;

  /** Identifies the field's oneof within its message; 0 if it is in none. */
  final int oneofBit;

  final @Nullable MessageLimits content;
  final Set<SenderRole> senders = EnumSet.noneOf(SenderRole.class);
  final String name;
  final int maxBytes;

  /** The first protocol version that has the field, or 0. */
  final int sinceVersion;

  /** The highest {@link #sinceVersion} of the field and of the fields in its content. */
  final int maxSinceVersion;

  private final int maxCount;

  FieldRule(FieldDescriptor field, @Nullable MessageLimits content) {
    this.content = content;
    name = field.getContainingType().getName() + "." + field.getName();
    int elementWireType = field.getLiteType().getWireType();
    wireType = field.isPacked() ? WireFormat.WIRETYPE_LENGTH_DELIMITED : elementWireType;
    packedElementTag = field.isPacked() ? field.getNumber() << 3 | elementWireType : 0;
    hasTagPerElement = field.isRepeated() && !field.isPacked();
    OneofDescriptor oneof = field.getContainingOneof();
    oneofBit = oneof == null ? 0 : 1 << oneof.getIndex();
    FieldLimit limit = getLimit(field);
    senders.addAll(limit.getSendersList());
    maxCount = limit.getCount() == 0 ? Integer.MAX_VALUE : limit.getCount();

    maxBytes = getMaxBytes(field);
    sinceVersion = limit.getSinceVersion();
    maxSinceVersion = Math.max(sinceVersion, content == null ? 0 : content.getMaxSinceVersion());
  }

  public static FieldLimit getLimit(FieldDescriptor field) {
    return field.getOptions().getExtension(LimitOptions.limit);
  }

  /** Returns the most bytes of one length-delimited value of {@code field}. */
  public static int getMaxBytes(FieldDescriptor field) {
    if (getLimit(field).getBytes() != 0) {
      return getLimit(field).getBytes();
    }
    return field.isPacked() || field.getType() == FieldDescriptor.Type.MESSAGE
        ? Integer.MAX_VALUE
        : DEFAULT_MAX_BYTES;
  }

  /** Returns the message type against which the values of {@code field} are checked, if any. */
  public static @Nullable Descriptor findContentType(FieldDescriptor field) {
    if (field.getType() == FieldDescriptor.Type.MESSAGE) {
      return field.getMessageType();
    }
    String typeName = getLimit(field).getContent();
    if (typeName.isEmpty()) {
      return null;
    }
    return Stream.concat(Stream.of(field.getFile()), field.getFile().getDependencies().stream())
        .map(file -> file.findMessageTypeByName(typeName))
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow(
            () -> new IllegalStateException(field + " needs an import for content=" + typeName));
  }

  void checkCount(int count) throws InvalidProtocolBufferException {
    if (count > maxCount) {
      throw new InvalidProtocolBufferException(name + " has more than " + maxCount + " elements");
    }
  }

  void checkSize(int byteCount) throws InvalidProtocolBufferException {
    if (byteCount > maxBytes) {
      throw new InvalidProtocolBufferException(
          "%s has %d bytes; the limit is %d".formatted(name, byteCount, maxBytes));
    }
  }
}
