# A refused transfer changed the topology

**Found by** an independent tester (a model), by reading. It needs a region with corrupt bounds whose record is at the value limit.

**Cause.** The destination's record was updated before the transfer was tried. A shutdown ends its hand-over when the topology no longer changes, so it ran until its timeout. A failover committed a change in every round.

**Fix.** Both update the record only after a transfer that took place.

**Test.** `TestRefusedTransferChangesNoRecord`.
