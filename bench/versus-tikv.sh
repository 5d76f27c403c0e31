#!/usr/bin/env bash
# Measures freight alternately on TiKV and on kvbridge with FoundationDB, each with three copies.
#
#   bench/versus-tikv.sh all DIR [ENGINE...]       import, ROUNDS times measure, check and report
#   bench/versus-tikv.sh import DIR [ENGINE...]    creates each engine's data in DIR, about 10 GB each
#   bench/versus-tikv.sh measure DIR [NAME...]     one turn of each engine (default: all), about 7 minutes each
#   bench/versus-tikv.sh check DIR [NAME...]       freight's final check of the tables
#   bench/versus-tikv.sh report DIR                every run, and the ratios to the first engine that was measured
#
# ENGINE is tikv, checkout (this checkout's code at each turn), a commit, or NAME=BINARY. The default
# is tikv and checkout. An engine runs only during its turn, so nothing is left to stop: delete DIR
# at the end. A turn starts the engine, fills its caches in a closed loop, and makes the MEASUREMENTS:
#
#   closed   a closed loop: the rate, and the server CPU and the disk bytes of a transaction
#   third    the same at a third of the first closed loop's rate, which is thus equal for all engines
#   search   the highest rate with a p99 of 50 ms, in the short probes of rate-search.sh
#   ladder   the same among LADDER_RATES, each for DURATION, until p99 exceeds twice the limit
#   hold     the engine's last such rate for DURATION, and 10% less after each failure
#   RATE     a number: that rate
#   SCENARIO a name from scenarios.sh, beside freight at SCENARIO_RATE (default 6000)
#
#   MEASUREMENTS       default "closed third search hold"
#   ROUNDS             default 3
#   DURATION           whole seconds of each measurement but search (default 60s)
#   PROBE_DURATION     time of a search's probe (default 10s)
#   LADDER_RATES       in ascending order (default 5000, and 8000 to 24000 in steps of 2000)
#   STEP               resolution of search and hold (default 1000)
#   HOLD_ATTEMPTS      default 2; a later hold continues below the last failure
#   FILL_SECONDS       the unmeasured closed loop after a start (default 30)
#   WARM_UP_SECONDS    unmeasured time before each measurement (default 10)
#   ROWS               default 5000000
#   FRONTENDS          default 2
#   SESSIONS           sessions of all front ends in a closed loop (default 768)
#   RANGE_READS        scan (default) or coprocessor
#   TIKV_FLAGS         flags of `tikv-reference cluster` (default "--small-pools --cache-mib 5120")
#   RESULTS            file that receives a line for each run (default DIR/results); use a new one for new code
#
# foundationdb-common.sh, measure.sh and cluster.sh list more settings. tikv-server must be on PATH.
set -euo pipefail
bench=$(realpath "$(dirname "$0")")
if [ $# -lt 2 ] || ! [[ $1 =~ ^(all|import|measure|check|report)$ ]]; then
  sed -n '2,/^set /s/^# \?//p' "$0" >&2
  exit 2
fi
source "$bench/scenarios.sh"
action=$1 directory=$(realpath -m "$2")
shift 2
duration=${DURATION:-60s} step=${STEP:-1000} results=${RESULTS:-$directory/results}
read -ra measurements <<<"${MEASUREMENTS:-closed third search hold}"
export FRONTENDS=${FRONTENDS:-2} CORE_PLAN=none WARM_UP_SECONDS=${WARM_UP_SECONDS:-10}
export LOAD_FLAGS="--range-reads ${RANGE_READS:-scan} ${LOAD_FLAGS:-}"
scenario="frontends=$FRONTENDS range_reads=${RANGE_READS:-scan}"
session_flags=(--sessions $(((${SESSIONS:-768} + FRONTENDS - 1) / FRONTENDS)))

fail() {
  echo "$*" >&2
  exit 1
}

[[ $duration =~ ^[0-9]+s?$ ]] || fail "DURATION is $duration, expected whole seconds such as 60s"
for measurement in "${measurements[@]}"; do
  [[ $measurement =~ ^(closed|third|search|ladder|hold|[1-9][0-9]*)$ ]] || print_scenario_flags "$measurement" >/dev/null ||
    fail "MEASUREMENTS has $measurement, expected closed, third, search, ladder, hold, a rate or a scenario"
done

# with_engine NAME COMMAND... runs COMMAND while only that engine runs.
with_engine() (
  engine=$1
  if [ "$engine" = tikv ]; then
    ENGINE=tikv SERVER='' CLUSTER_FLAGS=${TIKV_FLAGS:---small-pools --cache-mib 5120}
    source "$bench/cluster.sh"
    source "$bench/measure.sh"
    cluster_directory=$directory/tikv/cluster
    import_rows() { load_rows; }
  else
    ENGINE='' SERVER=$directory/$engine/kvbridge DATA_DIRECTORY=$directory/$engine
    [ "$engine" != checkout ] || SERVER=$KVBRIDGE
    source "$bench/foundationdb-common.sh"
    start_foundationdb
  fi
  # The previous engine's dirty pages must not reach the disk during this turn.
  sync
  start_cluster
  "${@:2}"
)

# record_result MEASUREMENT LINE
record_result() {
  echo "engine=$engine measurement=$1 $scenario $2" | tee -a "$results"
}

# list_results ENGINE_PATTERN MEASUREMENT_PATTERN prints the matching lines of this scenario.
list_results() {
  grep -sE "^engine=($1) measurement=($2) $scenario " "$results" || true
}

# round_rate EXPRESSION prints its value, rounded down to a positive multiple of STEP.
round_rate() {
  awk "BEGIN { step_count = int(($1) / $step); print (step_count ? step_count : 1) * $step }"
}

# check_result ends the script if $result has a violation or a server has exited. A failed transaction is a result.
check_result() {
  local role pid
  [ "$(get_field violations "$result")" = 0 ] || fail "$engine has a violation or no result: $result"
  while read -r role pid; do
    [ -e "/proc/$pid/exe" ] || fail "$engine's $role process $pid has exited"
  done < <(list_nodes && list_store_processes)
}

# run_rate MEASUREMENT RATE [LOAD_FLAG...] records one run and leaves its line in $result.
run_rate() {
  result=$(measure_rate "$2" "${duration%s}" "${@:3}") || true
  check_result
  [ "$1" != hold ] || result+=" verdict=$(holds_rate "$2" "$result" && echo pass || echo fail)"
  record_result "$1" "seconds=${duration%s} $result"
}

run_scenario() {
  result=$(measure_scenario "$1" "${SCENARIO_RATE:-6000}" "${duration%s}s" --warm-up "${WARM_UP_SECONDS}s" "${run_flags[@]}") || true
  check_result
  record_result "$1" "$result"
}

measure_closed() {
  run_rate closed 0 "${session_flags[@]}"
}

measure_third() {
  local closed_rate
  closed_rate=$(get_field tps "$(list_results '[^ ]+' closed | sed -n 1p)")
  [ -n "$closed_rate" ] || fail "third needs a closed measurement with $scenario in $results"
  run_rate third $((${closed_rate%.*} / 3))
}

measure_search() {
  local start_rate
  start_rate=$(get_field rate "$(list_results "$engine" search | tail -n 1)")
  : "${start_rate:=$(get_field tps "$(list_results "$engine" closed | tail -n 1)" | sed 's,$, * 0.7,')}"
  "$bench/rate-search.sh" "$(round_rate "${start_rate:-4000}")" "$step" "${PROBE_DURATION:-10s}" \
    --cluster-dir "$cluster_directory" "${run_flags[@]}" >"$work_directory/search" || true
  while read -r result; do
    case $result in
    highest_rate=*) record_result search "${result#highest_}" && return ;;
    # The load generator's server_cpu_ms omits FoundationDB.
    *) record_result probe "$(sed -E 's/ server_cpu_ms=[^ ]+//' <<<"$result")" ;;
    esac
  done <"$work_directory/search"
  fail "the search on $engine has a violation or no result"
}

