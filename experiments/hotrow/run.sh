#!/usr/bin/env bash
# Runs hot-row scenarios on a new cluster, and prints the steps of a hand-over for each.
#
#   KVBRIDGE=GENERATOR SERVER=BINARY experiments/hotrow/run.sh tikv|foundationdb|standin WORKLOAD:WAITERS:MODE:SECONDS[:FREIGHT_RATE]...
#
# GENERATOR is a build with trace.patch. bench/cluster.sh lists more settings.
set -euo pipefail
directory=$(realpath "$(dirname "$0")")
export ROWS=${ROWS:-200000} CORE_PLAN=none
case $1 in
tikv) ENGINE=tikv CLUSTER_FLAGS=--small-pools && source "$directory/../../bench/cluster.sh" ;;
foundationdb) source "$directory/../../bench/foundationdb-common.sh" && start_foundationdb ;;
*) source "$directory/../../bench/cluster.sh" ;;
esac
export KVBRIDGE_TRACE=${KVBRIDGE_TRACE:-$work_directory/trace}
start_cluster
load_rows
for scenario in "${@:2}"; do
  IFS=: read -r workload waiter_count mode seconds rate <<<"$scenario"
  run_load --rows "$ROWS" --workload "${rate:+freight,}$workload" ${rate:+--rate "$rate"} --waiters "$waiter_count" --wake-up-mode "$mode" \
    --warm-up 1s --duration "${seconds}s" >/dev/null || true
  echo "$1 $scenario $(awk '($1 == "bill" || $1 == "update") && NF == 7 { line = "rate=" $3 " longest_ms=" $7 } END { print line }' "$work_directory/report")" \
    "$(grep -oE "\b(${rate:+p99_ms|}errors|violations)=[^ ]+" <<<"$(tail -n 1 "$work_directory/report")" | xargs)" \
    "$(awk '$1 ~ /^max_commits_waited_for/ { print "commits_waited=" $3 }' "$work_directory/report") load=$(cut -d' ' -f1 /proc/loadavg)"
  echo "  $(python3 "$directory/steps.py" "$KVBRIDGE_TRACE")"
done
