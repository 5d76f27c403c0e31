#!/usr/bin/env bash
# Times TiKV's transactional import of a workload's rows, and then `kvbridge migrate copy` and `compare`
# of those rows into kvbridge on FoundationDB. Each round has new clusters with three copies.
#
#   ROUNDS       default 3
#   WORKLOAD     default freight
#   ROWS         default 2000000
#   TOOL         binary that runs migrate (default: KVBRIDGE)
#   COPY_FLAGS   extra flags of copy
#   TIKV_SERVER  binary of tikv-reference (default: built from this checkout)
#   TIKV_FLAGS   flags of `tikv-reference cluster` (default "--small-pools --cache-mib 5120")
#
# copy_seconds is the whole command, and import_seconds excludes the start of the load generator.
# foundationdb-common.sh and cluster.sh list more settings. tikv-server must be on PATH.
set -euo pipefail
bench=$(realpath "$(dirname "$0")/..")

get_pd_addresses() {
  jq -r '.pd | join(",")' "$cluster_directory/cluster.json"
}

# run_migrate SUBCOMMAND [FLAG...] prints the command's seconds, and keeps its result in $work_directory/SUBCOMMAND.
run_migrate() {
  local start_time=$EPOCHREALTIME
  "${TOOL:-$KVBRIDGE}" migrate "$@" --from-pd "$source_addresses" --to-pd "$(get_pd_addresses)" --rate-mib 0 \
    >"$work_directory/$1" 2>"$work_directory/progress" || { tail "$work_directory/$1" "$work_directory/progress" >&2 && return 1; }
  awk "BEGIN { printf \"%.2f\", $EPOCHREALTIME - $start_time }"
}

copy_rows() (
  ENGINE='' SERVER='' CLUSTER_FLAGS='' BASE_PORT=13000
  source "$bench/foundationdb-common.sh"
  start_foundationdb
  start_cluster
  sync
  # shellcheck disable=SC2086 # COPY_FLAGS is a list of words.
  copy_seconds=$(run_migrate copy ${COPY_FLAGS:-})
  compare_seconds=$(run_migrate compare)
  result=$(<"$work_directory/copy")
  echo "keys=$(get_field keys "$result") mb=$(($(get_field bytes "$result") / 1000000)) import_seconds=$import_seconds" \
    "copy_seconds=$copy_seconds ratio=$(awk "BEGIN { printf \"%.2f\", $import_seconds / $copy_seconds }") compare_seconds=$compare_seconds"
)

run_round() (
  export GOFLAGS="${GOFLAGS:-} -tags=fdb"
  ENGINE=tikv SERVER=${TIKV_SERVER:-} CLUSTER_FLAGS=${TIKV_FLAGS:---small-pools --cache-mib 5120} CORE_PLAN=none
  source "$bench/cluster.sh"
  start_cluster
  sync
  run_load --phase load --workload "${WORKLOAD:-freight}" --rows "${ROWS:-2000000}" >/dev/null
  import_seconds=$(sed -nE 's/.*loaded .* in ([0-9.]+) s.*/\1/p' "$work_directory/progress") source_addresses=$(get_pd_addresses)
  copy_rows
)

for ((round = 0; round < ${ROUNDS:-3}; round++)); do
  run_round
done
