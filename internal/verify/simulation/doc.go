package simulation

// # Method
//
// Each seed runs two to four whole adapters, placement's router, three lock witnesses, an in-memory store and
// client-go in the virtual time of testing/synctest. Ten virtual seconds of faults cost one to two seconds of
// CPU. The seed selects the operations, the faults and, in drawSettings, the settings: tiny caches, lock
// tables and commit logs, store limits down to 12 KB a transaction, and latencies. It does not fix Go's
// scheduling, so a failure may need -repeats to recur. A failed run prints its seed, and leaves its log in
// -output-directory.
//
// Virtual time never preempts a goroutine. With -preempt, the test builds an adapter that also pauses for up
// to 200 ms before it locks a mutex and after it unlocks one, at call sites that the seed selects.
//
//   - Workloads: The history checker's rounds and their change feed. Tables with one writer each: updates,
//     bulk loads, large values and range deletions. Gets and scans in both directions, at new and old
//     timestamps, from owners, from followers and as stale reads. Garbage collection one second behind.
//   - Store faults: Conflicts, throttling, unknown results, late commits, expired versions, short batches,
//     held requests and recoveries.
//   - Region changes: Splits, merges and moves, some cancelled, and the router's own scheduling.
//   - Crashes: Of one adapter or all; at a chosen store commit, before or after it is applied; of the
//     successor during its takeover; graceful shutdowns.
//   - Witnesses: Killed, frozen, cut off, full, restarted in turn, or back with an old or empty disk; power
//     loss of all witnesses and adapters. Each comes with the crash of an owner that has acknowledged a lock
//     which the store lacks.
//   - Other outages: An adapter cut off from the store, from the network or from both; a jump of its lease
//     clock; reset connections; lost replies; delayed requests; a new router.
//
// A run fails on any of these:
//
//   - A violation in the history checker, a table's read that differs from its writes, or a lost acknowledged
//     lock.
//   - A problem in the stored data, which is checked during the faults and after a final crash of all
//     adapters.
//   - A panic or a corruption error in a node, even if the client's retry succeeds.
//   - A store write of an adapter without its fence.
//   - A hang. Each operation must end within three virtual minutes, and after the faults every region must
//     move once. The log then has all stacks.
//
// Placement's election, timestamp allocator and etcd are not simulated, nor are raw commands, shared locks,
// flashback, the coprocessor or --in-memory-pessimistic-locks.
