# The differences from TiKV that had no reason

**Found by** the comparisons with a running TiKV. The documents listed them as limits.

## Now TiKV's answer

| Difference | Cause and fix | Cost | Test |
|---|---|---|---|
| Chunks of a query's reply | They ended at 1,024 rows or 1 MiB, and now end with each batch. | All groups of a hash aggregation are one chunk. | `TestAnswersEqualRecordedTiKV`, recorded again with each chunk's row count |
| An error text that lists bytes | It was cut at 64 KiB. It is now whole, and its memory is reserved first. | 32 bytes of the request's budget for each byte | `TestFixedCasesEqualRecordedTiKV` |
| Escapes in a quoted JSON path | Go's were used. They are now Rust's, [with Unicode 17](bugs/unicode-17-in-error-texts.md). | | The same |
| `(?:a){200000}` | [Groups counted as instructions](bugs/regexp-groups-counted-as-instructions.md) | | The same |
| Messages of a stream; pages with `truncate_key_expr` | [TiKV's batch sizes](bugs/batch-sizes-of-streams-and-ties.md) | Up to 1,023 more scanned rows | `TestBatchesEqualRecordedTiKV` |
| The order of hash groups | [TiKV's hash and buckets](bugs/order-of-hash-groups.md) | About 80 bytes for each group | `TestAnswersEqualRecordedTiKV` |
| Texts for malformed plans and corrupt rows | They had their own wording. About 80 answers were recorded from TiKV. It also ignores a scan's parent index, and reads an empty vector constant as `[]`. | | `TestErrorsEqualRecordedTiKV` |
| The refusal of `\w{300}` | A lower bound of the automaton's size is computed from the UTF-8 trie of each class. Bisecting the count of 19 patterns on both engines gave limits at most 0.5% above TiKV's. | Patterns that TiKV refuses no longer run. | `TestFixedCasesEqualRecordedTiKV` |

## TiKV's answer is undetermined or breaks a promise

| Difference | Evidence |
|---|---|
| The reply limit, and a query's memory limit | A unary reply is one message in memory, so no bound on an adapter's memory holds without them. |
| A write of 32,768 keys or more that exceed the entry limit | TiKV's answer needs every key's state. Reading it [exhausted each adapter in turn](bugs/oversized-write-before-its-reads.md). |
| Forwarding outside the cluster | Any client could connect to any host with an adapter's certificate. |
| Leaked long values in `MvccGetByKey` | Listing them means storing them without an owner. Garbage collection finds a value through its record, and `kvbridge check` reports chunks without an owner as damage. |
| `KvScanLock`'s limit | `checkInMemoryLocks` in `test/reference` gets both answers from TiKV, before and after a leader move. kvbridge gives the one for durable locks, which it promises. |
| Raw keys that share 8 bytes stay in one region | In `checkAutomaticRawSplit`, TiKV split such a region by itself at `split/table-row-1026`. client-go could read a committed row before, and then failed with `failed to decode region range key`. Every bound between such keys has the same invalid ninth byte. Splits must fail no transaction. |
| `total_versions` below the safe point | In `checkTotalVersionsAfterCompaction`, the same get on TiKV reports 4, and 1 after a compaction. |
| A truncated string in a row; an unsupported aggregate | TiKV returned NULL for the next column (`tikv_errors.txt`), and panicked on `GROUP_CONCAT`. |

## Open

None of these is shown to be impossible or to break another promise. Each was left because of the work that it needs.

TiKV's `total_versions` is the count of its cursor's operations on the write column family (`tikv_kv/src/stats.rs`). Only its dependence on compactions below the safe point was shown. One way to count was tried for gets, and none for scans. Storing or caching each key's record history was not tried.

| Difference | What TiKV's answer needs | Expected failure |
|---|---|---|
| A get's `total_versions` in an old snapshot or beside Rollback records | A walk over each key's records. It was built, and [stalled batch gets](bugs/counting-steps-stalled-gets.md). | `TestTotalVersionsCountsLockRecordsOfAnOldSnapshot`, `TestTotalVersionsCountsRollbackRecords` |
| The coprocessor's `total_versions` | Each scan would read the history of every row. TiKV gave 3 for a Put and a Lock record, and kvbridge 1. | `TestTotalVersionsOfACoprocessorScanCountsSteps` |
| `\w{210}` runs | The collisions in the state caches of Rust's library | `TestFixedCasesEqualRecordedTiKV/pattern_just_above_the_size_limit` |
| `(\w\|-){300}` runs | That library's rewrites of alternatives. TiKV refuses `(?:a\w\|b\w)` from 105 copies, `(?:\wa\|\wb)` from 210 and `(?:\w\|\W)` from 10,878, so a sum would refuse patterns that it accepts. | `…/large_alternation` |
| `(?:b\|c){100000}` is refused | The same rewrites, before instructions are counted | `…/many_alternations` |
| Locks and ranges after a reached Limit, found by an independent tester (a model) | TiKV's handling of a batch that ends early. No fix was tried. | `TestLockAfterLimitedAggregationIsReported`, `TestStreamRangeOmitsBatchWithLock`, `TestFullPageAfterLimitHasRange` |
| The function's name in a signature error | The names of about 500 functions in TiKV's source, and the wording of each one's count check | `TestErrorsEqualRecordedTiKV/argument_count`, `…/argument_type`, `…/minimum_argument_count` |
| Errors inside a corrupt value | The order and wording of each type decoder's checks | `…/row_with_a_short_JSON_value` |
| Which of several faults is reported | TiKV's order of checks: it validates a call before its arguments | `…/argument_count_and_column_offset` |
| Errors of a malformed analyze request | The wording of each check | `…/analyze_of_an_index_entry_without_a_column` |
