#!/usr/bin/env bash
# Compares the ways of answering a pessimistic lock, each on a new cluster.
#
#   bench/lock-witnesses.sh standin|foundationdb
#
#   VARIANTS        any of: store (after the store's commit), witnesses, auto (the default setting),
#                   memory (before any sync), or the path of another kvbridge (default: the four names)
#   STEPS           any of: freight (latency and CPU at each of RATES), hot-account (hand-overs a second),
#                   failover (transactions that fail when each adapter is killed in turn; must be last) (default: all)
#   RATES           open-loop rates; failover uses the first (default 2000)
#   ROUNDS          alternating rounds (default 3)
#   STEP_SECONDS    measured time of freight and hot-account (default 10)
#   WAITERS         transactions on the hot account (default 20)
#
# ROWS defaults to 200000 here. cluster.sh and foundationdb-common.sh list more settings.
# build-with-commit-delay.sh builds a KVBRIDGE with a slower store.
set -euo pipefail
export ROWS=${ROWS:-200000}
unset DATA_DIRECTORY
case ${1:-} in
standin) source "$(dirname "$0")/cluster.sh" ;;
foundationdb) source "$(dirname "$0")/foundationdb-common.sh" && start_foundationdb ;;
*) sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2 ;;
esac
read -ra rates <<<"${RATES:-2000}"
step_seconds=${STEP_SECONDS:-10} cluster_count=0 status=0

# print_result STEP prints one line for the last report. Only a violation fails the script.
print_result() {
  local result
  result=$(tail -n 1 "$work_directory/report")
  echo "round=$round variant=$(basename "$variant") step=$1" \
    "$(awk '$1 == "bill" && NF == 7 { printf "bill_rate=%s bill_p50_ms=%s bill_p99_ms=%s", $3, $4, $5 }' "$work_directory/report")" \
    "$(grep -oE '\b(tps|p99_ms|errors|violations|[a-z]+_cpu_ms)=[^ ]+' <<<"$result" | xargs) load_average=$(cut -d' ' -f1 /proc/loadavg)"
  [ "$(get_field violations "$result")" = 0 ] || status=1
}

# kill_adapters kills each adapter in turn, and restarts it after its failover.
kill_adapters() {
  local name argv
  for name in $(jq -r '.nodes[] | select(.role == "adapter") | .name' "$cluster_directory/cluster.json"); do
    sleep 3
    kill -KILL "$(jq --arg name "$name" '.nodes[] | select(.name == $name) | .pid' "$cluster_directory/cluster.json")"
    sleep 2
    mapfile -t argv < <(jq -r --arg name "$name" '.nodes[] | select(.name == $name) | .argv[]' "$cluster_directory/cluster.json")
    "${argv[@]}" >>"$cluster_directory/$name.log" 2>&1 &
    restarted_pids+=($!)
  done
}

measure_failover() (
  restarted_pids=()
  trap 'kill "${restarted_pids[@]}" 2>/dev/null; wait' EXIT
  run_load --phase run --rate "${rates[0]}" --warm-up 1s --duration 18s >/dev/null &
  load_pid=$!
  kill_adapters
  wait "$load_pid"
)

run_step() {
  local rate
  case $1 in
  freight)
    for rate in "${rates[@]}"; do
      run_load --phase run --rate "$rate" --warm-up 4s --duration "${step_seconds}s" >/dev/null || true
      print_result "freight rate=$rate"
    done
    ;;
  hot-account)
    run_load --workload hot-account --waiters "${WAITERS:-20}" --warm-up 2s --duration "${step_seconds}s" >/dev/null || true
    print_result hot-account
    ;;
  failover)
    measure_failover || true
    print_result failover
    ;;
  *) echo "STEPS has $1, expected freight, hot-account or failover" >&2 && exit 2 ;;
  esac
}

for ((round = 1; round <= ${ROUNDS:-3}; round++)); do
  for variant in ${VARIANTS:-store witnesses auto memory}; do
    server=$KVBRIDGE flags=
    case $variant in
    store) flags=--lock-witnesses=never ;;
    witnesses) flags=--lock-witnesses=always ;;
    memory) flags="--lock-witnesses=never --in-memory-pessimistic-locks" ;;
    auto) ;;
    *) server=$variant ;;
    esac
    rm -rf "$cluster_directory"
    cluster_count=$((cluster_count + 1))
    SERVER=$server ADAPTER_FLAGS="${ADAPTER_FLAGS:-} $flags" CLUSTER_FLAGS="${CLUSTER_FLAGS:-} --key-prefix $cluster_count/" start_cluster
    load_rows
    for step in ${STEPS:-freight hot-account failover}; do
      run_step "$step"
    done
    stop_cluster
  done
done
exit "$status"
