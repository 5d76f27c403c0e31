#!/usr/bin/env bash
# Kills adapters while 2,000 transactions wait for one account.
#
#   test/hot-account.sh KVBRIDGE --data-dir DIR [FLAG...]
#
# The flags go to `KVBRIDGE fault-suite`. journal/hot-account-review.md explains the limits.
# Exit status 3 is a failure in which only TiDB's default lock wait timeout of 50 s was
# exceeded, which a slow store causes without any fault. Any other finding gives status 1.
set -euo pipefail
binary=${1:?usage: $0 KVBRIDGE --data-dir DIR [FLAG...]}
shift
output=$(mktemp)
trap 'rm "$output"' EXIT

# No waiter leaves the queue, so the longest wait is measured and then compared with its limits.
"$binary" fault-suite --workload freight,hot-account --rate 500 --rows 200000 --waiters 2000 --lock-wait-timeout 10m \
  --faults kill/adapter --fault-hold 1500ms --fault-gap 4s --fault-duration 25s "$@" 2>&1 | tee "$output" || exit 1

awk '
  # is_in_range is false for a missing value too.
  function is_in_range(name, value, minimum, maximum,    is_met) {
    is_met = value ~ /^[0-9.]+$/ && value + 0 >= minimum && value + 0 <= maximum
    printf "%s is %s, expected %.0f to %.0f: %s\n", name, value, minimum, maximum, is_met ? "ok" : "FAILED"
    return is_met
  }
  function check_range(name, value, minimum, maximum) {
    if (!is_in_range(name, value, minimum, maximum)) status = 1
  }
  /commits per second/ { is_hot = $1 == "hot-account"; report_count++ }
  # --lock-wait-timeout applies to freight too, so its longest transaction is checked.
  /^  [a-z_]+( +[0-9.]+)+$/ && NF == 7 && !is_hot && $7 + 0 > freight_max_ms + 0 { freight_max_ms = $7 }
  $1 == "bill" && !is_hot { bill_p50_ms = $4 }
  $1 == "bill" && is_hot { hand_over_rate = $3; longest_ms = $7 }
  $2 == "=" && is_hot { figures[$1] = $3 }
  $1 == "kill/adapter" { kill_count = $2 }
  END {
    timeout_ms = 50000
    queue_ms = 2000 * bill_p50_ms * 5 / 4
    check_range("workload_reports", report_count, 2, 2)
    check_range("waiters", figures["waiters"], 2000, 2000)
    # Three kills reach the owner of every region.
    check_range("adapter_kills", kill_count, 3, 3)
    check_range("freight_max_ms", freight_max_ms, 1, timeout_ms)
    check_range("max_commit_gap_ms", figures["max_commit_gap_ms"], 0, 3000)
    check_range("max_overtakes", figures["max_overtakes"], 0, 3 * hand_over_rate)
    check_range("longest_transaction_ms against the median of bill", longest_ms, 1, queue_ms > timeout_ms ? queue_ms : timeout_ms)
    if (!is_in_range("longest_transaction_ms against the default timeout", longest_ms, 1, timeout_ms) && !status) status = 3
    exit status
  }' "$output"
