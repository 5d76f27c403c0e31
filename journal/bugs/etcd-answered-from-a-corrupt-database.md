# A running member answered from a corrupt etcd database

- **Found by** a developer (a model): after a flipped bit, a member returned the damaged key until its next scrub, about a minute later.
- **Cause.** Reads were not verified.
- **Fix.** Each record that etcd reads is compared with [its checksum](etcd-checksum-omitted-records.md). After a mismatch the member sends no response, and marks the database in its next commit, because a transaction may have compared the damaged value. It then copies the data again. A client's `Snapshot` waits for a scrub.
- **Cost.** A second lookup and a CRC for each record read.
- **Tests.** `TestRunningMemberDoesNotAnswerFromACorruptDatabase`, `TestCorruptServerWithholdsEveryResponse`, `TestWatchDoesNotReturnACorruptSupersededValue`, `TestDatabaseStaysCorruptAfterACorruptRead`.
