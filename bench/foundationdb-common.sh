# shellcheck shell=bash disable=SC2154 # cluster.sh sets the variables.
# Functions shared by the benchmarks on a new local FoundationDB. They need fdbserver, fdbcli and
# python3 on PATH, and about 20 GB of disk under TMPDIR.
#
#   FDB_BASE_PORT   first of FoundationDB's ports (default 11900)
#   FDB_LAYOUT      see foundationdb-cluster.sh (default tuned, which keeps three copies)
#   DATA_DIRECTORY  keeps the data after the script, so that its next run skips the import. Ports,
#                   layout and fdbserver flags stay as in the first run (default: a temporary directory)
#
# cluster.sh and measure.sh list more settings. CORE_PLAN defaults to none here.

export GOFLAGS="${GOFLAGS:-} -tags=fdb" FDB_LAYOUT=${FDB_LAYOUT:-tuned} CORE_PLAN=${CORE_PLAN:-none}
source "$(dirname "${BASH_SOURCE[0]}")/cluster.sh"
source "$repository/bench/measure.sh"
fdb_script=$repository/bench/foundationdb-cluster.sh
data_directory=$(realpath -m "${DATA_DIRECTORY:-$work_directory}")
fdb_directory=$data_directory/fdb cluster_directory=$data_directory/cluster
export FDB_CLUSTER_FILE=$fdb_directory/fdb.cluster
CLUSTER_FLAGS="${CLUSTER_FLAGS:-} --fdb-cluster-file $FDB_CLUSTER_FILE"
trap 'stop_cluster; stop_foundationdb; rm -rf "$work_directory"' EXIT

start_foundationdb() {
  local path
  if [ ! -f "$FDB_CLUSTER_FILE" ]; then
    "$fdb_script" start "$fdb_directory" "${FDB_BASE_PORT:-11900}"
    return
  fi
  for path in "$fdb_directory"/*.pid; do
    "$fdb_script" restart "$fdb_directory" "$(basename "$path" .pid)"
  done
  fdbcli --timeout 120 --exec getversion >/dev/null
}

stop_foundationdb() {
  "$fdb_script" stop "$fdb_directory"
}

# list_store_processes prints "ROLE PID" for each FoundationDB process.
list_store_processes() {
  local path
  for path in "$fdb_directory"/*.pid; do
    echo "fdb_$(sed -E '/^(log|storage)$/!c stateless' "${path%.pid}.class") $(<"$path")"
  done
}

# print_store_state prints FoundationDB's longest queues and the data that it has yet to move.
print_store_state() {
  fdbcli --timeout 20 --exec 'status json' | jq -r 'def mb: (. // 0) / 1e6 | round; .cluster |
    "storage_queue_mb=\(.qos.worst_queue_bytes_storage_server | mb) log_queue_mb=\(.qos.worst_queue_bytes_log_server | mb)" +
    " moving_mb=\(.data.moving_data | .in_flight_bytes + .in_queue_bytes | mb) data_state=\(.data.state.name)"'
}

# wait_until_settled waits up to SETTLE_SECONDS (default 300) until FoundationDB has been healthy without data
# movement for 20 s. A single such report means little: it also comes before and between the movements.
wait_until_settled() {
  local deadline=$((SECONDS + ${SETTLE_SECONDS:-300})) last_movement_time=$SECONDS state
  while ((SECONDS - last_movement_time < 20)); do
    state=$(print_store_state)
    [[ $state == *' moving_mb=0 data_state=healthy' ]] || last_movement_time=$SECONDS
    ((SECONDS < deadline)) || { echo "FoundationDB has not settled: $state" >&2 && break; }
    sleep 2
  done
}

# import_rows loads freight, and waits until FoundationDB has distributed the data.
import_rows() {
  load_rows
  grep -h 'loaded ' "$work_directory/progress" || true
  wait_until_settled
}
