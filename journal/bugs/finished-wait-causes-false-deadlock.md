# A finished wait caused a deadlock error

- **Found by** an independent tester (a model).
- **Symptom.** T1's wait for T2 had timed out, and T2 then got a deadlock error for T1's key. It took a pause of the detector, a move of the first region and back, or a busy machine.
- **Cause.** The edge stayed in the graph, because its clean-up was late or went to another detector.
- **Fix.** The victim's adapter confirms the cycle's other waits with their adapters. If one has ended, it registers the victim's wait again. Clearing the graph at a move would have left the race.
- **Cost.** One more round trip for a deadlock across adapters.
- **Test.** `TestEdgeOfFinishedWaitCausesNoDeadlock`.
