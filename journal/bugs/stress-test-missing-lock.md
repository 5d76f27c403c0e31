# A missing lock in `TestStressWorkloadsSurviveAdapterCrashes`

**Found** by a developer (a model) who repeated all tests at a load average of about 240 on 32 cores. An independent tester (a model) traced it.

**Symptom.** One `bill` failed its commit with `PessimisticLockNotFound` (`LockMissingAmendFail`), 33 s after its start, beside two adapter restarts.
That run has no record of its requests.

**Reproduction.** The test's workloads and kills ran on FoundationDB with SIGSTOP duty cycles or on one core, and every RPC was recorded.
A checker required a recorded request for each removal of an acknowledged lock, and a passed TTL for each expiry.

| Starved processes | Runs | Commits with `PessimisticLockNotFound` or `TxnLockNotFound` |
|---|--:|--:|
| The client and some or all servers | 7 | 0 |
| The same, with c28cc45's nodes | 1 | 4 |
| Only the client, which ran 1 to 2% of the time | 13 | 874 |

Two more runs of the first kind reached the script's timeout of 200 s and left no record.

**Outcome.** The locks had expired. None of 687,343 acknowledged locks and prewrites was lost. Of the 878 transactions, 871 were rolled back by a
`KvCheckTxnStatus` after their TTL, 4 had such a request whose reply was lost, and 3 were rolled back by `KvCheckSecondaryLocks`.

**Cause.** client-go computes a lock's TTL before its retries, and sends the first heartbeat 10 s after the grant. In one trace the TTL ended at 23.0 s,
a waiter's status check left at 31.0 s, and the first heartbeat that reached the owner at 32.4 s. TiKV's rules give the same answers.
An adapter [defers rollbacks](../lock-expiry-after-outage.md) after its own delays, but cannot see those of a client.

**Rolling downgrade.** A recorded run that restarted nodes with either release had one `TxnLockNotFound`. Another transaction's lock had blocked its
prewrite for 4.3 s, past its TTL of 3 s, which [fails on TiKV too](../tikv-reference.md#workloads-and-faults-on-tikv).

The same runs found [a commit that lost rows](late-prewrite-after-deciding-rollback.md) and [an expiry before a failover](live-locks-expire-before-failover.md).
