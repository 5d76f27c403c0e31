// Package coprocessor answers the queries that TiDB pushes down to TiKV: DAG,
// analyze and checksum requests. It reads through the same path as KvScan, so
// region errors, locks and max_ts follow the same rules.
//
// # Memory
//
// The memory limits count the plan, function results, four times the longest function argument (16 times for
// invalid UTF-8 in INSTR or a cast to a temporal type), patterns and their compilation, sort keys, groups,
// TopN rows, samples, sketches, and three times the reply. So a reply without paging holds about 340 MiB at
// most. A page also ends at 16 MiB. After about 4,000 rows a request needs one of "2 × GOMAXPROCS" slots and
// waits for it until its deadline, which leaves CPU for transactions.
//
// A function whose result can be huge, such as REPEAT or REPLACE, reserves the memory first. Pattern matching
// and JSON searches check the deadline while they run. Beyond these sizes, a function returns an error:
//
//   - Regular expression: About 10 MiB of TiKV's automaton, as in \w{211}; 350,000 instructions; 250 levels.
//   - JSON text, stored JSON: 127 levels, 2,048 levels.
//   - JSON path, JSON key: 256 steps, 65,535 bytes.
//
// # Process time
//
// The process time in a reply, which resource groups charge as CPU, leaves out all waits: for admission, the
// region, a slot, pending writes and the store. Evaluation that overlaps a wait for the store is not charged.
// Gets and batch gets also report those last two as wait time.
//
// # Result cache
//
// TiDB keeps a task's result with the region's data version, and sends that version with the same task at a
// later timestamp. If no write has reached the region since, the adapter answers with a hit and reads
// nothing. As on TiKV, a result is cacheable only if its scan met no lock and no record above its timestamp.
// The version is a random number of 64 bits and not TiKV's applied index, so it also changes when the region
// moves. A reply has none while a write is in progress, or without is_cache_enabled.
//
// # Wide rows
//
// A row above --inline-value-bytes is read from the store only if the query needs one of its long columns;
// the columns of up to 256 bytes come from its excerpt. If the selection starts with comparisons of such
// columns ("=", "<", "IN", LIKE, "IS NULL" and the like, with AND, "OR" and NOT), only the rows that pass
// them are read whole. ANALYZE uses excerpts too.
package coprocessor
