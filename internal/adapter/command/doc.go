package command

// # Locks of delayed requests
//
// A delayed fair request can lock its primary key after its transaction has ended. The adapter checks the
// transaction of a blocking pessimistic primary lock, and removes such a lock, in two cases. A blocked lock
// request then runs again.
//
//   - The wait timeouts of one request's attempts add up to 4 s. A prewrite, or an attempt with a shorter
//     timeout, counts as 125 ms.
//   - At the request's start_ts, the lock has expired and its transaction is at least a minute old.
//
// A former primary key has no record of its transaction, so in the first case the check also removes a lock
// that expired over 4 s ago. Below the GC safe point the commit record may be gone, so there it removes any
// such lock that has expired. In the first case the adapter also resolves a pessimistic lock on any other
// key, in the background. It checks the primary key as a client would have 4 s earlier, at most once a second
// for each transaction, and removes the lock unless its transaction may be live.
//
// A delayed fair request can also take a lock above a commit that its transaction has not seen. So a lock
// that was taken with a conflict counts in a prewrite only if the prewrite has a for_update_ts constraint for
// it, or another lock request has since reached its for_update_ts. client-go always does one of the two.
// Otherwise the prewrite fails with PessimisticLockNotFound.
//
// A transaction that has lasted 100 ms has often waited for a lock that others now wait for. Its further
// locks that no witness gets, its pessimistic prewrites and its commits do not wait for the commit interval.
// That adds at most one store commit in each interval. Its other locks, and all grants, do not wait for the
// next witness batch. An adapter that serves a queue of eight or more waiters does not pace its loops.
//
// # Calls to other adapters
//
// KvCheckSecondaryLocks reports the locks of a pessimistic async commit only after its primary key is decided.
// That key's owner checks each region once for all concurrent readers, and each other adapter asks the owner
// once for all of its own. A divided prewrite and the check of a stale lock also call the primary key's owner.
//
// Such a call uses shared connections. If it fails or is silent for 250 ms, it is also sent through a third
// adapter, and then through the placement leader.
//
// # Readers of expired locks
//
// client-go answers each expired lock in a KvBatchGet response with a KvResolveLock, and each transaction
// with a status check. An adapter therefore gives the same expired locks to one reader at a time:
//
//   - A response that names eight or more expired transactions leases them in its region. At most eight
//     leased responses are outstanding on an adapter; of the others, the one with the fewest transactions
//     goes next.
//   - Another KvBatchGet that meets a leased transaction waits until all of the lease's transactions are
//     resolved, and then runs again.
//   - A resolver lease ends after 1 s without a resolution. If it had none at all, the transactions may be alive, and
//     all waiting readers are answered.
//   - A read waits at most 30 s, or half of its max_execution_duration_ms.
//
// # Region-wide commands
//
// KvResolveLock and KVPessimisticRollback without keys, and both flashback commands, run in TiKV's atomic
// steps of up to 256 keys. One store commit takes up to 2,048 keys or 1 MiB of them. As in TiKV, a failed
// command keeps its finished steps, and can be repeated.
//
// Concurrent resolutions of one transaction in one region run one after the other, and so do the status
// checks that may write. Only the first of each writes, so store work grows with the locks and not with the
// readers. A status check that finds a decided transaction, or a live one that needs no push, takes no latch.
//
// # Commands that cost more than their size suggests
//
//   - MvccGetByStartTs: Reads the whole region, as in TiKV. It is a debugging command.
//   - Rollback or repeated commit of a transaction that hundreds of commits have passed: Reads the newer
//     versions of all its keys, as in TiKV.
//   - A command that reads locks above 100 KB from the store: One store round trip for each such lock, and
//     two in ResolveLock.
//   - Prewrite of very many keys: About 10 µs a key on FoundationDB, and 40 µs in a region that still has
//     heads of format 2. There, a higher --max-entry-mib admits prewrites that outlast client-go's 30 s.
//   - UnsafeDestroyRange: Visits every region, 128 at a time. The deletions of 1,024 owned regions share one
//     record of a range change. A retry only reads the regions that are already empty.
//   - Flashback and SplitRegion: Slow down with the locks in the region.
//
// "go run ./bench/commands" times every command and counts its store requests; "go doc ./bench/commands" has
// its method. "go test ./internal/adapter/command -run RoundTripsAnd -v" prints the serial round trips of
// each on large, wide, old and locked data.
