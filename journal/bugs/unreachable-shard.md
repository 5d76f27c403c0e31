# An adapter that could not read one shard kept its regions

- **Found by** reading, during [the fix for an adapter without any reads](adapter-without-reads-keeps-regions.md).
- **Symptom.** Reads of the shard failed for as long as the cut lasted, with `/ready` at 200.
- **Cause.** The lease needs only the topology's shard.
- **Fix.** A store read that lasts 1 s starts probes of its queries. The adapter ends its incarnation after three rounds in which another adapter runs the query within 500 ms, it then fails to within 2 s, and it reads its own fence within 500 ms. It registers again once it can run the query or no other adapter can. An adapter with a failing query refuses the others' probes, so neither a dead shard nor a different cut at each adapter moves anything.
- **Rejected.** A hand-over of only the affected regions: it must load them first, which can need the same shard.
- **Cost.** All regions of the adapter fail over, after about 10 s. Each store read starts a timer.
- **Tests.** `TestAdapterThatCannotReadOneShardLosesItsRegion`, `TestShardProblemOfAllAdaptersDeposesNobody`.
