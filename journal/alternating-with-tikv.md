# Alternating with TiKV on one machine

## Problem

Earlier comparisons kept both clusters running and sent the load to one at a time. The idle engine's compactions and checkpoints then shared the disk with the measured one, and [an idle cluster](adapter-cpu.md#an-idle-cluster) uses 0.76 cores. `bench/versus-tikv.sh` needed a method without that.

## The idle engine

Only the last option was built.

| Option | Outcome |
|---|---|
| Leave it running, and wait until it is quiet | Its timers never stop, and neither engine says when its merges have ended. |
| Freeze it with SIGSTOP | Caches stay warm, but every turn begins with expired leases, elections and a FoundationDB recovery, and processes outlive each step. |
| Stop it, and reopen its data for the next turn (chosen) | Steps are independent, and all engines use the same ports. A turn begins with cold caches, so 30 s of closed loop precede it. |

A restart also empties TiKV's memtables and kvbridge's commit logs, and both defer disk writes until they fill. So a short run understates the disk bytes of both. The default run lasts 60 s, after 40 s of load.

## The low rate

CPU for each transaction falls as the rate rises. In a small trial on 8 busy cores, TiKV took 2.3 ms in the closed loop and 5.7 ms at a third of that rate, and kvbridge 4.1 and 8.3 ms. A third of each engine's own rate would therefore favour the faster engine twice. All engines get a third of the first engine's first closed loop.

## Probes and held rates

A short probe can miss a collection or a compaction. In that trial TiKV passed a 2 s probe at 1,500 a second and then failed 4 s at 1,500 and at 1,000. The report therefore lists the search's result and the rate that held for a whole run apart, with the rates that did not hold.
