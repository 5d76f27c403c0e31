# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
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
