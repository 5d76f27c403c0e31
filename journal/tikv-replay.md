# Replay on real TiKV

The model and the adapter agreed with each other, but both came from reading TiKV's source. A misreading that both
authors made could not show. So the model was replayed on TiKV v8.5.8 itself: three nodes behind the PD double, data on
tmpfs, on a 32-core machine whose load average was 55 to 265. No timing here means anything.

## First, compare more

Replay ignored error texts, `last_change`, `entry_size` and a region's flashback mark. For texts there were three options:

| Option | Result |
|---|---|
| Compare a list of error names, as before | Misses the key that TiDB parses out of `TxnLockNotFound`. |
| Compare whole texts | They hold source line numbers, and some depend on the thread that refused the request. |
| Whole texts, with a wildcard in the model for such parts | Chosen. It found `InvalidReqRange` with a wrong bound in the adapter, and three wrong orders of checks in raw writes. |

`entry_size` needed the sizes of TiKV's lock and record encodings. They also give the exact steps of a region-wide
`ResolveLock`, which removed two kinds of unspecified request. The model assumes a Raft term below 128.

## Replay killed TiKV

The first run ended two of three nodes after 944 commands, although the docs offered `kvbridge replay` for use on TiKV.
The list of requests that crash it had been read from the transaction code, and these failures lie elsewhere or were overlooked:

- The resolved-ts component asserts that an entry puts each key once. A repeated key breaks that, and so does an
  ordinary resolution of two members of one shared lock.
- An inverted `ScanLock` range fails an assertion in the table of in-memory locks.
- A flush of a shared-lock mutation without its lock reaches `unreachable!`.
- An async-commit prewrite with a repeated key waits for its own key guard forever. Its in-memory lock then fails every
  unbounded scan of the store.

Skipping all repeated writes would have left the resolution of shared locks unchecked, so two of the three variants turn resolved-ts off.

## Where model and adapter were both wrong

| Request | TiKV's answer |
|---|---|
| `MvccGetByStartTs` | Omits the records above the one that it found, because it reuses a forward iterator. One of our scenarios asserted the opposite. |
| `MvccGet*` with `replica_read` on a follower | Served. |
| A stale read at timestamp 0 on a follower | `NotLeader`. |
| A write that takes no snapshot, without a context | `RegionNotFound`, not `StoreNotMatch`. |
| A single raw write with several mistakes | Reports the column family last. An empty batch has no TTL to refuse. |

The model also raised `max_ts` for a follower's read-committed read and for its batch read without keys. TiKV does not; raising it is harmless.

## Where TiKV is wrong

kvbridge keeps its answer, and replay does not send these requests to TiKV:

- A false deadlock. If a key changes hands during a normal-mode wait, the detector later removes the wrong edge.
- A second prewrite of a committed transaction overwrites its committed long value.
- A repeated lock request takes an older Put with a GC fence for an absent row.
- A flashback drops the members of a shared lock past the 257th without a rollback record.
- An in-memory lock hides a newer stored copy, and a refused oversized prewrite lets the next leader move lose it.

## Wrong guesses in the replayer

- "A reply means that the state has changed." The flashback mark and the wait table change shortly after the reply.
  `UnsafeDestroyRange` overtakes a follower's pending writes, and the rows came back after a leader move. Replay now waits for each.
- "A command sees all in-memory locks or none." A leader move, a merge or a heartbeat stores some. The model now tracks
  each lock. Telling a split from a merge by region IDs failed twice, because the model guesses new IDs and PD lags.
- "A raised `max_ts` can be remembered." After a lost response nothing shows which store raised it.
- "Abandoned sections are noise." A deterministic false deadlock hid among them. Their causes are now logged at debug level.
  Most of the rest are resolutions whose two possible results differ while a request waits.
- Twice the first section on a new cluster missed a deadlock, probably because the detector had no leader yet. That
  was not confirmed. Exact replay on TiKV therefore accepts best-effort detection; it abandoned 1 section in 510,710 commands.

## The long run

| Variant | Commands | Lock waits | Deadlocks | Splits | Merges | Leader moves | Abandoned sections |
|---|---|---|---|---|---|---|---|
| One exact replayer, with safe points | 510,710 | 7,465 | 437 | 737 | 178 | 838 | 1 |
| 32 replayers, durable locks, resolved-ts off | 7,689,002 | 106,003 | 4,729 | 11,205 | 2,855 | 11,926 | 795 |
| 32 replayers, in-memory and pipelined locks, resolved-ts on | 6,386,060 | 94,017 | 3,216 | 9,377 | 2,338 | 10,145 | 214 |

