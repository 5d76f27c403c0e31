# shellcheck shell=bash disable=SC2154 # cluster.sh sets the variables.
# Scenarios that run beside `freight`. Source cluster.sh first.
#
#   steady                  freight alone
#   splits-and-moves        a split and a leader move every second
#   hot-row[:WAITERS]       updates of one row (default 2000 waiters)
#   hot-account[:WAITERS]   `bill` on one account
#   large-transaction       one transaction of 200 MB
#   lock-storm              1 million expired locks under 2000 readers
#   garbage-collection      a safe point that advances every 10 s
#   coprocessor             range reads as coprocessor requests

# print_scenario_flags SCENARIO prints its flags of `kvbridge load`, and fails if SCENARIO is unknown.
print_scenario_flags() {
  case $1 in
  steady) ;;
  splits-and-moves) echo --split-interval 1s --move-interval 1s ;;
  hot-row | hot-account) echo "--workload freight,$1" ;;
  hot-row:[1-9]* | hot-account:[1-9]*) echo "--workload freight,${1%:*} --waiters ${1#*:}" ;;
  # The measurement is extended until these two end.
  large-transaction | lock-storm) echo "--workload freight,$1 --duration 5s" ;;
  garbage-collection) echo --gc-interval 10s --gc-life-time 20s ;;
  coprocessor) echo --range-reads coprocessor ;;
  *) return 1 ;;
  esac
}

# measure_scenario SCENARIO RATE DURATION [LOAD_FLAG...] prints one line with the figures of each workload.
measure_scenario() {
  local flags ticks status=0
  flags=$(print_scenario_flags "$1") || { echo "unknown scenario $1; bench/scenarios.sh lists them" >&2 && return 2; }
  ticks=$(read_cpu_ticks)
  rm -f "$work_directory/report.json"
  # shellcheck disable=SC2086 # flags is a list of words.
  run_load --phase run --rate "$2" --duration "$3" --report "$work_directory/report.json" "${@:4}" $flags >/dev/null || status=$?
  echo "rate=$2 $(python3 "$repository/bench/summarize.py" "$work_directory/report.json") steal_percent=$(get_steal_percent "$ticks")"
  save_report "$EPOCHSECONDS-$1"
  return "$status"
}
