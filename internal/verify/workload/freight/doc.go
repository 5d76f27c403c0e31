package freight

// # Data
//
//   - --rows divides into 20% shipments (1 KB), 40% events (200 B), 10% accounts (200 B) and 30% invoice
//     lines (300 B). With the index entries, a row is 2.1 keys. Rows compress about 2:1.
//   - Documents are log-normal with a mean of 27 KB, at most 6 MiB, and do not compress.
//   - Reads follow Zipf 0.99 and writes Zipf 0.6 over the initial rows. The popular rows are scattered over
//     the table, and are the same for readers and writers.
//   - New row ids rise within each front end.
//   - Keys, row format v2 and index values have TiDB's layout. Table ids start at 2^40, far above TiDB's own.
//   - --lock-wait-timeout is TiDB's innodb_lock_wait_timeout, with the same default.
//   - "--mix month-end" runs the same transactions as 15, 10, 40, 20 and 15%, with Zipf 0.5 for reads and 0.4
//     for writes. Nothing is tuned to it, so it shows whether a gain carries over to other traffic.
//   - "--range-reads coprocessor" sends the range reads as DAG requests, as TiDB does.
//
// # What a front end does
//
// Each front end has its own client, with client-go's default settings. Its region cache is filled before the
// warm-up, as on a SQL node that has run for a while.
//
//   - Pessimistic statement: A fresh for_update_ts, fair locking, up to 256 retries, a lock wait of up to
//     --lock-wait-timeout.
//   - Insert: Locks the row key and unique index keys with an existence check. Plain index entries are not
//     locked.
//   - Optimistic transaction: Runs again after a conflict, up to 10 times.
//   - Commit: Async commit, one-phase commit and fast assertions.
//
// These follow TiDB's documented defaults and client-go's source. They have not been compared with a running
// TiDB.
//
// # Checks
//
// The checks are:
//
//   - Each row read: The payload is a function of the table, the id and all columns, and is recomputed.
//   - Each timestamp: It is not below any commit that was acknowledged before it was requested.
//   - "track": The index entries and events are exactly those that the shipment refers to. The shipment has
//     its last acknowledged version if, and only if, that commit is at or below the read timestamp.
//   - "statement": The 100 rows are exactly the expected ones.
//   - Each update: No two commits write one version, and versions and commit timestamps have the same order.
//   - At the end: Money is conserved, and each balance matches that account's invoice lines. Each index
//     equals its table. Events and documents match their shipments.
//   - At the end: Every acknowledged transaction is present, no failed one is, and each undetermined one is
//     whole or absent.
//
// The final check reads everything at one timestamp, in constant memory. It compares multisets by 64-bit
// digests, so a difference escapes with a probability near 2^-64.
//
// Each front end stores its outcomes in the cluster when a run ends, so a later check covers earlier runs
// too. If the generator itself is killed, its transactions are checked only for atomicity, and the report
// shows incomplete_ledgers.
