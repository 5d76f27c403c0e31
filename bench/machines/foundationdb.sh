# shellcheck shell=bash disable=SC2154 # node.sh sets the variables.
# The FoundationDB roles of node.sh. A machine is one zone, and its processes listen on consecutive ports.

fdb_base_port=4600

resolve_host() { getent ahostsv4 "$1" | awk 'NR == 1 { print $1 }'; }

# write_cluster_file names the first process of the first three fdb-log machines as coordinators.
write_cluster_file() {
  local coordinator addresses=()
  for coordinator in $(list_hosts fdb-log | sed -n 1,3p); do
    addresses+=("$(resolve_host "$coordinator"):$fdb_base_port")
  done
  mkdir -p "$(dirname "$FDB_CLUSTER_FILE")"
  (IFS=, && echo "bench:bench@${addresses[*]}") >"$FDB_CLUSTER_FILE"
}

start_fdb_processes() {
  local address port server_flags
  address=$(resolve_host "$host")
  read -ra server_flags < <(FDB_LAYOUT=${FDB_LAYOUT:-tuned} "$script_directory/../foundationdb-cluster.sh" flags)
  : >"$pid_file"
  for ((port = fdb_base_port; port < fdb_base_port + ${process_count:-1}; port++)); do
    mkdir -p "$data_directory/$port" "$data_directory/logs"
    fdbserver --cluster-file "$FDB_CLUSTER_FILE" --public-address "$address:$port" --class "${role#fdb-}" \
      --datadir "$data_directory/$port" --logdir "$data_directory/logs" --locality-zoneid "$host" --locality-machineid "$host" \
      "${server_flags[@]}" "$@" </dev/null >>"$output_directory/server.log" 2>&1 &
    echo $! >>"$pid_file"
  done
}

# configure_database [SETTING...] creates the database with three copies and one log for each fdb-log process.
configure_database() {
  local log_count
  log_count=$(read_hosts | awk '$2 == "fdb-log" { count += $3 ? $3 : 1 } END { print count }')
  fdbcli -C "$FDB_CLUSTER_FILE" --timeout 120 --exec \
    "configure new triple ${FDB_ENGINE:-ssd-redwood-1} logs=$log_count ${*:-commit_proxies=1 grv_proxies=1 resolvers=1}; getversion"
}

is_database_available() {
  fdbcli -C "$FDB_CLUSTER_FILE" --timeout 5 --exec getversion &>/dev/null
}
