#!/usr/bin/env bash
# Prints a server's CPU time for each message, on gRPC-Go and on the event loop in turn.
#
#   compare.sh counter|placement
#
# PATH needs tsobench, and for "placement" a kvbridge built with placement-tso.patch.
#
#   VARIANTS    "grpc" or "loop", each optionally with ":NAME=VALUE" for the server's environment
#   SECURITIES  default "plain tls"
#   LOADS       flags of `tsobench load`, with commas between the flags of one case
set -euo pipefail
directory=$(mktemp -d)
server_pid=
trap '[ -z "$server_pid" ] || kill "$server_pid"; wait; rm -r "$directory"' EXIT
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=node -addext subjectAltName=IP:127.0.0.1 \
  -keyout "$directory/key.pem" -out "$directory/node.pem" 2>/dev/null
port=${BASE_PORT:-23000}

# find_leader prints the address and the process ID of the leading placement member.
find_leader() {
  python3 - "$directory/cluster/cluster.json" "$directory" "$1" <<'PYTHON'
import json, ssl, sys, urllib.request
cluster, directory, is_tls = json.load(open(sys.argv[1])), sys.argv[2], sys.argv[3] == "tls"
context = ssl.create_default_context(cafile=directory + "/node.pem")
context.load_cert_chain(directory + "/node.pem", directory + "/key.pem")
url = ("https://" if is_tls else "http://") + cluster["pd"][0] + "/pd/api/v1/leader"
name = json.load(urllib.request.urlopen(url, context=context))["name"]
print(*next((node["address"], node["pid"]) for node in cluster["nodes"] if node["name"] == name))
PYTHON
}

for security in ${SECURITIES:-plain tls}; do
  flags=()
  [ "$security" = plain ] || flags=(--ca-path "$directory/node.pem" --cert-path "$directory/node.pem" --key-path "$directory/key.pem")
  for variant in ${VARIANTS:-grpc loop}; do
    IFS=: read -ra parts <<<"$variant"
    uses_loop=$([ "${parts[0]}" = loop ] && echo true || echo false)
    if [ "$1" = counter ]; then
      address=127.0.0.1:$port
      env "${parts[@]:1}" tsobench serve --listen "$address" --loop="$uses_loop" "${flags[@]}" &
      server_pid=$! measured_pid=$!
      sleep 0.2
    else
      rm -rf "$directory/cluster"
      env "${parts[@]:1}" KVBRIDGE_LOOP_TSO="$uses_loop" kvbridge cluster --data-dir "$directory/cluster" --base-port "$port" "${flags[@]}" >"$directory/log" 2>&1 &
      server_pid=$!
      until [ -e "$directory/cluster/cluster.json" ]; do
        kill -0 "$server_pid" || { cat "$directory/log" && exit 1; }
        sleep 0.1
      done
      read -r address measured_pid < <(find_leader "$security")
    fi
    for load in ${LOADS:---frontends=2 --frontends=40}; do
      IFS=, read -ra load_flags <<<"$load"
      echo "$variant $security ${load//--/} $(tsobench load --pd "$address" --pid "$measured_pid" "${load_flags[@]}" "${flags[@]}")"
    done
    kill "$server_pid"
    wait "$server_pid" || true
    server_pid=
  done
done
