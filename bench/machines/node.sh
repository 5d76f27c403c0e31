#!/usr/bin/env bash
# Runs one machine's part of a cluster. Run it on every machine with the same hosts file.
#
#   node.sh HOSTS_FILE HOST start [FLAG...]   start this machine's server in the background
#   node.sh HOSTS_FILE HOST configure [SETTING...]
#                                             create the FoundationDB database; once, on any machine
#   node.sh HOSTS_FILE HOST wait              wait until the server is ready
#   node.sh HOSTS_FILE HOST stop [SIGNAL]     signal the server (default TERM) and wait for its exit
#   node.sh HOSTS_FILE HOST load NAME RATE [FLAG...]
#                                             run this machine's share of RATE (0: closed loop)
#   node.sh HOSTS_FILE HOST sample NAME SECONDS
#                                             record CPU, disk and network use, round trips and metrics
#
# Each line of HOSTS_FILE is "HOST ROLE [CORE_COUNT]". ROLE is log, storage, placement,
# adapter or load. CORE_COUNT confines the server to that many cores. Servers listen on
# all interfaces without TLS, so use a private network.
#
# For FoundationDB, replace the log and storage lines by "HOST ROLE [PROCESS_COUNT]" with the
# roles fdb-log and fdb-storage (at least three machines each) and fdb-stateless. Start those
# machines, run `configure`, and then start the others. fdbserver and fdbcli must be on PATH.
#
#   KVBRIDGE            the binary (default: kvbridge on PATH)
#   DATA_DIRECTORY      the server's data (default ./data)
#   OUTPUT_DIRECTORY    logs, reports and samples (default ./output)
#   FDB_CLUSTER_FILE    use an existing FoundationDB instead of machines in HOSTS_FILE
#   FDB_LAYOUT, FDB_ENGINE, FDB_SERVER_FLAGS   see ../foundationdb-cluster.sh (default layout: tuned)
#   FRONTENDS           front ends on each load machine (default 4)
set -euo pipefail
if [ $# -lt 3 ]; then
  sed -n '2,/^set /s/^# \?//p' "$0" >&2
  exit 2
fi
hosts_file=$1 host=$2 action=$3
shift 3
script_directory=$(dirname "$0")
source "$script_directory/foundationdb.sh"
kvbridge=${KVBRIDGE:-kvbridge}
data_directory=${DATA_DIRECTORY:-data}
output_directory=${OUTPUT_DIRECTORY:-output}
pid_file=$output_directory/server.pid
server_port=4500 peer_port=4501 status_port=4502

read_hosts() { sed -e '1s/^\xef\xbb\xbf//' -e 's/\r$//' -e 's/#.*//' "$hosts_file"; }
list_hosts() { read_hosts | awk -v role="$1" '$2 == role { print $1 }'; }
list_addresses() { list_hosts "$1" | sed "s/\$/:$server_port/" | paste -sd,; }

# list_server_pids omits an id in the pid file that now belongs to another program.
list_server_pids() {
  local pid
  [ -f "$pid_file" ] || return 0
  while read -r pid; do
    if grep -qsF -e "$host:$server_port" -e "$data_directory/logs" "/proc/$pid/cmdline"; then echo "$pid"; fi
  done <"$pid_file"
}
is_running() { [ -n "$(list_server_pids)" ]; }

start_server() {
  local store=(--log-addresses "$(list_addresses log)") flags launcher=()
  if [ -n "${FDB_CLUSTER_FILE:-}" ]; then
    store=(--fdb-cluster-file "$FDB_CLUSTER_FILE")
  fi
  case $role in
  log) flags=(--data-dir "$data_directory" --peers "$(list_addresses log)") ;;
  storage) flags=(--data-dir "$data_directory" "${store[@]}") ;;
  adapter) flags=(--pd "$(list_addresses placement)" "${store[@]}") ;;
  placement)
    flags=(--data-dir "$data_directory" --name "$host" --peer-listen "0.0.0.0:$peer_port" "${store[@]}"
      --initial-cluster "$(list_hosts placement | sed "s/.*/&=&:$peer_port/" | paste -sd,)")
    ;;
  fdb-log | fdb-storage | fdb-stateless)
    is_running || start_fdb_processes "$@"
    return
    ;;
  *) return ;;
  esac
  if is_running; then
    return
  fi
  if [ -n "$core_count" ]; then
    launcher=(taskset --cpu-list "0-$((core_count - 1))")
  fi
  "${launcher[@]}" "$kvbridge" "$role" --insecure --listen "0.0.0.0:$server_port" --advertise "$host:$server_port" \
    --status-listen "0.0.0.0:$status_port" "${flags[@]}" "$@" </dev/null >>"$output_directory/server.log" 2>&1 &
  echo $! >"$pid_file"
}

is_ready() {
  case $role in
  load) ;;
  fdb-*) is_running && is_database_available ;;
  *) curl -fs -o /dev/null --max-time 2 "http://$host:$status_port/ready" ;;
  esac
}

wait_until_ready() {
  until is_ready; do
    sleep 0.2
    is_running || { tail -n 3 "$output_directory/server.log" >&2; return 1; }
  done
}

stop_server() {
  local pids
  mapfile -t pids < <(list_server_pids)
  if [ ${#pids[@]} -gt 0 ]; then
    kill "-${1:-TERM}" "${pids[@]}"
    # An exiting process loses its command line before it closes its ports.
    while kill -0 "${pids[@]}" 2>/dev/null; do sleep 0.05; done
  fi
}

run_load() {
  local name=$1 total_rate=$2 frontend_count=${FRONTENDS:-4} index machine_count
  shift 2
  index=$(list_hosts load | awk -v host="$host" '$1 == host { print NR - 1 }')
  machine_count=$(list_hosts load | wc -l)
  "$kvbridge" load --pd "$(list_addresses placement)" --frontends "$frontend_count" \
    --first-frontend $((index * frontend_count)) --rate "$(awk "BEGIN { print $total_rate / $machine_count }")" \
    --status-listen "127.0.0.1:$status_port" --report "$output_directory/$name.json" "$@" 2>"$output_directory/$name.progress" | tee "$output_directory/$name.txt" | tail -n 1
}

sample_usage() {
  local metrics_url=http://127.0.0.1:$status_port/metrics pids
  [[ $role != fdb-* ]] || metrics_url=
  mapfile -t pids < <(list_server_pids)
  python3 "$script_directory/sample.py" "$2" "$host" "$role" "$metrics_url" \
    "$(list_addresses adapter | tr , '\n' | grep -vxF "$host:$server_port" | sed "s/$server_port\$/$peer_port/" | paste -sd,)" \
    "${pids[@]}" >"$output_directory/$1.usage"
}

read -r role core_count < <(read_hosts | awk -v host="$host" '$1 == host { print $2, $3 }') ||
  { echo "host $host is not in $hosts_file" >&2; exit 2; }
if [[ $role == fdb-* ]]; then
  process_count=$core_count core_count=
fi
if [ -z "${FDB_CLUSTER_FILE:-}" ] && [ -n "$(list_hosts fdb-log)" ]; then
  FDB_CLUSTER_FILE=$output_directory/fdb.cluster
  [ -f "$FDB_CLUSTER_FILE" ] || write_cluster_file
fi
mkdir -p "$output_directory"
case $action in
start) start_server "$@" ;;
configure) configure_database "$@" ;;
wait) wait_until_ready ;;
stop) stop_server "$@" ;;
load) run_load "$@" ;;
sample) sample_usage "$@" ;;
*) echo "unknown action $action" >&2; exit 2 ;;
esac
