#!/usr/bin/env bash
# Runs freight on the regions of the import and then on many, and kills one node
# of each role there. It fails if a transaction fails or an answer is wrong.
#
#   bench/many-regions.sh [RATE...]     (default 15000; the kills use the first rate)
#
#   REGIONS            region count (default 100000)
#   STEADY_SECONDS     length of each run without kills (default 20)
#   KILLED_NODES       default: storage-1 log-leader placement-leader adapter-1
#   DURATION_SECONDS   length of the run with kills (default 12 for each)
#
# cluster.sh lists more settings, and nodes.sh the required tools.
set -euo pipefail
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"
rates=("${@:-15000}")
read -ra killed_nodes <<<"${KILLED_NODES:-storage-1 log-leader placement-leader adapter-1}"

# measure_rates LABEL runs each rate after a warm-up that opens the regions.
measure_rates() {
  local rate result
  for rate in "${rates[@]}"; do
    result=$(run_load --phase run --rate "$rate" --warm-up 10s --duration "${STEADY_SECONDS:-20}s")
    echo "$1, $rate offered: $result"
  done
}

start_cluster
load_rows
measure_rates "few regions"
run_load --phase load --regions "${REGIONS:-100000}" >/dev/null
measure_rates "${REGIONS:-100000} regions"

start_load "${rates[0]}" "${DURATION_SECONDS:-$((12 * ${#killed_nodes[@]}))}"
for target in "${killed_nodes[@]}"; do
  # The node stays down for longer than the 3 s within which the rate must recover.
  restart_node "$(resolve_node "$target")" KILL 5
  sleep 4
done
finish_load
