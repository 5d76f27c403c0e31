groups:
  - name: kvbridge
    rules:
      - alert: KvbridgeNodeDown
        expr: up{job="kvbridge"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.role }} node {{ $labels.instance }} does not answer."
          action: "Start it before another node of its role fails."
      - alert: KvbridgeStoreUnavailable
        expr: max(kvbridge_store_is_available) == 0
        for: 20s
        labels: {severity: critical}
        annotations:
          summary: "No placement member can read from the store, so all transactions wait."
          action: "Run 'status details' in fdbcli and repair the store; kvbridge resumes by itself."
      - alert: KvbridgeStoreAtRisk
        expr: max(kvbridge_store_problems) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "FoundationDB is degraded, throttling or unsafely configured."
          action: "Run 'kvbridge status', which names each problem."
      - alert: KvbridgeLongLockWait
        expr: max_over_time(kvbridge_lockwait_oldest_holder_age_seconds[30s]) > 30
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Requests on {{ $labels.instance }} keep waiting for a transaction that is over 30 s old."
          action: "Run 'kvbridge locks', and end the holder's session in TiDB if it is stuck."
      - alert: KvbridgeNoPlacementLeader
        expr: sum(kvbridge_placement_is_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Placement has no leader, so no transaction can start."
          action: "Run 'kvbridge status', which says whether the store or the members are the cause."
      - alert: KvbridgeEtcdUnavailable
        expr: max(kvbridge_placement_etcd_is_serving) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No placement member serves etcd, and clients refuse snapshot reads after 99 s."
          action: "Start or replace every member that is down."
      - alert: KvbridgeCommandsUnanswered
        expr: increase(kvbridge_server_transport_failures_total[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Adapter {{ $labels.instance }} fails commands without an answer."
          action: "Its log has the reason."
      - alert: KvbridgeAdapterOverloaded
        expr: sum by (instance) (rate(kvbridge_command_refused_total[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Adapter {{ $labels.instance }} answers ServerIsBusy."
          action: "Check the store, or add adapters."
      - alert: KvbridgeRepliesRefused
        expr: sum by (instance, limit) (rate(kvbridge_reply_refused_total[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Adapter {{ $labels.instance }} keeps refusing large replies at its {{ $labels.limit }} limit."
          action: "Read fewer rows at a time."
      - alert: KvbridgeTransportLimitReached
        expr: increase(kvbridge_transport_limit_hits_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps reaching its limit {{ $labels.limit }}."
          action: "Find the client that opens too many connections or requests, or add nodes."
      - alert: KvbridgeAdapterFailedOver
        expr: increase(kvbridge_routing_revocations_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "An adapter stopped renewing its lease and lost its regions."
          action: "Look in its log and its machine's for a crash, a pause or a lost connection to the store."
      - alert: KvbridgeStoreSlow
        expr: histogram_quantile(0.99, sum by (le, operation) (rate(kvbridge_store_request_duration_seconds_bucket[5m]))) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of store operation {{ $labels.operation }} is above 0.5 s."
          action: "Run 'status details' in fdbcli, and look for a saturated process or disk."
      - alert: KvbridgeLockTableSpilling
        expr: increase(kvbridge_scheduler_lock_table_spills_total[10m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The locks of {{ $labels.instance }} exceed --lock-table-mib."
          action: "Run 'kvbridge locks' to find the transaction, or raise the limit."
      - alert: KvbridgeGarbageCollectionStalled
        expr: time() - (kvbridge_adapter_collected_safe_point > 0) / 262144000 > 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has collected no safe point of the last day."
          action: "Run 'kvbridge status', which names a service safe point that holds it."
      - alert: KvbridgeGarbageCollectionNeverRan
        expr: kvbridge_adapter_collected_safe_point{role="adapter"} == 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has collected no garbage since it started."
          action: "Run 'kvbridge status', and check that TiDB runs with tidb_gc_enable on."
      - alert: KvbridgeClockOffset
        expr: abs(kvbridge_placement_wall_clock_offset_seconds) > 3 and kvbridge_placement_is_leader == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Timestamps and the wall clock of {{ $labels.instance }} differ by more than 3 s."
          action: "Repair that machine's time synchronization; timestamps then converge by themselves."
      - alert: KvbridgeCertificateExpiring
        expr: (kvbridge_transport_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 14 days."
          action: "Replace the PEM files; no restart is needed."
      - alert: KvbridgeFoundationDBQueueLong
        expr: max(kvbridge_fdb_storage_queue_bytes) > 400e6
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "FoundationDB writes more slowly than commits arrive, so adapters delay them."
          action: "Slow any bulk import, or add storage processes."
  # These rules apply only to the stand-in store.
  - name: kvbridge-standin
    rules:
      - alert: KvbridgeLogSyncSlow
        expr: histogram_quantile(0.99, sum by (le, instance) (rate(kvbridge_log_sync_seconds_bucket[5m]))) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of fsync on log node {{ $labels.instance }} is above 0.1 s."
          action: "Give the node a disk of its own, or replace the disk."
      - alert: KvbridgeStorageLagging
        expr: kvbridge_storage_lag_seconds > 2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Storage node {{ $labels.instance }} is more than 2 s behind the log."
          action: "Check its disk and CPU, or add storage nodes."
      - alert: KvbridgeStorageDiskLow
        expr: kvbridge_storage_disk_free_bytes < 3 * kvbridge_storage_disk_reserved_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Storage node {{ $labels.instance }} has too little disk space to take shards in a repair."
          action: "Add storage nodes."
      - alert: KvbridgeStorageDiskLimitsWrites
        expr: kvbridge_storage_disk_free_bytes < 2 * kvbridge_storage_disk_reserved_bytes
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of storage node {{ $labels.instance }} is nearly full, so all writes are slowed or refused."
          action: "Free space or add storage nodes."
