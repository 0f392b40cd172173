package dev.fenceline.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.BranchPart;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Launch;
import dev.fenceline.protocol.wire.LaunchBatch;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FrameCompressorTest {
  private static final Frame LAUNCH =
      createLaunch(
          PartCodec.encodePart(
              IntStream.range(0, 200)
                  .mapToObj(
                      index ->
                          new Effect.AcquireLease(
                              "T01/quay-1/berth-" + index,
                              index * 977L,
                              index * 977L + 60,
                              "call-1"))
                  .toList()));

  @Test
  void shrinksAndRestoresLaunch() {
    byte[] compressed = FrameCompressor.compressFrame(FrameCodec.encodeFrame(LAUNCH));
    assertThat(compressed.length).isLessThan(LAUNCH.getSerializedSize() / 2);
    assertThat(readFrame(compressed, Limits.MAX_FRAME_BYTES)).isEqualTo(LAUNCH);
    assertThat(readFrame(Arrays.copyOf(compressed, compressed.length - 1), Limits.MAX_FRAME_BYTES))
        .isNull();
  }

  @Test
  void leavesSmallRandomAndExtremelyRepetitiveFramesUnchanged() {
    byte[] random = new byte[8192];
    new Random(1).nextBytes(random);
    for (byte[] part : List.of(new byte[100], random, new byte[60_000])) {
      byte[] encoded = FrameCodec.encodeFrame(createLaunch(part));
      assertThat(FrameCompressor.compressFrame(encoded)).isSameAs(encoded);
    }
  }

  @Test
  void rejectsFrameThatExpandsPastTheLimit() {
    byte[] compressed = FrameCompressor.compressFrame(FrameCodec.encodeFrame(LAUNCH));
    assertThatThrownBy(() -> readFrame(compressed, LAUNCH.getSerializedSize() - 1))
        .isInstanceOf(CorruptedFrameException.class)
        .hasMessageContaining("original length");
  }

  @Test
  void neverDecodesDamagedContentAsAnotherFrame() {
    byte[] compressed = FrameCompressor.compressFrame(FrameCodec.encodeFrame(LAUNCH));
    int rejectedCount = 0;
    for (int index = FrameCodec.HEADER_BYTES; index < compressed.length; index++) {
      byte[] damaged = compressed.clone();
      damaged[index] ^= 0x10;
      try {
        assertThat(readFrame(damaged, Limits.MAX_FRAME_BYTES)).isEqualTo(LAUNCH);
      } catch (CorruptedFrameException exception) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isGreaterThan(compressed.length / 2);
  }

  private static Frame readFrame(byte[] bytes, int maxFrameBytes) {
    return FrameCodec.readFrame(Unpooled.wrappedBuffer(bytes), maxFrameBytes);
  }

  private static Frame createLaunch(byte[] part) {
    return Frame.newBuilder()
        .setLaunch(
            LaunchBatch.newBuilder()
                .addLaunches(
                    Launch.newBuilder()
                        .addParts(BranchPart.newBuilder().setPart(ByteString.copyFrom(part)))))
        .build();
  }
}
