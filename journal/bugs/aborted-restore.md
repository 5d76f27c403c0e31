# An aborted restore was served with rows missing

- **Found by** an independent tester (a model). After `fdbrestore abort`, `identity reset` and `check` passed, and the cluster served 161,356 of 200,000 rows. After `fdbdr abort` during the first copy, it served 16,263 of 150,000.
- **Cause.** Both aborts unlock the destination and keep its partial data. The reset needed only the format key, and `check` cannot see a row that is missing as a whole.
- **Fix.** `identity reset` reads the records that both tools keep in the destination's system keys, and refuses a restore of its prefix that is not completed and a replication without a stop version.
- **Cost.** A record lasts until its tag is used again, so it can outlive its data. `--assume-complete` then accepts the store. A later restore of other keys with the same tag deletes the evidence. The key layout is FoundationDB 7.4's.
- **Tests.** `TestResetRefusesAnAbortedRestore`, `TestAbortedRestoreIsFoundForTheKeysThatItCovers`, `TestReplicationIsIncompleteUntilItHasAStopVersion`.

This inference and its tests were deleted: [a restore now needs proof of success](../restore-needs-proof.md).
