package dev.fenceline.client.internal.decision;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartWriter;
import java.util.List;

/** Encodes a branch's effects into one part for each group. One thread reuses it. */
final class PartSplitter {
  private final PartWriter[] writers = new PartWriter[Limits.MAX_GROUPS_PER_ATTEMPT];

  /** The group of each writer that is in use, in order of first use. */
  private final int[] groups = new int[writers.length];

  private int groupCount;

  void clear() {
    groupCount = 0;
  }

  /** Returns the index of the group's writer, or -1 if the branch spans too many groups. */
  int appendEffect(int group, Effect effect, byte[] resource, int zoneLength) {
    int index = 0;
    while (index < groupCount && groups[index] != group) {
      index++;
    }
    if (index == writers.length) {
      return -1;
    }
    if (index == groupCount) {
      groups[groupCount++] = group;
      if (writers[index] == null) {
        writers[index] = new PartWriter();
      }
      writers[index].clear();
    }
    writers[index].appendEffect(effect, resource, zoneLength);
    return index;
  }

  /** Returns the parts in ascending group order, and converts writer indexes to part indexes. */
  List<EncodedBranch.Part> createParts(byte[] writerIndexes) {
    EncodedBranch.Part[] parts = new EncodedBranch.Part[groupCount];
    byte[] partIndexes = new byte[groupCount];
    for (int index = 0; index < groupCount; index++) {
      for (int other = 0; other < groupCount; other++) {
        if (groups[other] < groups[index]) {
          partIndexes[index]++;
        }
      }
      parts[partIndexes[index]] =
          new EncodedBranch.Part(groups[index], writers[index].createPart());
    }
    for (int index = 0; index < writerIndexes.length; index++) {
      writerIndexes[index] = partIndexes[writerIndexes[index]];
    }
    return List.of(parts);
  }
}
