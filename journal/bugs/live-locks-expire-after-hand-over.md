# Live locks expired after a hand-over that followed an outage

- **Found by** the maintainers, reading the code behind the promise about live locks.
- **Symptom.** In virtual time, a region moved 4 s after a write stall or timestamp outage of 45 s. Its next owner at once rolled back a transaction whose client had not yet resumed. It was not reproduced on real processes.
- **Cause.** Only the adapter that had observed the outage delayed rollbacks.
- **Fix.** The commit of a hand-over adds the rest of that delay to the optional field `hand_over_recovery` of the adapter's record. Every adapter delays rollbacks by the increase, and the next owner reads it together with the transfer.
- **Cost.** After such a hand-over, crashed clients' locks stay for that long on all adapters, at most 20 s.
- **Test.** `TestLiveTransactionSurvivesRegionTransferAfterOutage`, `TestRegionTransferDefersRollbackOnlyForTheRemainingRecovery`.
