# `restore --timestamp` failed on a row above 8 MiB

- **Found by** an independent tester (a model), on a source with `--max-entry-mib 32`.
- **Cause.** The temporary adapter had the default entry limit, and a flashback writes the old row again.
- **Fix.** It runs with the largest limit.
- **Cost.** None.
- **Test.** `TestRestoreToATimestampUndoesTheDeletionOfALargeRow`, on FoundationDB.
