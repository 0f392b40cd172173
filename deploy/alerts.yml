# Prometheus alert rules. They assume the scrape jobs fenceline-replica, fenceline-ledger and fenceline-gateway.
# docs/operations.md has the response to each alert. Scrape at least every 15 s.
# Each rule about a group keeps the label cluster_id, and counts a replica once however many jobs scrape it.
groups:
  - name: fenceline-safety
    rules:
      - alert: FencelineFork
        expr: fenceline_forks > 0
        labels: {severity: critical}
        annotations:
          summary: "Replica {{ $labels.index }} of group {{ $labels.group }} holds conflicting certificates."
      - alert: FencelineRestorePending
        expr: sum by (cluster_id, group) (max by (cluster_id, group, index) (fenceline_restore_pending)) >= 3
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} was restored from a backup, and waits for the operator's acceptance."
      - alert: FencelineZoneMoveStalled
        expr: >-
          count by (cluster_id, group) (max by (cluster_id, group, index) (
          fenceline_zone_move_open == 1 and changes(fenceline_zone_move_imported_pages[5m]) == 0)) >= 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The move of a zone to group {{ $labels.group }} is open, and copies nothing."
      - alert: FencelineDeliveryFault
        expr: fenceline_ledger_stopped > 0 or fenceline_ledger_violations_total > 0
        labels: {severity: critical}
        annotations:
          summary: "The external service has stopped or skipped effects of group {{ $labels.group }}."
      - alert: FencelineLogDamaged
        expr: fenceline_log_damaged_reads_total > 0
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.index }} of group {{ $labels.group }} read an invalid log record."

  - name: fenceline-availability
    interval: 5s
    rules:
      # The second term keeps a group in the result after all of its replicas have stopped answering.
      # It omits a target that now answers for another cluster or group.
      - record: group:fenceline_active:sum
        expr: >-
          sum by (cluster_id, group) (max by (cluster_id, group, index) (fenceline_active))
          or 0 * count by (cluster_id, group) (last_over_time(fenceline_active[1d]) unless on (job, instance) up == 1)
      - alert: FencelineNoQuorum
        expr: group:fenceline_active:sum < 5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} has {{ $value }} replicas that vote with a quorum, and needs 5."
      - alert: FencelineNoSpareReplica
        expr: >-
          sum by (cluster_id, group) (max by (cluster_id, group, index) (fenceline_ready)) <= 5
          and group:fenceline_active:sum >= 5
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} has only {{ $value }} ready replicas, and tolerates no further fault."
      - alert: FencelineReplicaDown
        expr: up{job="fenceline-replica"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: FencelineLedgerDown
        expr: up{job="fenceline-ledger"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The ledger shard at {{ $labels.instance }} does not answer, so delivery may have stopped."
      - alert: FencelineLedgerWithoutStandby
        expr: sum by (cluster_id, group) (max by (cluster_id, group, instance) (fenceline_ledger_healthy)) < 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} has no ledger shard that could take over."
      - alert: FencelineGatewayDown
        expr: up{job="fenceline-gateway"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The gateway at {{ $labels.instance }} does not answer."
      - alert: FencelineGatewayDisconnected
        expr: fenceline_gateway_active_replicas < 5
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "The gateway at {{ $labels.instance }} reaches {{ $value }} voting replicas of group {{ $labels.group }}, and needs 5."
      - alert: FencelineGatewayReloadFailed
        expr: fenceline_gateway_reload_failed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The gateway at {{ $labels.instance }} cannot load its {{ $labels.file }} file, and uses the previous one."
      - alert: FencelineGatewayCertificateExpiring
        expr: fenceline_gateway_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The TLS certificate of the gateway at {{ $labels.instance }} expires within 7 days."
      - record: instance:fenceline_gateway_failed_commits:increase1m
        expr: >-
          sum without (status)
          (increase(fenceline_gateway_request_duration_seconds_count{route="/v1/decisions/commit", status=~"429|5.."}[1m]))
      - alert: FencelineCommitsFailing
        expr: >-
          instance:fenceline_gateway_failed_commits:increase1m >= 3
          and instance:fenceline_gateway_failed_commits:increase1m > 0.05 * sum without (status)
          (increase(fenceline_gateway_request_duration_seconds_count{route="/v1/decisions/commit"}[1m]))
        labels: {severity: critical}
        annotations:
          summary: "Over 5% of the commits through the gateway at {{ $labels.instance }} time out or are refused."
      - alert: FencelineDeliveryStalled
        expr: fenceline_ledger_lag_seconds > 15 or fenceline_ledger_stalled == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "The ledger shard at {{ $labels.instance }} reports a stalled delivery of group {{ $labels.group }}."
      # The replicas report this, so it also covers an application consumer, which has no metrics.
      - alert: FencelineConsumerStalled
        expr: >-
          quantile by (cluster_id, group, consumer) (0.5, fenceline_consumer_acknowledged_sequence)
          < on (cluster_id, group) group_left
          quantile by (cluster_id, group) (0.5, fenceline_last_applied_sequence offset 30s)
          and on (cluster_id, group) group:fenceline_active:sum >= 5
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "consumer-{{ $labels.consumer }} has not acknowledged effects of group {{ $labels.group }} that are 30 s old."
      - alert: FencelineReplicaNotActive
        expr: fenceline_active == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.index }} of group {{ $labels.group }} has not rejoined, or reaches no quorum."
      # Epochs can be skipped, so this counts changes. The median ignores 3 replicas that catch up or lie.
      - alert: FencelineFrequentLeaderChanges
        expr: quantile by (cluster_id, group) (0.5, changes(fenceline_epoch[15m])) > 10
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} changed its leader more than 10 times in 15 minutes."
      - alert: FencelineSlowOrdering
        expr: fenceline_order_latency_p99_seconds > 0.1 and fenceline_leader == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} orders requests with a p99 above 100 ms."

  - name: fenceline-storage
    rules:
      - alert: FencelineDiskFull
        expr: >-
          sum by (cluster_id, group) (max by (cluster_id, group, index) (fenceline_disk_nearly_full)) >= 3
          or (group:fenceline_active:sum >= 5) - sum by (cluster_id, group)
          (max by (cluster_id, group, index) (fenceline_disk_nearly_full and fenceline_active > 0)) < 5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} refuses new commits for lack of space."
      - alert: FencelineDiskQuotaExceeded
        expr: sum by (cluster_id, group) (max by (cluster_id, group, index) (fenceline_disk_quota_exceeded)) >= 3
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} refuses the new commits of a coordinator that has used its disk quota."
      - alert: FencelineBackupOld
        expr: time() - max by (cluster_id, group) (fenceline_last_backup_timestamp_seconds) > 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "No running replica of group {{ $labels.group }} has been backed up in the last 24 hours."
      - alert: FencelineHistoryMissing
        expr: fenceline_missing_history_blocks > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.index }} of group {{ $labels.group }} lacks the results of {{ $value }} blocks."
      - alert: FencelineDiskFilling
        expr: fenceline_disk_free_bytes < 2 * 2^30 or predict_linear(fenceline_disk_free_bytes[6h], 86400) < 2^30
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.index }} of group {{ $labels.group }} will soon refuse commits for lack of space."
      - alert: FencelineSlowDisk
        expr: rate(fenceline_log_sync_seconds_total[5m]) / rate(fenceline_log_syncs_total[5m]) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Log syncs of replica {{ $labels.index }} of group {{ $labels.group }} take more than 10 ms."
      - alert: FencelineCheckpointsBehind
        expr: fenceline_pending_checkpoints >= 4
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "RocksDB is behind on replica {{ $labels.index }} of group {{ $labels.group }}."
      - alert: FencelineConsumerBehind
        expr: min by (cluster_id, group) (fenceline_consumer_lag_blocks) > 50000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A consumer of group {{ $labels.group }} is behind, which blocks pruning."
      - alert: FencelineNoConsumer
        expr: quantile by (cluster_id, group) (0.5, fenceline_consumers) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} has no consumer, so it prunes nothing."
      - alert: FencelinePruningPaused
        expr: max by (cluster_id, group) (fenceline_pruning_paused) == 1
        labels: {severity: warning}
        annotations:
          summary: "A forward clock jump paused pruning in group {{ $labels.group }}."
