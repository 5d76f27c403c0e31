# A restore admitted a log that was emptied while `follow` was down

- **Found by** an independent tester (a model).
- **Symptom.** `restore` refused such a backup for commits missing "before version N". `restore --replace --version N-1` then passed the verification, deleted the present data, and restored a corrupt commit log. In a unit test, an emptied log at the start of a snapshot passed without `--version`.
- **Causes.** The comparison of lease renewals stopped at the selected version, so it missed a gap that ends after it. And a restarted `follow` recorded the empty file's checksum, which exempted it from the rule that an empty log must lie between two renewals.
- **Fix.** The comparison includes the first renewal after the version, if the restore's logs have it, and the refusal names the last renewal before the gap. `follow` marks the logs of its first listing as late, and that rule applies to them.
- **Rejected.** Applying the rule to every empty log: each restore in place would need `--allow-empty-logs`, because its nodes are stopped. Reading the log after the version: its damage must not refuse an earlier state.
- **Wrong guess.** On FoundationDB, `verify` accepts an emptied first log in about half of the backups, also after the fix. In those that were inspected, the snapshot had copied only system keys in that log's period, so the restore does not need it.
- **Cost.** If neither nodes nor `follow` ran during a restore's first or last log, it needs `--allow-empty-logs`.
- **Tests.** `TestVersionBetweenLostCommitsAndTheNextRenewalIsRefused`, `TestLogThatWasEmptiedBeforeFollowStartedIsRefused`, `TestEmptyLogThatAppearsDuringFollowIsAccepted`.

## Two more ways past the check

Another independent tester (a model) found both in the fixed code. In each, `restore --replace` deleted the present data for an incomplete backup.

| Trigger | Cause | Fix |
|---|---|---|
| The logs of a restore in place were emptied while `follow` was down. | The lease's sequence then falls, and only a skip counted as a loss. | A fall without a deletion of the lease is damage. |
| A log before the newest snapshot was emptied, and `backup record` ran. | `record` verified the newest state, but gave every file a trusted checksum. | A log that it has not verified gets a late checksum, as in `follow`. |

A review of those fixes found that a log in the middle of a restore in place could be emptied too, because no renewal counts its commits. An empty log without a timely checksum is now refused while a restore is pending.

The tests are `TestEmptyLogDuringARestoreInPlaceIsRefused`, `TestDamageBeforeTheRecordingIsRefused` and `TestRecordDoesNotProveAnEmptyLogBeforeTheNewestSnapshot`.

The same tester killed a backup agent that had finished a later log before an earlier one. The healthy backup was refused until another agent had repeated the task, about a minute later. A longer wait would delay every refusal of a damaged backup, so the message names this cause instead.
