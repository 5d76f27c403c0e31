# A delayed prewrite was applied after its own commit

- **Found by** an independent tester (a model), on FoundationDB, with unchanged client-go and one delayed request.
- **Symptom.** The first attempt of a prewrite was delayed while its region moved, the retry was committed, and the region moved back. A one-phase commit was then applied again, over a newer commit. An async commit left a lock on its index key that failed garbage collection with `commit_ts_expired`. If its client had crashed, the primary key was committed at a later timestamp than the index key.
- **Cause.** A first attempt with `SKIP_PESSIMISTIC_CHECK` looks for no conflict. As in TiKV, only the status cache marked it as a retry, and that cache lacks old commits and those of other adapters.
- **Fix.** A prewrite also counts as a retry if such a key has the transaction's commit record above `for_update_ts`.
- **Cost.** None unless the key has records above `for_update_ts`. [Only those](prewrite-read-history-of-old-transaction.md) are then read: 200 keys with 1,000 such records each took 680 ms instead of 78 ms.
- **Test.** `TestLatePrewriteOfCommittedKeyWritesNothingWithoutStatusCache`.
