#!/usr/bin/env bash
# Runs freight on a new local FoundationDB, and prints the recovery from each fault and from its end.
#
#   bench/faults.sh RATE FAULT...
#
#   kill:TARGET      SIGKILL, and a restart at the fault's end
#   freeze:TARGET    SIGSTOP
#   slow:TARGET      stopped for 90 ms of every 100
#   pause:TARGET:S   stopped for S seconds, with 2 s between the pauses
#   isolate:ROLE     the process loses all its packets
#   cut:ROLE:ROLE    one process of the first role loses its packets to those of the second
#   blackout:S       all of FoundationDB's packets are lost for S seconds, with 2 s between the losses
#   backup           a continuous backup starts (needs fdbbackup and backup_agent)
#   none
#
# A TARGET is a node's name, placement-leader, or a ROLE of FoundationDB such as log, storage or commit_proxy.
# A fault lasts FAULT_SECONDS (default 15), and HEALTHY_SECONDS (default 10) follow it. LOAD_FLAGS go to
# `kvbridge load`, and REPORT_DIRECTORY keeps its report and the logs. Faults of packets need root, nft and
# FDB_SEPARATE_USERS=1. foundationdb-common.sh lists more settings.
set -euo pipefail
[ $# -ge 2 ] || { sed -n '2,/^set /s/^# \?//p' "$0" >&2; exit 2; }
rate=$1 fault_seconds=${FAULT_SECONDS:-15} healthy_seconds=${HEALTHY_SECONDS:-10}
shift
source "$(dirname "$0")/foundationdb-common.sh"
source "$repository/bench/nodes.sh"
filter_table="ip kvbridge_$$"

clean_up() {
  [ -z "${FDB_SEPARATE_USERS:-}" ] || nft delete table "$filter_table" 2>/dev/null || true
  if [ -n "${REPORT_DIRECTORY:-}" ]; then
    mkdir -p "$REPORT_DIRECTORY"
    cp -r "$work_directory"/{report.json,events} "$cluster_directory"/*.log "$fdb_directory/logs" "$REPORT_DIRECTORY" || true
  fi
  stop_processes
  stop_foundationdb
  rm -rf "$work_directory"
}
trap clean_up EXIT

record_event() { echo "$EPOCHREALTIME $*" >>"$work_directory/events"; }

# list_ports ROLE
list_ports() {
  jq -r --arg role "$1" '[.cluster.processes[] | select(any(.roles[]; .role == $role)) | .address | split(":")[1]] | sort[]' <<<"$fdb_status"
}

# find_target TARGET sets pid, and either port or node_name.
find_target() {
  port=$(list_ports "$1" | sed -n 1p) node_name=
  if [ -n "$port" ]; then
    pid=$(<"$fdb_directory/$port.pid")
  else
    node_name=$(resolve_node "$1")
    pid=$(jq -er --arg name "$node_name" '.nodes[] | select(.name == $name).pid' "$cluster_directory/cluster.json")
  fi
}

# stop_process SECONDS
stop_process() { kill -STOP "$pid" && sleep "$1" && kill -CONT "$pid"; }

# drop_packets SECONDS MATCH... takes matches of nft(8).
drop_packets() {
  nft "table $filter_table { chain output { type filter hook output priority 0; $(printf '%s drop; ' "${@:2}")}; }"
  sleep "$1"
  nft delete table "$filter_table"
}

# repeat_during_fault INTERVAL_SECONDS COMMAND...
repeat_during_fault() {
  local deadline=$((SECONDS + fault_seconds))
  while ((SECONDS < deadline)); do "${@:2}" && sleep "$1"; done
}

# run_fault FAULT
run_fault() {
  local action target argument all_ports peers
  IFS=: read -r action target argument <<<"$1"
  all_ports="{ $(basename -s .pid "$fdb_directory"/*.pid | paste -sd,) }"
  [[ $action =~ ^(blackout|backup|none)$ ]] || find_target "$target"
  if [ "$action" = kill ] && [ -n "$node_name" ]; then
    restart_node "$node_name" KILL "$fault_seconds"
    return
  fi
  record_event "$1"
  case $action in
  kill) kill -KILL "$pid" && sleep "$fault_seconds" && "$fdb_script" restart "$fdb_directory" "$port" ;;
  freeze) stop_process "$fault_seconds" ;;
  slow) repeat_during_fault 0.01 stop_process 0.09 ;;
  pause) repeat_during_fault 2 stop_process "$argument" ;;
  isolate) drop_packets "$fault_seconds" "meta skuid $port" "tcp dport $port" ;;
  cut)
    peers="{ $(list_ports "$argument" | paste -sd,) }"
    drop_packets "$fault_seconds" "meta skuid $port tcp dport $peers" "meta skuid $peers tcp dport $port"
    ;;
  blackout) repeat_during_fault 2 drop_packets "$target" "tcp dport $all_ports" "tcp sport $all_ports" ;;
  backup)
    backup_agent -C "$FDB_CLUSTER_FILE" &
    restarted_pids+=($!)
    fdbbackup start -C "$FDB_CLUSTER_FILE" -d "file://$work_directory/backup-files" --no-stop-when-done
    sleep "$fault_seconds"
    ;;
  none) sleep "$fault_seconds" ;;
  *) echo "unknown fault $1" >&2 && return 2 ;;
  esac
}

read_fdb_status() { fdb_status=$(fdbcli --timeout 60 --exec 'status json'); }

start_foundationdb
start_cluster
import_rows
read_fdb_status
# shellcheck disable=SC2086 # LOAD_FLAGS is a list of words.
start_load "$rate" $((3 + $# * (fault_seconds + healthy_seconds + 2))) ${LOAD_FLAGS:-}
sleep 3
for fault in "$@"; do
  generation=$(jq .cluster.generation <<<"$fdb_status")
  run_fault "$fault"
  record_event "end of $fault"
  sleep "$healthy_seconds"
  read_fdb_status
  # A recovery raises the generation by two.
  echo "$fault: fdb_recoveries=$((($(jq .cluster.generation <<<"$fdb_status") - generation) / 2))"
done
finish_load
