package dev.fenceline.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Applied;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

final class ResourceTableTest {
  /** There are enough names for collisions in the table's cache. */
  @Test
  void distinguishesLongNamesThatDifferOnlyInTheMiddle() {
    List<String> names =
        IntStream.range(0, 2000)
            .mapToObj("T01/quay/container-%04d-of-the-vessel"::formatted)
            .toList();
    ResourceTable table = new ResourceTable(false);
    List<String> violations = new ArrayList<>();
    for (int version = 1; version <= 3; version++) {
      for (String name : names) {
        table.applyBranch(createCommand(name, version), violations::add);
      }
    }
    assertThat(violations).isEmpty();
    assertThat(names).allMatch(name -> table.getResource(name).getVersion() == 3);
  }

  @Test
  void boundsTheHeapOfIdleResources(@TempDir Path directory) {
    try (var resources = new ResourceMap(10_000, directory.resolve("spilled"))) {
      ResourceTable table = new ResourceTable(resources);
      long initialBytes = measureLiveHeapBytes();
      for (int index = 0; index < 300_000; index++) {
        table.applyBranch(createCommand("T01/yard/container-" + index, 1), _ -> {});
      }

      assertThat(measureLiveHeapBytes() - initialBytes).isLessThan(16 << 20);
      assertThat(table.getResource("T01/yard/container-0").getVersion()).isOne();
    }
  }

  @Test
  @ExpectedToFail(
      value = "Eviction counts resources, and not their leases",
      withExceptions = AssertionError.class)
  void boundsTheHeapOfIdleLeases(@TempDir Path directory) {
    String holder = "h".repeat(128);
    try (var resources = new ResourceMap(10_000, directory.resolve("spilled"))) {
      ResourceTable table = new ResourceTable(resources);
      long initialBytes = measureLiveHeapBytes();
      for (int index = 0; index < 1_500; index++) {
        String name = "T01/quay/berth-" + index;
        List<Effect> leases =
            IntStream.range(0, 200)
                .<Effect>mapToObj(start -> new Effect.AcquireLease(name, start, start + 1, holder))
                .toList();
        table.applyBranch(createBranch(leases, 1), _ -> {});
      }

      // A shard gives 10,000 resources a heap of 20 MiB.
      assertThat(measureLiveHeapBytes() - initialBytes).isLessThan(20 << 20);
      assertThat(table.getResource("T01/quay/berth-0").getVersion()).isOne();
    }
  }

  private static long measureLiveHeapBytes() {
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }

  private static Applied createCommand(String resource, int version) {
    return createBranch(List.of(new Effect.ExternalCommand(resource, "move")), version);
  }

  private static Applied createBranch(List<Effect> effects, long version) {
    byte[] part = PartCodec.encodePart(effects);
    return Applied.newBuilder()
        .setCommitTimestamp(version)
        .setPart(ByteString.copyFrom(part))
        .addAllVersions(Collections.nCopies(effects.size(), version))
        .build();
  }
}
