package dev.fenceline.testkit.workload;

import java.util.Arrays;
import java.util.SplittableRandom;

/** A Zipf distribution with exponent 1.0 over indexes from 0, sampled with one table look-up. */
final class Zipf {
  private static final int TABLE_SIZE = 1 << 13;

  /** This table entry stands for every index from it on, so that the table stays in the cache. */
  private static final int TAIL_INDEX = 255;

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
      if (index <= TAIL_INDEX) {
        Arrays.fill(table, (int) (cumulative * TABLE_SIZE), TABLE_SIZE, (byte) index);
      }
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
    int index = table[random.nextInt(TABLE_SIZE)] & 0xff;
    if (index < TAIL_INDEX) {
      return index;
    }
    // In the tail, a log-uniform rank has each probability within 0.2%.
    double firstRank = TAIL_INDEX + 1;
    double rank = firstRank * StrictMath.pow((getSize() + 1) / firstRank, random.nextDouble());
    return Math.min((int) rank, getSize()) - 1;
  }
}
