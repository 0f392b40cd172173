package dev.fenceline.engine.provisional;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.crypto.ByteStrings;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.wire.BranchPart;
import dev.fenceline.protocol.wire.Launch;
import java.util.Arrays;
import java.util.List;

/** A structurally valid launch. Parsing reads no state, so any thread may do it. */
public final class ParsedLaunch {
  final byte[][] branchIds;
  final byte[][] parts;

  /** For each part, the low 16 bits of each effect's resource hash. */
  final char[][] resourceHashes;

  private int partByteCount;

  /** Throws {@link IllegalArgumentException} if {@code launch} is malformed. */
  public ParsedLaunch(Launch launch) {
    int partCount = launch.getPartsCount();
    if (partCount > Limits.MAX_BRANCHES) {
      throw new IllegalArgumentException(
          "part count=%d exceeds %d".formatted(partCount, Limits.MAX_BRANCHES));
    }
    branchIds = new byte[partCount][];
    parts = new byte[partCount][];
    resourceHashes = new char[partCount][];
    for (int index = 0; index < partCount; index++) {
      BranchPart part = launch.getParts(index);
      int size = part.getPart().size();
      if (part.getBranchId().size() != Digests.SIZE || size == 0 || size > Limits.MAX_PART_BYTES) {
        throw new IllegalArgumentException(
            "expected a 32-byte branch id and a part of 1 to " + Limits.MAX_PART_BYTES + " bytes");
      }
      branchIds[index] = ByteStrings.getArray(part.getBranchId());
      parts[index] = ByteStrings.getArray(part.getPart());
      resourceHashes[index] = hashResources(parts[index]);
      partByteCount += size;
    }
  }

  /** The caller must not modify the parts. */
  public List<byte[]> getParts() {
    return Arrays.asList(parts);
  }

  public int getPartByteCount() {
    return partByteCount;
  }

  /** Returns whether the branch at {@code index} also occurs at a lower index. */
  boolean isRepeated(int index) {
    for (int earlier = 0; earlier < index; earlier++) {
      if (branchIds[earlier][0] == branchIds[index][0]
          && Arrays.equals(branchIds[earlier], branchIds[index])) {
        return true;
      }
    }
    return false;
  }

  private static char[] hashResources(byte[] part) {
    char[] hashes = new char[24];
    int effectCount = 0;
    for (EffectCursor cursor = new EffectCursor(part); cursor.advance(); ) {
      if (effectCount == hashes.length) {
        hashes = Arrays.copyOf(hashes, 2 * effectCount);
      }
      hashes[effectCount++] = (char) cursor.getResourceHash();
    }
    return Arrays.copyOf(hashes, effectCount);
  }
}
