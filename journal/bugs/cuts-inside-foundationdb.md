# A cut between two FoundationDB processes can stop commits (open)

**Found by** the fault suite's first run with `--faults fdb-pair`, on FoundationDB 7.4.11 with 15 processes, at 100 to 150 transactions a second and a load average of 40 to 180.

All 48 cuts ran for 1 to 8 s, and eight of them for 35 s. No run had a failed transaction, a violation or a problem in the stored data. The nodes served again within 1.2 s of each cut's end. Seven short cuts stopped commits: the five below, and each proxy's cut from the coordinators, which share the logs' processes.

| Cut of 35 s | Seconds until 90% of the rate | The same with the health monitor |
|---|---|---|
| Commit proxy from the logs | 21 | 37 |
| Commit proxy from the resolver | 21 | 18 |
| Commit proxy from the master | 21 | 3, with another shortfall until the cut ended |
| Read version proxy from the logs | 36 | 36 |
| Read version proxy from the master | 36 | 35 |

**Cause.** FoundationDB's cluster controller still reaches both processes, so it starts no recovery. The 21 s match the commit proxy's `COMMIT_PROXY_LIVENESS_TIMEOUT`. To kvbridge this is an outage of the store.

**Failed attempt.** FoundationDB's health monitor (`enable_worker_health_monitor`, `cc_enable_worker_health_monitor`, `cc_health_trigger_recovery`), with its intervals lowered to between 2 and 15 s. Each cell is one run.

**Later attempts,** one run each. With the shipped `commit-proxy-liveness-timeout` of 6 s, the cut from the resolver stalled commits for 7.1 s. Those from the logs and from the master lasted all their 20 s despite a recovery, probably because it put a role on the same process again. With a count of two failed connections, the health monitor ended the read version proxy's cut from the logs after 13.5 s. But it then blamed all four logs for the next cut and did nothing, and it [caused recoveries after every start](../foundationdb-recovery-knobs.md#a-slow-log).

**Test.** None in CI, which has no FoundationDB. `TestFDBFilterDropsConnectionsOfBothInitiators` covers the packet filter.
