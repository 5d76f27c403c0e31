# Two critical alerts stayed silent

**Found by** an independent tester (a model).

**`KvbridgeNoPlacementLeader`** did not fire while no member could commit. A leader keeps its term through an outage of the store, and only the end of a term cleared the gauge. It is now computed from the lease at each scrape, so the alert also covers a stall of commits alone. Test: `TestLeaderKeepsTermAcrossStoreOutage`.

**`KvbridgeStoreUnavailable`** could not fire if the members started during the outage, because the gauge was registered after the store had opened. It is now registered first, with 0. `TestSlowStatusIsExportedAndDoesNotDelayTheProbe` checks that value; only the tester's script checks the order in the command.
