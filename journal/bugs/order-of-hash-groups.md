# Hash groups came in the order of their first rows

- **Found by** comparison with TiKV, which returns them in the order of its hash table's buckets.
- **Cause.** The order was taken as undefined. But TiKV's hash has no seed, so on one architecture the order repeats.
- **Fix.** Each new group gets TiKV's hash of its key and a bucket in a table with the same growth and probing. Lookups still use Go's map. The probe width is that of x86-64; TiKV on AArch64 was not run.
- **Cost.** One more hash for each group, and up to about 80 bytes of the request's memory. Dates and reals collide in the low bits, so each bucket remembers its full probes, which keeps insertion linear.
- **Tests.** `TestAnswersEqualRecordedTiKV` no longer sorts groups, and has the family `groups`. The naive evaluator cannot know the order, so it now compares such rows as a multiset and puts no Limit directly above them. `TestGroupsWithEqualLowHashBitsAreInsertedInLinearTime`.
