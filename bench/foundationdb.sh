#!/usr/bin/env bash
# Measures freight on a new local FoundationDB with three copies.
#
#   bench/foundationdb.sh RATE...    imports once, runs each rate with garbage collection, and checks the tables
#   bench/foundationdb.sh key-rate   writes random keys as fast as back-pressure allows
#
#   DURATION   whole seconds of each measurement (default 60s)
#
# foundationdb-common.sh and measure.sh list more settings.
set -euo pipefail
: "${1:?usage: bench/foundationdb.sh key-rate|RATE...}"
duration=${DURATION:-60s}
[[ $duration =~ ^[0-9]+s?$ ]] || { echo "DURATION is $duration, expected whole seconds such as 60s" >&2; exit 2; }
source "$(dirname "$0")/foundationdb-common.sh"
start_foundationdb

if [ "$1" = key-rate ]; then
  go -C "$repository" test ./internal/store/kv/fdb -count 1 -v -run 'Overload.*Bounded' -fdb-overload "${duration%s}s"
  exit
fi

start_cluster
import_rows
status=0
for rate in "$@"; do
  measure_rate "$rate" "${duration%s}" || status=$?
done
sed -n '/^per transaction/,$p' "$work_directory/report" | grep -E '^  ' | sed -E 's/kvbridge_|_total//g' | xargs
check_tables
exit "$status"
