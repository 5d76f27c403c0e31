#!/usr/bin/env bash
# Runs freight.sh alternately on the servers of the commit in BASELINE and of this
# checkout, RUN_COUNT (default 3) times each, with this checkout's load generator.
#
#   BASELINE_RATES, RATES   the rates of each side (default: search)
#   BASELINE_CORE_PLAN      the baseline's CORE_PLAN; it needs more of the cores for its servers
set -euo pipefail
cd "$(dirname "$0")/.."
baseline_directory=$(mktemp -d)
trap 'rm -rf "$baseline_directory"' EXIT
scripts/build-commit.sh "$(cat bench/BASELINE)" "$baseline_directory/kvbridge"
baseline_core_plan=${BASELINE_CORE_PLAN:-$( (($(nproc --all) >= 32)) && echo "4 3 5" || echo none)}
# shellcheck disable=SC2086 # The rates are lists of words.
for run in $(seq "${RUN_COUNT:-3}"); do
  echo "run $run, baseline"
  CORE_PLAN=$baseline_core_plan SERVER=$baseline_directory/kvbridge bench/freight.sh ${BASELINE_RATES:-}
  echo "run $run, checkout"
  bench/freight.sh ${RATES:-}
done
