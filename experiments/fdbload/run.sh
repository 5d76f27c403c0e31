#!/usr/bin/env bash
# Runs the fdbload binary FDBLOAD on a new cluster, which bench/foundationdb-cluster.sh's settings configure.
# Prints cores/written MB a second for each role, and p50/p99 in milliseconds for each kind of request.
set -euo pipefail
binary=${1:?usage: run.sh FDBLOAD} bench=$(dirname "$0")/../../bench directory=$(mktemp -d)
trap '"$bench/foundationdb-cluster.sh" stop "$directory"; rm -rf "$directory"' EXIT
"$bench/foundationdb-cluster.sh" start "$directory" "${FDB_BASE_PORT:-11900}"
exec 3< <(exec "$binary" "$directory/fdb.cluster")
client_pid=$!
read -r _ <&3
{
  { echo "client $client_pid" && for path in "$directory"/*.pid; do echo "$(<"${path%.pid}.class") $(<"$path")"; done; } |
    python3 "$bench/usage.py" $((EPOCHSECONDS + 11)) 20 | awk '{ printf "%s=%.2f/%.0f\n", $1, $2, $3 / 1e6 }'
  sort <&3
} | xargs
