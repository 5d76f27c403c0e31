#!/usr/bin/env bash
# Runs one workload under several adapter settings, alternately, each run on a new cluster.
#
#   experiments/compare-settings.sh "--inline-value-bytes 255" "--inline-value-bytes 4096"
#
#   LOAD_FLAGS      flags of `kvbridge load` (default: freight at 1,000 a second for 10 s)
#   RUN_COUNT       runs of each setting (default 3)
#   FDB_BASE_PORT   if set, each run uses a new local FoundationDB; KVBRIDGE must be built with -tags fdb
#
# bench/cluster.sh lists more settings.
set -euo pipefail
source "$(dirname "$0")/../bench/cluster.sh"
fdb_directory=$work_directory/fdb

delete_cluster() {
  stop_cluster
  if [ -d "$fdb_directory" ]; then
    "$repository/bench/foundationdb-cluster.sh" stop "$fdb_directory"
  fi
  rm -rf "$cluster_directory" "$fdb_directory"
}
trap 'delete_cluster; rm -rf "$work_directory"' EXIT

status=0
for run in $(seq "${RUN_COUNT:-3}"); do
  for ADAPTER_FLAGS in "$@"; do
    if [ -n "${FDB_BASE_PORT:-}" ]; then
      "$repository/bench/foundationdb-cluster.sh" start "$fdb_directory" "$FDB_BASE_PORT"
      CLUSTER_FLAGS="--fdb-cluster-file $fdb_directory/fdb.cluster"
    fi
    start_cluster
    # shellcheck disable=SC2086 # LOAD_FLAGS is a list of words.
    result=$(run_load ${LOAD_FLAGS:---rate 1000 --duration 10s}) || status=1
    counters=$(sed -n '/^per transaction/,$p' "$work_directory/report" | grep -E '^  ' | sed -E 's/kvbridge_|_total//g' | xargs)
    echo "run=$run flags='$ADAPTER_FLAGS' load_average=$(cut -d' ' -f1 /proc/loadavg) $result $counters"
    delete_cluster
  done
done
exit "$status"
