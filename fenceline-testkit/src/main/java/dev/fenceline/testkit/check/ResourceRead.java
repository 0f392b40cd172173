package dev.fenceline.testkit.check;

import dev.fenceline.protocol.wire.ResourceQuery;
import org.jspecify.annotations.Nullable;

/**
 * A read that showed one version of a resource.
 *
 * @param query null if the read shows only that {@code version} was the latest
 */
record ResourceRead(
    long version,
    HistoryInstant start,
    HistoryInstant end,
    @Nullable ResourceQuery query,
    long answerFingerprint) {}
