# A varying latency extended overload control's probes

**Found by** an independent tester (a model), on FoundationDB with replies delayed by 150 to 450 ms. With the [extended probe](overload-small-store.md), 2, 1, 4 and 4 of 45 seconds were below half the rate, against 0, 1, 0 and 0 before it.

**Cause.** Any decrease of the latency by an eighth counted as a draining queue, so the probe went on with two commands of new work.

**Fix.** Only a latency that halves starts an extension. Five runs had 0, 1, 0, 0 and 5 such seconds, against 0, 0, 2, 0 and 0 without extended probes. In a simulation of four such stores with 40 seeds each, there were 212 without extended probes, 313 with them and 238 now.

**Cost.** A short backlog in a small store is missed in half of the seeds; before extended probes it always was.

**Failed attempts.** Ending an extension when the latency rises lost control of the store of 16 commands in 12 of 60 seeds. Accepting a small decrease only without a rise removed no low seconds.

**Still open.** A latency that halves by itself still extends a probe.

**Tests.** `TestVaryingLatencyDoesNotExtendProbe`, and the expected failures `TestLatencyThatHalvesWithoutLoadDoesNotExtendProbe` and `TestModerateOverloadOfSmallStoreKeepsLocksBrief`.

[Measured queues](../overload-queues.md) have since replaced this control, and closed what is open here.
