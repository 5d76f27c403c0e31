#!/usr/bin/env bash
# Measures freight alternately without and with one subscriber of all keys, on kvbridge with FoundationDB or, with ENGINE=tikv, on TiKV.
#
#   bench/change-data.sh [RATE...]      0, the default, is a closed loop
#
#   ROUNDS            default 3; 0 only imports
#   DURATION          whole seconds of each run (default 60)
#   FILL_SECONDS      the unmeasured closed loop after the start (default 30)
#   SESSIONS          sessions of each front end (default 384)
#   DATA_DIRECTORY    keeps the data after the script, so that its next run skips the import
#   SUBSCRIBER        binary of bench/changedata (default: built from this checkout)
#
# foundationdb-common.sh, measure.sh and cluster.sh list more settings.
set -euo pipefail
bench=$(realpath "$(dirname "$0")")
if [ "${ENGINE:-}" = tikv ]; then
  CORE_PLAN=none CLUSTER_FLAGS=${CLUSTER_FLAGS:---small-pools --cache-mib 5120}
  source "$bench/cluster.sh"
  source "$bench/measure.sh"
  cluster_directory=${DATA_DIRECTORY:-$work_directory}/cluster
  import_rows() { load_rows; }
else
  source "$bench/foundationdb-common.sh"
  start_foundationdb
fi
if [ -z "${SUBSCRIBER:-}" ]; then
  SUBSCRIBER=$work_directory/changedata
  go -C "$repository" build -o "$SUBSCRIBER" ./bench/changedata
fi
start_cluster
if [ ! -e "$cluster_directory.imported" ]; then
  import_rows
  touch "$cluster_directory.imported"
fi
duration=${DURATION:-60} session_flags=(--sessions "${SESSIONS:-384}")
((${ROUNDS:-3} == 0)) || run_load --phase run --duration "${FILL_SECONDS:-30}s" "${session_flags[@]}" "${run_flags[@]}" >/dev/null
for ((round = 0; round < ${ROUNDS:-3}; round++)); do
  for rate in "${@:-0}"; do
    echo "subscribers=0 $(measure_rate "$rate" "$duration" "${session_flags[@]}")"
    # measure_rate starts its warm-up after 3 to 4 s.
    "$SUBSCRIBER" --pd "$(jq -r '.pd | join(",")' "$cluster_directory/cluster.json")" \
      --warm-up "$((3 + ${WARM_UP_SECONDS:-20}))s" --duration "${duration}s" >"$work_directory/feed" &
    subscriber_pid=$!
    result=$(measure_rate "$rate" "$duration" "${session_flags[@]}")
    wait "$subscriber_pid"
    echo "subscribers=1 $result $(grep -oE 'feed_[a-z0-9_]+=[0-9.]+' "$work_directory/feed" | xargs)"
  done
done
