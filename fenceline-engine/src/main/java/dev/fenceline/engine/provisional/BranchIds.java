package dev.fenceline.engine.provisional;

import dev.fenceline.protocol.effect.PartRecords;

/** Branch ids at some offsets of one array. */
final class BranchIds {
  final byte[] source;
  final int[] offsets;

  private BranchIds(byte[] source, int count) {
    this.source = source;
    this.offsets = new int[count];
  }

  /** Selects the id at the start of each whole element of {@code elementBytes}. */
  static BranchIds fromArray(byte[] source, int elementBytes) {
    BranchIds ids = new BranchIds(source, source.length / elementBytes);
    for (int index = 0; index < ids.offsets.length; index++) {
      ids.offsets[index] = index * elementBytes;
    }
    return ids;
  }

  static BranchIds fromRecords(PartRecords records) {
    BranchIds ids = new BranchIds(records.getBytes(), records.getRecordCount());
    for (int index = 0; index < ids.offsets.length; index++) {
      ids.offsets[index] = records.getOffset(index) + PartRecords.BRANCH_ID_OFFSET;
    }
    return ids;
  }
}
