# A stalled feed made a range deletion block writes

Found by an independent tester (a model).

**Symptom.** Four clients stopped reading, 180 MB of 9,000-byte rows were written, and their range was deleted. A write to another table of the region took 2.2 s.

**Cause.** The deletion loaded all queued values of its span under all latches of the region.

**Fix.** It loads them before it takes the latches, for eight subscriptions at a time. Under the latches a subscription loads at most one batch of 512 KiB. With more, the deletion releases the latches and loads again. After the fourth load such a subscription is congested.

The first version congested it at once. One large commit that the deletion had waited for would then have ended a subscription that reads promptly, and lost those rows.

**Cost.** The deletion itself still waits for the loads. A subscription is congested if more than a batch of long values is committed in the deleted span during each of four loads.

**Tests.** `TestWritesContinueWhileARangeDeletionLoadsQueuedValues`, `TestRangeDeletionLosesNoValueThatIsQueuedAfterThePreload` and `TestRangeDeletionLoadsOneBatchUnderItsLatches`. In the tester's script, on a busy machine, the longest write fell from 2.2 s to 0.22 to 0.26 s in three runs. A fourth, at a load average of 550, took 13.8 s; at that load the control without a stalled client took 2.3 s.
