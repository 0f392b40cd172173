package dev.fenceline.server.process;

import dev.fenceline.consensus.FallbackCause;
import dev.fenceline.monitoring.MonitoringServer;
import dev.fenceline.monitoring.Scrape;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.Readiness;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.ConsumerPosition;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.server.replica.QuotaUse;
import dev.fenceline.server.storage.backup.LastBackup;
import dev.fenceline.server.storage.log.FileLog;
import dev.fenceline.server.storage.log.LogStatistics;
import dev.fenceline.server.storage.rocks.RocksStateStore;
import dev.fenceline.server.storage.rocks.StateFiles;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Converts a replica's status and its storage counters to Prometheus metrics, on each scrape. */
final class ReplicaMetrics implements MonitoringServer.Reporter<ReplicaMetrics.Sample> {
  /** What a scrape reads on the event loop. */
  record Sample(ReplicaStatus status, QuotaUse quotaUse) {}

  private static final String PREFIX = "fenceline_";

  final OrderMetrics orderMetrics;

  private final Counter fallbackCounter;
  private final Labels labels;
  private final Membership membership;
  private final ReplicaStorage storage;

  ReplicaMetrics(Membership membership, Principal replica, ReplicaStorage storage) {
    this.membership = membership;
    this.labels =
        Labels.of(
            "cluster_id",
            Digests.formatHex(membership.getConfig().clusterId()),
            "group",
            Integer.toString(replica.group()),
            "index",
            Integer.toString(replica.index()));
    this.orderMetrics = new OrderMetrics(labels);
    this.storage = storage;
    fallbackCounter =
        Counter.builder()
            .name(PREFIX + "confirmation_fallbacks")
            .help("Blocks that the replica confirmed directly although it seals its commit votes.")
            .constLabels(labels)
            .labelNames("cause")
            .withoutExemplars()
            .build();
    for (FallbackCause cause : FallbackCause.values()) {
      fallbackCounter.initLabelValues(formatCause(cause));
    }
  }

  void recordFallback(FallbackCause cause) {
    fallbackCounter.labelValues(formatCause(cause)).inc();
  }

  private static String formatCause(FallbackCause cause) {
    return cause.name().toLowerCase(Locale.ROOT);
  }

  @Override
  public @Nullable String describeUnreadiness(Sample sample) {
    ReplicaStatus status = sample.status();
    return Readiness.isReady(status)
        ? null
        : "state=" + status.getState() + ": " + status.getRecoveryCause();
  }

  @Override
  public MetricSnapshots collectMetrics(@Nullable Sample sample) {
    ReplicaStatus status = sample == null ? null : sample.status();
    Scrape scrape = new Scrape(PREFIX);
    scrape.setLabels(labels);
    scrape.addFlag(
        "active",
        "1 if the replica votes, together with a quorum.",
        status != null && Readiness.isVoting(status));
    scrape.addFlag(
        "ready", "1 if /readyz answers 200.", status != null && Readiness.isReady(status));
    if (sample != null) {
      addAgreement(scrape, sample.status());
      addDecisions(scrape, sample.status());
      addConsumers(scrape, sample.status());
      addQuotas(scrape, sample.quotaUse());
    }
    scrape.addGauge(
        "protocol_version",
        "The cluster's protocol version, as this process knows it.",
        membership.getConfig().getProtocolVersion().getNumber());
    scrape.addGauge(
        "supported_protocol_version",
        "The highest protocol version of this release.",
        ProtocolVersion.LATEST.getNumber());
    addStorage(scrape);
    addProcess(scrape);
    return scrape
        .collectSnapshots()
        .metricSnapshot(orderMetrics.collectMetric())
        .metricSnapshot(fallbackCounter.collect())
        .build();
  }

  private static void addAgreement(Scrape scrape, ReplicaStatus status) {
    scrape.addFlag("leader", "1 if the replica leads its epoch.", status.getIsLeader());
    scrape.addGauge("epoch", "The current epoch.", status.getEpoch());
    scrape.addGauge(
        "committed_sequence", "The last committed block.", status.getCommittedSequence());
    scrape.addGauge(
        "missing_history_blocks",
        "Blocks whose results are still to be fetched after a snapshot.",
        status.getMissingHistoryBlockCount());
    scrape.addGauge("forks", "Groups with evidence of a fork.", status.getEvidenceCount());
    scrape.addGauge(
        "order_latency_p50_seconds",
        "From a batch's arrival to its commit.",
        status.getOrderLatencyP50Us() / 1e6);
    scrape.addGauge(
        "order_latency_p99_seconds",
        "From a batch's arrival to its commit.",
        status.getOrderLatencyP99Us() / 1e6);
    scrape.addFlag(
        "pruning_paused", "1 after a forward clock jump.", status.getPruningPausedAtSequence() > 0);
    scrape.addFlag(
        "zone_move_open",
        "1 while the group is the target of the open zone move.",
        status.hasImportedPageCount());
    scrape.addGauge(
        "zone_move_imported_pages",
        "The applied pages of that move.",
        status.getImportedPageCount());
    scrape.addFlag(
        "restore_pending",
        "1 from a restore of the group until its acceptance.",
        status.hasPendingRestore());
  }

