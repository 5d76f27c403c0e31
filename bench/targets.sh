#!/usr/bin/env bash
# Runs scenarios beside `freight` at RATE (default 15000) on a local cluster.
#
#   bench/targets.sh SCENARIO...
#
# A SCENARIO is a name from scenarios.sh, overload or kills. They run in the given order on one
# cluster. cluster.sh lists more settings, and nodes.sh the required tools.
set -uo pipefail
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"
source "$(dirname "$0")/scenarios.sh"
rate=${RATE:-15000}
duration=${DURATION:-20s}
status=0

# measure LABEL SCENARIO
measure() {
  local result
  result=$(measure_scenario "$2" "$rate" "$duration") || status=1
  echo "$1: $result"
}

# run_overload offers twice the closed loop's rate.
run_overload() {
  local peak
  peak=$(get_field tps "$(run_load --phase run --duration 10s --sessions 256)")
  rate=$(awk "BEGIN { print 2 * $peak }") measure "overload, peak $peak" steady
}

# run_kills kills each of the nodes in KILLED_NODES in a run of its own.
run_kills() {
  local target name
  for target in ${KILLED_NODES:-adapter-1 storage-1 log-leader placement-leader}; do
    name=$(resolve_node "$target") || { echo "no node matches $target" >&2; return 1; }
    (sleep 6 && kill -KILL "$(jq --arg name "$name" '.nodes[] | select(.name == $name).pid' "$cluster_directory/cluster.json")") &
    duration=10s measure "kill $target" steady
    stop_cluster
    start_cluster
    run_load --phase run --duration 3s >/dev/null || status=1
  done
}

start_cluster && load_rows || exit 1
run_load --phase run --duration 5s >/dev/null || exit 1
for scenario in "$@"; do
  case $scenario in
  overload | kills) "run_$scenario" || status=1 ;;
  *) measure "$scenario" "$scenario" ;;
  esac
done
result=$(run_load --phase check) || status=1
echo "final check: $(grep -oE 'errors=[0-9]+ violations=[0-9]+' <<<"$result")"
exit "$status"
