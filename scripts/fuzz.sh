#!/usr/bin/env bash
# Runs every fuzz target, or those whose "PACKAGE NAME" matches PATTERN.
#
#   scripts/fuzz.sh [PATTERN]
#
#   FUZZ_TIME   duration of each target (default 30s)
#   WORKERS     processes of each target (default 2)
#   JOBS        targets at a time (default: half the cores divided by WORKERS)
#
# Go keeps a failing input in the package's testdata/fuzz, where it becomes a test.
set -euo pipefail
cd "$(dirname "$0")/.."
export FUZZ_TIME=${FUZZ_TIME:-30s} WORKERS=${WORKERS:-2}

# run_target PACKAGE NAME prints one line, and the output of a failure. A
# target whose seeds take all of FUZZ_TIME has not been fuzzed, and fails too.
run_target() {
  local output
  if output=$(go test "$1" -run '^$' -fuzz "^$2\$" -fuzztime "$FUZZ_TIME" -fuzzminimizetime 50x -parallel "$WORKERS" 2>&1) &&
    grep -q 'execs: [1-9]' <<<"$output"; then
    echo "ok $1 $2 $(grep -oE 'execs: [0-9]+' <<<"$output" | tail -n 1)"
  else
    printf 'FAIL %s %s\n%s\n' "$1" "$2" "$(tail -n 40 <<<"$output")"
    return 1
  fi
}
export -f run_target

grep -rEo --include='*_test.go' '^func Fuzz\w+' cmd internal test |
  sed -E 's|^(.*)/[^/]*:func |./\1 |' | grep -E -- "${1:-.}" | sort |
  xargs -L 1 -P "${JOBS:-$(($(nproc) / 2 / WORKERS + 1))}" bash -c 'run_target "$@"' run_target
