# A placement member was ready before it could continue the leader's timestamps

- **Found by** `TestTimestampsIncreaseAcrossFailoversAndClockSteps`, which failed in 3 of 11 runs: after a failover, timestamps followed a wall clock that was an hour ahead.
- **Cause.** One read of the lease made a member ready, but it learns the leader's time only from a renewal. A member with an empty directory now starts to read the lease later, which exposed the gap.
- **Fix.** Readiness needs a renewal, or a term of the member's own. The unchanged test then passed 21 of 21 runs.
- **Cost.** A member is ready up to 250 ms later.
- **Test.** That one, `TestRestartedMemberHasATimelineOnlyAfterARenewal` and `TestRestartedMemberIsReadyOnlyAfterALeaseRenewal`.
