# A locked database was reported as unavailable at a start

- **Found by** an independent tester (a model). Nodes and tools exited with "is not available after 15s".
- **Cause.** The connection probe retried error 1038 and returned only its timeout.
- **Fix.** It returns the last persistent refusal with its remedy.
- **Test.** `TestProbeThatTimesOutNamesALockedDatabase` covers the choice of error; the probe itself needs FoundationDB.
