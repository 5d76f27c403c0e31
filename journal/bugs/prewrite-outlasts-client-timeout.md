# A prewrite of very many keys outlasts the client's timeout

**Found with** the script of an independent tester (a model) for [commands with very many keys](commands-with-very-many-keys.md). The bug is open.

**Symptom.** On FoundationDB with one storage process, a loaded machine and `--max-entry-mib 128`, one prewrite of 62,500 keys took 2.7 s, and one of 1,000,000 took 68 s. client-go waits 30 s, but itself sends batches of 16 KiB.

**Cause.** If any row exists among its keys, a prewrite costs one query and one mutation for each key. It reads 512 keys at a time and commits its steps in order.

**No fix was tried.** Concurrent parts would still queue at the region's storage process. A limit on the key count would refuse commands that the entry limit allows and that succeed with a longer timeout.

**Test.** The expected failure `TestPrewriteWithinRaisedEntryLimitEndsBeforeClientTimeout` runs in virtual time, on a store whose service times are fitted to 40 µs a key. It divides the keys, the entry limit and the timeout by 16, because the full size needs 2.4 GB.
