# The differences from TiKV that had no reason

**Found by** the comparisons with a running TiKV. The documents listed them as limits. Each row was decided.

## Now TiKV's answer

| Difference | Cause and fix | Cost | Test |
|---|---|---|---|
| Chunks of a query's reply | They ended at 1,024 rows or 1 MiB, and now end with each batch. | All groups of a hash aggregation are one chunk. | `TestAnswersEqualRecordedTiKV`, recorded again with each chunk's row count |
| An error text that lists bytes | It was cut at 64 KiB. It is now whole, and its memory is reserved first. | 32 bytes of the request's budget for each byte | `TestFixedCasesEqualRecordedTiKV` |
| Escapes in a quoted JSON path | Go's were used. The characters that are new in Unicode 17 are still escaped, because the tables are those of 16. | | The same |

## TiKV's answer is undetermined or breaks a promise

| Difference | Evidence |
|---|---|
| The reply limit, and a query's memory limit | A unary reply is one message in memory, so no bound on an adapter's memory holds without them. |
| A write of 32,768 keys or more that exceed the entry limit | TiKV's answer needs every key's state. Reading it [exhausted each adapter in turn](oversized-write-before-its-reads.md). |
| Forwarding outside the cluster | Any client could connect to any host with an adapter's certificate. |
| Leaked long values in `MvccGetByKey` | Listing them means storing them without an owner. Garbage collection finds a value through its record, and `kvbridge check` reports chunks without an owner as damage. |
| `KvScanLock`'s limit | `checkInMemoryLocks` in `test/reference` gets both answers from TiKV, before and after a leader move. kvbridge gives the one for durable locks, which it promises. |

## Open

These are possible, and were not built. None changes a row of a result that TiKV returns.

| Difference | What TiKV's answer needs | Expected failure |
|---|---|---|
| `total_versions` [in an old snapshot or below a Rollback](total-versions-of-lock-records.md) | A walk over each key's Lock and Rollback records. A cached get would then read the store, and a batch get of an old snapshot would again need [round trips for each key](old-versions-below-lock-records.md) unless the walk is batched too. | `TestTotalVersionsCountsLockRecordsOfAnOldSnapshot` |
| The order of hash groups | TiKV's hash of each type and its table's layout. With dozens of groups [no single answer exists](coprocessor-execution.md#tikvs-order-without-its-vectors). | `TestFixedCasesEqualRecordedTiKV` |
| The refusal of `\w{300}` | The size in bytes of the automaton that Rust's library would build, and so a copy of its compiler | The same |
| Texts for malformed plans and corrupt rows | The wording of dozens of errors, and the order in which TiKV's decoders check their input | The same |
