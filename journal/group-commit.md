# Group commit and unknown outcomes

**Problem.** In the direct mapping a `freight` transaction costs 5.4 store commits, 6.8 read versions and 6.8 reads, and 3.0 to 3.9 ms of server CPU. Almost all of that is the fixed cost of a store request.

**One engine, not two.** The direct mapping is a configuration of the same engine: one command for each commit, a fresh read version and a fence read for each command, no cache and no lock table. The first plan had a separate direct implementation. It would have duplicated the read path, which already has to read locks from the store when a lock table spills. As a configuration, the direct mapping stays tested and every step can be measured alone.

**Settling an unknown result.** Three options:

| Option | Why not, or why |
|---|---|
| A unique marker key for each commit | One more key to delete for each commit. |
| One marker for each slot; if it is absent, commit a void value and run the commands again | Two commits on the slow path, and rules must be repeatable. A rule that hands a lock to a waiter is not. |
| One marker for each slot; if it is absent, send the same mutations again | Chosen. Both attempts read and write the marker, so at most one lands. The latches are still held, so the mutations are still right. |

Wrong guess: that an absent marker proves failure once the fence is revoked. The markers of a revoked adapter are collected, so it may have been there. That case now fails the transport.

**Latches.** A hashed array of queues, as in TiKV, lets a command with 200,000 keys block every slot. Each region instead maps a 64-bit key hash to the last admitted write, and a write waits for its predecessors' completion channels. All latches are requested under one mutex, so there is no lock order and no cycle. The same channel serves readers that wait for a pending write, and the drain before a hand-over.

**Pending writes.** TiKV answers a read that meets an in-memory lock with `locked`, and the client backs off for at least 10 ms. Here the read waits for the commit, about 2 ms, and sees the result. Both answers are possible in TiKV.

**A race found while writing the collector.** It read a staging record and then asked whether its writer was revoked. In between, the writer could publish the value and be revoked, and live chunks were deleted. It now learns the revoked incarnations first and reads the records afterwards.
