#!/usr/bin/env bash
# Measures freight on a new local FoundationDB against that cluster's own key rate.
# fdbserver and fdbcli must be on PATH. It needs about 15 GB of disk.
#
#   bench/foundationdb.sh key-rate   writes random keys as fast as back-pressure allows (DURATION, default 120s)
#   bench/foundationdb.sh RATE       holds freight at RATE (DURATION, default 600s) and samples the queues
#
# FDB_BASE_PORT (default 11900) is the first of FoundationDB's 12 ports. cluster.sh lists more settings.
set -euo pipefail
rate=${1:?usage: bench/foundationdb.sh key-rate|RATE}
export GOFLAGS="${GOFLAGS:-} -tags=fdb"
source "$(dirname "$0")/cluster.sh"
fdb_directory=$work_directory/fdb
export FDB_CLUSTER_FILE=$fdb_directory/fdb.cluster
trap 'stop_cluster; "$repository/bench/foundationdb-cluster.sh" stop "$fdb_directory"; rm -rf "$work_directory"' EXIT
"$repository/bench/foundationdb-cluster.sh" start "$fdb_directory" "${FDB_BASE_PORT:-11900}"

if [ "$rate" = key-rate ]; then
  go -C "$repository" test ./internal/store/kv/fdb -count 1 -v -run Overload -fdb-overload "${DURATION:-120s}"
  exit
fi

# print_queues prints the longest queues, the load average and the progress of the run.
print_queues() {
  local queues
  queues=$(fdbcli --timeout 20 --exec 'status json' | sed -nE 's/.*"worst_queue_bytes_(log|storage)_server" : ([0-9]+).*/\1_queue_bytes=\2/p' | xargs)
  echo "$queues load_average=$(cut -d' ' -f1 /proc/loadavg) |$(tail -n 1 "$work_directory/progress")"
}

CLUSTER_FLAGS="${CLUSTER_FLAGS:-} --fdb-cluster-file $FDB_CLUSTER_FILE"
start_cluster
load_rows
run_load --phase run --rate "$rate" --duration "${DURATION:-600s}" &
load_pid=$!
while sleep 30 && kill -0 "$load_pid" 2>/dev/null; do
  print_queues || true
done
wait "$load_pid"
sed -n '/^per transaction/,$p' "$work_directory/report" | grep -E '^  ' | sed -E 's/kvbridge_|_total//g' | xargs
echo "final check: $(run_load --phase check | grep -oE 'errors=[0-9]+ violations=[0-9]+')"
