package dev.fenceline.server.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Query;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reads on an event loop whose clock advances with their work. */
class ReadPacerTest {

  private static final long SLOW_NANOS = 10_000_000;
  private static final long FAST_NANOS = 20_000;
  private static final long SECOND_NANOS = 1_000_000_000;

  private record Read(ReadPacer.Flow flow, long durationNanos) {}

  private final BusyLoop loop = new BusyLoop();
  private final ReadPacer<Read> pacer = new ReadPacer<>(loop, Runnable::run, this::runRead);
  private final List<Read> finishedReads = new ArrayList<>();

  @Test
  void dividesOneShareEquallyAmongReaders() throws RefusalException {
    Read first = addReads(0, Query.KindCase.HISTORY, SLOW_NANOS, 2_000);
    Read second = addReads(1, Query.KindCase.HISTORY, SLOW_NANOS, 200);

    loop.runFor(10 * SECOND_NANOS);

    assertThat(finishedReads).filteredOn(first::equals).hasSizeBetween(99, 102);
    assertThat(finishedReads).filteredOn(second::equals).hasSizeBetween(99, 102);
  }

  @Test
  void dividesTheShareByTimeBetweenShortAndLongReads() throws RefusalException {
    Read longRead = addReads(0, Query.KindCase.HISTORY, SLOW_NANOS, 2_000);
    Read shortRead = addReads(1, Query.KindCase.RESOURCE, SLOW_NANOS / 20, 4_000);

    loop.runFor(10 * SECOND_NANOS);

    assertThat(finishedReads.stream().filter(longRead::equals).count()).isBetween(99L, 102L);
    assertThat(finishedReads.stream().filter(shortRead::equals).count()).isBetween(1_950L, 2_050L);
  }

  @Test
  void runsOtherReadsAtOnceAndRefusesAFlowWithAnOldBacklog() throws RefusalException {
    addReads(0, Query.KindCase.HISTORY, SLOW_NANOS, 1_000);
    loop.runFor(ReadPacer.MAX_DELAY_NANOS + SECOND_NANOS);
    finishedReads.clear();

    addReads(0, Query.KindCase.RESOURCE, FAST_NANOS, 1_000);
    addReads(1, Query.KindCase.HISTORY, FAST_NANOS, 1_000);

    assertThat(finishedReads).hasSize(2_000);
    assertThatExceptionOfType(RefusalException.class)
        .isThrownBy(() -> addReads(0, Query.KindCase.HISTORY, SLOW_NANOS, 1))
        .matches(refusal -> refusal.getRefusal().getCode() == ErrorCode.RESOURCE_EXHAUSTED);
  }

  /** The reader's default timeout has ended each read of the burst. */
  @Test
  @ExpectedToFail(
      value = "A replica does not learn that a reader has abandoned a queued read",
      withExceptions = RefusalException.class)
  void admitsAReadAfterABurstOfItsFlowHasTimedOut() throws RefusalException {
    addReads(0, Query.KindCase.HISTORY, SLOW_NANOS, 600);
    loop.runFor(15 * SECOND_NANOS);

    Read later = addReads(0, Query.KindCase.HISTORY, FAST_NANOS, 1);

    loop.runFor(SECOND_NANOS);
    assertThat(finishedReads).contains(later);
  }

  @Test
  void endsThePacingOfFastReadsAfterOneSlowRead() throws RefusalException {
    addReads(0, Query.KindCase.RESOURCE, SLOW_NANOS, 1);
    addReads(0, Query.KindCase.RESOURCE, FAST_NANOS, 1_000);
    assertThat(finishedReads).hasSize(1);

    loop.runFor(4 * SLOW_NANOS + 1_001 * FAST_NANOS);
    addReads(0, Query.KindCase.RESOURCE, FAST_NANOS, 1);

    assertThat(finishedReads).hasSize(1_002);
  }

  private Read addReads(int reader, Query.KindCase kind, long durationNanos, int count)
      throws RefusalException {
    var read = new Read(new ReadPacer.Flow(Principal.ofCoordinator(reader), kind), durationNanos);
    for (int index = 0; index < count; index++) {
      if (!pacer.tryDeferRead(read.flow(), read)) {
        runRead(read);
      }
    }
    return read;
  }

  private void runRead(Read read) {
    loop.nowNanos += read.durationNanos();
    finishedReads.add(read);
    pacer.recordRead(read.flow(), read.durationNanos());
  }
}
