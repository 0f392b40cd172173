# Input of `promtool test rules`. Samples are a minute apart.
rule_files: [../deploy/alerts.yml]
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
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="FencelineNoSpareReplica",group="0"}', value: 1}
          - {labels: '{alertname="FencelineHistoryMissing",group="0"}', value: 1}
          - {labels: '{alertname="FencelineDiskFull",group="2"}', value: 1}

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
