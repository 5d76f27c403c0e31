# A slow copy of etcd was aborted for ever

- **Found by** an independent tester (a model): with one member stopped, a copy of 100 MB at 100 Mbit/s started again 18 times in 90 s.
- **Cause.** A learner passes no quorum check while it receives the database, and took 4 s of that for a lost quorum.
- **Fix.** A learner keeps waiting while etcd's leader answers and lists it. Its own view of the leader would not do, because a learner never times a leader out.
- **Test.** `TestSlowCopyFinishesWhileAMemberIsStopped`.
