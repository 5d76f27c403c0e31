#!/usr/bin/env bash
# Offers a small FoundationDB cluster twice its capacity, and measures its recovery.
#
#   ADAPTER_CORES   cores that the adapters share, as a list for taskset (default 0-1)
#   STORE_CORES     cores of FoundationDB and placement (default 2-7)
#   LOAD_CORES      cores of the load generator (default: from 8 on)
#   PEAK_SESSIONS   sessions of each front end in the closed loops that find the peak (default "32 128")
#   PEAK_SECONDS    length of each of those (default 30)
#   SECONDS_OVER    length of the overload (default 300)
#   SECONDS_AFTER   time for which the second generator outlasts it (default 60)
#
# A second generator offers a twentieth of the peak throughout and afterwards. Its latency shows the recovery.
# foundationdb-common.sh and cluster.sh list more settings.
set -euo pipefail
export FRONTENDS=${FRONTENDS:-16} ROWS=${ROWS:-1000000}
source "$(dirname "$0")/foundationdb-common.sh"
overload_seconds=${SECONDS_OVER:-300}

pin_servers() {
  local role pid cores
  while read -r role pid; do
    [ "$role" = adapter ] && cores=${ADAPTER_CORES:-0-1} || cores=${STORE_CORES:-2-7}
    taskset -apc "$cores" "$pid" >/dev/null 2>&1 || true # A thread that ends meanwhile makes it fail.
  done < <(list_nodes && list_store_processes)
  load_cores=${LOAD_CORES:-8-$((core_count - 1))}
  load_procs=$(taskset -c "$load_cores" nproc)
}

# print_adapter_memory prints the highest value among the adapters of a field of /proc/PID/status, in MB.
print_adapter_memory() {
  list_nodes | awk '$1 == "adapter" { print "/proc/" $2 "/status" }' | xargs awk -v field="$1:" '$1 == field && $2 > max { max = $2 } END { printf "%d", max / 1000 }'
}

ADAPTER_FLAGS="--max-procs $(taskset -c "${ADAPTER_CORES:-0-1}" nproc) ${ADAPTER_FLAGS:-}"
[ -f "$FDB_CLUSTER_FILE" ] && needs_import=false || needs_import=true
start_foundationdb
start_cluster
! "$needs_import" || import_rows
pin_servers

peak=0
for sessions in ${PEAK_SESSIONS:-32 128}; do
  result=$(run_load --phase run --sessions "$sessions" --duration "${PEAK_SECONDS:-30}s" "${run_flags[@]}")
  echo "closed loop, $sessions sessions each: $(cut -d' ' -f1-5 <<<"$result")"
  ! is_true "$(get_field tps "$result") > $peak" || peak=$(get_field tps "$result")
done
memory_before=$(print_adapter_memory VmRSS)

start_time=$((EPOCHSECONDS + 3))
taskset -c "$load_cores" "$KVBRIDGE" load --cluster-dir "$cluster_directory" --phase run --frontends 1 --first-frontend "$FRONTENDS" --max-procs 2 \
  --rate "$((${peak%.*} / 20))" --start-at "$start_time" --warm-up 0s --duration "$((overload_seconds + ${SECONDS_AFTER:-60}))s" --report "$work_directory/second.json" >/dev/null 2>&1 &
second_pid=$!
status=0
run_load --phase run --rate "$((${peak%.*} * 2))" --start-at "$start_time" --warm-up 0s --duration "${overload_seconds}s" \
  --report "$work_directory/overload.json" "${run_flags[@]}" | cut -d' ' -f1-5 || status=1
wait "$second_pid" || status=1

# The backlog ends with the first generator's last commit.
jq -rs --argjson peak "$peak" --argjson seconds "$overload_seconds" '
  map(.workloads[0].timeline) as [$first, $second] |
  [range($seconds) | $first[.].commits + $second[.].commits] as $commits |
  ($first | map(.commits > 0) | rindex(true)) as $last |
  "overload: peak=\($peak) tps=\($commits | add / $seconds | round) percent_of_peak=\($commits | add / $seconds / $peak * 100 | round)",
  "commits a second, in tenths of the run: \([range(10) | $commits[(. * $seconds / 10 | floor):((. + 1) * $seconds / 10 | floor)] | add / length | round] | join(" "))",
  "p99 ms in each second from the end of the backlog: \($second[$last:$last + 12] | map(.p99_ms | round) | join(" "))"
' "$work_directory/overload.json" "$work_directory/second.json"
echo "largest adapter: before_mb=$memory_before highest_mb=$(print_adapter_memory VmHWM)"
check_tables || status=1
exit "$status"
