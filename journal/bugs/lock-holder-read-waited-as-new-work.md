# A lock holder's reads waited as new work

- **Found by** an independent tester (a model), on FoundationDB. In overload a transaction that locked two rows and read a third took 6.2 s, against 65 ms without the read.
- **Cause.** Only its age let such a read pass, and a first lock of several keys does not wait, so the transaction was the youngest.
- **Fix.** A read passes if its timestamp is the start timestamp of a lock holder that the limiter knows. The median fell from 18 s to 165 ms, in one run each on a busy machine.
- **Open.** A read names no transaction. One at a statement's `for_update_ts`, or on an adapter where the transaction has no lock, still waits. Adapters could list their long holders beside the delayed transactions. That would cut the second wait to about half a second, but every adapter would have to track holders without overload, and the first would remain. It was not built.
- **Tests.** `TestReadOfLockHolderPassesTheLimiter`, and the expected failure `TestReadOfLockHolderOnAnotherAdapterPassesTheLimiter`.
