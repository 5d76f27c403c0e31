# A prewrite that was acknowledged without locks committed partly

- **Found by** an independent tester (a model), with client-go on FoundationDB. c28cc45 alone gives the same result only if garbage collection also rolls back the secondary lock.
- **Symptom.** A transaction below the safe point met a split, and its primary key's prewrite was delayed. `Commit` succeeded, and only one of its two rows existed. It showed beside an adapter of c28cc45, and across a downgrade.
- **Cause.** To report [a collected one-phase commit](collected-commit-reported-as-failed.md) as undetermined, the adapter rolled the primary key back and acknowledged the secondary key's prewrite without a lock. That rollback record was below the safe point. c28cc45 collected it, and then locked and committed the primary key.
- **Fix.** That change was reverted. [It has returned](../divided-commit.md) with format 3, which excludes c28cc45.
- **Rejected.** A refusal only while c28cc45 runs does not cover a downgrade after the acknowledgment. Both releases have the same stored format, so the format cannot exclude one.
- **Cost.** A collected one-phase commit without async commit could again be reported as failed. The reverted change also did so if another transaction had a shared lock on the primary key.
- **Test.** `TestDividedPrewriteNeverSucceedsWithoutLocksInFormat2`.