  private void addConsumers(Scrape scrape, ReplicaStatus status) {
    scrape.addGauge(
        "consumers",
        "Registered consumers. With none, nothing is pruned.",
        status.getConsumersCount());
    long acknowledgedSequence =
        status.getConsumersList().stream()
            .mapToLong(ConsumerPosition::getAcknowledgedSequence)
            .reduce(status.getCommittedSequence(), Math::min);
    scrape.addGauge(
        "consumer_lag_blocks",
        "Blocks that the slowest consumer has not acknowledged.",
        status.getCommittedSequence() - acknowledgedSequence);
    scrape.addGauge(
        "last_applied_sequence",
        "The last retained block that made an effect visible.",
        status.getLastAppliedSequence());
    for (ConsumerPosition position : status.getConsumersList()) {
      scrape.setLabels(labels.add("consumer", Integer.toString(position.getConsumer())));
      scrape.addGauge(
          "consumer_acknowledged_sequence",
          "The last block that the consumer has acknowledged.",
          position.getAcknowledgedSequence());
    }
    scrape.setLabels(labels);
  }

  private static void addDecisions(Scrape scrape, ReplicaStatus status) {
    scrape.addCounter(
        "committed_decisions", "Commits with this home group.", status.getCommittedDecisionCount());
    scrape.addFlag(
        "disk_nearly_full",
        "1 while the replica refuses new commits for lack of space.",
        status.getIsDiskNearlyFull());
    scrape.addFlag(
        "disk_quota_exceeded",
        "1 while the replica refuses the new commits of a coordinator above its disk quota.",
        status.getIsDiskQuotaExceeded());
    scrape.addCounter("refusals", "Refused requests.", status.getRefusalCount());
    scrape.addCounter(
        "stale_epoch_attempts", "Attempts that the fence stopped.", status.getStaleEpochCount());
    scrape.addCounter(
        "fenced_entries", "Provisional effects of ended epochs.", status.getFencedEntryCount());
    scrape.addGauge(
        "provisional_entries", "Live provisional effects.", status.getProvisionalEntryCount());
    scrape.addGauge(
        "provisional_bytes", "Memory of the provisional store.", status.getProvisionalByteCount());
    scrape.addGauge(
        "reservations", "Reservations that await a verdict.", status.getReservationCount());
  }

  private static void addQuotas(Scrape scrape, QuotaUse use) {
    scrape.addGauge(
        "reservation_quota_used_ratio",
        "The highest used share of a coordinator's reservation_quota_bytes, or of the group's total.",
        use.reservationRatio());
    scrape.addGauge(
        "provisional_quota_used_ratio",
        "The highest used share of a coordinator's provisional_quota_bytes, or of provisional_total_bytes.",
        use.provisionalRatio());
  }

  private void addStorage(Scrape scrape) {
    FileLog log = storage.log();
    LogStatistics statistics = log.getStatistics();
    scrape.addCounter("log_syncs", "Syncs of the log.", statistics.getSyncCount());
    scrape.addCounter(
        "log_sync_seconds", "Time in log writes and syncs.", statistics.getSyncNanos() / 1e9);
    scrape.addCounter(
        "log_written_bytes", "Records written to the log.", statistics.getWrittenBytes());
    scrape.addCounter(
        "log_damaged_reads",
        "Invalid log records found while running.",
        statistics.getDamagedReadCount());
    scrape.addGauge(
        "log_retained_bytes", "Records that a restart would read.", log.getRetainedBytes());
    scrape.addFlag(
        "may_have_lost_votes",
        "1 until a replica with lost data has rejoined.",
        log.mayHaveLostRecords());
    RocksStateStore store = storage.store();
    scrape.addGauge("durable_sequence", "The last flushed checkpoint.", store.getDurableSequence());
    scrape.addGauge(
        "pending_checkpoints",
        "Checkpoints not yet in RocksDB.",
        store.getPendingCheckpointCount());
    scrape.addGauge("disk_free_bytes", "Free space of the data volume.", store.getFreeDiskBytes());
    scrape.addGauge(
        "state_bytes",
        "The size of the database's files.",
        StateFiles.sumFileSizes(storage.directory().getStatePath()));
    scrape.addGauge(
        "last_backup_timestamp_seconds",
        "When the last backup of this data directory was complete, or 0.",
        LastBackup.readTimeSeconds(storage.directory().getPath()));
  }

  private static void addProcess(Scrape scrape) {
    Runtime runtime = Runtime.getRuntime();
    scrape.addGauge(
        "heap_used_bytes", "The Java heap in use.", runtime.totalMemory() - runtime.freeMemory());
    ProcessHandle.current()
        .info()
        .totalCpuDuration()
        .ifPresent(
            time ->
                scrape.addCounter("cpu_seconds", "CPU time of the process.", time.toNanos() / 1e9));
  }
}
