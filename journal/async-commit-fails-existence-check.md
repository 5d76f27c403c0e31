# An async commit can fail its existence check and still commit

- **Found by** an independent tester (a model), on FoundationDB and on TiKV v8.5.
- **Symptom.** An optimistic async commit wrote a row, and inserted and deleted an existing key of another region. That key's prewrite was 5 s late. `Commit` reported the duplicate key, but a reader had committed the row.
- **Cause.** client-go sends `CheckNotExists` for such a key, which takes no lock, and omits it from the secondaries. A resolver finds all listed locks and commits.
- **Open.** The other requests equal those of a transaction without that key, so no server can tell the two apart. The only remedy there is to refuse async commit to all optimistic transactions, which changes TiKV's answers. The fix belongs in client-go.
- **Test.** `TestAsyncCommitThatFailsItsExistenceCheckIsNotCommitted`, an expected failure.
