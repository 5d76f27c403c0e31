# Streams and Limits with ties used other batch sizes than TiKV

- **Found by** comparison with TiKV. After a stream aggregation, a stream's first message covered 129 scanned rows, and TiKV's 1,024. With `truncate_key_expr` and a limit of 5, the row counts per range were `[6]`, and TiKV's `[700 329]`.
- **Cause.** TiKV's aggregations and TopN always request 1,024 rows; kvbridge did so only for unary replies. A Limit with ties directly after the scan requests its remaining count, then 1,024 (`limit_executor.rs`); kvbridge stopped at the first different key. With the limit 0, TiKV scans nothing.
- **Fix.** `computeBatchSize` applies these rules to both kinds of reply.
- **Cost.** Such a Limit scans up to 1,023 more rows for each task, as in TiKV.
- **Not copied.** In a page of a partitioned TopN, the running TiKV returned 1,023 of the 1,024 partitions in the page's range, so a client loses a row.
- **Tests.** `TestBatchesEqualRecordedTiKV` has 39 plans, as streams and as unary replies. `TestRecordedBatchesEqualRunningTiKV` checks the record and the lost row.
