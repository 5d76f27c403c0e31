// Package launcher runs a whole kvbridge cluster as child processes on loopback.
//
// "kvbridge cluster --data-dir DIR" runs 3 log, 3 storage, 3 placement and 3 adapter processes on loopback,
// and restarts none of them.
//
//   - DIR/cluster.json: Exists while the cluster is up. Has the PD addresses, and each node's role, pid,
//     addresses and "argv", which restarts it.
//   - DIR/NAME.log: Each node's log.
//   - Ports, from --base-port (2379): Placement +0, log +30, storage +50, adapters +150. Their status ports
//     are at +10, +40, +100 and +300.
//   - Reopening: Uses the earlier settings, including TLS and each role's extra flags, unless it gives
//     others; an empty --adapter-flags drops that role's. Another base port, fewer storage nodes or another
//     kind of store is refused. An interrupted first start keeps --fdb-cluster-file and --key-prefix, and a
//     failed one does not.
//   - --adapter-flags, --log-flags, --storage-flags, --placement-flags: Extra flags for each node of a role.
//     Each node gets a share of the cores as --max-procs, which these can override.
package launcher
