# shellcheck shell=bash disable=SC2154 # cluster.sh sets the variables.
# Functions shared by the benchmarks on a new local FoundationDB. They need fdbserver, fdbcli and
# python3 on PATH, and about 20 GB of disk under TMPDIR.
#
#   FDB_BASE_PORT   first of FoundationDB's ports (default 11900)
#   FDB_LAYOUT      see foundationdb-cluster.sh (default tuned, which keeps three copies)
#   GC_FLAGS        garbage collection during a run (default "--gc-interval 10s --gc-life-time 20s")
#   DATA_DIRECTORY  keeps the data after the script, so that its next run skips the import. Ports,
#                   layout and fdbserver flags stay as in the first run (default: a temporary directory)
#   LOAD_FLAGS      extra flags of each run
#
# cluster.sh lists more settings. CORE_PLAN defaults to none here.

export GOFLAGS="${GOFLAGS:-} -tags=fdb" FDB_LAYOUT=${FDB_LAYOUT:-tuned} CORE_PLAN=${CORE_PLAN:-none}
source "$(dirname "${BASH_SOURCE[0]}")/cluster.sh"
fdb_script=$repository/bench/foundationdb-cluster.sh
data_directory=$(realpath -m "${DATA_DIRECTORY:-$work_directory}")
fdb_directory=$data_directory/fdb cluster_directory=$data_directory/cluster
export FDB_CLUSTER_FILE=$fdb_directory/fdb.cluster
CLUSTER_FLAGS="${CLUSTER_FLAGS:-} --fdb-cluster-file $FDB_CLUSTER_FILE"
read -ra run_flags <<<"${GC_FLAGS---gc-interval 10s --gc-life-time 20s} ${LOAD_FLAGS:-}"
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

# list_processes prints "ROLE PID" for each server process.
list_processes() {
  local path
  jq -r '.nodes[] | "\(.role) \(.pid)"' "$cluster_directory/cluster.json"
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

# import_rows loads freight, and waits up to SETTLE_SECONDS (default 120) until FoundationDB has distributed the data.
import_rows() {
  load_rows
  grep -h 'loaded ' "$work_directory/progress" || true
  local deadline=$((SECONDS + ${SETTLE_SECONDS:-120}))
  until ((SECONDS >= deadline)) || [ "$(get_field moving_mb "$(print_store_state)")" = 0 ]; do
    sleep 2
  done
}

# check_tables fails if freight's final check finds a violation.
check_tables() {
  local result status=0
  result=$(run_load --phase check) || status=$?
  echo "final check: $(grep -oE 'errors=[0-9]+ violations=[0-9]+' <<<"$result")"
  return "$status"
}

# measure_rate RATE SECONDS runs freight and prints one line: latency, then the CPU time of each role
# and the disk bytes of all servers for each committed transaction, then the store's state.
measure_rate() {
  local start_time=$((EPOCHSECONDS + 4)) warm_up_seconds=${WARM_UP_SECONDS:-20} result usage sampler_pid status=0
  list_processes | python3 "$repository/bench/usage.py" $((start_time + warm_up_seconds)) "$2" >"$work_directory/usage" &
  sampler_pid=$!
  result=$(run_load --phase run --rate "$1" --start-at "$start_time" --warm-up "${warm_up_seconds}s" --duration "$2s" "${run_flags[@]}") ||
    status=$?
  wait "$sampler_pid"
  usage=$(awk -v tps="$(get_field tps "$result")" 'tps > 0 {
      printf "%s_cpu_ms=%.3f ", $1, 1000 * $2 / tps
      if ($1 ~ /^fdb_(log|storage)$/) disks = disks sprintf(" %s_write_kb=%.1f", $1, $3 / tps / 1000)
      cpu += $2; written += $3; read += $4
    }
    END { if (tps > 0) printf "server_cpu_ms=%.3f%s disk_write_kb=%.1f disk_read_kb=%.1f", 1000 * cpu / tps, disks, written / tps / 1000, read / tps / 1000 }
    ' "$work_directory/usage")
  echo "rate=$1 $(grep -oE '\b(tps|write_tps|p50_ms|p99_ms|errors|violations|frontend_cpu_ms)=[^ ]+' <<<"$result" | xargs) $usage" \
    "$(print_store_state) load_average=$(cut -d' ' -f1 /proc/loadavg)"
  if [ -n "${REPORT_DIRECTORY:-}" ]; then
    mkdir -p "$REPORT_DIRECTORY"
    cat "$work_directory/progress" "$work_directory/report" >"$REPORT_DIRECTORY/$start_time-rate-$1.txt"
  fi
  return "$status"
}
