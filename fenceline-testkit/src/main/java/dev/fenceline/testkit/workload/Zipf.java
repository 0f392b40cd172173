package dev.fenceline.testkit.workload;

import java.util.Arrays;
import java.util.SplittableRandom;

/** A Zipf distribution with exponent 1.0 over indexes from 0, sampled with one table look-up. */
final class Zipf {
  private static final int TABLE_SIZE = 1 << 13;

  private final byte[] table = new byte[TABLE_SIZE];
  private final double[] probabilities;

  Zipf(int size) {
    probabilities = new double[size];
    double total = 0;
    for (int rank = 1; rank <= size; rank++) {
      total += 1.0 / rank;
    }
    double cumulative = 0;
    for (int index = 0; index < size; index++) {
      probabilities[index] = 1 / (total * (index + 1));
      Arrays.fill(table, (int) (cumulative * TABLE_SIZE), TABLE_SIZE, (byte) index);
      cumulative += probabilities[index];
    }
  }

  int getSize() {
    return probabilities.length;
  }

  double getProbability(int index) {
    return probabilities[index];
  }

  int sampleIndex(SplittableRandom random) {
    return table[random.nextInt(TABLE_SIZE)] & 0xff;
  }
}
