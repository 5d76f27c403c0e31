#!/usr/bin/env bash
# A disposable FoundationDB cluster on loopback. fdbserver and fdbcli must be on PATH.
#
#   start DIR BASE_PORT   starts log, storage and stateless processes on consecutive ports; writes DIR/fdb.cluster
#   stop DIR              kills the processes; the data stays in DIR
#   restart DIR PORT      starts one process again after it was killed
#   flags                 prints the layout's flags of fdbserver
#
# DIR/PORT.pid holds the id of each process, and DIR/PORT.class its class. `start` reads:
#
#   FDB_LAYOUT            double (default): two copies; 3 log, 4 storage and 5 stateless processes
#                         stock: three copies; 3 log, 6 storage and 5 stateless processes
#                         tuned: three copies; 3 log, 6 storage and 1 stateless process, a cluster controller and a
#                         data distributor; the cache size and knobs of deploy/foundationdb/foundationdb.conf
#   FDB_PROCESS_COUNTS    "LOG STORAGE STATELESS", in place of the layout's
#   FDB_LOG_COUNT         logs that FoundationDB recruits (default: one on each log process)
#   FDB_REDUNDANCY        single, double or triple, in place of the layout's
#   FDB_ENGINE            storage engine (default ssd-redwood-1)
#   FDB_SERVER_FLAGS      extra flags of each fdbserver
#   FDB_HOST              IP address of the processes (default 127.0.0.1)
#   FDB_SEPARATE_USERS    if set, each process runs with its port as its user ID; needs root
set -euo pipefail
# Redwood's default cleanup window lets each storage file grow by gigabytes beyond its data.
layout_flags="--cache-memory 1GiB --knob-redwood-remap-cleanup-window-bytes 268435456"
declare -A counts # processes of each class
case ${FDB_LAYOUT:-double} in
double) redundancy=double process_counts="3 4 5" ;;
stock) redundancy=triple process_counts="3 6 5" ;;
tuned)
  redundancy=triple process_counts="3 6 1"
  counts=([cluster_controller]=1 [data_distributor]=1)
  layout_flags=$(sed -nE 's/^(cache-memory|knob-[a-z-]+) = ([^[:space:]]+).*/--\1 \2/p' "$(dirname "$0")/../deploy/foundationdb/foundationdb.conf" | xargs)
  ;;
*) echo "unknown FDB_LAYOUT $FDB_LAYOUT, expected double, stock or tuned" >&2 && exit 2 ;;
esac

print_server_flags() {
  # The default reserve of 5% would stop the cluster on a large disk that is mostly in use.
  echo "--maxlogssize 20MiB --knob-min-available-space-ratio 0.01 --knob-min-available-space-ratio-safety-buffer 0.005" \
    "$layout_flags ${FDB_SERVER_FLAGS:-}"
}

if [ "${1:-}" = flags ]; then
  print_server_flags
  exit
elif [ $# -lt 2 ]; then
  sed -n '2,/^set /s/^# \?//p' "$0" >&2
  exit 2
fi
mkdir -p "$2"
directory=$(realpath "$2")
cluster_file=$directory/fdb.cluster

# is_running PORT is false if the id in the pid file now belongs to another program.
is_running() {
  [[ $(tr '\0' ' ' <"/proc/$(cat "$directory/$1.pid")/cmdline") == *"--datadir $directory/$1 "* ]]
} 2>/dev/null

start_process() {
  local port=$1 server_flags address user_prefix=()
  address=$(sed -nE 's/.*@([^:]+):.*/\1/p' "$cluster_file"):$port
  read -ra server_flags <"$directory/server_flags"
  mkdir -p "$directory/$port" "$directory/logs"
  if [ -e "$directory/separate_users" ]; then
    chown "$port" "$directory/$port"
    chmod 1777 "$directory/logs"
    user_prefix=(setpriv --reuid "$port" --regid "$port" --clear-groups)
  fi
  setsid "${user_prefix[@]}" fdbserver --cluster-file "$cluster_file" --public-address "$address" --listen-address "$address" \
    --class "$(<"$directory/$port.class")" --datadir "$directory/$port" --logdir "$directory/logs" \
    --locality-zoneid "zone$port" --locality-machineid "machine$port" "${server_flags[@]}" \
    </dev/null >>"$directory/logs/$port.out" 2>&1 &
  echo $! >"$directory/$port.pid"
}

start_cluster() {
  local port=$1 class index host=${FDB_HOST:-127.0.0.1}
  read -r 'counts[log]' 'counts[storage]' 'counts[stateless]' <<<"${FDB_PROCESS_COUNTS:-$process_counts}"
  print_server_flags >"$directory/server_flags"
  [ -z "${FDB_SEPARATE_USERS:-}" ] || touch "$directory/separate_users"
  echo "test:c$RANDOM$RANDOM@$host:$port,$host:$((port + 1)),$host:$((port + 2))" >"$cluster_file"
  for class in log storage stateless cluster_controller data_distributor; do
    for ((index = 0; index < counts[$class]; index++, port++)); do
      echo "$class" >"$directory/$port.class"
      start_process "$port"
    done
  done
  fdbcli -C "$cluster_file" --timeout 60 >/dev/null --exec \
    "configure new ${FDB_REDUNDANCY:-$redundancy} ${FDB_ENGINE:-ssd-redwood-1} logs=${FDB_LOG_COUNT:-${counts[log]}} commit_proxies=1 grv_proxies=1 resolvers=1; getversion"
  while ((--port >= $1)); do
    is_running "$port" || { echo "fdbserver on port $port exited: $(tail -n 1 "$directory/logs/$port.out")" >&2 && exit 1; }
  done
}

case $1 in
start)
  if [ -e "$cluster_file" ]; then
    echo "$directory already holds a cluster" >&2
    exit 1
  fi
  start_cluster "${3:?start needs BASE_PORT}"
  ;;
stop)
  pids=()
  for path in "$directory"/*.pid; do
    if is_running "$(basename "$path" .pid)"; then
      pids+=("$(cat "$path")")
    fi
  done
  # A killed process keeps its port until the kernel has freed its memory. A zombie has no descriptors.
  kill -KILL "${pids[@]}" 2>/dev/null || true
  for pid in "${pids[@]}"; do
    while grep -qsE '^State:\s+[^Z[:space:]]' "/proc/$pid"/task/*/status; do sleep 0.05; done
  done
  ;;
restart)
  is_running "${3:?restart needs PORT}" || start_process "$3"
  ;;
*)
  echo "unknown action $1, expected start, stop or restart" >&2
  exit 2
  ;;
esac
