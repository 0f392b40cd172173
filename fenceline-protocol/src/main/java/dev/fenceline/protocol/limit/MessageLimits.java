package dev.fenceline.protocol.limit;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.wire.SenderRole;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks a serialized message against the {@code (limit)} options of its fields, without allocating
 * anything for its content. It accepts only known fields, in ascending order of their numbers, so
 * no field can be padded or merged from several occurrences. No type contains itself, so the schema
 * bounds the nesting. Thread-safe.
 */
public final class MessageLimits {
  private final String typeName;
  private final @Nullable FieldRule[] rulesByNumber;
  private final int maxSinceVersion;

  private MessageLimits(Descriptor type, Map<Descriptor, MessageLimits> compiledTypes) {
    typeName = type.getName();
    int maxNumber = type.getFields().stream().mapToInt(FieldDescriptor::getNumber).max().orElse(0);
    rulesByNumber = new FieldRule[maxNumber + 1];
    for (FieldDescriptor field : type.getFields()) {
      Descriptor contentType = FieldRule.findContentType(field);
      if (contentType != null && !compiledTypes.containsKey(contentType)) {
        compiledTypes.put(contentType, new MessageLimits(contentType, compiledTypes));
      }
      rulesByNumber[field.getNumber()] = new FieldRule(field, compiledTypes.get(contentType));
    }
    maxSinceVersion =
        Arrays.stream(rulesByNumber)
            .mapToInt(rule -> rule == null ? 0 : rule.maxSinceVersion)
            .max()
            .orElse(0);
  }

  public static MessageLimits compileType(Descriptor type) {
    return new MessageLimits(type, new HashMap<>());
  }

  /**
   * Reads {@code input} to its end, and returns its number of length-delimited values, each of
   * which the parser makes an object. Throws if it is malformed, exceeds a limit or has a field
   * that {@code version} lacks.
   */
  public int checkMessage(CodedInputStream input, ProtocolVersion version)
      throws InvalidProtocolBufferException {
    int valueCount;
    try {
      valueCount = checkFields(input, version.getNumber());
    } catch (InvalidProtocolBufferException exception) {
      throw exception;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    if (valueCount > Limits.MAX_VALUES_PER_MESSAGE) {
      throw new InvalidProtocolBufferException(
          "%s has %d values; the limit is %d"
              .formatted(typeName, valueCount, Limits.MAX_VALUES_PER_MESSAGE));
    }
    return valueCount;
  }

  /**
   * Returns whether {@code message} has a field that only a version after {@code version} has. It
   * checks no limit, because a certified message may have been accepted under other limits.
   */
  public boolean hasLaterField(ByteString message, ProtocolVersion version) {
    try {
      return maxSinceVersion > version.getNumber()
          && hasLaterField(message.newCodedInput(), version.getNumber());
    } catch (IOException exception) {
      // Only releases without limits have certified malformed content, and those had no such field.
      return false;
    }
  }

  private boolean hasLaterField(CodedInputStream input, int version) throws IOException {
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      FieldRule rule = findRule(WireFormat.getTagFieldNumber(tag));
      if (rule == null
          || rule.maxSinceVersion <= version
          || rule.wireType != WireFormat.getTagWireType(tag)) {
        input.skipField(tag);
        continue;
      }
      if (rule.content == null || rule.sinceVersion > version) {
        return true;
      }
      int outerLimit = input.pushLimit(input.readRawVarint32());
      if (rule.content.hasLaterField(input, version)) {
        return true;
      }
      input.popLimit(outerLimit);
    }
    return false;
  }

  int getMaxSinceVersion() {
    return maxSinceVersion;
  }

  /** Returns whether the type has the field, and {@code role} is not among its senders. */
  public boolean isFieldForbidden(SenderRole role, int fieldNumber) {
    FieldRule rule = findRule(fieldNumber);
    return rule != null && !rule.senders.contains(role);
  }

  @Nullable FieldRule findRule(int fieldNumber) {
    return fieldNumber < rulesByNumber.length ? rulesByNumber[fieldNumber] : null;
  }

  /** Throws if the type has no field with {@code tag}. */
  FieldRule getRule(int tag) throws InvalidProtocolBufferException {
    FieldRule rule = findRule(WireFormat.getTagFieldNumber(tag));
    if (rule == null || rule.wireType != WireFormat.getTagWireType(tag)) {
      throw createFieldException(tag);
    }
    return rule;
  }

  private int checkFields(CodedInputStream input, int version) throws IOException {
    int valueCount = 0;
    int previousTag = 0;
    int occurrenceCount = 0;
    int oneofMask = 0;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      FieldRule rule = getRule(tag);
      if (rule.sinceVersion > version) {
        throw new InvalidProtocolBufferException(
            "%s needs protocol_version=%d; the cluster has %d"
                .formatted(rule.name, rule.sinceVersion, version));
      }
      if (tag < previousTag
          || (tag == previousTag && !rule.hasTagPerElement)
          || (oneofMask & rule.oneofBit) != 0) {
        throw createFieldException(tag);
      }
      occurrenceCount = tag == previousTag ? occurrenceCount + 1 : 1;
      rule.checkCount(occurrenceCount);
      previousTag = tag;
      oneofMask |= rule.oneofBit;
      if (rule.wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        valueCount += 1 + checkValue(rule, input, version);
      } else {
        input.skipField(tag);
      }
    }
    return valueCount;
  }

  /** Returns the number of length-delimited values within the next one. */
  private static int checkValue(FieldRule rule, CodedInputStream input, int version)
      throws IOException {
    int byteCount = input.readRawVarint32();
    rule.checkSize(byteCount);
    if (rule.content == null && rule.packedElementTag == 0) {
      input.skipRawBytes(byteCount);
      return 0;
    }
    int outerLimit = input.pushLimit(byteCount);
    int valueCount = 0;
    if (rule.content != null) {
      valueCount = rule.content.checkFields(input, version);
    } else {
      for (int elementCount = 1; !input.isAtEnd(); elementCount++) {
        rule.checkCount(elementCount);
        input.skipField(rule.packedElementTag);
      }
    }
    input.popLimit(outerLimit);
    return valueCount;
  }

  private InvalidProtocolBufferException createFieldException(int tag) {
    return new InvalidProtocolBufferException(
        "%s has a misordered, unknown or redundant field with number=%d"
            .formatted(typeName, WireFormat.getTagFieldNumber(tag)));
  }
}
