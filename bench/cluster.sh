# shellcheck shell=bash
# Functions shared by the benchmarks: a local cluster in a temporary directory.
#
#   KVBRIDGE        binary of the load generator (default: built from this checkout)
#   SERVER          binary of the cluster (default: KVBRIDGE)
#   ROWS            initial rows of freight (default 5000000)
#   BASE_PORT       first port of the cluster (default 12000)
#   FRONTENDS       SQL front ends (default 2)
#   ADAPTER_FLAGS   extra flags of each adapter
#   CLUSTER_FLAGS   extra flags of `kvbridge cluster`, such as --fdb-cluster-file
#   CORE_PLAN       "A S L": cores of each adapter, of each storage node, and of all log and
#                   placement nodes together. The load generator gets the rest. "none" pins
#                   nothing. The default is "3 2 3" on 32 cores or more; see journal/core-pinning.md.
#   ENGINE          "tikv" runs `tikv-reference cluster` with tikv-server from PATH. Its nodes
#                   share the cores that CORE_PLAN gives all servers, or with TIKV_PINNING=separate
#                   get a third each. CLUSTER_FLAGS then goes to that command.
#
# The scripts need jq and taskset.

repository=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
if [ -z "${KVBRIDGE:-}" ]; then
  KVBRIDGE=$repository/bin/kvbridge
  go -C "$repository" build -o "$KVBRIDGE" ./cmd/kvbridge
fi
if [ "${ENGINE:-}" = tikv ] && [ -z "${SERVER:-}" ]; then
  SERVER=$repository/bin/tikv-reference
  go -C "$repository" build -o "$SERVER" ./cmd/tikv-reference
fi
work_directory=$(mktemp -d)
cluster_directory=$work_directory/cluster
cluster_pid=
core_count=$(nproc --all)
core_plan=${CORE_PLAN:-$( ((core_count >= 32)) && echo "3 2 3" || echo none)}
load_cores=0-$((core_count - 1))
# The generator shares the cores with the cluster; with all of them it wastes time on scheduling.
load_procs=$(((core_count + 1) / 2))
trap 'stop_cluster; rm -rf "$work_directory"' EXIT

# count_server_cores prints the cores that CORE_PLAN gives all servers together.
count_server_cores() {
  awk -v all="$core_count" '{ print $1 == "none" ? all : 3 * ($1 + $2) + $3 }' <<<"$core_plan"
}

# start_cluster starts the cluster, or reopens its data, and waits until it serves.
start_cluster() {
  local thread_flags='' engine_flags
  [ "$core_plan" = none ] || thread_flags="--max-procs ${core_plan%% *}"
  engine_flags=(--adapter-flags "$thread_flags ${ADAPTER_FLAGS:-}")
  # A TiKV node gets the cache memory of an adapter and a storage node together.
  [ "${ENGINE:-}" != tikv ] || engine_flags=(--cores "$((($(count_server_cores) + 2) / 3))" --cache-mib 2048)
  rm -f "$cluster_directory/cluster.json"
  # shellcheck disable=SC2086 # CLUSTER_FLAGS is a list of words.
  "${SERVER:-$KVBRIDGE}" cluster --data-dir "$cluster_directory" --base-port "${BASE_PORT:-12000}" \
    "${engine_flags[@]}" ${CLUSTER_FLAGS:-} >"$work_directory/cluster.log" 2>&1 &
  cluster_pid=$!
  until [ -f "$cluster_directory/cluster.json" ]; do
    kill -0 "$cluster_pid" 2>/dev/null || { cat "$work_directory/cluster.log" >&2; return 1; }
    sleep 0.1
  done
  pin_nodes
}

# list_nodes prints "ROLE PID" for each node in cluster.json.
list_nodes() {
  jq -r '.nodes[] | "\(.role) \(.pid)"' "$cluster_directory/cluster.json"
}

