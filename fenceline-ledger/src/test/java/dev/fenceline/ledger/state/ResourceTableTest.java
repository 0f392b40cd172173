package dev.fenceline.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void reportsAReleaseWithAnotherEnd() {
    String name = "T01/quay/berth";
    ResourceTable table = new ResourceTable(false);
    List<String> violations = new ArrayList<>();
    table.applyBranch(
        createBranch(
            List.of(
                new Effect.AcquireLease(name, 0, 10, "vessel"),
                new Effect.ReleaseLease(name, 0, 9, "vessel"),
                new Effect.ReleaseLease(name, 0, 10, "vessel")),
            1),
        violations::add);

    assertThat(violations).singleElement().asString().contains("does not have end=9");
    assertThat(readResource(table, name).getLeasesList()).isEmpty();
  }

  @Test
  void keepsABlockedWindowAcrossASnapshot(@TempDir Path directory) throws IOException {
    String name = "T01/quay/crane";
    List<String> violations = new ArrayList<>();
    try (var resources = new ResourceMap(10_000, directory.resolve("spilled"));
        var reloaded = new ResourceMap(10_000, directory.resolve("reloaded"))) {
      ResourceTable table = new ResourceTable(resources);
      table.applyBranch(
          createBranch(List.of(new Effect.BlockResource(name, 0, 10)), 1), violations::add);
      reloadSnapshot(resources.createCopy(), reloaded, directory);
      ResourceTable restarted = new ResourceTable(reloaded);
      assertThat(readResource(restarted, name)).isEqualTo(readResource(table, name));

      Effect lease = new Effect.AcquireLease(name, 5, 20, "vessel");
      restarted.applyBranch(
          createBranch(List.of(lease, new Effect.UnblockResource(name, 0, 10), lease), 2),
          violations::add);
    }

    assertThat(violations).singleElement().asString().contains("overlaps a blocked window");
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

  @Test
  void boundsTheHeapOfOneCalendarAcrossASnapshot(@TempDir Path directory) throws IOException {
    String name = "T01/quay/berth";
    String holder = "h".repeat(128);
    long initialBytes = measureLiveHeapBytes();
    try (var resources = new ResourceMap(10_000, directory.resolve("spilled"));
        var reloaded = new ResourceMap(10_000, directory.resolve("reloaded"))) {
      ResourceTable table = new ResourceTable(resources);
      for (int version = 1; version <= 1_500; version++) {
        List<Effect> leases =
            IntStream.range(200 * version, 200 * (version + 1))
                .<Effect>mapToObj(start -> new Effect.AcquireLease(name, start, start + 1, holder))
                .toList();
        table.applyBranch(createBranch(leases, version), _ -> {});
      }
      reloadSnapshot(resources.createCopy(), reloaded, directory);

      assertThat(measureLiveHeapBytes() - initialBytes).isLessThan(20 << 20);
      assertThat(readResource(new ResourceTable(reloaded), name).getLeasesCount())
          .isEqualTo(300_000);
    }
  }

  /** Each snapshot is written 1,000 branches after its copy was made. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 40})
  void agreesWithATableInTheHeap(int maxHeapCount, @TempDir Path directory) throws IOException {
    List<String> names = IntStream.range(0, 8).mapToObj("T01/quay/berth-%d"::formatted).toList();
    var random = new SplittableRandom(1);
    var model = new ResourceTable(false);
    try (var resources = new ResourceMap(maxHeapCount, directory.resolve("spilled"))) {
      var table = new ResourceTable(resources);
      for (int round = 0; round < 16; round++) {
        List<ResourceAnswer> expected =
            names.stream().map(name -> readResource(model, name)).toList();
        assertThat(names).map(name -> readResource(table, name)).isEqualTo(expected);
        try (ResourceMap copy = resources.createCopy();
            var reloaded = new ResourceMap(maxHeapCount, directory.resolve("reloaded"))) {
          for (int count = 0; count < 1_000; count++) {
            String name = names.get(random.nextInt(names.size()));
            // Phases of only additions and of only removals split and empty the chunks.
            Effect effect = createLeaseEffect(name, random, round / 4 % 2 == 0);
            Applied branch =
                createBranch(List.of(effect), model.getResource(name).getVersion() + 1);
            assertThat(table.applyBranch(branch, _ -> {}))
                .isEqualTo(model.applyBranch(branch, _ -> {}));
          }
          reloadSnapshot(copy, reloaded, directory);
          assertThat(names)
              .map(name -> readResource(new ResourceTable(reloaded), name))
              .isEqualTo(expected);
        }
      }
      assertThat(directory.resolve("spilled")).isNotEmptyDirectory();
    }
  }

  private static Effect createLeaseEffect(String name, SplittableRandom random, boolean isAcquire) {
    long start = random.nextLong(-100, 100);
    String holder = "h".repeat(start % 2 == 0 ? 128 : 60);
    return isAcquire
        ? new Effect.AcquireLease(name, start, start + random.nextLong(1, 3), holder)
        : new Effect.ReleaseLease(name, start, holder);
  }

  /** Closes {@code copy}. */
  private static void reloadSnapshot(ResourceMap copy, ResourceMap target, Path directory)
      throws IOException {
    Path file = directory.resolve("snapshot");
    try (copy;
        var output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      copy.writeTo(output);
    }
    try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      target.readFrom(input);
    }
  }

  private static ResourceAnswer readResource(ResourceTable table, String name) {
    return table
        .getResource(name)
        .answerQuery(
            ResourceQuery.newBuilder()
                .setFrom(Long.MIN_VALUE)
                .setTo(Long.MAX_VALUE)
                .setLeaseLimit(1_000_000)
                .build());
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
