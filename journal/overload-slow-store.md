# Overload control throttled a store that had become slower

A benchmark on separate machines showed it. During a backup at 13,000 transactions a second the limit fell to 8, although less load did not help.

## Cause

The target comes from a probe of the latency without load. If the store then slows to more than that target, no limit reaches it, and the limit stays at its minimum until the next probe, up to 10 s later.

## Fix

When the limit has fallen so far that at most 64 writes run, and the latency neither falls nor comes near the target, the target becomes 1.5 times that latency and the limit returns to where its descent began. The next probe, which all adapters make together, replaces that target. Unlike [the earlier attempt](overload.md#a-store-that-is-slow-for-another-reason), this does nothing while a lower limit lowers the latency.

In virtual time, with 2,000 commands a second and a latency that steps from 40 to 350 ms, at five phases of the probe interval, the rate stayed below half for 4 to 11 s before the fix and for 3 to 4 s after it. That remaining dip is the descent, and is the cost of telling the two cases apart.

The danger is an adapter that takes the others' load for the store's latency: its higher target squeezes them, and they follow. `TestOverloadKeepsLocksBriefAndThroughputHigh` shows that, and on a busy machine it already failed in 12 of 120 runs. The cause was a probe by the adapters whose limit was below 64 while the others reused their target.

| Variant | Failed runs of that test |
|---|---|
| A target of three times the latency | 32 of 120 |
| 1.5 times, and a reused target is probed only at the minimum limit | 2 of 1,340 |
| That, and a tick in which no write ended no longer raises the limit | 20 of 1,000 |
| That, and a latency that still falls does not count (chosen) | 0 of 800 |

Probing on adapters without a queue too failed `TestSlowStoreWithSpareCapacityIsNotThrottled`. Wrong guess: a steady rise from 20 to 350 ms in 10 s did not show the bug, because the first probe came late enough for its target to cover the rest.

## On real processes

`freight` ran at 250 transactions a second on two adapters and one FoundationDB process. A proxy delayed the store's replies to the adapters by 40 ms for 8 s, then by 300 ms for 30 s, at three phases of the probe interval. Other work loaded the machine unevenly, so the figures are rough. Runs that fell behind before any delay, and a first series with other scheduling settings, are left out.

| Build | Commits a second at 300 ms | p99 of the run, s | Failed transactions |
|---|---|---|---|
| c28cc45 | 138, 103, 110 | 19.3, 24.4, 25.8 | 0, 11, 2 |
| The fix above | 157, 128, 244 | 16.0, 24.0, 13.1 | 0, 2, 0 |
| With [representative samples](bugs/overload-fast-samples.md) | 243, 262, 277 | 13.1, 12.2, 12.5 | 0, 0, 0 |

## Tests

`TestStoreThatSlowsDownByItselfKeepsItsThroughput`.

## With spare CPU

The comparison was repeated on FoundationDB at a load average of about 40, with all six clusters side by side at a raised priority. Neither build failed a transaction, and the fix made no measurable difference: the p99 of the whole run was 10.0, 7.6 and 5.2 s on c28cc45, and 8.4, 8.1 and 6.0 s with it. So the lasting collapse showed only on a busier machine, and the first dip remains.

## The dip is open

Admitting less is the only way in which the control tells a slower store from overload. A descent without a bound on its step, and a restored limit scaled by the rise in latency, shortened the dip from 3 or 4 s to 2 s in virtual time, but deepened it from 10% to 3% of the rate. It was not kept, because one slow tick could then collapse the limit. `TestStoreThatSlowsDownDelaysNoNewWork` is the expected failure.
