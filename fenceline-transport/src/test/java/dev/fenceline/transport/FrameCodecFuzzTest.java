package dev.fenceline.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Launch;
import dev.fenceline.protocol.wire.LaunchBatch;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ReadRequest;
import dev.fenceline.protocol.wire.RelayRequest;
import dev.fenceline.protocol.wire.SenderRole;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

/** Seeded mutation fuzzing. {@code -Dfuzz.iterations=N} runs it for longer. */
class FrameCodecFuzzTest {
  private static final int ITERATION_COUNT = Integer.getInteger("fuzz.iterations", 50_000);
  private static final int MAX_FRAME_BYTES = 4_096;
  private static final ByteString DIGEST = ByteString.copyFrom(new byte[32]);
  private static final List<Frame> FRAMES =
      List.of(
          TransportFixture.createFrame(Long.MAX_VALUE),
          TransportFixture.createLargeFrame(200),
          Frame.newBuilder()
              .setLaunch(
                  LaunchBatch.newBuilder()
                      .addLaunches(Launch.newBuilder().setLaunchId(7).setPartRecords(DIGEST)))
              .build(),
          Frame.newBuilder()
              .setRead(
                  ReadRequest.newBuilder()
                      .setQuery(
                          Query.newBuilder()
                              .setOutcome(
                                  DecisionKey.newBuilder().setHome("T01/quay-1").setName("call"))))
              .build(),
          Frame.newBuilder()
              .setRelayRequest(RelayRequest.newBuilder().setFrame(DIGEST).addTags(DIGEST))
              .build());

  private record Decoded(List<Frame> frames, boolean isRejected) {}

  @Test
  void decodesAValidStreamUnderAnyFragmentation() {
    var random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 1_000; iteration++) {
      assertThat(decodeStream(encodeStream(), () -> random.nextInt(1, 40)))
          .isEqualTo(new Decoded(FRAMES, false));
    }
  }

  @Test
  void mutatedStreamIsDecodedOrRejectedIndependentlyOfFragmentation() {
    var random = new SplittableRandom(2);
    int rejectedCount = 0;
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      byte[] stream = mutateStream(encodeStream(), random);
      Decoded whole = decodeStream(stream, () -> stream.length);
      assertThat(decodeStream(stream, () -> random.nextInt(1, 40)))
          .as("iteration=%d", iteration)
          .isEqualTo(whole);
      rejectedCount += whole.isRejected() ? 1 : 0;
    }
    assertThat(rejectedCount).isStrictlyBetween(ITERATION_COUNT / 10, ITERATION_COUNT * 9 / 10);
  }

  @Test
  void rejectsDeeplyNestedGroupsWithoutOverflowingTheStack() {
    byte[] stream = new byte[MAX_FRAME_BYTES];
    Arrays.fill(stream, (byte) 0x0b);
    ByteBuffer.wrap(stream).putInt(stream.length - FrameCodec.HEADER_BYTES);

    assertThat(decodeStream(stream, () -> stream.length).isRejected()).isTrue();
  }

  private static byte[] encodeStream() {
    var stream = new ByteArrayOutputStream();
    for (Frame frame : FRAMES) {
      stream.writeBytes(FrameCodec.encodeFrame(frame));
      stream.writeBytes(new byte[FrameCodec.HEADER_BYTES]);
    }
    return stream.toByteArray();
  }

  private static byte[] mutateStream(byte[] stream, SplittableRandom random) {
    for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
      int index = random.nextInt(stream.length);
      int otherIndex = random.nextInt(stream.length);
      switch (random.nextInt(3)) {
        case 0 -> stream[index] ^= (byte) (1 << random.nextInt(8));
        case 1 -> stream[index] = (byte) random.nextInt(256);
        default ->
            System.arraycopy(
                stream,
                otherIndex,
                stream,
                index,
                Math.min(16, stream.length - Math.max(index, otherIndex)));
      }
    }
    return stream;
  }

  private static Decoded decodeStream(byte[] stream, IntSupplier fragmentSize) {
    List<Frame> frames = new ArrayList<>();
    ByteBuf input = Unpooled.wrappedBuffer(stream).writerIndex(0);
    try {
      while (input.writerIndex() < stream.length) {
        input.writerIndex(Math.min(stream.length, input.writerIndex() + fragmentSize.getAsInt()));
        byte[] content;
        while ((content = FrameCodec.readContent(input, SenderRole.COORDINATOR)) != null) {
          frames.add(
              FrameCodec.parseFrame(content, SenderRole.COORDINATOR, ProtocolVersion.LATEST));
        }
      }
      return new Decoded(frames, false);
    } catch (CorruptedFrameException exception) {
      return new Decoded(frames, true);
    }
  }

  @Test
  void rejectsUnknownFields() {
    CommitProof proof = CommitProof.getDefaultInstance();
    UnknownFieldSet padding =
        UnknownFieldSet.newBuilder()
            .addField(99, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();
    Frame.Builder frame = Frame.newBuilder();
    frame.getSubmitReplyBuilder().setProof(proof.toBuilder().setUnknownFields(padding));
    assertThatThrownBy(
            () ->
                FrameCodec.parseFrame(
                    frame.build().toByteArray(), SenderRole.REPLICA_SERVER, ProtocolVersion.LATEST))
        .hasMessageContaining(
            "CommitProof has a misordered, unknown or redundant field with number=99");
  }
}
