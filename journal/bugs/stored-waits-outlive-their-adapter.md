# Stored lock waits outlived their adapter

- **Found by** an independent tester (a model), on FoundationDB, before a release.
- **Symptom.** After a crash during a long lock wait, the adapter's `Rw` records remained through its restart or removal. They hold up to 1 MB with row keys, and every exchange of waits read them.
- **Cause.** Only the process that had written them cleared them.
- **Fix.** The topology change that ends a fence or registers an incarnation clears them.
- **Cost.** One more mutation in such a change.
- **Test.** `TestWaitListsEndWithTheirIncarnation`.
