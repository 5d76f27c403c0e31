groups:
  - name: kvbridge
    rules:
      - alert: KvbridgeNodeDown
        expr: up{job="kvbridge"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.role }} node {{ $labels.instance }} does not answer. Start it before another node of its role fails."
      - alert: KvbridgeNoPlacementLeader
        expr: sum(kvbridge_placement_is_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Placement has no leader, so no transaction can start. Check the store."
      - alert: KvbridgeEtcdUnavailable
        expr: max(kvbridge_placement_etcd_is_serving) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No placement member serves etcd, and clients refuse snapshot reads after 99 s. Start or replace every member that is down."
      - alert: KvbridgeCommandsUnanswered
        expr: increase(kvbridge_server_transport_failures_total[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Adapter {{ $labels.instance }} fails commands without an answer. Its log has the reason."
      - alert: KvbridgeAdapterOverloaded
        expr: sum by (instance) (rate(kvbridge_command_refused_total[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Adapter {{ $labels.instance }} answers ServerIsBusy. Check the store, or add adapters."
      - alert: KvbridgeRepliesRefused
        expr: sum by (instance, limit) (rate(kvbridge_reply_refused_total[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Adapter {{ $labels.instance }} keeps refusing large replies at its {{ $labels.limit }} limit. Read fewer rows at a time."
      - alert: KvbridgeTransportLimitReached
        expr: increase(kvbridge_transport_limit_hits_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps reaching its limit {{ $labels.limit }}."
      - alert: KvbridgeAdapterFailedOver
        expr: increase(kvbridge_routing_revocations_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "An adapter stopped renewing its lease and lost its regions."
      - alert: KvbridgeStoreSlow
        expr: histogram_quantile(0.99, sum by (le, operation) (rate(kvbridge_store_request_duration_seconds_bucket[5m]))) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of store operation {{ $labels.operation }} is above 0.5 s."
      - alert: KvbridgeLockTableSpilling
        expr: increase(kvbridge_scheduler_lock_table_spills_total[10m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The locks of {{ $labels.instance }} exceed --lock-table-mib. kvbridge status shows the oldest."
      - alert: KvbridgeGarbageCollectionStalled
        expr: time() - (kvbridge_adapter_collected_safe_point > 0) / 262144000 > 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has collected no safe point of the last day. Look for an old transaction or service safe point."
      - alert: KvbridgeClockOffset
        expr: abs(kvbridge_placement_wall_clock_offset_seconds) > 3 and kvbridge_placement_is_leader == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Timestamps and the wall clock of {{ $labels.instance }} differ by more than 3 s."
      - alert: KvbridgeCertificateExpiring
        expr: (kvbridge_transport_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 14 days."
      - alert: KvbridgeLogSyncSlow
        expr: histogram_quantile(0.99, sum by (le, instance) (rate(kvbridge_log_sync_seconds_bucket[5m]))) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of fsync on log node {{ $labels.instance }} is above 0.1 s."
      - alert: KvbridgeStorageLagging
        expr: kvbridge_storage_lag_seconds > 2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Storage node {{ $labels.instance }} is more than 2 s behind the log."
      - alert: KvbridgeStorageDiskLow
        expr: kvbridge_storage_disk_free_bytes < 3 * kvbridge_storage_disk_reserved_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Storage node {{ $labels.instance }} has too little disk space to take shards in a repair. Add storage nodes."
      - alert: KvbridgeStorageDiskLimitsWrites
        expr: kvbridge_storage_disk_free_bytes < 2 * kvbridge_storage_disk_reserved_bytes
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of storage node {{ $labels.instance }} is nearly full, so all writes are slowed or refused. Free space or add storage nodes."
      - alert: KvbridgeFoundationDBQueueLong
        expr: max(kvbridge_fdb_storage_queue_bytes) > 400e6
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "FoundationDB writes more slowly than commits arrive, so adapters delay them."