The first 9.5 million commands gave five mismatches: the overwritten value twice, the GC fence, the lost in-memory lock,
and a lock probe that ran before a flashback had dropped its locks. The last 5,062,471, from seed 8,000,000, gave none.
The rules that skip the GC fence and the lost lock were added after that part had started, and were checked on their own seeds.
At about one new case in four million commands, more are likely.

Two clusters ended early, when 13 leader moves and merges did not finish within 30 s at the highest load; TiKV logged
that its monotonic clock had jumped back by 11 s. The cause was not found. TiKV collects garbage only in compactions, so
the safe points checked that answers stay the same, and not what collection removes. `RawGetKeyTTL` crashes TiKV, so only its refusals were compared.

## Limits

The generator had missed two defects because its keys and commands were small. `StressesLimits` adds keys of up to
110 KB and seven scenarios of tens of megabytes. On the earlier adapter they show both: the failed rollback of a long
key, and `RaftEntryTooLarge` from a resolution, and from a flashback too. The first version of the shared-lock
scenario passed on that adapter: with one-byte primaries and a third of the members not prewritten, it stayed below 8 MiB.
They also found that the adapter did not end a resolution's step inside a shared lock, as TiKV does.

## Recorded answers

A hash of the model's responses would be small, but any change of the generator would void it, and a failure would
explain nothing. Partial `expect` values miss added fields. So the file holds whole requests and answers, made
independent of the cluster: 20,007 commands in 445 KB. It has no stale reads, which may or may not raise `max_ts`, and no
safe points. Restoring the `MvccGetByStartTs` misreading on both sides of a replay fails the check.

## Removing the differences that had no reason

A difference may stay only where TiKV panics, is wrong or breaks a promise. Many in the list were merely cheaper. Each was removed or run on TiKV.

| Difference | Choice, and what was rejected |
|---|---|
| Execution details | The same parts for each response and transport; TiKV's unary `KvBatchGet` has no total time, and its batched rollbacks none. Five equal gets gave different scan details on TiKV. Exact `total_versions` [needs the history](bugs/total-versions-of-lock-records.md). |
| Unknown enum values | Written out for each request, 63 ns for a prewrite; a test walks all fields by reflection. |
| The bound of 64 on `versions_to_last_change` | Removed. A lock behind 2,000 rollbacks takes 12 store reads and 4 ms in memory. Counting at read time is not exact, since rollbacks can be inserted later. |
| Keys beyond the store's limit | Their records carry the key, and scans sort the keys that share 8,192 bytes. A trie of key parts would keep the order in the store, but changes every table. A split among such keys remains different. |
| Raw scans | A scan that meets a write runs again and excludes writes. Always excluding them would serialize the scans of a region. |
| `KvScanLock`'s limit | Kept. One history gives two answers on TiKV, before and after a leader move. |

Wrong guesses from the source, which the running TiKV corrected:

- An undecodable batch ends the stream normally, and a wrong cluster id ends it with `InvalidArgument`. Both are `Canceled`, the second in 300 of 300 tries.
- Every unknown enum value fails decoding. One in a list is dropped, which left a prewrite without mutations and crashed the node.
- A waiter reports another holder than TiKV's after a flashback. The list said so, but both cases that were run agree.

The long keys had a third use that the list lacked: an `RCCheckTS` scan reports rollback records, with their keys. Replay found it once the generator sent such keys everywhere.
448 more sections at the limits also showed an error of the model: it measures a region-wide pessimistic rollback as one Raft entry, and TiKV, like the adapter, uses steps (seed 9100032).
One of three recordings failed because TiKV missed a deadlock on the loaded machine.

Cost, with `freight` at 8,000 transactions a second on the stand-in store, 300,000 rows, eight alternating runs of 15 s on 32 cores: adapter CPU a transaction
rose from a median of 0.630 ms (0.616 to 0.652) to 0.649 ms (0.633 to 0.660). The details and the enum check explain about 0.005 ms of that; the rest was not found.

## Runs with delayed fair locks and divided prewrites

| Run | Commands | Mismatches | Abandoned sections |
|---|---|---|---|
| `TiKVGeneratedTraces -commands 100000 -first-seed 9100000`, with delayed fair locks and divided prewrites | 110,473 | 0 | 13 |
| `TiKVGeneratedTraces -commands 400000 -first-seed 9000000` on three TiKV v8.5.8 nodes, with durable and with in-memory locks | 408,572 | 0 | 41 of about 1,400 |
| `TiKVScenarios`; `TiKVLimits -limit-seeds 56 -first-seed 9000000` | 2,111; 9,899 | 0 | 1; 0 |
| `GeneratedTraces -commands 400000 -first-seed 9000000`: the configurations above, on an in-memory store | 404,570 | 0 | 12 |
