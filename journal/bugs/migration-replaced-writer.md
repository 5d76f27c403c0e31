# A replaced migration writer restored deleted rows

Found by an independent tester (a model).

**Symptom.** After `copy --repair` took over from `follow`, rows that the source had deleted returned on the target. A paused `follow` did so even after the cut-over.

**Cause.** The fence was a write conflict, which needs the successor to write the same key. A repair skips keys that are equal on both sides.

**Fix.** Every write uses two-phase commit, and checks its ownership after each commit timestamp is chosen and before it is sent. A replaced writer can then commit only below the takeover's timestamps, on keys that it had locked. The successor's snapshot either sees that commit or prevents it.

**Rejected.** A fence key in every transaction serializes the writes, and garbage collection removes its lock record. One check after the prewrite misses client-go's retry with a new commit timestamp after a reader has pushed `min_commit_ts`.

**Cost.** No one-phase commits: each batch needs a second durable write, and a second etcd read. A `copy` of 150,000 rows of 214 bytes took 6.1 to 8.9 s, against 1.8 to 2.9 s before (three alternating runs, both clusters on one FoundationDB process, a shared 32-core machine at a load average of 80 to 210).

**Test.** `TestPausedWriterCommitsNothingAfterARepairAndCutOver`.
