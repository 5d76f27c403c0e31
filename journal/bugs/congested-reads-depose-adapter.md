# An adapter with congested store reads lost its regions

- **Found by** an independent tester (a model), on FoundationDB, before a release.
- **Symptom.** 400 readers saturated an adapter's 200 Mbit/s link, so each store read took about 5 s. The adapter failed over in 3 of 3 runs. With c28cc45 it kept serving.
- **Cause.** Only reads of the topology and the fence [counted as proof](adapter-without-reads-keeps-regions.md) that the adapter can read, and they waited in the same queue. The [probes of a shard](unreachable-shard.md) made the same mistake if the fence was on another storage server.
- **Fix.** An engine read that succeeds after 1 s or more shows congestion, and suspends both rules for 5 s. Fast reads do not count, because they continue beside an unreachable shard or GRV proxy.
- **Cost.** An adapter that is both congested and partly cut off keeps its regions until the congestion ends.
- **Test.** `TestAdapterWithCongestedReadsKeepsItsRegions`.
