package dev.fenceline.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.limit.FrameLimits;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.SenderRole;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The byte stream inside TLS. Each side first sends a greeting: the ASCII bytes {@code FNCL}, the
 * wire version, its membership generation and the signature of its {@link KeyProof}. The dialer of
 * an auxiliary session sends {@code FNCA} instead of {@code FNCL}. Each frame is then a length and
 * a serialized {@link Frame}; a length of 0 is a keepalive. Integers have 4 bytes and are
 * big-endian.
 */
final class FrameCodec {
  static final int VERSION = 3;
  private static final int GREETING_PREFIX_BYTES = 8;
  static final int GREETING_BYTES =
      GREETING_PREFIX_BYTES + Integer.BYTES + KeyProof.SIGNATURE_BYTES;
  static final int HEADER_BYTES = 4;
  private static final int MAGIC = 0x464e434c;

  private static final int AUXILIARY_MAGIC = 0x464e4341;
  private static final int CHANGE_TAG =
      Frame.MEMBERSHIP_CHANGE_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  record Greeting(int generation, ByteString signature, boolean isAuxiliary) {}

  private FrameCodec() {}

  static byte[] encodeGreeting(Greeting greeting) {
    return ByteBuffer.allocate(GREETING_BYTES)
        .putInt(greeting.isAuxiliary() ? AUXILIARY_MAGIC : MAGIC)
        .putInt(VERSION)
        .putInt(greeting.generation())
        .put(greeting.signature().toByteArray())
        .array();
  }

  /** Returns the greeting, or null if it is incomplete. Throws if it is invalid. */
  static @Nullable Greeting readGreeting(ByteBuf input) {
    if (input.readableBytes() < GREETING_PREFIX_BYTES) {
      return null;
    }
    int magic = input.getInt(input.readerIndex());
    if (magic != MAGIC && magic != AUXILIARY_MAGIC) {
      throw new CorruptedFrameException("the peer did not send the Fenceline greeting");
    }
    int version = input.getInt(input.readerIndex() + Integer.BYTES);
    if (version != VERSION) {
      throw new CorruptedFrameException(
          "the peer uses wire version " + version + "; expected " + VERSION);
    }
    if (input.readableBytes() < GREETING_BYTES) {
      return null;
    }
    input.skipBytes(GREETING_PREFIX_BYTES);
    int generation = input.readInt();
    if (generation < 0) {
      throw new CorruptedFrameException("the peer's greeting has generation=" + generation);
    }
    return new Greeting(
        generation,
        ByteString.copyFrom(input.readSlice(KeyProof.SIGNATURE_BYTES).nioBuffer()),
        magic == AUXILIARY_MAGIC);
  }

  static byte[] encodeFrame(Frame frame) {
    int length = frame.getSerializedSize();
    byte[] bytes = new byte[HEADER_BYTES + length];
    ByteBuffer.wrap(bytes).putInt(length);
    try {
      frame.writeTo(CodedOutputStream.newInstance(bytes, HEADER_BYTES, length));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return bytes;
  }

  /**
   * Returns the next serialized frame, or null if it is incomplete. Throws {@link
   * CorruptedFrameException} as soon as its first bytes show that {@code role} may not send it.
   */
  static byte @Nullable [] readContent(ByteBuf input, SenderRole role) {
    while (input.readableBytes() >= HEADER_BYTES && input.getInt(input.readerIndex()) == 0) {
      input.skipBytes(HEADER_BYTES);
    }
    if (input.readableBytes() < HEADER_BYTES) {
      return null;
    }
    int length = input.getInt(input.readerIndex());
    if (length < FrameLimits.KIND_BYTES || length > Limits.MAX_FRAME_BYTES) {
      throw new CorruptedFrameException(
          "frame length=%s; expected %d to %d"
              .formatted(
                  Integer.toUnsignedString(length),
                  FrameLimits.KIND_BYTES,
                  Limits.MAX_FRAME_BYTES));
    }
    if (input.readableBytes() < HEADER_BYTES + FrameLimits.KIND_BYTES) {
      return null;
    }
    int offset = input.readerIndex() + HEADER_BYTES;
    try {
      FrameLimits.checkKind(role, input.getByte(offset), input.getByte(offset + 1), length);
    } catch (InvalidProtocolBufferException exception) {
      throw new CorruptedFrameException("refused frame: " + exception.getMessage());
    }
    if (input.readableBytes() < HEADER_BYTES + length) {
      return null;
    }
    byte[] content = new byte[length];
    input.skipBytes(HEADER_BYTES).readBytes(content);
    return content;
  }

  /** Returns whether a serialized frame starts with {@code CHANGE_TAG}, as a varint of 2 bytes. */
  static boolean isMembershipChange(byte[] content) {
    return content[0] == (byte) (CHANGE_TAG | 0x80) && content[1] == CHANGE_TAG >> 7;
  }

  /** Returns the kind that the first byte of a serialized frame suggests, if any. */
  static Frame.@Nullable KindCase peekKind(byte[] content) {
    return Frame.KindCase.forNumber(WireFormat.getTagFieldNumber(content[0]));
  }

  /** Throws {@link CorruptedFrameException} if {@code content} is malformed or exceeds a limit. */
  static Frame parseFrame(byte[] content, SenderRole role, ProtocolVersion version) {
    try {
      return FrameLimits.parseFrame(role, content, version);
    } catch (InvalidProtocolBufferException exception) {
      throw new CorruptedFrameException("malformed frame: " + exception.getMessage());
    }
  }
}
