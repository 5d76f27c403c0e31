package trace

// # What a replay does to the cluster
//
// With the default flags a replay is safe beside other traffic. Each section of a trace:
//
//   - puts a random 8-byte prefix that starts with "~" before its keys, and splits that range off into
//     regions of its own;
//   - shifts its timestamps to the present, and waits until PD has passed the highest one. A section that
//     spans more than 5 s is shifted into the past instead. It waits up to 64 s to start above the garbage
//     collection safe point, or else skips the commands at or below it;
//   - deletes its keys at the end. The empty regions stay until the cluster merges them.
//
// Several replays can share a cluster, unless one uses --exact or --allow-gc. A store's cache of committed
// transactions would confuse equal start timestamps, so each section takes the next of 64 ranges of logical
// timestamps. The counter is the key /kvbridge/replay/sections in PD's etcd, which must be available. Two
// sections share a range only if 64 start within the at most 5 s that one section's timestamps span.
//
// A retryable region error is retried with fresh routing. After a transport failure the replayer resends the
// command and accepts each state that the lost attempt can have left, until later responses tell them apart.
// So a replay can run while nodes fail.
//
// The last line of the output has these counters:
//
//   - "commands": Commands whose responses were compared and agreed.
//   - "skipped": Commands sent to neither side: they harm TiKV, are unspecified, or depend on the progress of
//     garbage collection (a timestamp at or below the safe point, or a reverse RCCheckTS scan after a
//     safe_point step).
//   - "retries", unknown_outcomes: Retryable region errors; transport failures.
//   - "variations": Responses that agreed only through an invariant of the next section.
//   - abandoned_sections: Sections cut short because their outcome was no longer determined: a lock wait met
//     its timeout, a fault, an unasked region change or another deadlock victim, or a fault hid a commit
//     timestamp.
//
// # What the comparison ignores
//
// Every field of every response must be equal, except the following, which vary in TiKV itself.
//
//   - A prewrite's min_commit_ts and one_pc_commit_ts, and whether it falls back. Why it varies: max_ts is
//     store-wide and rises in the background, even between two keys. What is checked instead: At least the
//     model's value, so above every read served. At most one above PD's timestamp. The model then adopts the
//     value, and later responses must agree with it.
//   - Whether a prewrite without is_retry_request counts as a repeat. Why it varies: The status cache is per
//     store and forgets. What is checked instead: It can hit only for a transaction that some store has seen
//     committed.
//   - Whether a region-wide resolve_lock, a range deletion, a flashback or a follower sees pessimistic locks;
//     whether scan_lock's limit counts keys or members. Why it varies: By default TiKV keeps new ones in the
//     leader's memory. What is checked instead: The answer with all locks stored, or with only those that a
//     leader move, a merge or a rewrite has stored.
//   - Parts of error texts: source locations, the wrapping of a key outside its region, the command's name in
//     ApiVersionNotMatched, the limit in "invalid max_ts update", and the details of EpochNotMatch,
//     region_not_found and refused splits and deletions. Why it varies: They depend on the build, the time or
//     the path inside TiKV. What is checked instead: The rest of every text, character by character. The
//     model writes "…" for such a part.
//   - exec_details_v2; a wait entry's wait_time. Why it varies: Timings and engine statistics. What is
//     checked instead: Nothing here; test/reference compares the details.
//   - duration_to_last_update_ms. Why it varies: A timing. What is checked instead: Whether it is 0.
//   - The order of shared_lock_infos, lock wait entries and peers. Why it varies: Hash order. What is checked
//     instead: Equality as sets.
//   - The member of a shared lock that mvcc_get_* shows. Why it varies: Hash order. What is checked instead:
//     It equals one of the members.
//   - Further regions in epoch_not_match. Why it varies: They depend on the store's other peers. What is
//     checked instead: The first is the current region; the others lie to its left.
//   - IDs and peers of the regions that a split creates. Why it varies: PD allocates them. What is checked
//     instead: Bounds and epochs; distinct IDs; the rightmost part keeps its ID and peers.
//   - Whether a deadlock is detected, and its victim. Why it varies: Detection is best effort, and the
//     detector can move. What is checked instead: A reported chain is a cycle of waits that have existed. The
//     section then counts as abandoned.
//   - data_is_not_ready for a stale read. Why it varies: The safe timestamp lags. What is checked instead:
//     safe_ts is below the read's timestamp.
//   - Records at or below the safe point in mvcc_get_* and assertion_failed. Why it varies: Garbage
//     collection is asynchronous. What is checked instead: The newest Put at or below the safe point remains.
//   - A follower's stale read or flashback mark; get_lock_wait_info. Why it varies: They lag behind the
//     leader's reply. What is checked instead: The model's answer within 4 s. A follower of a region in
//     flashback may give FlashbackInProgress for not_leader.
//   - Another client's lock in a scan without an end. Why it varies: TiKV checks the running prewrites of the
//     whole store. What is checked instead: A retry gives the model's answer.
//   - Other retryable region errors. Why it varies: Faults, load and scheduling. What is checked instead: The
//     command was not applied, and a retry gives the model's answer.
//
// TiKV leaks some long values, which mvcc_get_* then lists although no lock or record refers to them. The
// model predicts them, and a cluster may omit them.
//
// # Requests that harm TiKV
//
// Without --send-invalid the replayer skips the requests for which compatibility.md lists a panic, and these:
//
//   - scan_lock with start_key above end_key: It panics.
//   - A write that puts a key's lock or record twice: a repeated key, or a resolution or flashback of several
//     members of one shared lock: It answers and then panics, unless resolved-ts.enable is false.
//   - An async-commit or one-phase prewrite that repeats a key: A scheduler thread hangs, and the key stays
//     locked.
//   - A prewrite of another long value after the transaction has committed one: The committed value changes.
//   - A prewrite with SKIP_PESSIMISTIC_CHECK after its transaction's protected rollback on that key: It
//     succeeds, and a part of the transaction can commit.
//   - A prewrite without a for_update_ts constraint, or an older normal-mode lock request, on the
//     transaction's own lock that was taken with a conflict: It succeeds, and a committed write can be lost.
//   - A status check of such a lock, after a request has locked it again above its transaction's own record:
//     It removes the lock, which kvbridge no longer takes for a delayed request's.
//   - A divided prewrite that meets a conflict or a lock, if its transaction has committed or it has only
//     CheckNotExists keys: It can report a committed transaction as failed.
//   - A status check of a key that has the shared locks of only other transactions: It gives
//     primary_mismatch, so the checked transaction's rows cannot be read.
//   - A raw write of a transactional record to "write" or "lock": It changes the data of transactions.
//   - A repeated lock request with NotExist that reads an older Put, at whose commit timestamp another
//     transaction was rolled back: It misses already_exist.
//   - A lock wait that closes a cycle with an ended wait, during which the key changed hands: It reports a
//     false deadlock.
//
// # Limits of the model
//
// The model is sequential. It has no in-memory locks of running prewrites, no load or Raft errors, no
// coprocessor and no clock, and it does not lose pessimistic locks when a TiKV leader crashes. It keeps raw
// and transactional keys apart. A split_region with is_raw_kv follows TiKV, so a key that is not
// memcomparable shows kvbridge's difference as a mismatch. A trace that makes kvbridge remove an ended
// transaction's lock gives a mismatch, because TiKV and the model keep that lock.
//
// It marks a request as unspecified, and the replayer skips it, if TiKV's answer would depend on what the
// model omits. No client that follows the protocol sends one, apart from the last four:
//
//   - a divided prewrite with a key outside its region;
//   - a commit that replaces a committed version, lands beneath a Lock record or is not above its start_ts;
//   - two waiting requests of one transaction, a waiting shared lock in WakeUpModeForceLock, or one command
//     that wakes a key's waiters twice;
//   - a flashback that shares its start_ts with a transaction, one that starts while requests wait, a buffer
//     read during a flashback, an inverted unsafe_destroy_range, a follower's stale read in the future, or a
//     write with replica_read to a follower;
//   - a resolution whose result depends on the hash order of a shared lock's members, or that rewrites them
//     past 8 MiB in one step;
//   - a flashback over a shared lock of more than 257 members;
//   - a divided prewrite or a check_secondary_locks that cannot check another key of its transaction, as
//     during a flashback;
//   - where a pessimistic lock may be in memory: a flashback whose first changed key holds it, a prewrite of
//     it past 8 MiB, or locking it again together with a shared lock.
//
// # Tests
//
//	go test ./internal/verify/model       # the scenarios in internal/verify/model/testdata, on the model
//	go test ./internal/verify/trace       # the replayer; the generator's coverage; TiKV's recorded answers, on the model
//	go test ./test/differential    # scenarios, recorded answers, limits and 200,000 generated commands, on adapters
//	go test ./test/differential -commands 10000000 -first-seed 100000 -timeout 2h
//	go test ./test/differential -v -run RunningCluster -pd 127.0.0.1:2379   # 32 replayers on a running cluster
//	go test ./test/differential -v -run TestTiKV -commands 10000000 -timeout 3h   # needs tikv-server on PATH
//	go test ./test/differential -v -run RecordTiKVAnswers -record                 # replaces the recorded answers
//	FDB_CLUSTER_FILE=/etc/foundationdb/fdb.cluster go test -tags fdb ./test/differential
//
// The scenarios restate TiKV's transaction tests in 131 sections, three cases at the limits of the store, and
// 18 public bug reports. Each names the TiKV function that fixes its expected values. Five more hold the
// answers after a delayed request in which kvbridge differs. TiKV's tests of old values, last_change, GC
// fences and in-memory locks have no counterpart, because no sequential trace shows them.
//
// internal/verify/trace/testdata/tikv-v8.5.8.jsonl.gz holds 20,150 commands of the scenarios and the
// generator, nearly all with TiKV's answer. It checks the model and the adapter against TiKV on a machine
// without one. The recorder repeats a section that is abandoned, fails after five attempts, and logs each
// section that has commands without an answer.
//
// TestLimits replays keys of up to 110 KB, and commands that exceed a store transaction or lie at the edge of
// a Raft entry. "-limit-seeds 56" ends each of its scenarios in all four ways.
//
// The differential test uses these adapter configurations: default; no caches; no record cache and a lock
// table that spills, with optimistic async commit; store limits of 300 B a value and 60 KB a transaction;
// injected store faults, also with those limits; four replayers at once while regions merge and move; and
// adapters that are killed or stopped every second.
//
// # Format
//
// One JSON object a line, of at most 64 MiB. Blank lines, CRLF, a byte order mark and gzip are accepted. A
// broken line is reported with its number and cause before anything runs.
//
//   - "op": A command or one of the five steps below.
//   - "request": The kvrpcpb request, with the field names of the .proto file. The replayer fills in the
//     context's region, epoch and peer.
//   - "expect": Response fields that the model must give. Fields that it does not list are free, except
//     "error", "errors" and region_error, which must then be absent. Each word of a listed string must be
//     contained in the actual one.
//   - "answer": A cluster's whole recorded response, without IDs, epochs, hashes and sizes. --exact compares
//     the response with it.
//   - "route": A key of the region to address. The default is the request's first key, or end_key for a
//     reverse scan.
//   - "routing": A deliberate mistake: stale_epoch, future_epoch, wrong_conf_version, "follower",
//     wrong_store, wrong_peer, unknown_region, no_peer, no_epoch, no_region_id or no_context.
//   - "transport": "unary" or "batch".
//   - "background": Lets a pessimistic_lock wait while later steps run. Its response is compared when the
//     model wakes it. Without this field a blocked request waits for its timeout.
//   - "note": A comment.
//
//   - {"op":"begin","format":1}: Starts a section with an empty key space. "format" is optional; a newer one
//     is refused.
//   - {"op":"transfer_leader","route":"a"}: Moves the region's leader to its next peer, through PD's
//     operators API.
//   - {"op":"merge_region","route":"a"}: Merges the region into its right neighbour, or the last one into its
//     left neighbour.
//   - {"op":"safe_point","ts":50}: Raises the garbage collection safe point.
//   - {"op":"await"}: Lets every background request time out. The end of a section does the same.
//
// The commands are "get", batch_get, "scan", buffer_batch_get, "prewrite", "flush", "commit", batch_rollback,
// "cleanup", pessimistic_lock, pessimistic_rollback, txn_heart_beat, check_txn_status, check_secondary_locks,
// scan_lock, resolve_lock, broadcast_txn_status, get_lock_wait_info, delete_range, unsafe_destroy_range (sent
// to every store), prepare_flashback, "flashback", mvcc_get_by_key, mvcc_get_by_start_ts, split_region,
// raw_get, raw_batch_get, raw_put, raw_batch_put, raw_delete, raw_batch_delete, raw_delete_range, raw_scan,
// raw_batch_scan, raw_compare_and_swap, raw_checksum and raw_get_key_ttl.
//
//   - bytes: "text", {"hex":"00ff"} or {"repeat":"ab","count":1000} (at most 16 MiB).
//   - timestamp: a number, "max", or "P:L" for P milliseconds and logical part L. 0 and values from 2^62 are
//     not shifted.
//   - enum: its name, such as "PessimisticLock".
//
// # Flags of kvbridge replay that need care
//
//   - --exact: Accepts no variation in commit timestamps, the status cache, lock storage or deadlock
//     detection. It sends timestamps up to 55 s ahead of PD, which harms other clients: use it only on a
//     private cluster. A section starts 55 s ahead, less its own span. The replay fails if a section is
//     abandoned, and fails as "too slow" if PD passes a section and that raises a commit timestamp. No
//     section is repeated.
//   - --allow-gc: Allows safe_point steps. They discard the version history of the whole cluster.
//   - --tikv-async-commit: Expects TiKV's answers for async commit, which "adapter
//     --unsafe-tikv-async-commit" gives too. By default the model expects kvbridge's: an optimistic one falls
//     back to two phases, and check_secondary_locks settles a pessimistic one.
