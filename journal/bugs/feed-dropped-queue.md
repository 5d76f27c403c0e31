# A split or move dropped a subscription's unsent rows

Found by an independent tester (a model), as a lead from the code.

**Symptom.** In the test, a client reads slowly, its region is split or moved, and the range is deleted. The client gets the error without the queued commits, and its next scan cannot find them.

**Cause.** The end of a subscription discarded its queue. A deletion in a range with other bounds or another owner does not call the earlier range's observers.

**Fix.** A subscription sends its queue before its error. It holds the stream's mutex meanwhile, since a concurrent round could otherwise resolve past a row that is then sent again. It first waits until the range that published the last row has stored its writes. A closing range lets its observers load the values in chunks: for up to 1 s while it serves, and up to 100 ms once it is closed.

**What remains.** A queue whose values take longer to load, a congested subscription, a failover, and commits between two subscriptions still depend on the next scan. TiKV has the last three too. An unbounded load would let a client prevent a move.

**Cost.** Up to those two timeouts for a transition, only if a subscriber has unsent values in chunks. A slow client gets its error after the queue, and those rows again from the next scan.

**Test.** `TestRegionChangeAndRangeDeletionLoseNoQueuedRow`.
