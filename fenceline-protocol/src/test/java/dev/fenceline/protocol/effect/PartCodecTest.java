package dev.fenceline.protocol.effect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.protocol.Limits;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartCodecTest {
  private static final List<Effect> EFFECTS =
      List.of(
          new Effect.AcquireLease("T/z/a", 1000, 1060, "h"),
          new Effect.PostLedgerLine("T/z/b", -1, Effect.PostLedgerLine.NO_MINIMUM, "h"),
          new Effect.PostLedgerLine("T/y/b", 128, 0, ""));

  @Test
  void encodesTheDocumentedLayout() {
    assertThat(HexFormat.of().formatHex(PartCodec.encodePart(EFFECTS)))
        .isEqualTo(
            "2100"
                + "0112000005000161e8033c"
                + "0301000005000162ff"
                + "031208000d000162800000"
                + "0300542f7a0100680300542f790000");
  }

  @Test
  void roundTripsEveryOperandWidthAndNonAsciiStrings() {
    for (int shift = 0; shift < Long.SIZE; shift++) {
      for (long value :
          new long[] {1L << shift, (1L << shift) - 1, -(1L << shift), ~(1L << shift)}) {
        String resource = "Té/" + "z".repeat(shift + 1) + "/ü" + "n".repeat(shift / 2);
        List<Effect> effects =
            List.of(
                new Effect.AcquireLease(
                    resource, Long.MIN_VALUE, Math.max(value, Long.MIN_VALUE + 1), "é"),
                new Effect.ReleaseLease("a/b/c", value, "a/b"),
                new Effect.ReleaseLease(
                    resource, Long.MIN_VALUE, Math.max(value, Long.MIN_VALUE + 1), "é"),
                new Effect.PostLedgerLine(resource, ~value, value, "m".repeat(shift * 16)),
                new Effect.BlockResource(
                    resource, Long.MIN_VALUE, Math.max(value, Long.MIN_VALUE + 1)),
                new Effect.UnblockResource(
                    resource, Math.min(value, Long.MAX_VALUE - 1), Long.MAX_VALUE),
                new Effect.ExternalCommand("a/b/c", "é"),
                new Effect.ExpectVersion(resource, value & Long.MAX_VALUE));
        assertThat(PartCodec.decodePart(PartCodec.encodePart(effects))).isEqualTo(effects);
      }
    }
    assertThat(PartCodec.decodePart(PartCodec.encodePart(List.of()))).isEmpty();
  }

  @Test
  void encodesLinePairsOnlyIfThePartWouldNotFit() {
    String resource = "T/z/" + "n".repeat(124);
    for (int pairCount : new int[] {128, 256}) {
      List<Effect> effects = new ArrayList<>();
      for (int index = 0; index < 2 * pairCount; index++) {
        effects.add(
            new Effect.PostLedgerLine(
                resource,
                index % 2 == 0 ? Long.MAX_VALUE : 1,
                Effect.PostLedgerLine.NO_MINIMUM,
                "%100d".formatted(index / 2)));
      }
      byte[] part = PartCodec.encodePart(effects);
      assertThat(PartCodec.decodePart(part)).isEqualTo(effects);
      assertThat((int) part[2])
          .isEqualTo(pairCount == 128 ? EffectCursor.POST_LEDGER_LINE : EffectCursor.LINE_PAIR);
      if (pairCount == 256) {
        assertThatThrownBy(new EffectCursor(part, EffectCursor.EXPECT_VERSION)::advance)
            .hasMessageContaining("invalid operation");
      }
    }
  }

  @Test
  void rejectsMoreRecordsThanABranchHasEffects() {
    Effect line = new Effect.PostLedgerLine("T/z/account", 1, 0, "");
    byte[] part =
        PartCodec.encodePart(Collections.nCopies(Limits.MAX_EFFECTS_PER_BRANCH + 1, line));
    assertThatThrownBy(() -> PartCodec.decodePart(part))
        .hasMessageContaining("exceeds the limit on effects");
  }

  @Test
  void rejectsEveryTruncation() {
    byte[] part = PartCodec.encodePart(EFFECTS);
    for (int length = 1; length < part.length; length++) {
      byte[] truncated = Arrays.copyOf(part, length);
      assertThatThrownBy(() -> PartCodec.decodePart(truncated))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void decodesOrRejectsEveryChangedByte() {
    byte[] part = PartCodec.encodePart(EFFECTS);
    int rejectedCount = 0;
    for (int mutation = 0; mutation < part.length * 256; mutation++) {
      byte[] changed = part.clone();
      changed[mutation / 256] = (byte) mutation;
      try {
        for (EffectCursor cursor = new EffectCursor(changed); cursor.advance(); ) {
          long hash = cursor.getResourceHash();
          Effect effect = PartCodec.decodeEffect(cursor);
          if (effect.resource().indexOf(0xfffd) < 0) {
            EffectCursor canonical = new EffectCursor(PartCodec.encodePart(List.of(effect)));
            assertThat(canonical.advance()).isTrue();
            assertThat(canonical.getResourceHash()).isEqualTo(hash);
          }
        }
      } catch (IllegalArgumentException exception) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isGreaterThan(part.length * 128);
  }

  @Test
  void countsARepeatedTextAgainstTheSizeLimit() {
    Effect command = new Effect.ExternalCommand("a/b/c", "x".repeat(Limits.MAX_TEXT_BYTES));
    assertThatThrownBy(() -> PartCodec.encodePart(Collections.nCopies(63, command)))
        .hasMessageContaining("the limit is 65536");
    byte[] valid = PartCodec.encodePart(Collections.nCopies(62, command));
    int effectLength = EffectCursor.HEADER_BYTES + 1;
    ByteBuffer repeated =
        ByteBuffer.allocate(valid.length + effectLength).order(ByteOrder.LITTLE_ENDIAN);
    repeated
        .putChar((char) (2 + 63 * effectLength))
        .put(valid, 2, effectLength)
        .put(valid, 2, valid.length - 2);
    assertThatThrownBy(() -> PartCodec.decodePart(repeated.array()))
        .hasMessageContaining("index 62 exceeds the size limit");
  }
}
