# Canceled FoundationDB reads held the client library's memory

- **Found by** an independent tester (a model). A placement leader with a follower over 2 ms away used 430 MB more memory.
- **Cause.** A transaction whose context had ended was not reused, because its `Cancel` might still run. Only a finalizer then freed it, and the garbage collector does not see C memory. [A hedged lease confirmation](distant-member-delayed-timestamps.md) can cancel one read version for each request. The same held for each shared snapshot whose context ended before its eviction, on adapters too.
- **Fix.** Releasing a transaction waits for a running `Cancel`, prevents a later one, and returns the transaction to the pool.
- **Result.** The growth had a bound. With 1,100 timestamps a second for 90 s, the members 3 ms and the store 4 ms away, the leader's resident memory rose from 155 MB and levelled off at 464 MB. It now levels off at 251 MB. Placement's heap may grow by 64 MiB between collections.
- **Test.** `TestCanceledTransactionIsReusedInItsInitialState`. The pool is generic, so that it needs no FoundationDB.
