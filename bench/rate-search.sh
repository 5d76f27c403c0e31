#!/usr/bin/env bash
# Finds the highest offered rate of freight that a running cluster with imported rows sustains.
#
#   bench/rate-search.sh START_RATE STEP DURATION LOAD_FLAG...
#   bench/rate-search.sh 4000 500 20s --pd 127.0.0.1:2379 --rows 5000000
#
# A probe passes with p99 <= P99_LIMIT_MS (default 50), no error, no unstarted arrival and 98% of
# the rate committed. The search leaves START_RATE in doubling strides until the verdict changes,
# and then bisects to STEP. It prints every probe, and last the highest rate that passed.
#
# Each LOAD_FLAG goes to `kvbridge load`. --cluster-dir in place of --pd adds the CPU time of that
# directory's nodes, which excludes FoundationDB. cluster.sh describes KVBRIDGE and FRONTENDS.
set -euo pipefail
if [ $# -lt 4 ] || ! [[ $1 =~ ^[1-9][0-9]*$ && $2 =~ ^[1-9][0-9]*$ ]] || (($1 % $2)); then
  echo "usage: bench/rate-search.sh START_RATE STEP DURATION LOAD_FLAG..., where START_RATE is a positive multiple of STEP" >&2
  exit 2
fi
rate=$1 step=$2 duration=$3 load_flags=("${@:4}")
source "$(dirname "$0")/cluster.sh"

# probe_rate RATE prints one line and succeeds if the probe passes. It ends the script after a
# violation, or if the load has no result.
probe_rate() {
  local result verdict=pass
  result=$("$KVBRIDGE" load --phase run --frontends "${FRONTENDS:-2}" --max-procs "$load_procs" --warm-up 5s "${load_flags[@]}" \
    --rate "$1" --duration "$duration" 2>"$work_directory/progress" | tee "$work_directory/report" | tail -n 1) || verdict=fail
  if [ "$(get_field violations "$result")" != 0 ]; then
    cat "$work_directory/progress" "$work_directory/report" >&2
    exit 1
  fi
  holds_rate "$1" "$result" || verdict=fail
  echo "rate=$1 verdict=$verdict $result"
  [ "$verdict" = pass ]
}

# Either bound is 0 until a probe sets it.
highest_passed=0 lowest_failed=0 stride=$step
until ((lowest_failed - highest_passed == step)); do
  if probe_rate "$rate"; then highest_passed=$rate; else lowest_failed=$rate; fi
  if ((lowest_failed == 0)); then
    rate=$((highest_passed + stride))
  elif ((highest_passed == 0 && stride < lowest_failed)); then
    rate=$((lowest_failed - stride))
  else
    rate=$(((highest_passed + lowest_failed) / step / 2 * step))
  fi
  stride=$((2 * stride))
done
echo "highest_rate=$highest_passed"
((highest_passed > 0))
