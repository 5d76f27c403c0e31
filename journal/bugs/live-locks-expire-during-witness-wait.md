# Live locks expired while another adapter waited for witnesses

- **Found by** an independent tester (a model), once in a stress run. It was then reproduced on FoundationDB.
- **Symptom.** The adapter of the secondary keys and two placement members were killed, and the members returned after 14 s. 18 live transactions of 20 workers were rolled back at their primary keys.
- **Cause.** The other adapters deferred rollbacks only until 2 s after the killed one had registered again. Its region still waited for witnesses, but that write stall deferred rollbacks only on the new owner.
- **Fix.** An adapter's heartbeats announce an outage from when a write has taken 1.5 s until its client has had time to resume. Each such heartbeat renews the others' delay. The same run then failed no transaction.
- **Limit.** The delay [ends 20 s after a lock's expiry](peer-stall-delays-each-rollback.md), so a longer stall of another adapter can still expire a transaction without heartbeats. Witnesses can be missing indefinitely, and an unbounded delay would then keep every crashed client's locks in the whole cluster.
- **Cost.** While any adapter has such slow writes, crashed clients' locks last up to that much longer on the others.
- **Test.** `TestWriteStallDefersRollbacksOnOtherAdapters`.
