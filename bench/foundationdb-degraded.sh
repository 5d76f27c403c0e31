#!/usr/bin/env bash
# Runs freight and repeated 200 MB transactions on a new local FoundationDB, first healthy and then in STATE.
#
#   bench/foundationdb-degraded.sh STATE [RATE]
#
#   down       one storage process is killed in maintenance mode, so that the logs keep its data throughout
#   lost       one storage process is killed, and FoundationDB re-replicates its data
#   excluded   one storage process is excluded, and FoundationDB moves its data
#   backup     a continuous backup runs (needs fdbbackup and backup_agent)
#
# RATE defaults to 1000, and STATE lasts DEGRADED_SECONDS (default 600). The script fails after an error or a
# violation, or if a large commit in STATE takes more than twice the healthy median.
# In the state down, each large transaction keeps about 1.5 GB of disk until the end.
# foundationdb-common.sh lists more settings.
set -euo pipefail
state=${1:-} rate=${2:-1000} degraded_seconds=${DEGRADED_SECONDS:-600} healthy_seconds=120
[[ $state =~ ^(down|lost|excluded|backup)$ ]] || { sed -n '2,/^set /s/^# \?//p' "$0" >&2; exit 2; }
source "$(dirname "$0")/foundationdb-common.sh"
process_groups=()
trap 'kill -- "${process_groups[@]}" 2>/dev/null || true; stop_cluster; stop_foundationdb; rm -rf "$work_directory"' EXIT

# start_job COMMAND... runs COMMAND in the background, in a process group that ends with the script.
start_job() {
  set -m
  "$@" &
  process_groups+=("-$!")
  set +m
}

# repeat_large_transaction LABEL SECONDS starts one every 40 s, and records the commit times in $work_directory/LABEL.
repeat_large_transaction() {
  local deadline=$((SECONDS + $2)) next_time report commit_seconds
  while ((SECONDS < deadline)); do
    next_time=$((SECONDS + 40))
    report=$("$KVBRIDGE" load --cluster-dir "$cluster_directory" --workload large-transaction --frontends 2 --first-frontend 100 \
      --warm-up 0s --duration 1s 2>&1) || { echo "$report" >&2; return 1; }
    commit_seconds=$(sed -nE 's/.*the commit took ([0-9.]+) s.*/\1/p' <<<"$report" | tee -a "$work_directory/$1")
    echo "state=$1 commit_seconds=$commit_seconds secondaries_seconds=$(sed -nE 's/.*the secondary keys took ([0-9.]+) s.*/\1/p' <<<"$report")" \
      "with_check_seconds=$((SECONDS - next_time + 40)) $(print_store_state)"
    sleep $((next_time > SECONDS ? next_time - SECONDS : 0))
  done
}

# enter_state STATE
enter_state() {
  local port
  port=$(basename "$(grep -lx storage "$fdb_directory"/*.class | tail -n 1)" .class)
  case $1 in
  down) fdbcli --timeout 60 --exec "maintenance on zone$port 86400" ;&
  lost) kill -KILL "$(<"$fdb_directory/$port.pid")" ;;
  excluded) fdbcli --timeout 60 --exec "exclude FORCE no_wait 127.0.0.1:$port" ;;
  backup)
    start_job backup_agent -C "$FDB_CLUSTER_FILE"
    fdbbackup start -C "$FDB_CLUSTER_FILE" -d "file://$work_directory/backup-files" --no-stop-when-done
    ;;
  esac
}

# run_phase STATE SECONDS enters STATE after freight's warm-up.
run_phase() {
  start_job measure_rate "$rate" "$2"
  local freight_pid=$!
  sleep $((${WARM_UP_SECONDS:-20} + 4))
  enter_state "$1"
  repeat_large_transaction "$1" "$2"
  wait "$freight_pid"
}

start_foundationdb
start_cluster
import_rows
run_phase healthy "$healthy_seconds"
run_phase "$state" "$degraded_seconds"
check_tables
healthy_median=$(sort -n "$work_directory/healthy" | awk '{ times[NR] = $1 } END { print times[int((NR + 1) / 2)] }')
degraded_max=$(sort -n "$work_directory/$state" | tail -n 1)
echo "healthy_median_seconds=$healthy_median ${state}_max_seconds=$degraded_max"
is_true "$degraded_max <= 2 * $healthy_median"
