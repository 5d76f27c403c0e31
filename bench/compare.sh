#!/usr/bin/env bash
# Runs freight.sh alternately on the servers of the commit in BASELINE and of this
# checkout, RUN_COUNT (default 3) times each, with this checkout's load generator.
set -euo pipefail
cd "$(dirname "$0")/.."
baseline_directory=$(mktemp -d)
trap 'rm -rf "$baseline_directory"' EXIT
git archive "$(cat bench/BASELINE)" | tar -x -C "$baseline_directory"
go -C "$baseline_directory" build -o kvbridge ./cmd/kvbridge
for run in $(seq "${RUN_COUNT:-3}"); do
  echo "run $run, baseline: $(SERVER=$baseline_directory/kvbridge bench/freight.sh | tail -n 1)"
  echo "run $run, checkout: $(bench/freight.sh | tail -n 1)"
done
