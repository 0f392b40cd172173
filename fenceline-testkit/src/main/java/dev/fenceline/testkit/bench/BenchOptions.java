package dev.fenceline.testkit.bench;

import dev.fenceline.client.ClientOptions;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one process plays its share of a run.
 *
 * @param coordinators the coordinators of this process; empty for all
 * @param startAt null to start as soon as the clients are connected
 */
public record BenchOptions(
    List<Integer> coordinators,
    @Nullable Instant startAt,
    ClientOptions client,
    @Nullable Path historyFile,
    boolean isHistoryCompact,
    long clockToleranceMillis) {}
