# An async commit can fail its existence check and still commit

- **Found by** an independent tester (a model), on FoundationDB and on TiKV v8.5.
- **Symptom.** An optimistic async commit wrote a row, and inserted and deleted an existing key of another region. That key's prewrite was 5 s late. `Commit` reported the duplicate key, but a reader had committed the row.
- **Cause.** client-go sends `CheckNotExists` for such a key, which takes no lock, and omits it from the secondaries. A resolver finds all listed locks and commits.
- **Open.** Until the check arrives, all requests equal those of a transaction without that key, whose client may already have reported success. A server must let a resolver commit that one, and so both. The fix belongs in client-go.
- **Failed attempt.** Every optimistic async commit fell back to two phases. The test below then found no violation, but `TestRecordedAnswers`, `TestGeneratedTraces`, `TestScenarios` and `TestRulesMatchModel` failed: each such prewrite answers `min_commit_ts` 0, unlike TiKV. That breaks the promise of TiKV's answers for ordinary transactions, and was undone.
- **Rejected.** Answering the late check with success or an undetermined result leaves the row committed against its constraint. Rolling the primary key back comes after readers have seen it. A longer wait before resolution only moves the deadline.
- **Test.** `TestAsyncCommitThatFailsItsExistenceCheckIsNotCommitted`, an expected failure.
