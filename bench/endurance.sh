#!/usr/bin/env bash
# Runs freight with garbage collection for a long time, and prints latency, memory
# and disk use for each interval. The defaults need about 60 GB of disk.
#
#   bench/endurance.sh [RATE]     (default 15000)
#
#   INTERVAL_SECONDS   default 300
#   INTERVAL_COUNT     default 6
#
# cluster.sh lists more settings, and nodes.sh the required tools.
set -euo pipefail
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"
interval_seconds=${INTERVAL_SECONDS:-300} interval_count=${INTERVAL_COUNT:-6}

# print_usage prints the largest resident size of each role and the disk use of its nodes.
print_usage() {
  local role pids
  for role in adapter storage log placement; do
    pids=$(jq -r --arg role "$role" '[.nodes[] | select(.role == $role).pid] | join(",")' "$cluster_directory/cluster.json")
    printf '%s_mib=%d ' "$role" $(($(ps -o rss= -p "$pids" | sort -n | tail -n 1) / 1024))
  done
  for role in storage log; do
    # du fails if a file is deleted meanwhile.
    printf '%s_disk_mib=%d ' "$role" "$({ du -cm "$cluster_directory/$role"-? 2>/dev/null || true; } | tail -n 1 | cut -f 1)"
  done
  echo
}

start_cluster
load_rows
start_load "${1:-15000}" $((interval_seconds * interval_count)) --warm-up 15s --gc-interval 30s --gc-life-time 1m
for index in $(seq "$interval_count"); do
  sleep "$interval_seconds"
  echo "second=$((index * interval_seconds)) $(print_usage)"
done
status=0
finish_load || status=$?
jq -r --argjson length "$interval_seconds" --argjson count "$interval_count" '
  .workloads[0].timeline[.warm_up_seconds | floor:] as $seconds | range($count) as $index
  | $seconds[$index * $length:($index + 1) * $length] | ([.[].p99_ms] | sort) as $p99
  | "second=\(($index + 1) * $length) tps=\([.[].commits] | add / $length | round) median_p99_ms=\($p99[$length / 2 | floor]) max_p99_ms=\($p99[-1])"
' "$work_directory/report.json"
exit "$status"
