package dev.fenceline.testkit.bench;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** A mergeable latency distribution in which a sample can be infinite. */
public final class LatencyHistogram {
  public static final long INFINITE = Long.MAX_VALUE;

  private final Histogram micros;
  private long infiniteCount;

  LatencyHistogram(int significantDigits) {
    this(new Histogram(significantDigits));
  }

  private LatencyHistogram(Histogram micros) {
    this.micros = micros;
    micros.setAutoResize(true);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static LatencyHistogram decodeBytes(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    long infiniteCount = buffer.getLong();
    var histogram = new LatencyHistogram(Histogram.decodeFromByteBuffer(buffer, 0));
    histogram.infiniteCount = infiniteCount;
    return histogram;
  }

  @JsonValue
  byte[] encodeBytes() {
    ByteBuffer buffer = ByteBuffer.allocate(Long.BYTES + micros.getNeededByteBufferCapacity());
    micros.encodeIntoByteBuffer(buffer.putLong(infiniteCount));
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  void recordNanos(long nanos) {
    if (nanos == INFINITE) {
      infiniteCount++;
    } else {
      micros.recordValue(Math.max(0, nanos / 1000));
    }
  }

  void addHistogram(LatencyHistogram other) {
    micros.add(other.micros);
    infiniteCount += other.infiniteCount;
  }

  public long getCount() {
    return micros.getTotalCount() + infiniteCount;
  }

  public long getInfiniteCount() {
    return infiniteCount;
  }

  /** Returns the upper bound of a quantile's bucket; null if it is infinite or has no sample. */
  public @Nullable Double getQuantileMillis(double quantile) {
    long rank = Math.max(1, (long) Math.ceil(quantile * (double) getCount() - 1e-9));
    long finiteCount = micros.getTotalCount();
    if (rank > finiteCount) {
      return null;
    }
    return (double) micros.getValueAtPercentile(100 * ((double) rank - 0.5) / (double) finiteCount)
        / 1000;
  }
}
