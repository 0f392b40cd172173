package dev.fenceline.server.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ServerJvmTest {
  /** The index of the nice value among the fields that follow the name in a stat file. */
  private static final int NICE_FIELD_INDEX = 16;

  @Test
  void lowersThePriorityOfOptimizingCompilerThreadsOnly() throws Exception {
    int initialNiceValue = readOwnNiceValue();
    FutureTask<Integer> optimizerNiceValue =
        new FutureTask<>(
            () -> {
              ServerJvm.lowerOptimizerPriority();
              return readOwnNiceValue();
            });

    Thread.ofPlatform().name("C2 CompilerThread9").start(optimizerNiceValue);

    assertTrue(optimizerNiceValue.get() >= ServerJvm.OPTIMIZER_NICE_VALUE);
    assertEquals(initialNiceValue, readOwnNiceValue());
  }

  @Test
  void populatesOnlyWritableHugePageMappings() {
    String smaps =
        """
        d0000000-f8000000 rw-p 00000000 00:00 0
        Size:             655360 kB
        VmFlags: rd wr mr mw me ac sd hg
        f8000000-100000000 ---p 00000000 00:00 0
        Size:             131072 kB
        VmFlags: mr mw me nr sd hg
        7f0000000000-7f0000100000 rw-p 00000000 00:00 0
        Size:               1024 kB
        VmFlags: rd wr mr mw me ac sd nh
        7f1000000000-7f1000200000 rw-p 00000000 00:00 0
        VmFlags: rd wr mr mw me ac sd hg
        """;

    assertEquals(
        List.of(
            new ServerJvm.Region(0xd0000000L, 0xf8000000L),
            new ServerJvm.Region(0x7f1000000000L, 0x7f1000200000L)),
        ServerJvm.parseHugePageRegions(smaps.lines().toList()));
  }

  private static int readOwnNiceValue() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(
        stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_INDEX]);
  }
}
