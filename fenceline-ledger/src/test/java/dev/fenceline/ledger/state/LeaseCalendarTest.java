package dev.fenceline.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.wire.LeaseRecord;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class LeaseCalendarTest {
  @Test
  void agreesWithASortedMapAndLeavesCopiesUnchanged() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    LeaseCalendar calendar = new LeaseCalendar();
    TreeMap<Long, LeaseRecord> model = new TreeMap<>();
    LeaseCalendar copy = new LeaseCalendar();
    List<LeaseRecord> copiedLeases = List.of();
    for (int step = 0; step < 200_000; step++) {
      long start = random.nextLong(-3_000, 3_000);
      long end = start + random.nextLong(1, 6);
      String holder = random.nextBoolean() ? "holder" : "é".repeat(64);
      byte[] source = ("." + holder).getBytes(StandardCharsets.UTF_8);
      // Phases of mostly additions and of only removals split and empty the chunks.
      if (step / 50_000 % 2 == 0 && random.nextInt(4) > 0) {
        var previous = model.lowerEntry(end);
        boolean isFree = previous == null || previous.getValue().getEnd() <= start;
        assertThat(calendar.addLease(start, end, source, 1, source.length - 1)).isEqualTo(isFree);
        if (isFree) {
          model.put(
              start,
              LeaseRecord.newBuilder().setStart(start).setEnd(end).setHolder(holder).build());
        }
      } else {
        boolean isHeld = model.containsKey(start) && model.get(start).getHolder().equals(holder);
        assertThat(calendar.removeLease(start, source, 1, source.length - 1)).isEqualTo(isHeld);
        if (isHeld) {
          model.remove(start);
        }
      }
      if (step % 500 == 0) {
        assertThat(calendar.listLeases(start, start + 400, 100))
            .isEqualTo(
                model.values().stream()
                    .filter(lease -> lease.getEnd() > start && lease.getStart() < start + 400)
                    .limit(100)
                    .toList());
        assertThat(copy.listLeases(Long.MIN_VALUE, Long.MAX_VALUE, Integer.MAX_VALUE))
            .isEqualTo(copiedLeases);
        if (step % 5_000 == 0) {
          calendar = reloadCalendar(calendar);
        }
        copy = new LeaseCalendar();
        copy.copyFrom(calendar);
        copiedLeases = List.copyOf(model.values());
      }
    }
  }

  private static LeaseCalendar reloadCalendar(LeaseCalendar calendar) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    calendar.writeTo(new DataOutputStream(bytes), null);
    LeaseCalendar reloaded = new LeaseCalendar();
    reloaded.readFrom(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));
    return reloaded;
  }
}
