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
      - alert: KvbridgeStoreCommitsSlowed
        expr: |
          histogram_quantile(0.5, sum by (le) (rate(kvbridge_store_request_duration_seconds_bucket{operation="commit"}[1m]))) > 0.01 >
          4 * histogram_quantile(0.5, sum by (le) (rate(kvbridge_store_request_duration_seconds_bucket{operation="commit"}[1d])))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The median store commit takes over 10 ms, and four times as long as in the last day."
          action: "Each commit waits for the slowest log. Find it with 'status details' in fdbcli, and 'exclude' it."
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
      - alert: KvbridgeMixedReleases
        # Release 0.5.0 exports no kvbridge_build_info.
        expr: count(count by (release) (kvbridge_build_info{job="kvbridge"} or on (instance) up{job="kvbridge"} == 1)) > 1
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "The nodes have run different releases for two hours."
          action: "Run 'kvbridge status', which shows each node's release, and finish the upgrade."
  # Every placement member exports the same view of FoundationDB, so each rule aggregates over them.
  - name: kvbridge-foundationdb
    rules:
      - alert: KvbridgeFoundationDBQueueLong
        expr: max(kvbridge_fdb_storage_queue_bytes) > 400e6
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "FoundationDB writes more slowly than commits arrive, so adapters delay them."
          action: "Slow any bulk import, or add storage processes."
      - alert: KvbridgeFoundationDBLogQueueLong
        expr: max(kvbridge_fdb_log_queue_bytes) > 1750e6
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A FoundationDB log cannot keep up, so adapters delay commits."
          action: "Run 'kvbridge status', which names the log, and check its disk and CPU."
      - alert: KvbridgeFoundationDBCommitsStopped
        expr: min(kvbridge_fdb_commit_rate_limit_bytes{priority="default"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "A disk or a queue of FoundationDB is full, so all writes wait."
          action: "Run 'kvbridge status', which names the disk or the queue, and can take 30 s."
      # With a full disk FoundationDB's status can time out, so the next two rules use the last sample.
      - alert: KvbridgeFoundationDBDiskLow
        expr: min by (fdb_role, process) (last_over_time(kvbridge_fdb_disk_available_bytes[3m]) / last_over_time(kvbridge_fdb_disk_total_bytes[3m])) < 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.fdb_role }} disk of {{ $labels.process }} has {{ $value | humanizePercentage }} available, which may not suffice to repair a lost machine."
          action: "Add storage machines or free space. A log's disk grows while a storage process is down: start or 'exclude' that process."
      - alert: KvbridgeFoundationDBDiskNearlyFull
        expr: min by (fdb_role, process) (last_over_time(kvbridge_fdb_disk_available_bytes[3m]) / last_over_time(kvbridge_fdb_disk_total_bytes[3m])) < 0.1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The {{ $labels.fdb_role }} disk of {{ $labels.process }} has {{ $value | humanizePercentage }} available, and all transactions stop at 5%."
          action: "Stop imports, then free space on that disk or add machines. Never delete files of FoundationDB's data directory."
      - alert: KvbridgeFoundationDBStorageLagging
        expr: max by (process) (kvbridge_fdb_storage_lag_seconds) > 5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Storage process {{ $labels.process }} is over 5 s behind the logs, so it serves no current read."
          action: "Check its disk and CPU, or 'exclude' it in fdbcli."
      - alert: KvbridgeFoundationDBProcessSaturated
        expr: max by (process) (kvbridge_fdb_process_busy_ratio) > 0.9
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The main thread of {{ $labels.process }} is over 90% busy."
          action: "Find its role on the dashboard, and add processes of that class."
      - alert: KvbridgeFoundationDBMemoryHigh
        expr: max by (process) (kvbridge_fdb_process_memory_bytes / kvbridge_fdb_process_memory_limit_bytes) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} uses over 90% of the memory at which it exits."
          action: "Raise 'memory' or lower 'cache-memory' in foundationdb.conf."
      - alert: KvbridgeFoundationDBDataMovementStalled
        expr: sum(kvbridge_fdb_moving_bytes) > 0 and max(rate(kvbridge_fdb_moved_bytes_total[15m])) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "FoundationDB has data to move, and has completed no move for at least 15 minutes."
          action: "Run 'status details' in fdbcli. Look for full disks, too few zones or disabled data distribution."
      - alert: KvbridgeFoundationDBBackupOld
        expr: min(kvbridge_fdb_backup_age_seconds) > 900
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No backup of FoundationDB is restorable to a point in the last 15 minutes."
          action: "Run 'kvbridge status' and 'fdbbackup status'. Start the backup agents or a continuous backup, and check its destination."
