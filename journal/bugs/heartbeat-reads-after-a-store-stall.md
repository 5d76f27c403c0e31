# Heartbeats wait for a read after a store stall (open)

- **Found by** a developer (a model), by reading.
- **Symptom.** If no commit or fresh read that a process sent in the last 2 s has succeeded, its next commit first reads one key. A slow storage server then delays the renewal of the lease.
- **Extent.** Heartbeats leave at least every 500 ms, so the store must have stalled first. The default lease of 1.2 s has expired by then. The read waits in no budget of the adapter.
- **Cause.** A store that restarted on older disks reuses versions, so [the guard](../store-identity.md) must find its last commit again.
- **No fix was tried.** Without the read, the heartbeat would overwrite the guard's slot, hide the rollback, and renew a lease on a store that has lost commits.
- **Test.** `TestCommitAfterAGapDoesNotWaitForStorage`, an expected failure.
