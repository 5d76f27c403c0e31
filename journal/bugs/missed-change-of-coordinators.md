# A node that missed a change of coordinators never reconnected

- **Found by** an independent tester (a model). An adapter that was paused while the coordinators were replaced stayed not ready, although its cluster file was current.
- **Cause.** The working handles are opened from a connection string, because the Go binding keeps only one handle for each file. Such a handle never rereads the file.
- **Fix.** A node reads the file once a second. If it has changed and a handle gets no read version within 3 s, the node opens new handles, and swaps them in if they reach the same FoundationDB cluster ID. Reads in flight are retried, and commits in flight get an unknown result.
- **Rejected.** Exiting: any store outage after a change of coordinators would end every node.
- **Cost.** After a change, one read version a second for each client thread.
- **Test.** `TestOnlyALostConnectionFollowsAChangedClusterFile`. Also `TestReconnectRefusesAnotherCluster` and `TestReadThatAReconnectCancelsIsRetryable`. The exchange of the handles needs FoundationDB, so CI does not run it.
