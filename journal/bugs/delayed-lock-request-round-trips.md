# A delayed lock request made round trips for each key

- **Found by:** an independent tester (a model).
- **Symptom:** A `PessimisticLock` of 1,500 rows that its retry had overtaken held the latches for 0.7 s on FoundationDB, or 1.4 s with rows of 5 KB.
- **Cause:** On a key that the transaction has locked, the request reads at its own, older `for_update_ts`. Those versions and their values were loaded one at a time.
- **Fix:** Such a request prefetches the versions of all its keys. The same requests took 0.07 and 0.26 s (one run each, on a loaded machine).
- **Cost:** One that fails at an early key has loaded the other versions in vain.
- **Tests:** `TestLockRequestThatItsRetryOvertookSharesRoundTrips`.
