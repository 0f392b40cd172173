package dev.fenceline.server.process;

import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.server.storage.SystemCalls;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Makes the JVM's own warm-up yield to a server's work. See journal/aot-cache.md. */
public final class ServerJvm {
  /** Set it to false on a host that relies on heaps that are only partly resident. */
  private static final String POPULATE_HEAP_PROPERTY = "fenceline.populateHeap";

  /** A third of the default weight. With none, a saturated core would never get faster code. */
  static final int OPTIMIZER_NICE_VALUE = 5;

  private static final int PAGE_BYTES = 4096;
  private static final int HUGE_PAGE_BYTES = 2 << 20;

  /** After each page, the populating thread sleeps this many times as long as the page took. */
  private static final int POPULATE_SLEEP_FACTOR = 30;

  record Region(long startAddress, long endAddress) {}

  private ServerJvm() {}

  /** Call it first in the process. */
  public static void configureWarmUp() throws IOException {
    lowerOptimizerPriority();
    if (!"false".equals(System.getProperty(POPULATE_HEAP_PROPERTY))) {
      List<Region> regions = parseHugePageRegions(Files.readAllLines(Path.of("/proc/self/smaps")));
      Thread.ofPlatform()
          .name("heap-population")
          .daemon()
          .start(() -> regions.forEach(ServerJvm::populateRegion));
    }
  }

  /** Returns a page for keys, which no collection copies, and no core dump or swap file holds. */
  static MemorySegment allocateSecretPage() {
    MemorySegment page = Arena.global().allocate(PAGE_BYTES, PAGE_BYTES);
    SystemCalls.protectSecretPages(page.address(), PAGE_BYTES);
    return page;
  }

  /** The JVM's own option would also delay the first compiler, whose work is urgent. */
  static void lowerOptimizerPriority() throws IOException {
    for (Path thread : DurableFiles.listFiles(Path.of("/proc/self/task"))) {
      try {
        if (Files.readString(thread.resolve("comm")).startsWith("C2 Compiler")) {
          SystemCalls.setNiceValue(
              Integer.parseInt(thread.getFileName().toString()), OPTIMIZER_NICE_VALUE);
        }
      } catch (IOException _) {
        // The thread has ended.
      }
    }
  }

  /** Returns the writable mappings with MADV_HUGEPAGE, which is how the JVM commits its heap. */
  static List<Region> parseHugePageRegions(List<String> smapsLines) {
    List<Region> regions = new ArrayList<>();
    int headerIndex = 0;
    for (int index = 0; index < smapsLines.size(); index++) {
      String line = smapsLines.get(index);
      if (line.startsWith("VmFlags:")) {
        if (line.contains(" wr") && line.contains(" hg")) {
          String[] fields = smapsLines.get(headerIndex).split("[- ]", 3);
          regions.add(new Region(Long.parseLong(fields[0], 16), Long.parseLong(fields[1], 16)));
        }
        headerIndex = index + 1;
      }
    }
    return regions;
  }

  /** Page faults make a collection 2.5 times longer, and AlwaysPreTouch a start seconds longer. */
  private static void populateRegion(Region region) {
    for (long address = region.startAddress;
        address < region.endAddress;
        address += HUGE_PAGE_BYTES) {
      long startNanos = System.nanoTime();
      SystemCalls.populatePages(address, Math.min(HUGE_PAGE_BYTES, region.endAddress - address));
      LockSupport.parkNanos(POPULATE_SLEEP_FACTOR * (System.nanoTime() - startNanos));
    }
  }
}
