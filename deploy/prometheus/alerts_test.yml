# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - interval: 10s
    input_series:
      - {series: 'kvbridge_store_request_duration_seconds_bucket{operation="commit", le="0.004"}', values: 0+100x360 36000x60}
      - {series: 'kvbridge_store_request_duration_seconds_bucket{operation="commit", le="0.064"}', values: 0+100x421}
      - {series: 'kvbridge_store_request_duration_seconds_bucket{operation="commit", le="+Inf"}', values: 0+100x421}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="KvbridgeStoreCommitsSlowed"})', eval_time: 60m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="KvbridgeStoreCommitsSlowed", alertstate="firing"})', eval_time: 65m, exp_samples: [{labels: '{}', value: 1}]}
  - interval: 10s
    input_series:
      - {series: 'kvbridge_store_is_available{role="placement"}', values: 1x60 0x720}
      - {series: 'kvbridge_store_problems{role="placement"}', values: 0x60 2x720}
      - {series: 'kvbridge_lockwait_oldest_holder_age_seconds{role="adapter"}', values: 1x60 0+10x720}
      - {series: 'kvbridge_adapter_collected_safe_point{role="adapter"}', values: 0x780}
      # Every role exports this gauge, and only adapters set it.
      - {series: 'kvbridge_adapter_collected_safe_point{role="placement"}', values: 0x780}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 10m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 125m
        exp_samples:
          - {labels: '{alertname="KvbridgeGarbageCollectionNeverRan"}', value: 1}
          - {labels: '{alertname="KvbridgeLongLockWait"}', value: 1}
          - {labels: '{alertname="KvbridgeStoreAtRisk"}', value: 1}
          - {labels: '{alertname="KvbridgeStoreUnavailable"}', value: 1}
  # FoundationDB is healthy for 10 minutes, and then crosses every threshold. The samples of the log's disk end before 45 minutes.
  - interval: 10s
    input_series:
      - {series: 'kvbridge_fdb_disk_total_bytes{process="a", fdb_role="log"}', values: 100x300}
      - {series: 'kvbridge_fdb_disk_available_bytes{process="a", fdb_role="log"}', values: 26x60 9x200 stale}
      - {series: 'kvbridge_fdb_disk_total_bytes{process="b", fdb_role="storage"}', values: 100x300}
      - {series: 'kvbridge_fdb_disk_available_bytes{process="b", fdb_role="storage"}', values: 26x60 24x240}
      - {series: 'kvbridge_fdb_commit_rate_limit_bytes{priority="default"}', values: 1000000x60 0x240}
      - {series: kvbridge_fdb_storage_queue_bytes, values: 300000000x60 500000000x240}
      # A log keeps 1,500 MB in memory while a storage process is down.
      - {series: kvbridge_fdb_log_queue_bytes, values: 1550000000x60 1800000000x240}
      - {series: 'kvbridge_fdb_storage_lag_seconds{process="b"}', values: 1x60 6x240}
      - {series: 'kvbridge_fdb_process_busy_ratio{process="b"}', values: 0.8x60 0.95x240}
      - {series: 'kvbridge_fdb_process_memory_limit_bytes{process="b"}', values: 100x300}
      - {series: 'kvbridge_fdb_process_memory_bytes{process="b"}', values: 80x60 95x240}
      - {series: 'kvbridge_fdb_moving_bytes{state="queued"}', values: 1000x300}
      - {series: kvbridge_fdb_moved_bytes_total, values: 0+10x60 600x240}
      - {series: kvbridge_fdb_backup_age_seconds, values: 60x60 60+10x240}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="KvbridgeFoundationDBBackupOld"}', value: 1}
          - {labels: '{alertname="KvbridgeFoundationDBCommitsStopped"}', value: 1}
          - {labels: '{alertname="KvbridgeFoundationDBDataMovementStalled"}', value: 1}
          - {labels: '{alertname="KvbridgeFoundationDBDiskLow"}', value: 2}
          - {labels: '{alertname="KvbridgeFoundationDBDiskNearlyFull"}', value: 1}
          - {labels: '{alertname="KvbridgeFoundationDBLogQueueLong"}', value: 1}
          - {labels: '{alertname="KvbridgeFoundationDBMemoryHigh"}', value: 1}
          - {labels: '{alertname="KvbridgeFoundationDBProcessSaturated"}', value: 1}
          - {labels: '{alertname="KvbridgeFoundationDBQueueLong"}', value: 1}
          - {labels: '{alertname="KvbridgeFoundationDBStorageLagging"}', value: 1}
  # After 10 minutes, node b runs a release without kvbridge_build_info.
  - interval: 10s
    input_series:
      - {series: 'up{job="kvbridge", instance="a"}', values: 1x900}
      - {series: 'up{job="kvbridge", instance="b"}', values: 1x900}
      - {series: 'kvbridge_build_info{job="kvbridge", instance="a", release="x"}', values: 1x900}
      - {series: 'kvbridge_build_info{job="kvbridge", instance="b", release="x"}', values: 1x60 stale}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="KvbridgeMixedReleases", alertstate="firing"})', eval_time: 135m, exp_samples: [{labels: '{}', value: 1}]}
