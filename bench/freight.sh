#!/usr/bin/env bash
# Measures the main job on a local cluster with replication, fsync and answer checks.
#
#   bench/freight.sh           finds the highest open-loop rate with p99 <= P99_LIMIT_MS
#   bench/freight.sh RATE...   measures the given rates
#
# The search raises the rate by 15% in short probes, and then lowers it by 7%
# until a run of DURATION (default 60s) holds the limit. cluster.sh lists more settings.
set -euo pipefail
source "$(dirname "$0")/cluster.sh"
duration=${DURATION:-60s}

# measure RATE DURATION prints one result line and keeps it in $result.
measure() {
  local ticks
  ticks=$(read_cpu_ticks)
  result=$(run_load --phase run --rate "$1" --warm-up 5s --duration "$2") || exit 1
  echo "rate=$1 duration=$2 $(grep -oE '\b(tps|write_tps|p50_ms|p99_ms|p999_ms|errors|violations|[a-z]+_cpu_ms)=[^ ]+' <<<"$result" | xargs) steal_percent=$(get_steal_percent "$ticks")"
}

search_rate() {
  local closed_loop rate
  closed_loop=$(run_load --phase run --duration 10s --sessions 64)
  rate=$(awk "BEGIN { printf \"%d00\", $(get_field tps "$closed_loop") * 0.8 / 100 }")
  while measure "$rate" 8s && holds_rate "$rate" "$result"; do
    rate=$((rate * 115 / 10000 * 100))
  done
  while ((rate = rate * 93 / 10000 * 100)); do
    measure "$rate" 8s
    if holds_rate "$rate" "$result" && measure "$rate" "$duration" && holds_rate "$rate" "$result"; then
      return
    fi
  done
  echo "no rate holds the limit" >&2
  return 1
}

[ "${ENGINE:-}" != tikv ] || CLUSTER_FLAGS="--small-pools ${CLUSTER_FLAGS:-}"
start_cluster
load_rows
# The first load after the import fills the key filters and balances the regions.
run_load --phase run --duration 10s --sessions 64 >/dev/null
if [ $# -eq 0 ]; then
  search_rate
fi
for rate in "$@"; do
  measure "$rate" "$duration"
done
sed -n '/^per transaction/,$p' "$work_directory/report" | grep -E '^  ' | sed -E 's/kvbridge_|_total//g' | xargs
echo "final check: $(run_load --phase check | grep -oE 'errors=[0-9]+ violations=[0-9]+')"
echo "$result"
[ "$(get_field violations "$(tail -n 1 "$work_directory/report")")" = 0 ]
