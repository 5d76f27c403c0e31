// Package standin has no code. Its subpackages are the stand-in store: a replicated, ordered, strictly
// serializable key-value store with the contract of package kv. docs/contributors/standin-store.md says how
// to run it.
//
// # Packages
//
//		client --commit--> log leader --Raft--> 2 followers
//		   |                   | committed entries (from the followers with 5 or more storage nodes)
//		   +-----read----> storage nodes: version window in memory, older state in Pebble
//
//	  - "client", "discovery": kv.DB; finding the leader and the shard map.
//	  - "log", "wal": Raft, versions, conflicts, streaming; the segment file.
//	  - "balancer": Shard placement, truncation point and lag, without I/O.
//	  - "storage": Version window, Pebble, shard copies, staging.
//	  - "wire", "protocol", "files", "process": Frames, messages, small files; the settings and lifecycle of a
//	    node.
//	  - "standintest": A cluster in one process, with power loss and partitions.
//
// # Commits
//
// The client groups mutations by the set of nodes that hold them and compresses each group into a block. The
// leader checks the conflict ranges against the last 5 s, assigns a version (one a microsecond) and appends
// the blocks unopened. It sends them to the followers while it syncs them itself. A commit routed with a map
// that lacks a new replica is refused and routed again.
//
// A new leader adds one second to the version and refuses commits with older read versions, so conflict state
// is not replicated. A quorum confirms each read version. An entry every 100 ms keeps the version moving.
//
// A storage node changes to the next log node when its stream ends or delivers nothing for 400 ms. It changes
// to the leader when its follower is 200 ms behind, and returns to its preferred one only when that one is up
// to date. A leader hands over when more storage nodes reach only its followers than reach it. It also does,
// after about 4 s, when a client cannot reach it and all clients and storage nodes reach one follower.
//
// When commit traffic is high and there are five or more storage nodes, the client stages each block of 8 KiB
// or more: all of its replicas sync it first, and the log carries a 16-byte reference. If any replica does
// not answer, the block goes through the log.
//
// # Reads
//
// All clients prefer the same replica of a shard, so each node caches a third of its data. On a busy
// connection, concurrent reads wait about 0.4 ms to share a write. Long scans and requests of 128 or more
// keys use a second connection. A read waits up to 100 ms for its version. A replica whose mean latency is
// three times another's, and 5 ms more, gets only one read in 32. After a failure or 150 ms, the client
// avoids that node until a probe finds it up to date.
//
// A storage node keeps recent mutations in generations of one second. A generation that leaves the window
// goes to Pebble as one sorted batch, without the keys that were set and cleared within it. Pebble has no
// write-ahead log: each batch records its log index, and the log is kept until every replica has flushed past
// it.
//
// One compaction runs at a time, at half speed, until level 0 has 10 sublevels; then up to three run at full
// speed.
//
// Size estimates come from a sample of one key in about 32 KiB of Pebble's data, so they lag commits by about
// 6 s.
//
// # Shards
//
// The leader splits shards by size and by sampled load, merges small idle ones, and moves replicas to even
// out bytes and load. A move adds a fourth node, which receives the shard's mutations while it copies the
// shard piece by piece. The source is dropped once the target has flushed the copy. A copy that only balances
// is limited to 10 MiB/s, two at a time on a node; repairs are not. A move is cancelled if its target lags by
// 3 s, is excluded, or could copy nothing for --repair-delay; in the last case that node gets no shard for
// three times as long. A node that is behind the retained log, or lacks a staged block, copies its shards in
// the same way and answers only for the ranges that it has.
//
// # Back-pressure
//
// The leader queues nothing under overload. It refuses the request, and the client sends it again until its
// context ends or its read version expires.
//
// Each priority is delayed in these cases:
//
//   - Batch: 4 MiB are uncommitted, a live replica lags by 250 ms, or a node's compactions are behind.
//   - Default: 64 MiB are uncommitted, two replicas of a shard lag by 1.5 s, or the log has twice
//     --retained-mib.
//   - Immediate: Never. It has its own connection.
//
// Batch commits and commits above 256 KiB use three further connections.
//
// # Disk space
//
// Each storage node keeps a reserve for flushes and compactions: two memtables (512 MiB by default) and a
// sixth of its files, at most 8.5 GiB. "kvbridge storage status" shows its used, free and reserved bytes.
//
// As the free space falls below a number of reserves:
//
//   - 3 reserves, after the copy. Effect: The node gets no further shard, even for a repair. Data on a 24 GB
//     disk: 14.9 GB.
//   - 2.5 reserves. Effect: Its shards move to nodes with space, two at a time, from the fullest node first.
//     Data on a 24 GB disk: 16.0 GB.
//   - 2 reserves. Effect: All commits together are limited to 1/300 of the space above the reserve each
//     second. Moves to the node are cancelled. Data on a 24 GB disk: 17.2 GB.
//   - 1 reserve. Effect: Commits are refused with the retryable kv.ErrThrottled. The node stops copying
//     shards. Data on a 24 GB disk: 20.1 GB.
//
// Reads and immediate commits (leases, timestamps, region changes) continue, and nodes can restart. An
// adapter retries a refused commit until there is space, so its client sees a timeout. Deletions and garbage
// collection are slowed and refused like other commits. The fullest live replica sets the limit, so if only
// one disk is full, stopping its node also lifts it. Log nodes do not watch their disks: leave them twice
// --retained-mib and 128 MiB.
//
// # Formats
//
// KVBRIDGE_FORMAT holds a directory's role and format version, now 1. A node refuses a directory that is in
// use, newer, of the other role or of another cluster. Small files are JSON with a CRC.
//
//   - IDENTITY: Cluster ID, with the log's members or the storage node's ID.
//   - *.wal, log: Entries, votes and truncation checkpoints.
//   - *.wal, storage: Staged blocks.
//   - *.spare: Segments kept for overwriting.
//   - pebble/: "d" + key: data. "s" + key: size sample. "m": log index and held ranges.
//
// A segment is a sequence of page-aligned groups, one for each sync. Damage in the last group is a torn write
// and is dropped. Damage anywhere else stops the node.
//
// A connection starts with "kvbstore" and a version byte. A frame is length (4), kind (1), ID (8), CRC-32C
// (4) and payload. Commits, reads and entries are binary; control messages are JSON.
//
// # Limits
//
//   - One leader orders all commits. Small blocks always pass through its link.
//   - A single rising key sequence always writes to one shard.
//   - Shards merge only when they have the same replicas, so a bulk import leaves many small ones.
//   - Write-heavy overload is throttled on and off at the lag thresholds, not smoothly.
//   - With the loss of two log disks, storage nodes that are ahead of the log stop with an error. There is no
//     tool that rebuilds the log from them.
//
// # Tests and benchmarks
//
//	go test ./internal/store/standin/...
//	go test ./internal/store/standin/standintest -run '^$' -bench Commit -benchtime 3000x
//	go test ./internal/store/standin/standintest -run '^$' -bench WideRows -benchtime 40000x
//	go test ./internal/store/standin/storage -run '^$' -bench FreightShape -benchtime 1200000x
//
// The tests run the contract suite, then crash, isolate and roll back nodes under writers whose exact result
// is known, and compare every replica with it.
//
// # Flags
//
//   - "log --retained-mib". Default: 4096. Meaning: Limit on the disk space of the largest member's log, in
//     which each sync takes at least 4 KiB. Above it the log stops waiting for a shard's slowest replica,
//     which is then rebuilt. At twice this size commits wait.
//   - "log --shard-mib". Default: 128. Meaning: Shards split above this size. It grows so that a node has at
//     most about 128 shards.
//   - "log --repair-delay". Default: 1m. Meaning: Time without a report after which a storage node counts as
//     lost.
//   - "log --staging-mib-per-second". Default: 32. Meaning: Commit traffic above which large blocks bypass
//     the log.
//   - "storage --failure-domain". Default: host. Meaning: No two replicas of a shard share a domain. On
//     loopback each address is its own.
//   - "storage --cache-mib". Default: 1024. Meaning: Block cache. A memtable is a quarter of it, from 128 to
//     256 MiB, and memtables take up to 512 MiB more. A binary built without cgo keeps both on the Go heap:
//     allow twice their size.
//   - "storage --window-mib". Default: 1024. Meaning: Bound on the last 6 s of writes, which are in memory.
//     At the bound, read versions expire in less than 5 s. Allow twice this for garbage collection.
//
// Metrics start with kvbridge_log_ and kvbridge_storage_. Watch log_sync_seconds,
// log_refusals_total{reason="throttled"}, log_retained_bytes, storage_lag_seconds, storage_disk_free_bytes
// and storage_compaction_debt_bytes.
package standin
