package dev.fenceline.engine.resource;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.protocol.effect.EffectCursor;
import java.util.Iterator;
import java.util.List;

/** A valid part whose effects are bound to cached resources. */
public final class ResolvedPart {
  private static final int CACHE_LINE_BYTES = 64;

  public final byte[] bytes;
  public final List<ResolvedEffect> effects;

  public ResolvedPart(byte[] bytes, List<ResolvedEffect> effects) {
    this.bytes = bytes;
    this.effects = effects;
  }

  public ByteString toByteString() {
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  /** Reads each cache line of the encoding, and returns a meaningless sum. */
  public long prefetchBytes() {
    long sum = 0;
    for (int offset = bytes.length - 1; offset >= 0; offset -= CACHE_LINE_BYTES) {
      sum += bytes[offset];
    }
    return sum;
  }

  /** Counts the lease pages that evaluating the part reads if none is cached. */
  public int countPageLookups() {
    int count = 0;
    for (ResolvedEffect effect : effects) {
      ResolvedEffect previous = effect.previous;
      boolean isRepeated =
          previous != null && previous.isLeaseEffect() && previous.first == effect.first;
      count += effect.isLeaseEffect() && effect.resource.calendar != null && !isRepeated ? 1 : 0;
    }
    return count;
  }

  /** Returns the highest end of a lease that the part acquires or a window that it blocks, or 0. */
  public long findLastLeaseEnd() {
    long lastLeaseEnd = 0;
    for (ResolvedEffect effect : effects) {
      if (effect.isAcquire() || effect.operation == EffectCursor.BLOCK_RESOURCE) {
        lastLeaseEnd = Math.max(lastLeaseEnd, effect.second);
      }
    }
    return lastLeaseEnd;
  }

  public List<ResolvedEffect> listLeaseEffects() {
    return effects.stream().filter(ResolvedEffect::isLeaseEffect).toList();
  }

  /** Gives each lease effect the next of {@code origins}, which rules version 1 left empty. */
  public void restoreLeaseOrigins(Iterator<Long> origins) {
    for (ResolvedEffect effect : effects) {
      if (effect.isLeaseEffect() && origins.hasNext()) {
        effect.leaseOrigin = origins.next();
      }
    }
  }

  /** Returns whether any of the part's resources has a reservation. */
  public boolean touchesReservedResource() {
    for (ResolvedEffect effect : effects) {
      Contention contention = effect.resource.contention;
      if (contention != null && !contention.holds.isEmpty()) {
        return true;
      }
    }
    return false;
  }
}
