# A node of c28cc45 reset an adapter's count of takeovers

**Found by** an independent tester (a model), by reading. In virtual time, a scan across a split then hid a commit with a future start timestamp.

**Cause.** An adapter raises [its bound on earlier owners' commits](scan-across-a-move-after-a-future-start.md) when `TakeoverCount` exceeds the value that it has covered. A placement leader of c28cc45 drops that field when it rewrites the record, as in a drain. Later failovers counted from 0 and were ignored, also after the upgrade had finished.

**Fix.** A takeover raises the field at least to the topology's sequence number, which every release keeps. It has no cost.

**Test.** `TestFailoverIsCoveredAfterAnEarlierReleaseDropsTakeoverCount`.
