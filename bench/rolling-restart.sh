#!/usr/bin/env bash
# Restarts every node in turn with SIGTERM under open-loop freight, and fails if
# a transaction fails, an answer is wrong or the rate is not carried.
#
#   bench/rolling-restart.sh [RATE]     (default 15000)
#
#   DURATION_SECONDS   length of the load, which must outlast the restarts (default 120)
#   PAUSE_SECONDS      time from a node's readiness to the next restart (default 5)
#
# cluster.sh lists more settings, and nodes.sh the required tools.
set -euo pipefail
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"

start_cluster
load_rows
start_load "${1:-15000}" "${DURATION_SECONDS:-120}" --warm-up 6s
for name in $(jq -r '.nodes[].name' "$cluster_directory/cluster.json"); do
  restart_node "$name" TERM 0
  sleep "${PAUSE_SECONDS:-5}"
done
finish_load
