# Live locks expired after a restart at the end of an outage

- **Found by** reading; an independent tester (a model) reproduced it.
- **Symptom.** An adapter that started as a store outage of 18 s ended rolled back 3 or 4 of 10 live transactions.
- **Cause.** The record of the outage was in the previous process's memory.
- **Fix.** A process assumes an outage before its start. For 20 s it defers the rollback of transactions that are older than its first timestamp. Running adapters announce the rest of their own delay in the high bits of their heartbeat numbers, and the new process shortens its delay to that.
- **Cost.** Such transactions of crashed clients are rolled back up to 20 s later.
- **Test.** `TestLiveTransactionSurvivesRestartOfItsAdapter`, `TestNewAdapterInheritsRecoveryPeriod`.