# pin_nodes applies CORE_PLAN to the nodes in cluster.json. Call it again after a restart.
pin_nodes() {
  [ "$core_plan" != none ] || return 0
  local adapter_cores storage_cores shared_cores role pid first count next
  read -r adapter_cores storage_cores shared_cores <<<"$core_plan"
  next=$shared_cores
  [ "${ENGINE:-}" != tikv ] || shared_cores=$(count_server_cores) next=0
  while read -r role pid; do
    case $role in
      adapter) first=$next count=$adapter_cores next=$((next + count)) ;;
      storage) first=$next count=$storage_cores next=$((next + count)) ;;
      tikv)
        if [ "${TIKV_PINNING:-}" = separate ]; then
          first=$next count=$((shared_cores / 3)) next=$((next + count))
        else
          first=0 count=$shared_cores next=$shared_cores
        fi
        ;;
      *) first=0 count=$shared_cores ;;
    esac
    # A thread that ends meanwhile, or a killed node, makes taskset fail.
    taskset -apc "$first-$((first + count - 1))" "$pid" >/dev/null 2>&1 || true
  done < <(list_nodes)
  ((next < core_count)) || { echo "CORE_PLAN '$core_plan' leaves none of $core_count cores for the load" >&2; return 1; }
  load_cores=$next-$((core_count - 1)) load_procs=$((core_count - next))
}

stop_cluster() {
  if [ -n "$cluster_pid" ]; then
    kill "$cluster_pid" 2>/dev/null || true
    wait "$cluster_pid" || true
    cluster_pid=
  fi
}

# run_load passes its arguments to `kvbridge load`, keeps the report in
# $work_directory/report and prints its last line.
run_load() {
  local status=0
  taskset -c "$load_cores" "$KVBRIDGE" load --cluster-dir "$cluster_directory" --frontends "${FRONTENDS:-2}" --max-procs "$load_procs" "$@" \
    >"$work_directory/report" 2>"$work_directory/progress" || status=$?
  if [ "$status" -ne 0 ]; then
    tail -n 5 "$work_directory/progress" >&2
    grep -m 5 -E 'violation:|error:' "$work_directory/report" >&2 || true
  fi
  tail -n 1 "$work_directory/report"
  return "$status"
}

# save_report NAME copies the last run's progress and report to REPORT_DIRECTORY, if that is set.
save_report() {
  [ -n "${REPORT_DIRECTORY:-}" ] || return 0
  mkdir -p "$REPORT_DIRECTORY"
  cat "$work_directory/progress" "$work_directory/report" >"$REPORT_DIRECTORY/$1.txt"
}

load_rows() {
  run_load --phase load --rows "${ROWS:-5000000}" >/dev/null
}

# get_field NAME LINE prints the value of NAME=VALUE in a result line.
get_field() {
  tr ' ' '\n' <<<"$2" | sed -n "s/^$1=//p"
}

# is_true EXPRESSION evaluates a numeric comparison.
is_true() {
  awk "BEGIN { exit !($1) }"
}

# holds_rate RATE LINE succeeds if the result line has p99 <= P99_LIMIT_MS (default 50), no error,
# no unstarted arrival and 98% of RATE committed.
holds_rate() {
  is_true "$(get_field p99_ms "$2") <= ${P99_LIMIT_MS:-50} && $(get_field errors "$2") == 0 && \
    $(get_field unstarted "$2") == 0 && $(get_field tps "$2") >= 0.98 * $1"
}

# read_cpu_ticks prints the machine's steal time and its total time.
read_cpu_ticks() {
  awk '$1 == "cpu" { print $9, $2 + $3 + $4 + $5 + $6 + $7 + $8 + $9 }' /proc/stat
}

# get_steal_percent TICKS prints the share of steal time since read_cpu_ticks printed TICKS.
get_steal_percent() {
  awk '{ printf "%.1f", 100 * ($3 - $1) / ($4 - $2) }' <<<"$1 $(read_cpu_ticks)"
}
