# `identity reset` stopped a running cluster

- **Found by** an independent tester (a model). With FoundationDB's resolver paused for 4 s, a mistaken `identity reset` on the live store made all six nodes exit.
- **Cause.** Two seconds without renewals counted as proof that nothing runs, also when the store took no commits. The commit that blocks the nodes was unconditional.
- **Fix.** The wait commits a probe without mutations every 100 ms, and counts only the pauses between successful probes. The blocking commit reads the heartbeats and the lease, so any renewal refuses it. On a store that admits nodes, the wait is 3 s longer and the recorded members are dialed, which finds a cluster that is cut off from its store.
- **Rejected.** Watching the continuity slots too: members that a service manager keeps restarting on a restored store write them, and would refuse the reset that they ask for.
- **Later.** [Frozen nodes](reset-of-a-frozen-cluster.md) needed another check.
- **Cost.** A reset in place takes 5 to 8 s instead of 2 s.
- **Tests.** `TestResetRefusesAClusterThatRenewsAfterACommitStall`, `TestResetRefusesARenewalThatPrecedesItsFirstWrite`, `TestResetRefusesAClusterThatIsPartitionedFromTheStore`.
