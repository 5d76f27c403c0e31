# `identity reset` accepted a frozen cluster

- **Found by** the author of the previous fix (a model), by reading.
- **Symptom.** With every node under SIGSTOP, a mistaken reset of the live store succeeded, and the nodes exited when they resumed.
- **Cause.** A node that neither renewed nor answered counted as stopped.
- **Fix.** Unless the store shows that it is a copy, the address of each recorded member, and of each adapter that holds a fence, must refuse a connection. A frozen process's kernel accepts it, and a frozen or partitioned machine lets it time out. A member of another cluster at the address also proves a stop.
- **Rejected.** Requiring a clean stop: every backup is taken while nodes run, so no restore in place would pass.
- **Remains.** A firewall that answers with a reset, or a loopback address dialed from another machine, gives the same answer as a stopped node.
- **Cost.** After the loss of the nodes' machines, a reset in place needs `--assume-stopped`.
- **Tests.** `TestResetRefusesAClusterWhoseNodesAreAllFrozen`; on real processes, `TestNodeThatResumesAfterAResetLeavesTheNewClusterRunning`.
