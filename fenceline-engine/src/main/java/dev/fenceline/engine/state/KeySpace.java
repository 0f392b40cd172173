package dev.fenceline.engine.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.protocol.wire.EngineRow;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/** The engine's key spaces. Numbers in keys are big-endian; state.proto defines the values. */
public enum KeySpace {
  /** One row, with number 0. */
  ENGINE(1),
  /** By resource name. */
  RESOURCE(2),
  /** By resource name and the highest lease end that the page covers. */
  LEASE_PAGE(3),
  /** By resource name and chunk index. */
  HISTORY(4),
  /** By date and the rest of the decision key. */
  DECISION(5),
  /** By date and attempt id. */
  RELEASE(6),
  /** By proposed timestamp. */
  RESERVATION(7),
  /** By commit timestamp. */
  QUEUED_COMMIT(8),
  /** By creation timestamp. */
  CLAIM(9),
  /** By checkpoint sequence. */
  EXPIRING_RECORDS(10),
  /** By checkpoint sequence. */
  REDO(11),
  /** One row, with number 0. */
  CONFIG(12),
  /** One row, with number 0. */
  RESTORE(15),
  /** By the start generation of a recovery and a chunk index. */
  RECOVERY_PLAN(16),
  /**
   * By date and result location. The value is a serialized Applied result. From a commit's third
   * result on, it has only the versions and the released lease ends.
   */
  APPLIED_COPY(20),
  /** By the last date of an interval, home and name. The value is a bitmap of decided dates. */
  DECISION_NAME(21),
  /**
   * By home and name, and in a secondary row by date. It replaces {@link #DECISION} in rules
   * version 4.
   */
  NAMED_DECISION(22),
  /** By resource name and the origin of leases that no compensation may restore. */
  VOIDED_ORIGIN(24),
  /** One row, with number 0. */
  FAILOVER(28),
  /** By commit timestamp, a prefix of the branch id and the effect's index. */
  COMMAND_REPORT(29),
  /** By the last sequence of an interval of blocks, and a key. See {@link ChangeIndex}. */
  CHANGE_INDEX(32),
  /** By home group and commit timestamp: a queued commit that is not in memory. */
  BACKLOG_COMMIT(33),
  /** By the decision's key. The value is a key of {@link #BACKLOG_COMMIT}. */
  BACKLOG_DECISION(34),
  /** By resource name and index. The value is a key of {@link #BACKLOG_COMMIT}. */
  BACKLOG_ENTRY(35),
  /** By id. */
  BACKLOG_RESOURCE(36),
  /** By move id. */
  ZONE_MOVE(48),
  /** By move id and index: an exported page. */
  ZONE_PAGE(49);

  private static final VarHandle NUMBERS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final byte prefix;

  KeySpace(int prefix) {
    this.prefix = (byte) prefix;
  }

  /** Returns the key for a non-negative number. */
  public byte[] createKey(long number) {
    return createKey(number, 0);
  }

  /** Returns the key for {@code number}, followed by {@code suffixLength} zero bytes. */
  public byte[] createKey(long number, int suffixLength) {
    byte[] key = new byte[1 + Long.BYTES + suffixLength];
    key[0] = prefix;
    NUMBERS.set(key, 1, number);
    return key;
  }

  /** Returns the key for a resource name and a signed number. */
  public byte[] createKey(byte[] name, long number) {
    return ByteBuffer.allocate(10 + name.length)
        .put(prefix)
        .put((byte) name.length)
        .put(name)
        .putLong(number ^ Long.MIN_VALUE)
        .array();
  }

  /** Returns the number in a key of {@link #startKey}. */
  public static long getNumber(byte[] key) {
    return (long) NUMBERS.get(key, 1);
  }

  /** Returns the number in a key of {@link #createKey(byte[], long)}. */
  public static long getSignedNumber(byte[] key) {
    return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES) ^ Long.MIN_VALUE;
  }

  /** Returns the name in a key of {@link #createKey(byte[], long)}. */
  public static byte[] getName(byte[] key) {
    return Arrays.copyOfRange(key, 2, key.length - Long.BYTES);
  }

  /** Returns a key above that of every resource name. */
  public byte[] createEndKey() {
    return startKey(-1, 0).array();
  }

  /** Returns a buffer that holds the key for {@code number}, with room for a suffix. */
  public ByteBuffer startKey(long number, int suffixLength) {
    return ByteBuffer.wrap(createKey(number, suffixLength)).position(1 + Long.BYTES);
  }

  /** Returns the rows of a space that is keyed by a number alone, in ascending order. */
  public <T> Map<Long, T> loadRows(StateReader reader, Parser<T> parser) {
    Map<Long, T> rows = new LinkedHashMap<>();
    reader.scan(
        createKey(0),
        createKey(Long.MAX_VALUE),
        (key, value) -> {
          rows.put(getNumber(key), parseRow(parser, value));
          return true;
        });
    return rows;
  }

  /** Parses a value that the engine wrote. Byte fields of the result share {@code value}. */
  public static <T> T parseRow(Parser<T> parser, byte[] value) {
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(value).newCodedInput();
    input.enableAliasing(true);
    try {
      return parser.parseFrom(input);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException("a row of the replicated state is corrupt", exception);
    }
  }

  public static EngineRow loadEngineRow(StateReader reader) {
    byte[] value = reader.get(ENGINE.createKey(0));
    return value == null ? EngineRow.getDefaultInstance() : parseRow(EngineRow.parser(), value);
  }
}
