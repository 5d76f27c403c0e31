# An exact replay reported a false mismatch on a slow machine

- **Found by** a developer (a model). At a load average of 110, `TestFoundationDB` saw an async commit fall back to two phases. The shrinker could not repeat it.
- **Cause.** An exact section starts 20 s ahead of PD, and assumed that it stayed ahead. After 20 s, a leader move raises `max_ts` above the section's `max_commit_ts`, and the fallback is correct. That run's timestamps were not kept; a delay in virtual time gives the same mismatch.
- **Failed attempt.** After 15 s a section continued as a default replay, without recorded answers. An independent tester (a model) showed that a get with another value than the recorded one then passed.
- **Second failed attempt.** A section got three attempts if only PD's timestamp explained a prewrite. A wrong fallback that occurred once could pass that way.
- **Fix.** Every exact section starts as far ahead as TiKV allows, 55 s less its span, and runs once. If only PD's timestamp explains a prewrite of a slow section, the replay fails as `too slow`. Every other difference is a mismatch.
- **Cost.** A section waits until PD has advanced by its span since the previous one, or the replay, started.
- **Tests.** `TestExactReplayOfASlowSection`, `TestExactReplayStartsAboveAnEarlierReplay`.
