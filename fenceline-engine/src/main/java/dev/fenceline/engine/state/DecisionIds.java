package dev.fenceline.engine.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.wire.DecisionKey;
import java.util.Arrays;

/**
 * Creates decision ids, and reads their fields without parsing them. After the key space and the
 * date, an id has a serialized {@code DecisionKey}: the home, the date unless it is 0, the name,
 * and the flag of a compensation.
 */
public final class DecisionIds {
  private static final int HOME_OFFSET = 1 + Long.BYTES;
  private static final byte NAME_KEY_PREFIX = KeySpace.NAMED_DECISION.createKey(0)[0];

  private DecisionIds() {}

  /** Returns the key of a valid decision's dated row, which also identifies it in memory. */
  public static RowKey createDecisionId(DecisionKey decision) {
    return createDecisionId(decision.getDate(), decision.toByteString());
  }

  public static RowKey createDecisionId(ParsedAttempt attempt) {
    return createDecisionId(attempt.getDate(), attempt.getSerializedDecision());
  }

  public static RowKey createDecisionId(long date, ByteString serializedDecision) {
    byte[] key = KeySpace.DECISION.createKey(date, serializedDecision.size());
    serializedDecision.copyTo(key, key.length - serializedDecision.size());
    return new RowKey(key);
  }

  public static DecisionKey parseDecision(RowKey decisionId) {
    byte[] key = decisionId.getBytes();
    return KeySpace.parseRow(
        DecisionKey.parser(), Arrays.copyOfRange(key, 1 + Long.BYTES, key.length));
  }

  public static long getDate(RowKey decisionId) {
    return KeySpace.getNumber(decisionId.getBytes());
  }

  public static boolean isCompensation(RowKey decisionId) {
    return skipTextField(
            decisionId.getBytes(), findNameOffset(decisionId), DecisionKey.NAME_FIELD_NUMBER)
        < decisionId.getBytes().length;
  }

  /** Returns the key of the primary row of the decision's home and name. */
  public static RowKey createNameKey(RowKey decisionId) {
    byte[] id = decisionId.getBytes();
    int homeLength = skipTextField(id, HOME_OFFSET, DecisionKey.HOME_FIELD_NUMBER) - HOME_OFFSET;
    int nameOffset = findNameOffset(decisionId);
    int nameLength = skipTextField(id, nameOffset, DecisionKey.NAME_FIELD_NUMBER) - nameOffset;
    byte[] key = new byte[1 + homeLength + nameLength];
    key[0] = NAME_KEY_PREFIX;
    System.arraycopy(id, HOME_OFFSET, key, 1, homeLength);
    System.arraycopy(id, nameOffset, key, 1 + homeLength, nameLength);
    return new RowKey(key);
  }

  /** Returns the decision of a primary or secondary row with {@code date}. */
  public static DecisionKey parseNameKey(RowKey nameKey, long date) {
    byte[] key = nameKey.getBytes();
    int end =
        skipTextField(
            key,
            skipTextField(key, 1, DecisionKey.HOME_FIELD_NUMBER),
            DecisionKey.NAME_FIELD_NUMBER);
    return KeySpace.parseRow(DecisionKey.parser(), Arrays.copyOfRange(key, 1, end)).toBuilder()
        .setDate(date)
        .build();
  }

  private static int findNameOffset(RowKey decisionId) {
    long date = getDate(decisionId);
    return skipTextField(decisionId.getBytes(), HOME_OFFSET, DecisionKey.HOME_FIELD_NUMBER)
        + (date == 0 ? 0 : 1 + CodedOutputStream.computeInt64SizeNoTag(date));
  }

  /**
   * Returns the end of the field at {@code offset}, whose length takes one or two bytes. An
   * unchecked key may have an empty field, which is omitted.
   */
  private static int skipTextField(byte[] id, int offset, int fieldNumber) {
    if (offset == id.length || WireFormat.getTagFieldNumber(id[offset]) != fieldNumber) {
      return offset;
    }
    int lowByte = id[offset + 1];
    return lowByte >= 0
        ? offset + 2 + lowByte
        : offset + 3 + (lowByte & 0x7f) + (id[offset + 2] << 7);
  }
}
