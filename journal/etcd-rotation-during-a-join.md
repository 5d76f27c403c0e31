# A CA rotation did not wait for a joining member

- **Found by** an independent tester (a model), by reading: with a copy of over 3 s, the next member restarts its etcd while the previous one is a learner, which costs the quorum.
- **Cause.** A member checked only that its peers' processes answered.
- **Fix.** It waits until all members vote, and then its own delay again. The wait ends after a minute, because the joining member may need the new CA.
- **Test.** `TestRotationWaitsForAJoiningMember`.
