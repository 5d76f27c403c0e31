package history

// # Method
//
// Sessions on three clients run random transactions on five rows and one index entry, which gets no
// pessimistic lock: optimistic, pessimistic, fair-locking and pipelined, with two-phase, async and one-phase
// commit, and values of up to 250 KB. Half of the transactions have locks that expire within 20 ms, and one
// in twelve has its client crash between two commands. A wrapper below client-go's retries records every
// attempt of every command. --replica-reads adds follower reads and stale reads.
//
// The workload also has:
//
//   - Statement retries: A later attempt may lock other or further rows. That can change the primary key, or
//     end fair mode and with it the for_update_ts constraint.
//   - Existence checks: One in three optimistic writers inserts a key, and usually deletes it again.
//   - Divided commits: One in ten one-phase commits of several keys loses its reply, and its region splits
//     between those keys. "--disruption-interval 0" turns that off.
//   - Delayed requests: In every second round, a first attempt of any command can fail in client-go's
//     transport and arrive later unchanged: before its transaction's prewrite, before any other command, at
//     the end of the round, or 64 rounds later, when garbage collection has usually passed it. The last kind
//     is only checked to change no value.
//
// --tikv omits the delayed requests, the existence checks and the index entry, with which TiKV breaks the
// guarantees. It also accepts async commits of optimistic transactions, and a read that fails on the
// unwritten lock of a running prewrite.
//
// After about a second the round is sealed by a transaction that locks all its keys. It is then checked three
// ways and forgotten, so memory does not grow:
//
//  1. Results and reads against the stored commit records. This does not use the model.
//  2. All answers about a transaction against each other.
//  3. Each key's commands against internal/verify/model, with Porcupine.
//
// A failing round is written to a text file. The third check has these gaps:
//
//   - A command on several keys is checked key by key. If it failed, only the keys that its error names are
//     checked.
//   - A pessimistic lock request that failed is checked only for the existence of the lock that it names.
//   - Reads of other keys raise max_ts, so min_commit_ts is checked against a lower bound.
//   - A passed existence check is left to the first check, and a CheckSecondaryLocks that reports the
//     rollback of a pessimistic async commit to the second.
//   - A pessimistic lock may vanish once it has blocked one request for 2 s, or 16 times, because the adapter
//     then resolves it unseen. A primary lock must also have expired, or its transaction have ended.
//   - Identical ResolveLock commands that overlap in time count as two.
//   - Shared locks, raw commands, flashback and the coprocessor are not in the workload.
//
// One subscriber follows the change feed of all rounds, except with --tikv. When a round is read again, the
// feed must have sent exactly its stored versions, with their values and old values, each before a resolved
// timestamp passed it. Within one subscription a resolved timestamp must not fall, and no repeat may be at or
// below it.
//
// The safe point never passes a running round or the change feed. Six keys never fill a key filter, and never
// hold enough expired locks for a reader to be elected. TestInsertsWhileKeyFiltersChange covers the first: it
// writes only keys that it has read as absent, so each must keep one value forever. The lock-storm workload
// covers the second.
