# An adapter that could not read kept its regions

- **Found by** two independent testers (models).
- **Symptom.** Cut off from FoundationDB's storage processes or its GRV proxy, an adapter served nothing, stayed ready, got more regions and could not be drained.
- **Cause.** A heartbeat commits at the previous one's version, so it needs only the commit proxy. Nothing else ended a lease.
- **Fix.** After 5 s without a read at a fresh version, a heartbeat must read its fence first. The lease then lapses, and the usual failover, `/ready` and `status` follow. Placement already revokes nobody while all heartbeats are missing.
- **Limit.** The read is of the topology. Other shards have [their own probes](unreachable-shard.md).
- **Cost.** If no node can read for 5 s, all leases lapse until reads return, and cached rows are no longer served meanwhile.
- **Tests.** `TestAdapterThatCannotReadLosesItsRegions`, `TestStoreOutageDeposesNobody`.
