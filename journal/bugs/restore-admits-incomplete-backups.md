# `restore` admitted incomplete backups

- **Found by** two independent testers (models).
- **Symptom.** Status 0 with a missing or emptied mutation log (all later updates lost), a gap between `-k` ranges (no row), or a backup of an unfinished restore (34,862 of 60,000 rows absent). Each still showed when the damage preceded `backup record`.
- **Cause.** `fdbrestore` completes with whatever the files hold, and a checksum accepts a file as it is when recorded.
- **Fix.** [`restore`, `record` and `verify` decode the files](../restore-decodes-the-backup.md), and `restore` checks the result and prints its time. That entry has the costs, the wrong guesses and what remains.
- **Tests.** `TestDamageBeforeTheRecordingIsRefused`, `TestBackupOfAnUnfinishedRestoreIsRefused`, `TestNodesRefuseRestoredDataThatFailsItsCheck`; on FoundationDB, `TestRestoreRefusesDamagedFiles`.
