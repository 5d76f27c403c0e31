#!/usr/bin/env bash
# Runs freight once for each pair of a load and a variant, and prints one line for each.
#
#   experiments/eventloop/compare.sh DIRECTORY 'LOAD...' 'VARIANT...' [MEASURE_FLAG...]
#   experiments/eventloop/compare.sh build 'f2 f40+r10000' 'A C2+t250+raw D' --duration 4s
#
# DIRECTORY holds the programs kvbridge and eventloop, and the file eventloop.table.
# A load or a variant is a list of the terms below, joined by "+".
set -euo pipefail
directory=$1 loads=$2 variants=$3 cases=()

print_flags() {
  for term in ${1//+/ }; do
    case $term in
      A) ;;
      B[0-9]*) echo "--own-regions --loops ${term:1} --shards ${term:1} --procs $((${term:1} + 2))" ;;
      C[0-9]*) echo "--loops ${term:1} --procs $((${term:1} + 2))" ;;
      D) echo --transport grpc ;;
      E) echo --transport goroutines ;;
      gated | blocking | raw) echo "--wait $term" ;;
      direct | combine) echo "--$term" ;;
      poll) echo --poll-store ;;
      generated) echo --pooled-decoder=false ;;
      instant) echo --read-delay 0 --commit-delay 0 --miss-share 0 ;;
      s[0-9]*) echo "--shards ${term:1}" ;;
      t[0-9]*) echo "--tick ${term:1}us" ;;
      p[0-9]*) echo "--procs ${term:1}" ;;
      i[0-9]*) echo "--commit-interval ${term:1}us" ;;
      # The terms of a load: front ends, sessions of each, open-loop rate, GOMAXPROCS, and the final check.
      f[0-9]*) echo "--frontends ${term:1} --sessions $((768 / ${term:1}))" ;;
      n[0-9]*) echo "--sessions ${term:1}" ;;
      r[0-9]*) echo "--rate ${term:1} --sessions 512" ;;
      g[0-9]*) echo "--max-procs ${term:1}" ;;
      check) echo --phase all ;;
      *) echo "unknown term $term" >&2 && return 2 ;;
    esac
  done
}

for load in $loads; do
  for variant in $variants; do
    server_flags=$(print_flags "$variant") load_flags=$(print_flags "$load")
    cases+=("$load $variant: $server_flags: --phase run --max-procs 16 $load_flags")
  done
done
exec "$directory/eventloop" measure --kvbridge "$directory/kvbridge" --table "$directory/eventloop.table" "${@:4}" "${cases[@]}"
