# A missing lock in `TestStressWorkloadsSurviveAdapterCrashes` (open)

**Found** by a developer (a model) who repeated all tests at a load average of about 240 on 32 cores.

**Symptom.** With seed 188718680, one `bill` failed its commit with `PessimisticLockNotFound` (`LockMissingAmendFail`), 33 s after its start.
Two adapters restarted meanwhile. The median latency was 3.6 s, and the checks found no violation.

**Cause.** Not determined. The transaction outlived a lock's initial TTL of 20 s, so a late heartbeat may have let it
[expire](lock-expiry-after-outage.md). The output shows no failed heartbeat, and does not rule out a lock lost in a failover.

**Repetitions.** The test passed its other 15 runs. Twelve of them ran three at a time, with median latencies of 27 to 109 ms, so they did not
reproduce the starvation. The test is unchanged.

**Next step.** At such a failure, read the primary key with `MvccGetByKey`, and record when its heartbeats and status checks were answered.
