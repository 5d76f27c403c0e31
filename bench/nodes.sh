# shellcheck shell=bash disable=SC2154 # cluster.sh sets the variables.
# Functions for benchmarks that restart nodes under load. Source cluster.sh first.
# They need jq, curl and python3.

restarted_pids=()
load_pid=

stop_processes() {
  if [ -n "$load_pid" ]; then
    kill -- "-$load_pid" 2>/dev/null || true
  fi
  if [ ${#restarted_pids[@]} -gt 0 ]; then
    kill -KILL "${restarted_pids[@]}" 2>/dev/null || true
    wait "${restarted_pids[@]}" 2>/dev/null || true
  fi
  stop_cluster
}
trap 'stop_processes; rm -rf "$work_directory"' EXIT

# start_load RATE SECONDS ARGUMENT... starts `freight` and returns after its warm-up.
start_load() {
  offered_rate=$1
  : >"$work_directory/progress"
  : >"$work_directory/events"
  # Job control gives the load its own process group, which stop_processes can signal.
  set -m
  run_load --phase run --rate "$1" --duration "$2s" --report "$work_directory/report.json" "${@:3}" >"$work_directory/result" &
  load_pid=$!
  set +m
  until grep -q ' s run:' "$work_directory/progress"; do
    kill -0 "$load_pid" || return 1
    sleep 0.1
  done
}

# finish_load waits for the load, checks the tables, and prints the effect of each restart.
finish_load() {
  local status=0 check_result
  wait "$load_pid" || status=$?
  load_pid=
  python3 "$repository/bench/recovery.py" "$work_directory/report.json" "$work_directory/events" "$offered_rate" || status=$?
  check_result=$(run_load --phase check) || status=$?
  echo "final check: $(grep -oE 'errors=[0-9]+ violations=[0-9]+' <<<"$check_result")"
  cat "$work_directory/result"
  return "$status"
}

# restart_node NAME SIGNAL DOWNTIME_SECONDS returns when the node is ready again, on the same cores.
restart_node() {
  local node pid status_address log_file argv cores
  node=$(jq -c --arg name "$1" '.nodes[] | select(.name == $name)' "$cluster_directory/cluster.json")
  read -r pid status_address log_file < <(jq -r '[.pid, .status_address, .log_file] | @tsv' <<<"$node")
  mapfile -t argv < <(jq -r '.argv[]' <<<"$node")
  cores=$(awk '/^Cpus_allowed_list/ { print $2 }' "/proc/$pid/status")
  echo "$EPOCHREALTIME SIG$2 $1" >>"$work_directory/events"
  kill "-$2" "$pid"
  while kill -0 "$pid" 2>/dev/null; do sleep 0.02; done
  sleep "$3"
  taskset -c "$cores" "${argv[@]}" >>"$log_file" 2>&1 &
  restarted_pids+=($!)
  until curl --silent --fail --noproxy '*' --output /dev/null "http://$status_address/ready"; do
    kill -0 "${restarted_pids[-1]}" || { tail "$log_file" >&2; return 1; }
    sleep 0.05
  done
}

# resolve_node NAME prints the node that holds log-leader or placement-leader, or else NAME.
resolve_node() {
  local layout=$cluster_directory/cluster.json filter leader
  case $1 in
    log-leader) filter='.store.leader' ;;
    placement-leader) filter='.placement[] | select(.is_leader) | .name' ;;
    *) echo "$1" && return ;;
  esac
  leader=$("$KVBRIDGE" status --json --pd "$(jq -r '.pd | join(",")' "$layout")" | jq -r "$filter")
  jq -er --arg leader "$leader" '.nodes[] | select(.name == $leader or .address == $leader) | .name' "$layout"
}
