package stress

//   - wide-rows. What it does (defaults): Reads incompressible 27 KB rows and updates one in four ("--rows
//     10000"). What it checks: Reads against acknowledged commits; the number of updates against the
//     outcomes.
//   - hot-row. What it does (defaults): Keeps "--waiters 2000" single-row updates on one row, with
//     "--wake-up-mode fair" or "normal". What it checks: No lost update. No starvation: a wait of over 10 s
//     during which the row changed hands five times as often as there are waiters.
//   - hot-account. What it does (defaults): The same with "bill" on one account. What it checks: As hot-row,
//     and all of freight's invariants.
//   - large-transaction. What it does (defaults): Inserts "--transaction-mb 200" as rows of "--row-bytes
//     1000", with "--transaction-mode optimistic", "pessimistic" or "pipelined". What it checks: A concurrent
//     reader sees none or all. No row is visible just before the commit timestamp, and all are at it.
//   - long-locks. What it does (defaults): 32 transactions hold 256 pessimistic locks for "--hold 10m", then
//     commit. What it checks: A contender never gets one of the locks; readers see the old rows; each commit
//     is whole.
//   - lock-storm. What it does (defaults): "--crashed-transactions 10000" leave 100 locks each, which expire
//     3 s into the measurement under "--readers 2000". What it checks: The 80% that stopped after the
//     prewrite roll back. The 10% with a committed primary key and the 10% with a complete async prewrite
//     commit. No lock remains.
//   - long-scan. What it does (defaults): Scans forwards and backwards over "--deleted-rows 2000000", and for
//     over 5 s at an older timestamp, beside a writer. What it checks: Each scan returns exactly its
//     snapshot.
//
// The last four run once, from the end of the warm-up, and extend the measurement until they end. The report
// times their steps and gives the first workload's p99 during each. Only freight and wide-rows keep their
// data; the others use temporary tables, which are dropped unless there was a violation.
//
// hot-row and hot-account also report max_commit_gap_ms, the longest time without a commit, and
// max_overtakes, the most commits during one wait by transactions that began over 1 s later.
//
// Two limits come from the client side:
//
//   - In the "normal" wake-up mode, waiters compete again after each release, so one of thousands can use up
//     its 256 retries and fail.
//   - client-go sizes a pipelined transaction's Flush requests by their keys alone. With rows over about 9
//     KB, a request exceeds TiKV's 8 MiB limit. large-transaction therefore flushes after each statement when
//     its rows are that large.
