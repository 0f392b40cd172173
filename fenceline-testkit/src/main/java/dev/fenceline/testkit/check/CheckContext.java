package dev.fenceline.testkit.check;

import dev.fenceline.protocol.config.ClusterConfig;

/** What the checks of all groups share. */
record CheckContext(
    ClusterConfig config,
    CheckOptions options,
    HistoryIndex index,
    ClusterAccess cluster,
    CheckReport report) {}
