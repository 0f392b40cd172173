package dev.fenceline.engine.block;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.DescriptorProtos.SourceCodeInfo;
import com.google.protobuf.UInt64Value;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class MessageWriterTest {
  private final MessageWriter writer = new MessageWriter();

  @Test
  void writesNumbersAtEveryVarintBoundary() {
    for (int shift = 0; shift < Long.SIZE; shift++) {
      for (long value : new long[] {(1L << shift) - 1, 1L << shift, -1L << shift}) {
        assertThat(writer.putNumber(1, value).takeMessage())
            .isEqualTo(UInt64Value.of(value).toByteArray());
      }
    }
  }

  @Test
  void writesPackedNumbersUpToTheCount() {
    long[] values = new Random(1).longs(1000).map(value -> (int) value >> (value >>> 59)).toArray();
    SourceCodeInfo.Location.Builder expected = SourceCodeInfo.Location.newBuilder();
    for (int count = 0; count < values.length; count++) {
      assertThat(writer.putNumbers(1, values, count).takeMessage())
          .isEqualTo(expected.build().toByteArray());
      expected.addPath((int) values[count]);
    }
  }

  @Test
  void keepsEarlierFieldsWhenTheBufferGrows() {
    for (int length = 2000; length < 2100; length++) {
      String text = "a".repeat(length);
      ByteString bytes = ByteString.copyFromUtf8(text);
      assertThat(
              new MessageWriter().putBytes(3, bytes).putBytes(4, bytes.toByteArray()).takeMessage())
          .isEqualTo(
              SourceCodeInfo.Location.newBuilder()
                  .setLeadingComments(text)
                  .setTrailingComments(text)
                  .build()
                  .toByteArray());
    }
  }

  @Test
  void enclosesMessagesAtLengthBoundariesAndStartsTheNext() {
    for (int boundary : new int[] {1 << 7, 1 << 11, 1 << 14}) {
      for (int length = boundary - 30; length <= boundary; length++) {
        ByteString bytes = ByteString.copyFromUtf8("a".repeat(length));
        assertThat(writer.putBytes(1, bytes).takeAsField(1))
            .isEqualTo(BytesValue.of(BytesValue.of(bytes).toByteString()).toByteArray());
      }
    }
    assertThat(writer.takeAsField(1))
        .isEqualTo(
            SourceCodeInfo.newBuilder()
                .addLocation(SourceCodeInfo.Location.getDefaultInstance())
                .build()
                .toByteArray());
  }
}
