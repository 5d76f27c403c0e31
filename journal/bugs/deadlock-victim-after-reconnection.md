# After a reconnection or in the fallback, a deadlock failed an earlier waiter

- **Found by** an independent tester (a model).
- **Symptom.** While two adapters used the relay and the placement leader changed every second, 32 of 145 cycles failed a request that had not closed them (now 0 of 106). The fallback could also fail two.
- **Cause.** The graph took the order of arrival for the order of the waits. Resent waits arrive in any order.
- **Fix.** Each edge carries the start of its wait, which a client's repeated request keeps. If a resent edge completes a cycle, the victim is the latest wait, on whichever adapter's stream. The fallback replays all edges in that order, and its query makes the other adapters do so too, since one of them can hold the victim. An adapter that reaches neither the detector nor placement fails `/ready`. One that reaches placement only appears in `status`: failing it too made all healthy adapters unready beside an isolated detector.
- **Rejected.** Ages instead of wall-clock times: each adapter would add another transit time, so two could each select itself.
- **Cost.** Among resent waits, two that started within the offset of their adapters' clocks can be exchanged. There is still one victim.
- **Tests.** `TestOrderOfReconnectionsDoesNotSelectTheVictim`, `TestRepeatedRequestKeepsTheStartOfItsWait`, `TestFallbackFailsTheRequestThatClosesTheCycle`, `TestFallbackFailsAVictimOnAnAdapterThatReachesTheDetector`.
