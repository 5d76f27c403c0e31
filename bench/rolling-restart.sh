#!/usr/bin/env bash
# Restarts every node in turn with SIGTERM under open-loop freight, and fails if
# a transaction fails or an answer is wrong. Needs jq and curl.
#
#   bench/rolling-restart.sh [RATE]     (default 15000)
#
#   DURATION_SECONDS   length of the load, which must outlast the restarts (default 120)
#   PAUSE_SECONDS      time from a node's readiness to the next restart (default 5)
#
# cluster.sh lists more settings.
set -euo pipefail
source "$(dirname "$0")/cluster.sh"
restarted_pids=()
load_pid=

# shellcheck disable=SC2329 # The trap calls it.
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

# restart_node NODE takes an entry of cluster.json and returns when the node is ready again.
restart_node() {
  local name pid status_address log_file argv start=$EPOCHREALTIME
  read -r name pid status_address log_file < <(jq -r '[.name, .pid, .status_address, .log_file] | @tsv' <<<"$1")
  mapfile -t argv < <(jq -r '.argv[]' <<<"$1")
  kill "$pid"
  while kill -0 "$pid" 2>/dev/null; do sleep 0.02; done
  "${argv[@]}" >>"$log_file" 2>&1 &
  restarted_pids+=($!)
  until curl --silent --fail --noproxy '*' --output /dev/null "http://$status_address/ready"; do
    kill -0 "${restarted_pids[-1]}" || { tail "$log_file" >&2; return 1; }
    sleep 0.05
  done
  awk "BEGIN { printf \"restarted $name in %.1f s\n\", $EPOCHREALTIME - $start }"
}

start_cluster
load_rows
mapfile -t nodes < <(jq -c '.nodes[]' "$cluster_directory/cluster.json")
duration_seconds=${DURATION_SECONDS:-120}
load_start=$SECONDS
# Job control gives the load its own process group, which stop_processes can signal.
set -m
run_load --phase run --rate "${1:-15000}" --duration "${duration_seconds}s" >"$work_directory/result" &
load_pid=$!
set +m
sleep 8
for node in "${nodes[@]}"; do
  restart_node "$node"
  sleep "${PAUSE_SECONDS:-5}"
done
if ((SECONDS - load_start > duration_seconds)); then
  echo "the restarts took $((SECONDS - load_start)) s, longer than the load: raise DURATION_SECONDS" >&2
  exit 1
fi
status=0
wait "$load_pid" || status=$?
load_pid=
check_result=$(run_load --phase check) || status=$?
echo "final check: $(grep -oE 'errors=[0-9]+ violations=[0-9]+' <<<"$check_result")"
cat "$work_directory/result"
exit "$status"
