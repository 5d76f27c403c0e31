#!/usr/bin/env bash
# Runs scenarios beside `freight` at RATE (default 15000) on a local cluster.
#
#   bench/targets.sh SCENARIO...
#
# The scenarios are the run_* functions below, with hyphens for underscores. They
# run in the given order on one cluster. cluster.sh lists more settings, and nodes.sh
# the required tools.
set -uo pipefail
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"
rate=${RATE:-15000}
duration=${DURATION:-20s}
status=0

# measure LABEL ARGUMENT... runs `freight` and prints a summary of each workload.
measure() {
  local label=$1
  shift
  run_load --phase run --rate "$rate" --duration "$duration" --report "$work_directory/report.json" "$@" >/dev/null || status=1
  echo "$label: $(python3 "$repository/bench/summarize.py" "$work_directory/report.json")"
}

run_steady() { measure steady; }
run_splits_and_moves() { measure splits-and-moves --split-interval 1s --move-interval 1s; }
run_hot_row() { measure hot-row --workload freight,hot-row; }
run_hot_account() { measure hot-account --workload freight,hot-account; }
run_large_transaction() { duration=5s measure large-transaction --workload freight,large-transaction; }
run_lock_storm() { duration=5s measure lock-storm --workload freight,lock-storm; }
run_garbage_collection() { measure garbage-collection --gc-interval 10s --gc-life-time 20s; }
run_coprocessor() { measure coprocessor --range-reads coprocessor; }

# run_overload offers twice the closed loop's rate.
run_overload() {
  local peak
  peak=$(get_field tps "$(run_load --phase run --duration 10s --sessions 256)")
  rate=$(awk "BEGIN { print 2 * $peak }") measure "overload, peak $peak"
}

# run_kills kills each of the nodes in KILLED_NODES in a run of its own.
run_kills() {
  local target name
  for target in ${KILLED_NODES:-adapter-1 storage-1 log-leader placement-leader}; do
    name=$(resolve_node "$target") || { echo "no node matches $target" >&2; return 1; }
    (sleep 6 && kill -KILL "$(jq --arg name "$name" '.nodes[] | select(.name == $name).pid' "$cluster_directory/cluster.json")") &
    duration=10s measure "kill $target"
    stop_cluster
    start_cluster
    run_load --phase run --duration 3s >/dev/null || status=1
  done
}

start_cluster && load_rows || exit 1
run_load --phase run --duration 5s >/dev/null || exit 1
for scenario in "$@"; do
  "run_${scenario//-/_}" || status=1
done
result=$(run_load --phase check) || status=1
echo "final check: $(grep -oE 'errors=[0-9]+ violations=[0-9]+' <<<"$result")"
exit "$status"
