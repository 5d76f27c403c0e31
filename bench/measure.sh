# shellcheck shell=bash disable=SC2154 # cluster.sh sets the variables.
# Functions that measure freight, with the CPU time and the disk bytes of all servers. Source cluster.sh first.
#
#   GC_FLAGS           garbage collection during a run (default "--gc-interval 10s --gc-life-time 20s")
#   LOAD_FLAGS         extra flags of each run
#   WARM_UP_SECONDS    unmeasured time before each run (default 20)
#   REPORT_DIRECTORY   receives each run's full report (default: none)

read -ra run_flags <<<"${GC_FLAGS---gc-interval 10s --gc-life-time 20s} ${LOAD_FLAGS:-}"

# foundationdb-common.sh replaces these two, for a store that cluster.json does not list.
list_store_processes() { :; }
print_store_state() { :; }

# check_tables fails if freight's final check finds a violation.
check_tables() {
  local result status=0
  result=$(run_load --phase check) || status=$?
  echo "final check: $(grep -oE 'errors=[0-9]+ violations=[0-9]+' <<<"$result")"
  return "$status"
}

# measure_rate RATE SECONDS [LOAD_FLAG...] runs freight, in a closed loop if RATE is 0. It prints one line: latency, then
# the CPU time of each role and the disk bytes of all servers for each committed transaction, then the store's state.
measure_rate() {
  local start_time=$((EPOCHSECONDS + 4)) warm_up_seconds=${WARM_UP_SECONDS:-20} result usage sampler_pid ticks status=0
  ticks=$(read_cpu_ticks)
  { list_nodes && list_store_processes; } |
    python3 "$repository/bench/usage.py" $((start_time + warm_up_seconds)) "$2" >"$work_directory/usage" &
  sampler_pid=$!
  result=$(run_load --phase run --rate "$1" --start-at "$start_time" --warm-up "${warm_up_seconds}s" --duration "$2s" \
    "${run_flags[@]}" "${@:3}") || status=$?
  wait "$sampler_pid"
  usage=$(awk -v tps="$(get_field tps "$result")" 'tps > 0 {
      printf "%s_cpu_ms=%.3f ", $1, 1000 * $2 / tps
      if ($1 ~ /^fdb_(log|storage)$/) disks = disks sprintf(" %s_write_kb=%.1f", $1, $3 / tps / 1000)
      cpu += $2; written += $3; read += $4
    }
    END { if (tps > 0) printf "server_cpu_ms=%.3f%s disk_write_kb=%.1f disk_read_kb=%.1f", 1000 * cpu / tps, disks, written / tps / 1000, read / tps / 1000 }
    ' "$work_directory/usage")
  echo "rate=$1 $(grep -oE '\b(tps|write_tps|p50_ms|p99_ms|errors|violations|unstarted|frontend_cpu_ms)=[^ ]+' <<<"$result" | xargs) $usage" \
    "$(print_store_state) steal_percent=$(get_steal_percent "$ticks") load_average=$(cut -d' ' -f1 /proc/loadavg)"
  save_report "$start_time-rate-$1"
  return "$status"
}
