#!/usr/bin/env bash
# Runs the fdbcommits binary FDBCOMMITS for 16 s on a new cluster, which bench/foundationdb-cluster.sh's settings
# configure. Prints cores/written MB a second for each role in the last 8 s, and p50/p99 in milliseconds.
set -euo pipefail
binary=${1:?usage: run.sh FDBCOMMITS [FLAG...]} bench=$(dirname "$0")/../../bench directory=$(mktemp -d)
trap '"$bench/foundationdb-cluster.sh" stop "$directory"; rm -rf "$directory"' EXIT
"$bench/foundationdb-cluster.sh" start "$directory" "${FDB_BASE_PORT:-11900}"
{
  "$binary" --cluster-file "$directory/fdb.cluster" --duration 16s "${@:2}" &
  for path in "$directory"/*.pid; do echo "$(<"${path%.pid}.class") $(<"$path")"; done |
    python3 "$bench/usage.py" $((EPOCHSECONDS + 8)) 8 |
    awk '{ total += $2 } $1 ~ /^(log|storage|stateless)$/ { printf "%s=%.2f/%.0f\n", $1, $2, $3 / 1e6 } END { printf "cores=%.2f\n", total }'
  wait $!
} | sort | xargs
