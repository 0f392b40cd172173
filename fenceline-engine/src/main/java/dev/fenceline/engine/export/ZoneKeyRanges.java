package dev.fenceline.engine.export;

import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.wire.DecisionKey;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The key ranges of the rows that a zone move copies, for an estimate of their size. */
public final class ZoneKeyRanges {
  /** The keys in {@code [fromKey, toKey)}. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Range(byte[] fromKey, byte[] toKey) {}

  private ZoneKeyRanges() {}

  /** Keys start with the length of a name, so each length has its own range. */
  public static List<Range> listRanges(String selector) {
    boolean selectsAllZones = selector.endsWith("/*");
    String homePrefix = selectsAllZones ? selector.substring(0, selector.length() - 1) : selector;
    byte[] home = homePrefix.getBytes(StandardCharsets.UTF_8);
    byte[] resource =
        (selectsAllZones ? homePrefix : selector + "/").getBytes(StandardCharsets.UTF_8);
    List<Range> ranges = new ArrayList<>();
    for (int length = home.length; length <= Limits.MAX_NAME_BYTES; length++) {
      if (length > resource.length) {
        for (KeySpace space : List.of(KeySpace.RESOURCE, KeySpace.LEASE_PAGE)) {
          ranges.add(
              createRange(
                  space.createKey(Arrays.copyOf(resource, length), 0), 2 + resource.length));
        }
      }
      if (selectsAllZones || length == home.length) {
        DecisionKey decision =
            DecisionKey.newBuilder().setHome(homePrefix + "x".repeat(length - home.length)).build();
        byte[] key = DecisionIds.createNameKey(DecisionIds.createDecisionId(decision)).getBytes();
        ranges.add(createRange(key, key.length - (length - home.length)));
      }
    }
    return ranges;
  }

  /** No text and no field tag has the byte 0xff. */
  private static Range createRange(byte[] key, int prefixLength) {
    byte[] toKey = Arrays.copyOf(key, prefixLength + 1);
    toKey[prefixLength] = (byte) 0xff;
    return new Range(Arrays.copyOf(key, prefixLength), toKey);
  }
}
