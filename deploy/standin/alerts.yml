# On the stand-in store, load these rules beside prometheus/alerts.yml.
groups:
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
