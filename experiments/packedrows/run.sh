#!/usr/bin/env bash
# Runs the packedrows binary BINARY with FLAGS on a new cluster in DIRECTORY, which it deletes afterwards.
# Standard input has the cases. bench/foundationdb-cluster.sh's settings configure the cluster; COPIES=1
# keeps one log and one storage process of it, and CACHE_MIB and PAGE_BYTES replace the tuned values.
set -euo pipefail
binary=${1:?usage: run.sh BINARY DIRECTORY [FLAGS]} directory=${2:?} cluster=$(dirname "$0")/../../bench/foundationdb-cluster.sh
export FDB_LAYOUT=tuned FDB_SERVER_FLAGS="--cache-memory ${CACHE_MIB:-64}MiB --knob-redwood-default-page-size ${PAGE_BYTES:-4096} ${FDB_SERVER_FLAGS:-}"
mkdir "$directory"
trap '"$cluster" stop "$directory"; rm -rf "$directory"' EXIT
[ "${COPIES:-3}" != 1 ] || export FDB_PROCESS_COUNTS="1 1 1" FDB_REDUNDANCY=single
"$cluster" start "$directory" "${FDB_BASE_PORT:-11900}"
GOGC=400 GOMAXPROCS=4 "$binary" -cluster-directory "$directory" "${@:3}"
echo "storage_files_mb=$(find "$directory" -path '*storage-*' -type f -printf '%s\n' | awk '{ sum += $1 } END { print int(sum / 1e6) }')"
