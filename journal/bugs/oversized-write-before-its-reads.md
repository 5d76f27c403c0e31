# One oversized prewrite exhausted each adapter's memory in turn

**Found by** an independent tester (a model), on FoundationDB: 1,000,000 keys in 15 MB took an adapter past 4 GiB.

**Cause.** The entry size was checked after the rule had read every key, with all queries in flight at once.

**Fix.** Besides [reading in parts](commands-with-very-many-keys.md), a write of 32,768 keys or more is refused before it reads if its keys alone exceed the entry limit.

**Cost.** Such a command gets a lower bound as its `entry_size`, and is refused even where TiKV would first report a key error or find nothing to write.

**Test.** `TestCommandWhoseKeysExceedTheEntryLimitReadsNothing`.
