# Alternating waits were reported as a deadlock

- **Found by** an independent tester (a model), on FoundationDB, before a release.
- **Symptom.** Two transactions took turns to wait for each other's row, never at the same time. One got a deadlock error after 10 s, without any fault.
- **Cause.** [Detection through the store](deadlock-through-an-unreachable-adapter.md) took an equal start time for an uninterrupted wait, but a repeated request inherits the start time after a gap of up to 2 s.
- **Fix.** Each repetition advances the start by 1 ns. A cycle counts only if each of its requests was listed both before and after one store version.
- **Cost.** A request waits at most 1 s, so adapters exchange their lists every 25 ms while these show an unconfirmed cycle. If the store is too slow for that, a cycle through an unreachable adapter lasts until the lock wait timeout.
- **Tests.** `TestAlternatingWaitsAreNoDeadlock`, `TestCycleOfRepeatedRequestsIsFoundThroughTheStore`.
