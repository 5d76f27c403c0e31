# A refused `identity reset` stopped a healthy cluster

- **Found by** an independent tester (a model). The store kept the record of an old aborted `fdbdr`. A frozen adapter resumed while a mistaken `reset --assume-stopped` dialed the members. The reset refused, but all nodes exited and could not restart.
- **Cause.** The transaction that marks an incomplete copy did not check the lease renewals, as a reset's other first write does.
- **Fix.** It checks them, and then reports only the running cluster.
- **Later.** [Another fix](accepted-abort-record.md) covers a stopped cluster.
- **Test.** `TestAbortRecordDoesNotBlockNodesThatRenewAfterTheLastProbe`.
