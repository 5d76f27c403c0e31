# An unreachable detector hid deadlocks

- **Found by** an independent tester (a model).
- **Symptom.** While other adapters could not reach the first region's owner, a deadlock lasted until the 50 s lock wait timeout, and `status` listed no problem.
- **Cause.** The detector moves only with its region, and the stream to it had no fallback.
- **Fix.** Adapters probe the detector. One that gets no answer reads all waits through the placement leader, looks for cycles itself, and appears in `status`. It stays ready, since it serves everything. Electing another detector was rejected: under a cut between two adapters there may be none that all reach.
- **Cost.** Two small calls a second from each adapter. During a cut, two adapters can each fail a waiter of one cycle.
- **Test.** `TestDeadlockIsFoundWhileAdaptersCannotReachEachOther`. `TestStatusListsAnAdapterThatCannotReachTheDeadlockDetector` covers `status`.
