# A prewrite of very many keys outlasts the client's timeout

**Found with** the script of an independent tester (a model) for [commands with very many keys](commands-with-very-many-keys.md).

**Symptom.** On FoundationDB with one storage process, a loaded machine and `--max-entry-mib 128`, one prewrite of 62,500 keys took 2.7 s, and one of 1,000,000 took 68 s. client-go waits 30 s, but itself sends batches of 16 KiB.

**Cause.** If any row exists among its keys, a prewrite costs one query and one mutation for each key. It reads 512 keys at a time and commits its steps in order.

**Fix.** [Packed rows](../packed-rows-reads.md) removed both costs: a query fetches a block, keys between segments need none, and the locks go to the log. The expected failure outlived the bug, because its fixture has no maintenance, so its region never learned that it has no plain heads. On FoundationDB with three copies and a busy machine, a prewrite of 1,000,000 keys among 100,000 rows took 10.2 s in one run. A region that still has heads of format 2 keeps the old cost until they are converted.

**Test.** `TestPrewriteWithinRaisedEntryLimitEndsBeforeClientTimeout` runs in virtual time, on a store whose service times are fitted to 40 µs a key. It divides the keys, the entry limit and the timeout by 16, because the full size needs 2.4 GB.
