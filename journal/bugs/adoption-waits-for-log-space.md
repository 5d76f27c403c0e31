# On a full disk, adoption waited for log space that nothing could free

- **Found by** an independent tester (a model), by reading.
- **Symptom.** If a successor's log and the crashed adapter's together exceeded the log's bound, the remaining regions served no reads until the disk had space.
- **Cause.** Only checkpoints free the log, and the store refused them.
- **Fix.** At a full log, adoption tries one small commit of default priority. If that fails or takes 2 s, it goes on without the bound until the log is next below it.
- **Failed attempt.** Never waiting drops the bound on a healthy store too, which `TestAdoptionWaitsForLogSpace` forbids.
- **Cost.** The log can then exceed its bound by the logs that it adopts.
- **Test.** `TestAdoptionNeedsNoLogSpaceWhileStoreRefusesWrites`.
