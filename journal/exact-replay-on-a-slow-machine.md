# An exact replay reported a false mismatch on a slow machine

- **Found by** a developer (a model). At a load average of 110, `TestFoundationDB` saw an async commit fall back to two phases. The shrinker could not repeat it.
- **Cause.** An exact section starts 20 s ahead of PD, and assumed that it stayed ahead. After 20 s, a leader move raises `max_ts` above the section's `max_commit_ts`, and the fallback is correct. That run's timestamps were not kept; a delay in virtual time gives the same mismatch.
- **Fix.** After 15 s a section continues under the invariants of a default replay, without recorded answers, and the replayer warns.
- **Cost.** The rest of such a section accepts the variations of a default replay.
- **Test.** `TestExactReplayOfASlowSection`. It also requires a mismatch for an early fallback, and for a wrong read in a slow section.
