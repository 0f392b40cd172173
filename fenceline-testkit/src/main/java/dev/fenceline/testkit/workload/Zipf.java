package dev.fenceline.testkit.workload;

import java.util.Arrays;
import java.util.SplittableRandom;

/** A Zipf distribution with exponent 1.0 over indexes from 0, sampled with one table look-up. */
final class Zipf {
  private static final int MIN_TABLE_SIZE = 1 << 13;

  /** Exceeds the harmonic sum of a million ranks, so that the last index has a table entry. */
  private static final int TABLE_ENTRIES_PER_INDEX = 16;

  private final int[] table;
  private final double[] probabilities;

  Zipf(int size) {
    table = new int[Math.max(MIN_TABLE_SIZE, TABLE_ENTRIES_PER_INDEX * size)];
    probabilities = new double[size];
    double total = 0;
    for (int rank = 1; rank <= size; rank++) {
      total += 1.0 / rank;
    }
    double cumulative = 0;
    for (int index = 0; index < size; index++) {
      probabilities[index] = 1 / (total * (index + 1));
      int start = (int) (cumulative * table.length);
      cumulative += probabilities[index];
      int end = index == size - 1 ? table.length : (int) (cumulative * table.length);
      Arrays.fill(table, start, end, index);
    }
  }

  int getSize() {
    return probabilities.length;
  }

  double getProbability(int index) {
    return probabilities[index];
  }

  int sampleIndex(SplittableRandom random) {
    return table[random.nextInt(table.length)];
  }
}
