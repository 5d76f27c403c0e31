// Package memory is the tree of accounts that bounds the memory of a process's requests. Its
// levels are the process, an Account for each use, a fairshare.Share for each client, and one request's charge.
//
// An account can always use a minimum of its capacity. The bytes beyond their minimums count against the
// limit of the process. So the accounts together stay within the heap, none can starve another, and one
// that holds little shares no counter with the others. See journal/memory-accounts.md.
//
// # An adapter's limits
//
// The memory of requests is one tree of accounts: the process, a use, a client's share of that use, and a
// request. The uses are each class of commands, replies, held pages, undo logs, queries, change data, backups
// and imports. Each can always take a sixteenth of its limit. Beyond that they share two thirds of the heap
// limit, if there is one, and then behave as at their own limits. Commits, rollbacks and heartbeats have a
// reserve outside that bound. kvbridge_memory_shared_bytes shows its use. Caches, the lock table, the commit
// log, store reads in flight and messages being received have only their own limits.
//
//   - Commands in progress. Limit: A budget for each class. At the limit: ServerIsBusy.
//   - Replies being built or sent by an adapter. Limit: 128 MiB of those up to 1 MiB; 288 MiB of larger ones,
//     and one more. At the limit: ReadIndexNotReady, which clients retry.
//   - Undo logs of running read-committed, maximum-timestamp and raw reads. Limit: 256 MiB. At the limit: The
//     oldest such reads of the written region get ReadIndexNotReady.
//   - Store reads in flight, by their largest result and at least 16 KiB a query. Limit: Parts of 8 MiB. 128
//     MiB for reads up to 512 KiB, 64 MiB for the first 256 queries or rows of a larger read, 64 MiB for its
//     rest, and 64 MiB for the larger reads of write commands. At the limit: They wait in order of arrival,
//     and get ReadIndexNotReady after 10 s. A region whose larger read took over 2 s shares a separate 64 MiB
//     with other such regions for 12 s; while that is full, its new larger reads get that error at once. The
//     same applies to small reads beyond the first 64 MiB. The write commands of such regions wait for
//     another 64 MiB.
//   - Pages and old versions that reads hold. Limit: 512 MiB. At the limit: A read that needs more gets
//     ReadIndexNotReady.
//   - Older records that a write of more than 256 keys keeps. Limit: 64 KiB and 1 KiB a key, and one page for
//     each of the 512 keys being searched. At the limit: It keeps only the records at which its searches end.
//   - Record cache. Limit: 1 GiB or a sixth of the heap limit, whichever is less, unless --cache-mib is set;
//     at least 32 MiB, and up to a quarter more for its index. At
//     the limit: The oldest entries are evicted.
//   - Scan cache. Limit: 1/8 of the record cache's size. At the limit: The same.
//   - Chunk cache. Limit: Half the record cache's size. At the limit: The same, but a hit renews a chunk.
//   - Block cache. Limit: The record cache's size. It is on Go's heap, which can grow to twice its live size.
//     At the limit: Blocks that were read once and replaced runs are evicted first, then those not used for
//     longest, and indexes last.
//   - Commit log and overlays. Limit: Twice --commit-log-mib (128), before compression. At the limit: Writes,
//     and the adoption of a crashed adapter's regions, wait for checkpoints; bulk writes do from 1.5 times
//     that option. After 10 s they get a retryable region error. While the store refuses writes, adoption
//     exceeds the limit instead.
//   - Copy of a crashed adapter's commit log, in every adapter. Limit: The same, for each crashed adapter. At
//     the limit: It is freed once all its regions are adopted. The copy of an adapter that only missed
//     heartbeats is freed after 5 s.
//   - Key filters. Limit: 1/4 of the record cache's size, at 2 bytes a key. At the limit: No filter is added;
//     other absent keys are read from the store.
//   - Lock table. Limit: 512 MiB (--lock-table-mib), and 32,768 locks of one transaction in one region, or 8
//     MiB of them after a move or failover. At the limit: That region reads its locks from the store until at
//     most 1,024 remain.
//   - Values in the lock table. Limit: 1/16 of the table's bound. At the limit: A value is left out and read
//     back at commit.
//   - Store commit. Limit: 1 MiB; --commits-in-flight foreground and --bulk-commits-in-flight bulk. At the
//     limit: Commands queue, within their admission budgets.
//   - Lock waiters. Limit: 100,000. At the limit: ServerIsBusy.
//   - Edges in the wait-for graph. Limit: 1,000,000. At the limit: An edge is checked for a cycle but not
//     stored.
//   - Recently committed transactions. Limit: 30 s, or 2 million. At the limit: The oldest are evicted. A
//     late prewrite is then checked only if it is marked as a retry.
//
// "go test ./test/operations -run MemoryCap -v" checks that an adapter with GOMEMLIMIT=1500MiB stays below
// 2.5 GiB. It offers 4 GiB of requests at once, plain or compressed, 3 GiB of gets, scans or batch gets, one
// batch get of 5 GiB, replies that are never read, and more RPCs and connections than are allowed. It also
// runs on FoundationDB. The other roles are not tested under a cap.
package memory
