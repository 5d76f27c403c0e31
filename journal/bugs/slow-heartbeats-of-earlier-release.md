# A healthy adapter of c28cc45 prevented lock expiry

- **Found by** an independent tester (a model), on FoundationDB, before a release.
- **Symptom.** Beside a drained adapter of c28cc45 with `--lease 60s`, reads of expired locks timed out after a minute, and garbage collection resolved 1 of 100 in 85 s.
- **Cause.** That release sends six heartbeats in a lease, however long. Each gap above 1.5 s [counted as an outage](live-locks-expire-before-failover.md).
- **Fix.** An adapter whose heartbeats announce no recovery period has an outage only when one is 1 s overdue.
- **Cost.** With a lease above about 9 s, such an adapter's outage can be noticed after the shortest lock TTL. c28cc45 never noticed it.
- **Test.** `TestHeartbeatIntervalOfEarlierReleaseDefersNoRollback`.
