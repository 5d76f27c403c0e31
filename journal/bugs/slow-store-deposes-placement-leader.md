# A slow store made healthy placement leaders resign

- **Found by** an independent tester (a model), before a release.
- **Symptom.** With each sync of FoundationDB's log delayed by 380 to 480 ms, leaders resigned 2 and 7 times in two runs of a minute. Without [nominations](unreachable-placement-leader.md) the leader never changed.
- **Cause.** Followers probed the leader's `/ready`, which needs a renewal within the last second. The leader counts that second from the start of its write, and a follower from when it reads the result. So a slow store made only the leader unready.
- **Fix.** The probe asks only whether the leader answers and its etcd has a quorum. The election already replaces a leader that does not renew.
- **Cost.** None.
- **Test.** `TestSlowStoreCausesNoNomination`.
