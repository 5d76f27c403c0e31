# A reused tag hid an aborted restore

- **Found by** an independent tester (a model). After an aborted `fdbrestore` and a restore of other keys with the same tag, `identity reset` accepted the partial data.
- **Cause.** FoundationDB's `submitRestore` clears the previous record of the tag.
- **Fix.** One trace remains. The task that starts a restore's next batch waits among the backup agents' futures, with the restore's ID and tag. The agents discard an aborted restore's block tasks without completing the batch, so nothing removes the waiting task. The reset refuses data for such a task, unless a complete restore of the whole prefix or a complete replication is recorded.
- **Cost.** The task names no keys. A prefix of that store with no recorded complete copy needs `--assume-complete` once, even if the abort concerned another prefix.
- **Gap at the time.** The task exists only from the end of a batch's dispatch to the batch's last block (`RestoreDispatchTaskFunc` in FoundationDB 7.4). `abortRestore` and `submitRestore` clear the other keys with the restore's ID. The task also has no time, so an older complete copy by another tag or by `fdbdr` hides it.
- **Rejected.** Refusing despite such a complete copy. Every retried abort leaves a task for good, so that would refuse later restores with other tags, and the failover to a standby.
- **Tests.** `TestWaitingTaskRevealsAnAbortedRestoreAfterItsTagIsReused`, `TestWaitingTaskOfABackupOrOfAnotherPrefixIsIgnored`. Expected failure: `TestAbortedRestoreIsFoundAfterItsTagIsReused`.

This inference and its tests were deleted: [a restore now needs proof of success](../restore-needs-proof.md).
