# A log replacement reported a conflict that did not exist

**Found** by a developer (a model) who repeated the tests on a loaded machine. `TestOldLogDiskRejoinsAfterBothPeersWereReplaced`
failed 1 of 12 runs with `it has recorded another replacement`, followed by the requested member list.

**Cause.** `ReplaceLogMember` starts from the client's cached member list, and required each log node to store exactly the list that it sent.
If the cache lacked an earlier replacement of another member, the first node stored both, and the call failed before it told the second.

**Fix.** A stored list that contains the request is adopted, and the announcement starts again with its addresses. A different
address of the same generation is still a conflict. The cost is one or two more calls in that case.

**Test.** `TestReplacementSucceedsWithAnOutdatedMemberList`.
