# One distant placement member delayed every timestamp

- **Found by** an independent tester (a model), on FoundationDB, before the release.
- **Symptom.** With one follower 10 ms away, the median timestamp took 12 ms instead of 1 ms.
- **Cause.** The leader asked the store only after the members had failed to confirm its lease within 20 ms.
- **Fix.** After 2 ms a request also asks for a read version, and uses the first answer. The median is then 4 ms.
- **Cost.** One read version for each request whose confirmation takes over 2 ms.
- **Test.** `TestLateMemberDelaysOnlyTheFirstRound`, since [the delay follows the store's latency](../confirmation-rounds.md).
