package dev.fenceline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.calendar.Calendar;
import dev.fenceline.engine.calendar.LeaseSearch;
import dev.fenceline.engine.calendar.OccupancyCache;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.RowCache;
import dev.fenceline.protocol.Limits;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a calendar with a sorted map, while its pages are flushed, stored late and evicted. */
class CalendarTest {
  private static final byte[] NAME = "T/z/berth".getBytes(StandardCharsets.UTF_8);

  private record Lease(long start, long end, String holder, long origin) {}

  private record PendingFlush(Checkpoint checkpoint, List<Lease> leases) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final MemoryStateReader store = new MemoryStateReader();
  private final TreeMap<Long, Lease> leasesByEnd = new TreeMap<>();
  private final LeaseSearch search = new LeaseSearch();
  private final OccupancyCache occupancy = new OccupancyCache(8 << 10);
  private boolean hasSmallPages;
  private int knownFreeCount;
  private int unoccupiedCount;

  @ParameterizedTest
  @CsvSource({"0, false", "100000, false", "100000, true", Long.MAX_VALUE + ", false"})
  void matchesASortedMap(long cacheBytes, boolean splitsSooner) {
    hasSmallPages = splitsSooner;
    RowCache cache = new RowCache(cacheBytes);
    Calendar calendar = Calendar.createEmpty(NAME, store, cache, occupancy);
    PendingFlush pending = null;
    for (int step = 0; step < 60_000; step++) {
      long start = step * 20L + random.nextLong(200_000) - 500_000;
      if (step == 0 || random.nextInt(100) >= (step / 10_000 % 2 == 0 ? 10 : 70)) {
        acquireIfFree(calendar, start, start + random.nextInt(1, step % 100 == 0 ? 5000 : 20));
      } else {
        releaseNextLease(calendar, start);
      }
      cache.evictEntries();
      if (step % 2000 == 0) {
        pending = new PendingFlush(new Checkpoint(step), List.copyOf(leasesByEnd.values()));
        cache.flushChanges(pending.checkpoint());
      } else if (step % 2000 == 700) {
        cache.onCheckpointStored(storeFlush(Objects.requireNonNull(pending)));
      }
    }
    assertThat(listLeases(calendar)).isEqualTo(List.copyOf(leasesByEnd.values()));
    assertThat(unoccupiedCount).isGreaterThan(10_000);
    assertThat(knownFreeCount).isGreaterThan(10_000);
  }

  /** Pages change, spill and return while another thread writes up to three earlier flushes. */
  @ParameterizedTest
  @ValueSource(longs = {0, 100_000, Long.MAX_VALUE})
  void storesEachFlushUnchangedFromAnotherThread(long cacheBytes) throws Exception {
    RowCache cache = new RowCache(cacheBytes);
    Calendar calendar = Calendar.createEmpty(NAME, store, cache, occupancy);
    Queue<Future<Long>> flushes = new ArrayDeque<>();
    try (ExecutorService checkpointThread = Executors.newSingleThreadExecutor()) {
      for (int step = 0; step < 60_000; step++) {
        long start = random.nextLong(400_000);
        if (step == 0 || random.nextInt(100) >= (step / 15_000 % 2 == 0 ? 10 : 80)) {
          acquireIfFree(calendar, start, start + random.nextInt(1, 20));
        } else {
          releaseNextLease(calendar, start);
        }
        cache.evictEntries();
        if (step % 300 == 0) {
          PendingFlush flush =
              new PendingFlush(new Checkpoint(step), List.copyOf(leasesByEnd.values()));
          cache.flushChanges(flush.checkpoint());
          flushes.add(checkpointThread.submit(() -> storeFlush(flush)));
        }
        while (!flushes.isEmpty() && (flushes.size() > 3 || flushes.element().isDone())) {
          cache.onCheckpointStored(flushes.remove().get());
        }
      }
      for (Future<Long> flush : flushes) {
        cache.onCheckpointStored(flush.get());
      }
    }
    assertThat(listLeases(calendar)).isEqualTo(List.copyOf(leasesByEnd.values()));
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, -2000, Long.MAX_VALUE - 4003})
  void findsOverlapsAtTheLimitsOfTime(long origin) {
    Calendar calendar = Calendar.createEmpty(NAME, store, new RowCache(Long.MAX_VALUE), occupancy);
    for (int step = 0; step < 5000; step++) {
      long start = origin + random.nextInt(4000);
      acquireIfFree(calendar, start, start + random.nextInt(1, 5));
    }
    acquireIfFree(calendar, Long.MIN_VALUE, Long.MAX_VALUE);
    assertThat(listLeases(calendar)).isEqualTo(List.copyOf(leasesByEnd.values()));
    assertThat(unoccupiedCount).isGreaterThan(100);
  }

  /** Writes a flush, checks the stored leases, and returns its sequence. */
  private long storeFlush(PendingFlush flush) {
    flush.checkpoint().writeTo(store);
    assertThat(listLeases(new Calendar(NAME, store, new RowCache(0), occupancy)))
        .isEqualTo(flush.leases());
    return flush.checkpoint().getSequence();
  }

  private void acquireIfFree(Calendar calendar, long start, long end) {
    Map.Entry<Long, Lease> next = leasesByEnd.higherEntry(start);
    boolean isFree = next == null || next.getValue().start() >= end;
    if (occupancy.isKnownFree(calendar, start, end)) {
      assertThat(isFree).as("start=%s is unoccupied", start).isTrue();
      unoccupiedCount++;
    }
    search.setLookup(0, calendar, start);
    search.runLookups(1);
    search.prefetchChanges(1);
    if (search.isKnownFree(0, end)) {
      assertThat(isFree).as("start=%s is free", start).isTrue();
      knownFreeCount++;
    }
    if (isFree) {
      int length =
          random.nextInt(20) == 0
              ? random.nextInt(1, Limits.MAX_NAME_BYTES + 1)
              : random.nextInt(10, 14);
      String holder = Long.toString(start).repeat(Limits.MAX_NAME_BYTES).substring(0, length);
      calendar.suggestPage(random.nextBoolean() ? search.getPageIndex(0) : random.nextInt(500));
      long origin = start < 0 || start % 7 == 0 ? 0 : start * 1_000_000_007L;
      calendar.insertLease(
          start,
          end,
          holder.getBytes(StandardCharsets.UTF_8),
          0,
          length,
          origin,
          hasSmallPages ? Calendar.computePageCapacity(length) : Calendar.MAX_PAGE_CAPACITY);
      leasesByEnd.put(end, new Lease(start, end, holder, origin));
    }
  }

  private void releaseNextLease(Calendar calendar, long time) {
    Long end = leasesByEnd.higherKey(time);
    assertThat(calendar.seekLease(time)).isEqualTo(end != null);
    if (end != null) {
      assertThat(readLease(calendar)).isEqualTo(leasesByEnd.remove(end));
      calendar.removeLease();
    }
  }

  private static List<Lease> listLeases(Calendar calendar) {
    List<Lease> leases = new ArrayList<>();
    for (long time = Long.MIN_VALUE; calendar.seekLease(time); time = calendar.getEnd()) {
      leases.add(readLease(calendar));
    }
    return leases;
  }

  private static Lease readLease(Calendar calendar) {
    return new Lease(
        calendar.getStart(), calendar.getEnd(), calendar.getHolder(), calendar.getOrigin());
  }
}
