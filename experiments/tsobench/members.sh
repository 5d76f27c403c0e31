#!/usr/bin/env bash
# Prints the latency of timestamps, and the CPU time of all placement members for each Tso message.
#
#   members.sh VARIANT...
#
# VARIANT is "double" for tikv-reference's PD double, or a kvbridge binary, which runs a cluster on the
# stand-in store. A suffix ":NAME=VALUE" sets the cluster's environment. PATH needs tsobench and jq.
#
#   LOADS   flags of `tsobench load`, with commas between the flags of one case
set -euo pipefail
directory=$(mktemp -d)
server_pid=
trap '[ -z "$server_pid" ] || kill "$server_pid"; wait; rm -r "$directory"' EXIT
port=${BASE_PORT:-23000}

for variant in "$@"; do
  IFS=: read -ra parts <<<"$variant"
  data=$(mktemp -d -p "$directory")
  if [ "$variant" = double ]; then
    tikv-reference pd --data-dir "$data" --listen "127.0.0.1:$port" >"$directory/log" 2>&1 &
    server_pid=$! address=127.0.0.1:$port pids=$!
  else
    env "${parts[@]:1}" "${parts[0]}" cluster --data-dir "$data" --base-port "$port" --adapters 1 >"$directory/log" 2>&1 &
    server_pid=$!
    until [ -e "$data/cluster.json" ]; do
      kill -0 "$server_pid" || { cat "$directory/log" && exit 1; }
      sleep 0.1
    done
    address=$(jq -r '.pd[0]' "$data/cluster.json")
    pids=$(jq -r '[.nodes[] | select(.role == "placement").pid] | join(",")' "$data/cluster.json")
  fi
  sleep 0.5
  for load in ${LOADS:---frontends=1,--rate=0 --frontends=2 --frontends=40}; do
    IFS=, read -ra load_flags <<<"$load"
    echo "$variant ${load//--/} $(tsobench load --pd "$address" --pid "$pids" "${load_flags[@]}")"
  done
  kill "$server_pid"
  wait "$server_pid" || true
  server_pid=
done
