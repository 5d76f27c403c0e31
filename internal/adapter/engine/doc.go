package engine

// # Writes
//
// Each iteration of the loop starts the group commit that is due. The interval is --commit-interval (1.5 ms),
// and a write is awaited if a client waits for its store commit.
//
// The group starts as follows:
//
//   - No awaited write is in flight: At once.
//   - One is in flight: When it returns, or an interval after it started; up to three on a slow store.
//   - No write of the group is awaited: secondary and async commits, and the store's copies of witnessed
//     locks: With the next awaited write, when a command waits for one of its latches, or after an interval.
//   - The adapter has over 1,250, or over 2,500, awaited writes a second: At the next multiple of one, or
//     two, intervals on the wall clock, or once as many writes wait as were recently concurrent. FoundationDB
//     then puts the commits of all adapters into one version. Unsynchronized clocks lose only that saving.
//
// A commit reuses the adapter's last version as its read version, and conflicts on the owner's fence.
//
// A write that changes only pessimistic locks can also send its log entry to the lock witnesses in stage 4 of
// PendingWrite. Stages 5 and 6 then follow the sync of their majority or the store commit, whichever is
// first. A lock grant, which releases a lock and gives it to a waiter, is published, and the waiter answered,
// in the same way, so the new holder's commands overlap its store commit. Until the store has that entry,
// later writes of its keys include a copy of it, and reads, checkpoints and the release's own answer wait.
//
// Each commit slot has a marker key that every commit reads and writes. After an unknown result the slot
// reads the marker: either the commit is there, or the slot sends it again, and at most one of the two
// attempts can land. The latches stay held until then, even if the client's transport was already failed.
//
// Large commands, lock resolution and garbage collection use a separate commit queue with its own slots and a
// lower store priority. They go through the log too, unless they append to a table. While the foreground is
// busy, a window bounds the bulk commands that run on each adapter.
//
// A pessimistic prewrite needs the head of a key that it has not locked only to find a record of its own
// transaction. Once the adapter has owned the region for a minute, it knows which keys can have one, and
// reads the others during its store commit. journal/write-latency.md has the argument.
//
// The key filter proves that a new key is absent, so an insert needs no store read. It is a set of Bloom
// filters, each over a part of a region. After every 16 store reads that find nothing, the adapter reads up
// to 512 KiB of heads around the last such key and adds a filter for them. A region's first loads are earlier
// and smaller, from 2 reads and 16 KiB, so that a small region is covered soon.
//
// # Commit log
//
//   - Overlay: Each region keeps its logged writes in an ordered map in memory. Every read of a table merges
//     it. A lock that comes and goes between two checkpoints never reaches the tables. A read copies no
//     more deletions than about its row limit at a time, so a scan's page among deleted rows can be empty.
//   - Checkpoint: A background sweep writes the overlays to the tables, oldest region first, at an even rate.
//     It lasts while --commit-log-mib are logged, and about 20 s at most. Beyond that length it writes up to
//     eight steps at once. Range clears then truncate the log.
//   - Split, merge or move: The region is checkpointed while it serves, and once more after it has closed.
//   - Failover: The next owner seals the witnesses against the revoked adapter and adds their entries to its
//     log. It reads that log, most of it while the lease runs out, copies a region's live entries into its
//     own log, marks them as adopted, and serves. The old log is deleted when all of it is adopted.
//
// # Reads
//
//  1. The read raises max_ts.
//  2. It looks up its keys in the lock table. An async-commit or one-phase prewrite marks its keys in the
//     same step in which it reads max_ts, and a read at or above its timestamp waits for the mark to clear.
//  3. It reads the record cache, or the overlay and the tables. The tables are read at a version 250 to 500
//     ms old, which storage has already applied.
//  4. It checks the lease, and answers. The lease covers only timestamps up to a bound. Any other read, such
//     as a raw one or one at the maximum timestamp, and any command that writes nothing, also waits for a
//     confirmation by the placement members.
//
// A scan repeats steps 2 and 3 for each page, so it can outlast the store's 5 s limit. If its region splits
// or moves meanwhile, it finishes from the tables alone; a raw scan gets a region error instead. For heads
// that are not packed, the scan cache keeps the pages of scans of up to 255 rows until the region's next
// checkpoint. A follower forwards a replica read, or a stale read up to the safe timestamp, to the owner as
// an ordinary read.
//
// A read-committed, maximum-timestamp or raw request is one snapshot over all its pages and ranges. It waits
// for the writes that have begun to commit. Each later write first adds the heads and locks that it replaces
// to the region's undo log in memory, which the read applies. After a split or move, a transactional scan
// recognizes the next owner's versions by the region's last locks and max_ts. Where it cannot, it gets a
// region error.
//
// A range deletion repeats the running reads of the keys that it removes. After a split or move, a read that
// uses an archived version checks that the key's head still points to it.
//
// # Spilled lock tables
//
// A region keeps its locks in memory, by key and by transaction, until they exceed --lock-table-mib or one
// transaction has 32,768 of them. It then reads them from the tables until 1,024 remain.
//
// The first resolution that meets 256 locks of other transactions there starts one scan of all locks, which
// all resolutions share. It yields an index from each transaction to blocks of about eight adjacent locks, and
// later writes add their keys to it. A resolution reads only those, and a repeated one only the keys that are
// still locked. The indexes of an adapter take an eighth of --lock-table-mib in addition. Beyond that their
// blocks grow, and resolutions read more locks of others. An index is freed a minute after its last use.
//
// # Garbage collection
//
// Each adapter polls placement's safe point every second and collects its own regions. It adopts no new safe
// point while any region is in a flashback. Most old versions lie in the archive, and go with one range clear
// for each 33 s. The others, and deleted rows, are found through the history table and the garbage queue, and
// removed in steps of up to 320 keys. So the cost follows the garbage and not the data. The owner of the
// first region also removes the chunks that crashed adapters left staged.
//
// Commit and rollback records identify a delayed duplicate, and those below the safe point are collected. So
// a transaction that started below it gets no new lock. A new owner reads the safe point from the store
// together with the region's locks.
