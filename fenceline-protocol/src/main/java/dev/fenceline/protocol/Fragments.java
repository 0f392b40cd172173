package dev.fenceline.protocol;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.wire.Fragment;

/** Divides values that are too large for one message. */
public final class Fragments {
  private Fragments() {}

  /** Returns the fragment at {@code offset}, which is empty if the offset is outside the value. */
  public static Fragment createFragment(byte[] value, int offset) {
    int start = (int) Math.min(Integer.toUnsignedLong(offset), value.length);
    int length = Math.min(value.length - start, Limits.MAX_FRAGMENT_BYTES);
    return Fragment.newBuilder()
        .setOffset(start)
        .setTotalBytes(value.length)
        .setData(ByteString.copyFrom(value, start, length))
        .build();
  }

  public static int getEndOffset(Fragment fragment) {
    return fragment.getOffset() + fragment.getData().size();
  }

  public static boolean isLast(Fragment fragment) {
    return getEndOffset(fragment) == fragment.getTotalBytes();
  }
}
