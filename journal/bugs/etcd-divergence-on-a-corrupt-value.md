# An etcd replica diverged for good on a corrupt value

- **Found by** an independent tester (a model). A transaction compared a value that was damaged on one running member, which alone skipped the write. Once the value was overwritten, that member passed every check, and as the leader it made an intact member exit at its restart. Without the overwrite, it exited instead of repairing itself.
- **Cause.** The checksum follows the member's own events and covers only current values. A corrupt replica's checksum was still required of its replacement.
- **Fix.** The scrubber verifies each record when it is superseded. A corrupt replica requires nothing of its replacement.
- **Replaced.** [Each read is now verified](etcd-answered-from-a-corrupt-database.md), in place of the scrubber's check.
- **Test.** `TestReplicaThatDivergedOnACorruptValueIsReplaced`.
