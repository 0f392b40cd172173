package dev.fenceline.transport;

import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * Compresses large frames with zlib. A coordinator sends each launch to 7 replicas, so on a real
 * network one compression saves more CPU time than it costs (journal/one-core-hosts.md). The
 * content of a compressed frame is its original length (4 bytes) and a zlib stream.
 */
final class FrameCompressor {
  private static final int MIN_COMPRESSED_FRAME_BYTES = 1024;

  /** Bounds the work that a peer can cause for each byte that it sends. */
  private static final int MAX_RATIO = 32;

  private static final int PREFIX_BYTES = FrameCodec.HEADER_BYTES + 4;
  private static final ThreadLocal<Deflater> DEFLATER =
      ThreadLocal.withInitial(() -> new Deflater(Deflater.BEST_SPEED));
  private static final ThreadLocal<Inflater> INFLATER = ThreadLocal.withInitial(Inflater::new);

  private FrameCompressor() {}

  /** Returns the compressed form of an encoded frame, or {@code encoded} if that does not pay. */
  static byte[] compressFrame(byte[] encoded) {
    int length = encoded.length - FrameCodec.HEADER_BYTES;
    if (length < MIN_COMPRESSED_FRAME_BYTES) {
      return encoded;
    }
    Deflater deflater = DEFLATER.get();
    deflater.reset();
    deflater.setInput(encoded, FrameCodec.HEADER_BYTES, length);
    deflater.finish();
    byte[] output = new byte[length * 3 / 4];
    int streamLength = deflater.deflate(output, PREFIX_BYTES, output.length - PREFIX_BYTES);
    if (!deflater.finished() || length > (long) streamLength * MAX_RATIO) {
      return encoded;
    }
    ByteBuffer.wrap(output).putInt(FrameCodec.COMPRESSED_FLAG | (4 + streamLength)).putInt(length);
    return Arrays.copyOf(output, PREFIX_BYTES + streamLength);
  }

  /** Throws {@link CorruptedFrameException} if {@code content} is malformed or expands too far. */
  static ByteBuffer decompressContent(ByteBuffer content, int maxFrameBytes) {
    int length = content.remaining() < 4 ? -1 : content.getInt();
    if (length < 1 || length > maxFrameBytes || length > (long) content.remaining() * MAX_RATIO) {
      throw new CorruptedFrameException(
          "a compressed frame's original length=" + length + " is out of range");
    }
    Inflater inflater = INFLATER.get();
    inflater.reset();
    inflater.setInput(content);
    // The spare byte lets the stream reach its end, and exposes one that is longer than declared.
    byte[] output = new byte[length + 1];
    try {
      if (inflater.inflate(output) != length || !inflater.finished()) {
        throw new CorruptedFrameException(
            "a compressed frame does not have its declared length=" + length);
      }
    } catch (DataFormatException exception) {
      throw new CorruptedFrameException("malformed compressed frame: " + exception.getMessage());
    }
    return ByteBuffer.wrap(output, 0, length);
  }
}
