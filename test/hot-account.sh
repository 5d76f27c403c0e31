#!/usr/bin/env bash
# Kills adapters while 2,000 transactions wait for one account.
#
#   test/hot-account.sh KVBRIDGE --data-dir DIR [FLAG...]
#
# The flags go to `KVBRIDGE fault-suite`. docs/fault-testing.md explains the limits.
set -euo pipefail
binary=${1:?usage: $0 KVBRIDGE --data-dir DIR [FLAG...]}
shift
output=$(mktemp)
trap 'rm "$output"' EXIT

# No waiter leaves the queue, so the longest wait is measured and then compared with its limit.
"$binary" fault-suite --workload freight,hot-account --rate 500 --rows 200000 --waiters 2000 --lock-wait-timeout 10m \
  --faults kill/adapter --fault-hold 1500ms --fault-gap 4s --fault-duration 25s "$@" 2>&1 | tee "$output"

awk '
  function check_limit(name, value, limit) {
    is_met = value != "" && value <= limit
    printf "%s is %s, limit %.0f: %s\n", name, value, limit, is_met ? "ok" : "FAILED"
    if (!is_met) status = 1
  }
  /commits per second/ { is_hot = $1 == "hot-account" }
  $1 == "bill" && !is_hot { bill_p50_ms = $4 }
  $1 == "bill" && is_hot { hand_over_rate = $3; longest_ms = $7 }
  $2 == "=" && is_hot { figures[$1] = $3 }
  END {
    queue_ms = 2000 * bill_p50_ms * 5 / 4
    check_limit("longest_transaction_ms", longest_ms, queue_ms > 50000 ? queue_ms : 50000)
    check_limit("max_commit_gap_ms", figures["max_commit_gap_ms"], 3000)
    check_limit("max_overtakes", figures["max_overtakes"], 3 * hand_over_rate)
    exit status
  }' "$output"
