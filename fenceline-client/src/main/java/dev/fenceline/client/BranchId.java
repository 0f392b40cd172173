package dev.fenceline.client;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.crypto.Digests;
import java.util.HexFormat;

/** The digest of a branch's decision id and effects. Its text form is hexadecimal. */
public record BranchId(ByteString bytes) {
  public BranchId {
    if (bytes.size() != Digests.SIZE) {
      throw new IllegalArgumentException(
          "the branch id has %d bytes; expected %d".formatted(bytes.size(), Digests.SIZE));
    }
  }

  public static BranchId parseHex(String text) {
    return new BranchId(ByteString.copyFrom(HexFormat.of().parseHex(text)));
  }

  @Override
  public String toString() {
    return Digests.formatHex(bytes);
  }
}
