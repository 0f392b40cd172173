# Input of `promtool test rules`. A series without the label index stands for the sum of a group.
rule_files: [../deploy/alerts.yml]
evaluation_interval: 5s
tests:
  - name: A replica that catches up, and one skip of many epochs, are not frequent leader changes
    interval: 1m
    input_series:
      - {series: 'fenceline_epoch{group="0",index="0"}', values: 0+50x20}
      - {series: 'fenceline_epoch{group="0",index="1"}', values: 1000+0x20}
      - {series: 'fenceline_epoch{group="0",index="2"}', values: 1000+0x20}
      - {series: 'fenceline_epoch{group="1",index="0"}', values: 3+0x10 1000003+0x10}
      - {series: 'fenceline_epoch{group="2",index="0"}', values: 0+1x20}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="FencelineFrequentLeaderChanges",group="2"}', value: 1}

  - name: Replicas that vote, but lack their history or free space
    interval: 1m
    input_series:
      - {series: 'fenceline_active{group="0"}', values: 7+0x20}
      - {series: 'fenceline_ready{group="0"}', values: 5+0x20}
      - {series: 'fenceline_missing_history_blocks{group="0"}', values: 300+0x20}
      - {series: 'fenceline_active{group="1"}', values: 7+0x20}
      - {series: 'fenceline_ready{group="1"}', values: 6+0x20}
      - {series: 'fenceline_disk_nearly_full{group="1"}', values: 1+0x20}
      - {series: 'fenceline_disk_nearly_full{group="2"}', values: 3+0x20}
      - {series: 'fenceline_disk_quota_exceeded{group="3"}', values: 2+0x20}
      - {series: 'fenceline_disk_quota_exceeded{group="4"}', values: 3+0x20}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="FencelineNoSpareReplica",group="0"}', value: 1}
          - {labels: '{alertname="FencelineHistoryMissing",group="0"}', value: 1}
          - {labels: '{alertname="FencelineDiskFull",group="2"}', value: 1}
          - {labels: '{alertname="FencelineDiskQuotaExceeded",group="4"}', value: 1}

  - name: Each kind of process has an alert when it is down
    interval: 1m
    input_series:
      - {series: 'up{job="fenceline-replica",instance="a"}', values: 1 0+0x10}
      - {series: 'up{job="fenceline-ledger",instance="b"}', values: 1 0+0x10}
      - {series: 'up{job="fenceline-gateway",instance="c"}', values: 1 0+0x10}
      - {series: 'up{job="fenceline-gateway",instance="d"}', values: 1+0x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="FencelineReplicaDown",instance="a"}', value: 1}
          - {labels: '{alertname="FencelineLedgerDown",instance="b"}', value: 1}
          - {labels: '{alertname="FencelineGatewayDown",instance="c"}', value: 1}

  - name: A group whose standby is gone or unhealthy
    interval: 1m
    input_series:
      - {series: 'fenceline_ledger_healthy{group="0",instance="a"}', values: 1+0x10}
      - {series: 'fenceline_ledger_healthy{group="0",instance="b"}', values: 1+0x10}
      - {series: 'fenceline_ledger_healthy{group="1",instance="a"}', values: 1+0x10}
      - {series: 'fenceline_ledger_healthy{group="1",instance="c"}', values: 1 stale}
      - {series: 'fenceline_ledger_healthy{group="2",instance="a"}', values: 1+0x10}
      - {series: 'fenceline_ledger_healthy{group="2",instance="d"}', values: 1 0+0x10}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="FencelineLedgerWithoutStandby",group="1"}', value: 1}
          - {labels: '{alertname="FencelineLedgerWithoutStandby",group="2"}', value: 1}

  - name: A group whose replicas all stop answering, or whose last consumer is removed
    interval: 1m
    input_series:
      - {series: 'fenceline_active{group="0",index="0"}', values: 1 stale}
      - {series: 'fenceline_consumers{group="1",index="0"}', values: 1 0+0x20}
      - {series: 'fenceline_consumers{group="2",index="0"}', values: 1+0x20}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="FencelineNoQuorum",group="0"}', value: 1}
          - {labels: '{alertname="FencelineNoConsumer",group="1"}', value: 1}

  - name: A healthy cluster hides no fault of another one, and two clusters add up to none
    interval: 1m
    input_series:
      - {series: 'fenceline_active{cluster_id="a",group="0"}', values: 7x20}
      - {series: 'fenceline_ready{cluster_id="a",group="0"}', values: 7x20}
      - {series: 'fenceline_active{cluster_id="b",group="0"}', values: 4x20}
      - {series: 'fenceline_active{cluster_id="c",group="0"}', values: 5x20}
      - {series: 'fenceline_ready{cluster_id="c",group="0"}', values: 5x20}
      - {series: 'fenceline_active{cluster_id="d",group="0"}', values: 7 stale}
      - {series: 'fenceline_consumers{cluster_id="a",group="0"}', values: 1x20}
      - {series: 'fenceline_consumers{cluster_id="b",group="0"}', values: 0x20}
      - {series: 'fenceline_disk_nearly_full{cluster_id="a",group="0"}', values: 2x20}
      - {series: 'fenceline_disk_nearly_full{cluster_id="b",group="0"}', values: 2x20}
      - {series: 'fenceline_disk_nearly_full{cluster_id="c",group="0"}', values: 1x20}
      - {series: 'fenceline_restore_pending{cluster_id="a",group="0"}', values: 2x20}
      - {series: 'fenceline_restore_pending{cluster_id="b",group="0"}', values: 3x20}
      - {series: 'fenceline_epoch{cluster_id="a",group="0"}', values: 0x20}
      - {series: 'fenceline_epoch{cluster_id="b",group="0"}', values: 0+1x20}
      - {series: 'fenceline_consumer_lag_blocks{cluster_id="a",group="0"}', values: 0x20}
      - {series: 'fenceline_consumer_lag_blocks{cluster_id="b",group="0"}', values: 60000x20}
      - {series: 'fenceline_pruning_paused{cluster_id="a",group="0"}', values: 0x20}
      - {series: 'fenceline_pruning_paused{cluster_id="b",group="0"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname, cluster_id) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="FencelineNoQuorum",cluster_id="b"}', value: 1}
          - {labels: '{alertname="FencelineNoConsumer",cluster_id="b"}', value: 1}
          - {labels: '{alertname="FencelineRestorePending",cluster_id="b"}', value: 1}
          - {labels: '{alertname="FencelineFrequentLeaderChanges",cluster_id="b"}', value: 1}
          - {labels: '{alertname="FencelineConsumerBehind",cluster_id="b"}', value: 1}
          - {labels: '{alertname="FencelinePruningPaused",cluster_id="b"}', value: 1}
          - {labels: '{alertname="FencelineNoSpareReplica",cluster_id="c"}', value: 1}
          - {labels: '{alertname="FencelineDiskFull",cluster_id="c"}', value: 1}
          - {labels: '{alertname="FencelineNoQuorum",cluster_id="d"}', value: 1}

  - name: Other jobs raise no alert, and a second scrape of a replica hides none
    interval: 1m
    input_series:
      - {series: 'up{job="node",instance="a"}', values: 0x20}
      - {series: 'up{job="fenceline-proxy",instance="b"}', values: 0x20}
      - {series: 'fenceline_active{cluster_id="a",group="0",index="0",job="fenceline-replica"}', values: 1x20}
      - {series: 'fenceline_active{cluster_id="a",group="0",index="1",job="fenceline-replica"}', values: 1x20}
      - {series: 'fenceline_active{cluster_id="a",group="0",index="2",job="fenceline-replica"}', values: 1x20}
      - {series: 'fenceline_active{cluster_id="a",group="0",index="0",job="pods"}', values: 1x20}
      - {series: 'fenceline_active{cluster_id="a",group="0",index="1",job="pods"}', values: 1x20}
      - {series: 'fenceline_active{cluster_id="a",group="0",index="2",job="pods"}', values: 1x20}
      - {series: 'fenceline_restore_pending{cluster_id="a",group="0",index="0",job="fenceline-replica"}', values: 1x20}
      - {series: 'fenceline_restore_pending{cluster_id="a",group="0",index="1",job="fenceline-replica"}', values: 1x20}
      - {series: 'fenceline_restore_pending{cluster_id="a",group="0",index="0",job="pods"}', values: 1x20}
      - {series: 'fenceline_restore_pending{cluster_id="a",group="0",index="1",job="pods"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname, cluster_id) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="FencelineNoQuorum",cluster_id="a"}', value: 1}

  - name: A cluster whose targets now serve another one raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="fenceline-replica",instance="a"}', values: 1x20}
      - {series: 'fenceline_active{cluster_id="a",group="0",job="fenceline-replica",instance="a"}', values: 7 stale}
      - {series: 'fenceline_active{cluster_id="b",group="0",job="fenceline-replica",instance="a"}', values: _ 7x20}
    promql_expr_test:
      - expr: ALERTS
        eval_time: 20m
        exp_samples: []

  - name: An idle cluster has no pending alert
    interval: 5s
    input_series:
      - {series: 'fenceline_active{cluster_id="a",group="0"}', values: 7x60}
      - {series: 'fenceline_ready{cluster_id="a",group="0"}', values: 7x60}
      - {series: 'fenceline_last_applied_sequence{cluster_id="a",group="0"}', values: 8x60}
      - {series: 'fenceline_consumer_acknowledged_sequence{cluster_id="a",group="0",consumer="0"}', values: 8x60}
      - {series: 'fenceline_consumer_lag_blocks{cluster_id="a",group="0"}', values: 1x60}
      - {series: 'fenceline_ledger_lag_seconds{group="0"}', values: 1x60}
      - {series: 'fenceline_ledger_stalled{group="0"}', values: 0x60}
      - {series: 'fenceline_gateway_active_replicas{group="0"}', values: 7x60}
      - {series: 'fenceline_gateway_request_duration_seconds_count{instance="a",route="/v1/decisions/commit",status="504"}', values: 9x60}
    promql_expr_test:
      - expr: ALERTS
        eval_time: 5m
        exp_samples: []

  - name: A stalled ledger shard fires within a minute, and a short stall does not
    interval: 5s
    input_series:
      - {series: 'fenceline_ledger_lag_seconds{instance="a"}', values: 1+5x12}
      - {series: 'fenceline_ledger_stalled{instance="b"}', values: 0 1x12}
      - {series: 'fenceline_ledger_stalled{instance="c"}', values: 0x9 1 1 1}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="FencelineDeliveryStalled",instance="a"}', value: 1}
          - {labels: '{alertname="FencelineDeliveryStalled",instance="b"}', value: 1}

  - name: Only a consumer that stops acknowledging in a working group fires
    interval: 5s
    input_series:
      - {series: 'fenceline_active{cluster_id="a",group="0"}', values: 7x20}
      - {series: 'fenceline_last_applied_sequence{cluster_id="a",group="0"}', values: 100+10x20}
      - {series: 'fenceline_consumer_acknowledged_sequence{cluster_id="a",group="0",consumer="0"}', values: 90+10x20}
      - {series: 'fenceline_consumer_acknowledged_sequence{cluster_id="a",group="0",consumer="1"}', values: 100x20}
      - {series: 'fenceline_active{cluster_id="b",group="0"}', values: 4x20}
      - {series: 'fenceline_last_applied_sequence{cluster_id="b",group="0"}', values: 9000x20}
      - {series: 'fenceline_consumer_acknowledged_sequence{cluster_id="b",group="0",consumer="0"}', values: 5x20}
    promql_expr_test:
      - expr: count by (alertname, cluster_id, consumer) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="FencelineConsumerStalled",cluster_id="a",consumer="1"}', value: 1}
          - {labels: '{alertname="FencelineNoQuorum",cluster_id="b"}', value: 1}

  - name: A gateway that is disconnected or fails its commits fires within a minute
    interval: 5s
    input_series:
      - {series: 'fenceline_gateway_active_replicas{instance="a"}', values: 7x5 0x12}
      - {series: 'fenceline_gateway_active_replicas{instance="b"}', values: 5x12}
      - {series: 'fenceline_gateway_request_duration_seconds_count{instance="b",route="/v1/decisions/commit",status="200"}', values: 500x12}
      - {series: 'fenceline_gateway_request_duration_seconds_count{instance="b",route="/v1/decisions/commit",status="504"}', values: _ 1+1x12}
      - {series: 'fenceline_gateway_request_duration_seconds_count{instance="c",route="/v1/decisions/commit",status="200"}', values: 0+500x12}
      - {series: 'fenceline_gateway_request_duration_seconds_count{instance="c",route="/v1/decisions/commit",status="504"}', values: 0+1x12}
      - {series: 'fenceline_gateway_request_duration_seconds_count{instance="c",route="/v1/decisions/commit",status="400"}', values: 0+100x12}
      - {series: 'fenceline_gateway_request_duration_seconds_count{instance="d",route="/v1/decisions/commit",status="504"}', values: 0x5 1x6}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="FencelineGatewayDisconnected",instance="a"}', value: 1}
          - {labels: '{alertname="FencelineCommitsFailing",instance="b"}', value: 1}

  - name: The faults of one process
    interval: 1m
    input_series:
      - {series: 'fenceline_forks{instance="a"}', values: 1x20}
      - {series: 'fenceline_ledger_stopped{instance="a"}', values: 1x20}
      - {series: 'fenceline_log_damaged_reads_total{instance="a"}', values: 1x20}
      - {series: 'fenceline_active{instance="a"}', values: 0x20}
      - {series: 'fenceline_leader{instance="a"}', values: 1x20}
      - {series: 'fenceline_order_latency_p99_seconds{instance="a"}', values: 0.2x20}
      - {series: 'fenceline_disk_free_bytes{instance="a"}', values: 1000000x20}
      - {series: 'fenceline_log_sync_seconds_total{instance="a"}', values: 0+2x20}
      - {series: 'fenceline_log_syncs_total{instance="a"}', values: 0+100x20}
      - {series: 'fenceline_pending_checkpoints{instance="a"}', values: 4x20}
      - {series: 'fenceline_active{instance="b",index="1"}', values: 6x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="FencelineFork",instance="a"}', value: 1}
          - {labels: '{alertname="FencelineDeliveryFault",instance="a"}', value: 1}
          - {labels: '{alertname="FencelineLogDamaged",instance="a"}', value: 1}
          - {labels: '{alertname="FencelineReplicaNotActive",instance="a"}', value: 1}
          - {labels: '{alertname="FencelineSlowOrdering",instance="a"}', value: 1}
          - {labels: '{alertname="FencelineDiskFilling",instance="a"}', value: 1}
          - {labels: '{alertname="FencelineSlowDisk",instance="a"}', value: 1}
          - {labels: '{alertname="FencelineCheckpointsBehind",instance="a"}', value: 1}

  - name: Old backups, and a gateway's credentials
    interval: 2m
    input_series:
      - {series: 'fenceline_last_backup_timestamp_seconds{group="0",index="5"}', values: -90000x35}
      - {series: 'fenceline_last_backup_timestamp_seconds{group="1",index="0"}', values: -90000x35}
      - {series: 'fenceline_last_backup_timestamp_seconds{group="1",index="5"}', values: -80000x35}
      - {series: 'fenceline_gateway_reload_failed{instance="a"}', values: 1x35}
      - {series: 'fenceline_gateway_reload_failed{instance="b"}', values: 0x35}
      - {series: 'fenceline_gateway_certificate_expiry_timestamp_seconds{instance="a"}', values: 9000000x35}
      - {series: 'fenceline_gateway_certificate_expiry_timestamp_seconds{instance="b"}', values: 600000x35}
    promql_expr_test:
      - expr: count by (alertname, group, instance) (ALERTS{alertstate="firing"})
        eval_time: 66m
        exp_samples:
          - {labels: '{alertname="FencelineBackupOld",group="0"}', value: 1}
          - {labels: '{alertname="FencelineGatewayReloadFailed",instance="a"}', value: 1}
          - {labels: '{alertname="FencelineGatewayCertificateExpiring",instance="b"}', value: 1}

  - name: A zone move alerts only while it copies nothing
    interval: 1m
    input_series:
      - {series: 'fenceline_zone_move_open{cluster_id="a",group="0",index="0"}', values: 1x20}
      - {series: 'fenceline_zone_move_open{cluster_id="a",group="0",index="1"}', values: 1x20}
      - {series: 'fenceline_zone_move_open{cluster_id="a",group="0",index="2"}', values: 1x20}
      - {series: 'fenceline_zone_move_imported_pages{cluster_id="a",group="0",index="0"}', values: 0+1x20}
      - {series: 'fenceline_zone_move_imported_pages{cluster_id="a",group="0",index="1"}', values: 0+1x20}
      - {series: 'fenceline_zone_move_imported_pages{cluster_id="a",group="0",index="2"}', values: 0+1x20}
      - {series: 'fenceline_zone_move_open{cluster_id="b",group="0",index="0"}', values: 1x20}
      - {series: 'fenceline_zone_move_open{cluster_id="b",group="0",index="1"}', values: 1x20}
      - {series: 'fenceline_zone_move_open{cluster_id="b",group="0",index="2"}', values: 1x20}
      - {series: 'fenceline_zone_move_imported_pages{cluster_id="b",group="0",index="0"}', values: 7x20}
      - {series: 'fenceline_zone_move_imported_pages{cluster_id="b",group="0",index="1"}', values: 7x20}
      - {series: 'fenceline_zone_move_imported_pages{cluster_id="b",group="0",index="2"}', values: 7x20}
    promql_expr_test:
      - expr: count by (cluster_id) (ALERTS{alertstate="firing",alertname="FencelineZoneMoveStalled"})
        eval_time: 20m
        exp_samples:
          - {labels: '{cluster_id="b"}', value: 1}
