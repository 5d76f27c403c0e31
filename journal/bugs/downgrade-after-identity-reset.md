# A downgrade after `identity reset` broke `UnsafeDestroyRange`

- **Found by** an independent tester (a model). The release of format 1 listed `retired/1` as a live store.
- **Cause.** Retired adapters kept the state `AdapterRevoked`; only newer releases know the address prefix.
- **Fix.** The reset stores them as `AdapterRemoved`, which every release fails over and lists as a tombstone. The leader converts those of an earlier reset.
- **Cost.** Until an adapter has taken the regions, an earlier release's `check` reports their owner as removed.
- **Test.** `TestRetiredOwnerIsStoredAsATombstoneAndFailsOver`.
