package faults

// # Further faults
//
// "--faults witness-and-adapter" selects five faults, which the default leaves out: "kill", "freeze",
// "isolate", empty-disk and old-disk of a placement follower, each with the kill of an adapter.
//
// "--faults pair" selects the cuts between one target and all nodes of one role, which the default also
// leaves out. Their names are like cut-adapter-from-storage/pair. On FoundationDB the store's roles are
// fdb-coordinator, fdb-grv-proxy, fdb-commit-proxy and fdb-storage, and "fdbcli" must be on the PATH.
// "--faults link" cuts one target from the placement leader, the log leader or fdb-cluster-controller, and
// the stand-in's nodes from the clients.
//
// For partitions each node runs in its own network namespace, inside a private one without any outside
// interface. That needs Linux, "ip", "nsenter", and root or unprivileged user namespaces. --partitions=false
// leaves those faults out.
//
// On FoundationDB, pass --fdb-cluster-file and --partitions=false, and use a disposable database, in which a
// new --data-dir needs kb/ to be empty. For partitions too, start FoundationDB and the suite in one new
// network namespace, with FoundationDB on 198.18.0.2, an address of the loopback interface;
// net.ipv4.conf.all.arp_ignore must be 0 there. "--external-fault 'NAME=COMMAND'" adds a fault of your own,
// such as killing a FoundationDB process.
//
// "--faults fdb-pair" cuts FoundationDB's own roles from each other. It needs root, "nft", "ss" and a user ID
// for each FoundationDB process. A cut is skipped, with a message, while one process has both roles. Some of
// these cuts stop commits (journal/bugs/cuts-inside-foundationdb.md) for 20 s or until they end.
//
//	unshare --net sh -c 'ip link set lo up; ip address add 198.18.0.2/32 dev lo
//	  sysctl -qw net.ipv4.conf.all.arp_ignore=0
//	  FDB_HOST=198.18.0.2 FDB_SEPARATE_USERS=1 FDB_PROCESS_COUNTS="3 3 9" bench/foundationdb-cluster.sh start fdb 4500
//	  kvbridge fault-suite --data-dir cuts --fdb-cluster-file fdb/fdb.cluster --faults fdb-pair
//	  bench/foundationdb-cluster.sh stop fdb'
//
// # Recovery times
//
// The suite reports two times for each fault. Takeover is the time until other nodes have the role. Rate is
// the time until freight again commits 90% of the offered transactions, with a resolution of 1 s.
//
// A frozen or isolated adapter's regions move as after a kill, but its clients wait until it returns or they
// give up the silent connection. That takes client-go up to 14 s, and the PD client 3 s. A FoundationDB
// master or log that stays frozen stops commits until FoundationDB replaces it.
//
// # The hot account
//
//	test/hot-account.sh kvbridge --data-dir hot   # further flags go to fault-suite
//
// The script kills three adapters while 2,000 transactions wait for one account, beside freight at 500 a
// second. It raises the client's lock wait timeout to ten minutes, so that no waiter leaves the queue, and
// then checks the measured waits:
//
// The limits are:
//
//   - Violations and failed transactions: 0.
//   - Longest transaction of freight: TiDB's default lock wait timeout.
//   - Longest gap between the account's commits: 3 s.
//   - Younger transactions that overtake one waiter, which is in no queue during a failover or between its
//     requests: 3 s of hand-overs.
//   - Longest transaction on the account, scaled: 2,500 times the median of freight's "bill", and at least
//     that timeout.
//   - Longest transaction on the account: That timeout.
//
// The script exits with 1 beyond a limit, and if a figure is missing or the count of waiters or kills
// differs. If only the last limit is exceeded it exits with 3: the cause is then a slow store, or a defect
// that slows all commits.
//
// # Faults
//
// freight, the history checker and garbage collection run throughout, with a split and a leader move every
// second. A fault lasts 1 to 8 s. The next starts 4 s after every node is ready and every replica complete.
// "kvbridge check" runs every five minutes and at the end. --seed fixes the order and the lengths of the
// faults, but not the timing of the processes.
//
// --storage-nodes sets the stand-in's count of storage nodes. The default three read the log from its leader,
// and five or more from its followers, so run both. --adapter-flags "--cache-mib=1 --commit-log-mib=1" makes
// most reads cold.
//
// --data-dir must be new, empty, or from an earlier run with the same --fdb-cluster-file. The suite refuses
// any other directory, so that its workloads never run on a cluster that it did not create.
//
// A fault is named action/target. The targets are "adapter", "storage", and the leader or a follower of
// "placement" and "log".
//
//   - "kill", "terminate": SIGKILL or SIGTERM, then a restart.
//   - "freeze": SIGSTOP, then SIGCONT.
//   - "isolate", drop-sent, drop-received: Silent loss of the target's packets in both directions or in one.
//   - cut-store, cut-placement, cut-clients: The same between the target and one group of hosts.
//   - drop-store-replies: The store gets the target's commits, and its replies are lost.
//   - lose-commit-replies: client-go misses one in ten replies to prewrites and commits.
//   - empty-disk, old-disk: A restart without data, or from a copy taken 5 s or more before the kill.
//   - "combine": One node killed, a second frozen and a third cut off. Transactions may fail.
//   - "crash": SIGKILL of every process. Transactions may fail.
