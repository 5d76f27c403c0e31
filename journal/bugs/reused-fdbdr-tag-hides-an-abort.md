# A reused fdbdr tag hides an aborted copy

- **Found by** an independent tester (a model), twice on FoundationDB.
- **Symptom.** A first `fdbdr` copy was aborted, and its tag then completed a copy of other keys. `identity reset` accepted 879 of 210,111 keys.
- **Cause.** The reset relies on FoundationDB's record for the tag, which the second copy replaces.
- **Gap at the time.** No fix was tried, and no test in CI shows it.

This inference and its tests were deleted: [a restore now needs proof of success](../restore-needs-proof.md).
