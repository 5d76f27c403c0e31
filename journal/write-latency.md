# The latency of a write

**Problem.** `freight` reached a p99 of 50 ms with a third of the cores idle. [The trace](where-the-time-goes.md#one-machine) showed that a `bill` spent 39 to 49% of its time on three locks, most of which waited for the commit tick and the store. No other step stood out.

**Decision.** Send every lock to the witnesses. Leave the tick, the pacing, the thread counts and FoundationDB's knobs as they are.

Timed figures are from one 32-core Xeon with 5 million rows and nothing else running. Its steal time varied from 0 to 13%, and single runs of 6 s are no proof.

## Changes

| Change | Evidence | Cost |
|---|---|---|
| `auto` witnesses every lock while the witnesses are faster, in batches of 1 ms. It no longer looks at CPU time. | At 16,000 a second p99 was 46 ms in one run, against 93 and 63 before and after it. In the randomized experiment below the gain was only 6%. | About one core at 14,000 a second, before witnesses had their own sockets. The goal for CPU is further away by that. |
| The block cache is as large as the record cache. An adapter had 770 MB of rows and 512 MiB for blocks. | With 1.5 GiB, block reads fell from 0.42 to 0.16 a transaction, in runs that were still filling it. The chosen 1 GiB was not measured. | Up to 1 GiB of memory |
| A prewrite's read of unlocked keys overlaps its commit | One store round trip in place of two, counted by a test. It gains nothing on cached data, and was not timed. | 512 KiB, and a hash for each written record |
| The prewrites of a late transaction all skip the tick | For the hot row; not timed by itself | |
| Loops merge only after a second, and 8 cores allow six | On separate machines an adapter moved 36 connections a second, and its four loops were the limit. Not timed. | |
| The load generator has huge pages, also against TiKV | Not timed by itself | |

### The prewrite's read

TiKV reads nothing for an index key that a pessimistic transaction has not locked. The adapter read its head, only to find a commit or a rollback of that same transaction. On 300 million rows that read is usually cold.

Such a record has a commit timestamp at or above the start timestamp. The engine keeps an upper bound of those that it has written, in 65,536 slots by key hash. An earlier owner can have written one only for a transaction that began before the move, or whose start timestamp was ahead of placement, which status checks allow for 60 s. So for its first minute a region reads as before.

The commit command needs the head anyway. Left to it, the read would prolong the lock that readers meet, so the prewrite loads the head while its own commit is in flight.

## Settings that gained nothing

Successive runs drifted more than the settings differed. So one closed loop of 260 sessions changed 11 settings at random every 2 s, 64 times, and a regression separated them from steal time and drift. The base had 13,800 transactions a second and a p99 of 48 ms. The standard error of a p99's change is 3%.

| Setting, against the base | Rate | p99 | Cores |
|---|--:|--:|---|
| No witnesses | -3% | +6% | -1.0 |
| Witness batches of 0.5 ms, against 1 | +2% | -5% | +0.5 |
| A tick of 1.5 ms, against 3 | 0 | +2% | Logs and proxies +0.2 |
| A tick of 0.75 ms | +4% | -1% | +0.9 |
| No pacing of the loops | +2% | 0 | +0.5 |
| A further loop from 60% utilization, against 90% | +1% | -3% | +0.5 |
| 10 threads in an adapter, against 5 | -4% | +5% | |
| 32 commands in an iteration, against 256 | 0 | -1% | |
| Checkpoint steps of 64 KiB, against 256 | +2% | -2% | |
| A kernel time slice of 0.1 ms for placement; for logs and proxies; of 0.3 ms for adapters | +3%; +3%; 0 | -1%; +1%; -2% | |
| 12 threads in the load generator, against 16 | +5% | -6% | It was +2% and +6% in the next experiment. |

A second such experiment tried five ways to pin the processes, under 9% of steal time. They gained 1 to 9% of the rate and nothing in the p99, with a standard error of 11%.

At 5,000 a second the settings do matter. Every lock witnessed in batches of 0.5 ms, a tick of 0.75 ms and no pacing together took the median from 13.0 to 7.1 ms and the p99 from 43 to 24, for 30% more server CPU. That was not chosen, because the p99 is within its limit there and CPU is a goal too.

## Wrong guesses

- "A third of the cores are idle, so the limit is no resource." Every setting that shortens a wait buys it with wake-ups, and near the limit those lengthen the other steps as much.
- "Store reads delay the writes." On this data they are 0.2 ms of a `bill`.
- "The kernel's choice of cores explains the tail," as it [once did](core-pinning.md).
- "An open loop can compare settings." At 17,000 a second its backlog carried over from one to the next, and the run was lost.

## What stands in the way

Twice TiKV's rate is 20,000 to 24,000 a second, which at 1.16 ms a transaction needs 23 to 28 of the 32 cores. No closed loop kept more than 22 busy, and a p99 of 50 ms ended near 20. So a transaction must take about a quarter less CPU time. The front ends have 41% of it and the adapters 32%, and both profiles are flat.

Before these changes 40 front ends had a p99 of 94 ms at 12,000 a second, and took 0.9 ms of CPU a transaction. Coprocessor reads had 101 ms at 16,000, about as much as scans. Neither had an error.

Not tried: profile-guided builds, larger pages in FoundationDB, and its proxy's batch interval. Why the closed loop fell over three rounds is still unknown; steal time alone could explain it.
