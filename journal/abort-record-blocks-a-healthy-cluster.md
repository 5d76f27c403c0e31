# A refused `identity reset` stopped a healthy cluster

- **Found by** an independent tester (a model). The store kept the record of an old aborted `fdbdr`. A frozen adapter resumed while a mistaken `reset --assume-stopped` dialed the members. The reset refused, but all nodes exited and could not restart.
- **Cause.** The transaction that marks an incomplete copy did not check the lease renewals, as a reset's other first write does.
- **Fix.** It checks them, and then reports only the running cluster.
- **Open.** `--assume-complete` is not stored. A later reset of the stopped cluster, or of its disk snapshot, is refused for the same record and blocks nodes until it is repeated with that flag. A fix must store the IDs of the accepted records.
- **Tests.** `TestAbortRecordDoesNotBlockNodesThatRenewAfterTheLastProbe`. Expected failure: `TestAcceptedAbortRecordDoesNotBlockAStoppedCluster`.
