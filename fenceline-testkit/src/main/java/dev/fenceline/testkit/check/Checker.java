package dev.fenceline.testkit.check;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.DecisionOutcome;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Checks histories, the replicas' streams and reads, and the external service against P1 to P6. */
public final class Checker {
  /** Each streaming thread has its own connections, and a replica limits those of a principal. */
  private static final int MAX_STREAM_THREADS = 8;

  /** Even on one core, a group is replayed while others wait for their pages and reads. */
  private static final int MIN_STREAM_THREADS = 4;

  private Checker() {}

  /**
   * Checks one shard's histories against the groups that they touch, and the groups that it owns.
   *
   * @throws IOException if a history is malformed, or a group or the service does not answer
   */
  public static CheckSummary checkShard(
      ClusterDirectory directory,
      Principal principal,
      List<Path> historyFiles,
      CheckOptions options,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    try (LiveCluster cluster = new LiveCluster(directory, principal, options.settleTimeout())) {
      return checkShard(directory.getConfig(), cluster, historyFiles, options, progress);
    }
  }

  static CheckSummary checkShard(
      ClusterConfig config,
      ClusterAccess cluster,
      List<Path> historyFiles,
      CheckOptions options,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    ZoneMove open = config.getShardMap().findOpenMove();
    if (open != null) {
      throw new IOException(
          "the move of %s has not ended; complete or cancel it with `fenceline zone move`"
              .formatted(open.selector()));
    }
    var context =
        new CheckContext(config, options, new HistoryIndex(config), cluster, new CheckReport());
    long startMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    long startNanos = System.nanoTime();
    Consumer<String> reportProgress =
        text ->
            progress.accept(
                String.format(
                    Locale.ROOT, "%.1f s: %s", (System.nanoTime() - startNanos) / 1e9, text));
    loadHistories(context, historyFiles);
    var movedZones = new MovedZoneCheck(context);
    Map<Integer, GroupCheck> groups = new TreeMap<>();
    for (int group = 0; group < config.groupCount(); group++) {
      if (context.index().getGroup(group).isTouched
          || movedZones.involvesGroup(group)
          || options.isOwner(group, config.groupCount())) {
        groups.put(group, new GroupCheck(context, group, movedZones));
      }
    }
    reportProgress.accept(
        "read %d decisions; waiting for %d groups to settle"
            .formatted(context.index().getDecisionCount(), groups.size()));
    cluster.awaitSettled(groups.keySet());
    reportProgress.accept("replaying the streams");
    try {
      Map<DecisionRecord, DecisionOutcome> movedAnswers = movedZones.readSamples();
      Tasks.runAll(groups.values(), getStreamThreadCount(options), GroupCheck::checkGroup);
      movedZones.checkZones(movedAnswers, groups.values());
      reportProgress.accept("comparing the groups");
      AtomicityCheck.checkAtomicity(context, groups);
    } catch (IOException exception) {
      if (context.report().isPassed() && cluster.listForks().isEmpty()) {
        throw exception;
      }
      context.report().addNote("the check ended early: " + exception.getMessage());
    }
    cluster
        .listForks()
        .forEach(fork -> context.report().addViolation(Promise.P6, fork.formatAlarm()));
    return new CheckSummary(
        CheckSummary.FORMAT_VERSION,
        Digests.formatHex(config.clusterId()),
        options.shardIndex(),
        options.shardCount(),
        context.index().isComplete(),
        context.index().describeRun(startMicros),
        context.report().getContent(),
        groups.values().stream().map(GroupCheck::createSummary).toList());
  }

  static int getStreamThreadCount(CheckOptions options) {
    return Math.clamp(options.threadCount(), MIN_STREAM_THREADS, MAX_STREAM_THREADS);
  }

  private static void loadHistories(CheckContext context, List<Path> files)
      throws IOException, InterruptedException {
    try (var loader =
        new HistoryLoader(context.config(), context.index(), context.report(), context.options())) {
      Tasks.runAll(
          IntStream.range(0, files.size()).boxed().toList(),
          context.options().threadCount(),
          index -> loader.loadHistory(index, files.get(index)));
    }
    context.report().addCount(CheckReport.Counter.DECISIONS, context.index().getDecisionCount());
  }
}