measure_ladder() {
  local rate highest_rate=0
  for rate in ${LADDER_RATES:-5000 $(seq 8000 2000 24000)}; do
    run_rate "$rate" "$rate"
    ! holds_rate "$rate" "$result" || highest_rate=$rate
    is_true "$(get_field p99_ms "$result") <= 2 * ${P99_LIMIT_MS:-50}" || break
  done
  record_result search "rate=$highest_rate"
}

measure_hold() {
  local attempt rate
  result=$(list_results "$engine" 'search|hold' | tail -n 1)
  [ -n "$result" ] || fail "hold needs a search of $engine with $scenario in $results"
  for ((attempt = 0; attempt < ${HOLD_ATTEMPTS:-2}; attempt++)); do
    rate=$(get_field rate "$result")
    [ "$(get_field verdict "$result")" != fail ] || rate="$rate * 0.9"
    run_rate hold "$(round_rate "$rate")"
    [ "$(get_field verdict "$result")" = fail ] || break
  done
}

run_turn() {
  local measurement
  run_load --phase run --duration "${FILL_SECONDS:-30}s" "${session_flags[@]}" "${run_flags[@]}" >/dev/null ||
    [ "$(get_field violations "$(tail -n 1 "$work_directory/report")")" = 0 ]
  for measurement in "${measurements[@]}"; do
    case $measurement in
    [0-9]*) run_rate "$measurement" "$measurement" ;;
    closed | third | search | ladder | hold) "measure_$measurement" ;;
    *) run_scenario "$measurement" ;;
    esac
  done
}

