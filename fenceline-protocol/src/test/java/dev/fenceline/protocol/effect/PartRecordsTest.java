package dev.fenceline.protocol.effect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.crypto.Digests;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class PartRecordsTest {
  private record TestPart(int effectCount) implements PartRecords.Source {
    @Override
    public ByteString getBranchId() {
      return Digests.computeDigest(Digests.Domain.PART, getPart());
    }

    @Override
    public byte[] getPart() {
      return PartCodec.encodePart(
          IntStream.range(0, effectCount)
              .mapToObj(index -> new Effect.AcquireLease("T01/quay-1/berth-" + index, 0, 1, "call"))
              .toList());
    }

    @Override
    public int getEffectCount() {
      return effectCount;
    }
  }

  @Test
  void decodesEncodedRecords() {
    List<TestPart> parts = List.of(new TestPart(3), new TestPart(1), new TestPart(2));
    PartRecords records = new PartRecords(PartRecords.encodeRecords(parts));
    assertThat(records.listParts()).hasSize(3);
    for (int index = 0; index < parts.size(); index++) {
      TestPart expected = parts.get(index);
      assertThat(records.copyPart(index)).isEqualTo(expected.getPart());
      assertThat(records.getEffectCount(index)).isEqualTo(expected.effectCount());
      int idOffset = records.getOffset(index) + PartRecords.BRANCH_ID_OFFSET;
      assertThat(ByteString.copyFrom(records.getBytes(), idOffset, Digests.SIZE))
          .isEqualTo(expected.getBranchId());
      for (EffectCursor cursor = new EffectCursor(expected.getPart()); cursor.advance(); ) {
        assertThat(records.getResourceHash(index, cursor.getIndex()))
            .isEqualTo((char) cursor.getResourceHash());
      }
    }
  }

  @Test
  void refusesTruncatedRecords() {
    ByteString record = PartRecords.encodeRecords(List.of(new TestPart(2)));
    for (int length = 1; length < record.size(); length++) {
      assertRefused(record.substring(0, length));
      assertRefused(record.concat(record.substring(0, length)));
    }
  }

  @Test
  void refusesLengthsAndEffectCountsOutOfRange() {
    for (int value : new int[] {Integer.MIN_VALUE, -1, 0, Integer.MAX_VALUE}) {
      assertRefused(createRecord(100, value, 1));
      assertRefused(createRecord(100, 100, value));
    }
    int effectCount = EffectCursor.MAX_EFFECT_COUNT + 1;
    int length = PartRecords.computePartOffset(effectCount) + 1;
    assertRefused(createRecord(length, length, effectCount));
    for (int partLength : new int[] {0, Limits.MAX_PART_BYTES + 1}) {
      length = PartRecords.computePartOffset(1) + partLength;
      assertRefused(createRecord(length, length, 1));
    }
  }

  @Test
  void limitsTheRecordCount() {
    ByteString record = PartRecords.encodeRecords(List.of(new TestPart(1)));
    ByteString records = ByteString.copyFrom(Collections.nCopies(Limits.MAX_BRANCHES, record));
    assertThat(new PartRecords(records).getRecordCount()).isEqualTo(Limits.MAX_BRANCHES);
    assertRefused(records.concat(record));
  }

  private static ByteString createRecord(int byteCount, int declaredLength, int effectCount) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(byteCount)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(declaredLength)
            .putInt(effectCount)
            .array());
  }

  private static void assertRefused(ByteString encoded) {
    assertThatIllegalArgumentException().isThrownBy(() -> new PartRecords(encoded));
  }
}
