#!/usr/bin/env bash
# A disposable FoundationDB cluster on loopback: Redwood, double redundancy, 12 processes.
# fdbserver and fdbcli must be on PATH.
#
#   start DIR BASE_PORT   starts 3 log, 4 storage and 5 stateless processes; writes DIR/fdb.cluster
#   stop DIR              kills the processes; the data stays in DIR
#   restart DIR PORT      starts one process again after it was killed
#
# DIR/PORT.pid holds the id of each process.
set -euo pipefail
if [ $# -lt 2 ]; then
  sed -n '2,9s/^# \?//p' "$0" >&2
  exit 2
fi
mkdir -p "$2"
directory=$(realpath "$2")
cluster_file=$directory/fdb.cluster

# is_running PORT is false if the id in the pid file now belongs to another program.
is_running() {
  tr '\0' ' ' <"/proc/$(cat "$directory/$1.pid")/cmdline" | grep -qF -- "--datadir $directory/$1 "
} 2>/dev/null

start_process() {
  local port=$1 index=$(($1 - $(cat "$directory/base_port"))) class=stateless
  if ((index < 3)); then class=log; elif ((index < 7)); then class=storage; fi
  mkdir -p "$directory/$port" "$directory/logs"
  # The default reserve of 5% would stop the cluster on a large disk that is mostly in use.
  # Redwood's default cleanup window lets each storage file grow by gigabytes beyond its data.
  setsid fdbserver --cluster-file "$cluster_file" --public-address "127.0.0.1:$port" --listen-address "127.0.0.1:$port" \
    --class "$class" --datadir "$directory/$port" --logdir "$directory/logs" --maxlogssize 20MiB --cache-memory 1GiB \
    --locality-zoneid "zone$port" --locality-machineid "machine$port" \
    --knob-min-available-space-ratio 0.01 --knob-min-available-space-ratio-safety-buffer 0.005 \
    --knob-redwood-remap-cleanup-window-bytes 268435456 \
    </dev/null >>"$directory/logs/$port.out" 2>&1 &
  echo $! >"$directory/$port.pid"
}

case $1 in
start)
  base_port=${3:?start needs BASE_PORT}
  if [ -e "$cluster_file" ]; then
    echo "$directory already holds a cluster" >&2
    exit 1
  fi
  echo "$base_port" >"$directory/base_port"
  echo "test:c$RANDOM$RANDOM@127.0.0.1:$base_port,127.0.0.1:$((base_port + 1)),127.0.0.1:$((base_port + 2))" >"$cluster_file"
  for port in $(seq "$base_port" $((base_port + 11))); do
    start_process "$port"
  done
  fdbcli -C "$cluster_file" --timeout 60 >/dev/null \
    --exec 'configure new double ssd-redwood-1 logs=3 commit_proxies=1 grv_proxies=1 resolvers=1; getversion'
  ;;
stop)
  for path in "$directory"/*.pid; do
    if is_running "$(basename "$path" .pid)"; then
      kill -KILL "$(cat "$path")"
    fi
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
