#!/usr/bin/env bash
# Prints the merged report of one run, and the use of each role's machines.
#
#   summarize.sh NAME DIRECTORY
#
# DIRECTORY holds a copy of each machine's OUTPUT_DIRECTORY (see node.sh). The merged
# report is written to DIRECTORY/NAME.json.
set -euo pipefail
name=${1:?run name} directory=${2:?directory}
find "$directory" -mindepth 2 -name "$name.usage" -exec cat {} + | awk -F '[ =]' '
  {
    role = $2; count[role]++; cores[role] += $4
    for (field = 6; field <= NF; field += 2) {
      titles[field] = $(field - 1)
      sum[role, field] += $field
      if ($field > highest[role, field]) highest[role, field] = $field
    }
  }
  END {
    printf "%-13s %8s %5s", "sum/max", "machines", "cores"
    for (field = 6; field in titles; field += 2) printf " %13s", titles[field]
    print ""
    for (role in count) {
      printf "%-13s %8d %5d", role, count[role], cores[role]
      for (field = 6; field in titles; field += 2) printf " %13s", sprintf("%.1f/%.1f", sum[role, field], highest[role, field])
      print ""
    }
  }'
"${KVBRIDGE:-kvbridge}" merge-reports --report "$directory/$name.json" "$directory"/*/"$name.json"
