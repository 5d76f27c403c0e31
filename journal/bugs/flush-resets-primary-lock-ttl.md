# A second flush of the primary key reset its TTL

**Found by** an independent tester (a model), also on TiKV v8.5.8. A pipelined transaction flushed its primary key again after 24 s. The lock's TTL fell from 40,018 to 20,000 ms, and a reader rolled the live transaction back.

**Cause:** client-go sends a constant TTL in each flush, and `buildLock` kept the larger TTL only from a pessimistic lock.

**Fix:** a flush of the primary key over its transaction's own lock keeps the larger TTL. Other keys get no heartbeats, and keep TiKV's answer. `TestSecondFlushKeepsTTLOfPrimaryLock` shows it.

**Cost:** one listed difference from TiKV.