import_engines() {
  local argument name
  [ $# -gt 0 ] || set -- tikv checkout
  for argument in "$@"; do
    name=${argument%%=*}
    [[ $name =~ ^[[:alnum:]][[:alnum:]_-]*$ ]] || fail "engine name '$name' must consist of letters, digits, - and _"
    [ ! -e "$directory/$name" ] || fail "$directory/$name exists; delete it to import again"
    case $argument in
    tikv | checkout) mkdir -p "$directory/$name" ;;
    tikv=* | checkout=*) fail "engine name $name is reserved" ;;
    *=*) install -D "${argument#*=}" "$directory/$name/kvbridge" ;;
    *) GOFLAGS="${GOFLAGS:-} -tags=fdb" "$bench/../scripts/build-commit.sh" "$name" "$directory/$name/kvbridge" ;;
    esac
    echo "importing into $name"
    with_engine "$name" import_rows
    grep -qsx "$name" "$directory/engines" || echo "$name" >>"$directory/engines"
  done
}

# for_each_engine COMMAND [NAME...]
for_each_engine() {
  local name names=("${@:2}")
  [ $# -gt 1 ] || mapfile -t names <"$directory/engines"
  for name in "${names[@]}"; do
    grep -qsx "$name" "$directory/engines" || fail "$directory has no complete import of $name"
    echo "starting $name"
    with_engine "$name" "$1"
  done
}

if [ "$action" != report ] && [ -z "${KVBRIDGE:-}" ]; then
  export KVBRIDGE=$directory/kvbridge
  go -C "$bench/.." build -tags fdb -o "$KVBRIDGE" ./cmd/kvbridge
fi
case $action in
import) import_engines "$@" ;;
measure) for_each_engine run_turn "$@" ;;
check) for_each_engine check_tables "$@" ;;
report) python3 "$bench/versus-report.py" "$results" ;;
all)
  import_engines "$@"
  for ((round = 0; round < ${ROUNDS:-3}; round++)); do
    for_each_engine run_turn
  done
  for_each_engine check_tables
  python3 "$bench/versus-report.py" "$results"
  ;;
esac
