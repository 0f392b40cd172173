package dev.fenceline.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import dev.fenceline.protocol.wire.Frame;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The byte stream inside TLS. Each side first sends a greeting: the ASCII bytes {@code FNCL} and
 * the wire version. Each frame is then a length and a serialized {@link Frame}; a length of 0 is a
 * keepalive. Integers have 4 bytes and are big-endian.
 */
final class FrameCodec {
  static final int VERSION = 2;
  static final int GREETING_BYTES = 8;
  static final int HEADER_BYTES = 4;
  private static final int MAGIC = 0x464e434c;

  /**
   * Retained unknown fields would let a peer pad valid proofs, which recipients cache and relay.
   */
  private static final Parser<Frame> PARSER = DiscardUnknownFieldsParser.wrap(Frame.parser());

  private FrameCodec() {}

  static byte[] encodeGreeting() {
    return ByteBuffer.allocate(GREETING_BYTES).putInt(MAGIC).putInt(VERSION).array();
  }

  /** Returns false if the greeting is incomplete. Throws if it is invalid. */
  static boolean readGreeting(ByteBuf input) {
    if (input.readableBytes() < GREETING_BYTES) {
      return false;
    }
    if (input.readInt() != MAGIC) {
      throw new CorruptedFrameException("the peer did not send the Fenceline greeting");
    }
    int version = input.readInt();
    if (version != VERSION) {
      throw new CorruptedFrameException(
          "the peer uses wire version " + version + "; expected " + VERSION);
    }
    return true;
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
   * Returns a view of the next serialized frame, or null if it is incomplete. Throws {@link
   * CorruptedFrameException} if it is longer than {@code maxFrameBytes}.
   */
  static @Nullable ByteBuffer readContent(ByteBuf input, int maxFrameBytes) {
    while (input.readableBytes() >= HEADER_BYTES) {
      int length = input.getInt(input.readerIndex());
      if (length < 0 || length > maxFrameBytes) {
        throw new CorruptedFrameException(
            "frame length="
                + Integer.toUnsignedString(length)
                + " exceeds the limit of "
                + maxFrameBytes);
      }
      if (input.readableBytes() < HEADER_BYTES + length) {
        return null;
      }
      input.skipBytes(HEADER_BYTES);
      if (length != 0) {
        ByteBuffer content = input.nioBuffer(input.readerIndex(), length);
        input.skipBytes(length);
        return content;
      }
    }
    return null;
  }

  /** Returns the kind that the first byte of a serialized frame suggests, if any. */
  static Frame.@Nullable KindCase peekKind(ByteBuffer content) {
    return Frame.KindCase.forNumber(WireFormat.getTagFieldNumber(content.get(content.position())));
  }

  /** Throws {@link CorruptedFrameException} if {@code content} is malformed. */
  static Frame parseFrame(ByteBuffer content) {
    try {
      return PARSER.parseFrom(content);
    } catch (InvalidProtocolBufferException exception) {
      throw new CorruptedFrameException("malformed frame: " + exception.getMessage());
    }
  }
}
