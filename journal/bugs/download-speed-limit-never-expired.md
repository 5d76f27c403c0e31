# A restore's speed limit never expired

- **Found by** an independent tester (a model).
- **Symptom.** After a limit of 1 MiB/s with a TTL of 2 s had expired, a restore of 8 MB took 16 s.
- **Cause.** The pinned kvproto lacks `task_id` and `ttl_seconds`, so all clients shared one permanent limit.
- **Fix.** Both are decoded from the unknown fields. Each task has a limit and an expiry, and the least applies. A read waits for one second's bytes at a time, so a very low limit does not outlast its TTL.
- **Unchanged.** The limit counts bytes read from the storage, and the owner reads a file twice.
- **Tests.** `TestSpeedLimitOfATaskExpires`, `TestLeastUnexpiredSpeedLimitApplies`, `FuzzDecodeTaskFields`.
