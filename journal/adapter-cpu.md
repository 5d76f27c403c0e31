# The adapter's CPU for each transaction

**Problem.** With group commit and the caches on, `freight` reached 11,000/s in a closed loop, and the adapters used 0.55 ms a transaction, about 80 µs a command. The profile was flat: gRPC's transport and codec took a third, the stand-in's client a fifth, the rules and the engine 28%, and the Go scheduler and collector the rest. System calls were 18%.

All figures are from one 32-vCPU virtual machine with 1 or 2 million rows and 4 front ends, three runs each. The host's other tenants moved them by 10% or more.

| Change | Measured | Decision |
|---|---|---|
| Heap headroom of 256 MiB | Closed loop: 10,807, 12,674, 13,282/s before; 13,143, 13,956, 15,604/s after | Kept |
| Transparent huge pages for the Go heap, by `madvise` on a freed reservation | 13,012, 15,516, 15,574/s; adapter CPU unchanged | Dropped |
| Load generator on 14 threads, not 32 | 15,680, 17,381, 15,735/s; its CPU fell from 0.68 to 0.62 ms | The benchmarks give it half the cores |
| Profile-guided optimization | Adapter 0.525, 0.547, 0.523 ms without; 0.546, 0.542, 0.509 ms with | Dropped |
| At least 0.5 ms between two messages of a stream | Adapter 0.447, 0.461, 0.431 ms before; 0.400, 0.431, 0.431 ms after | Dropped: it delays every lock hand-over |
| Yielding once before a send while the stream has other commands | At 12,000/s, adapter 0.548, 0.519, 0.506 ms before; 0.466, 0.484, 0.478 ms after | Kept |
| One commit in flight, not three | At 12,000/s, log 0.125, 0.160, 0.163 ms before; 0.089, 0.127, 0.114 ms after; no worse at the median | Kept as a 1.5 ms interval between overlapping commits, so that a slow store still gets up to eight |
| Reading heads at an older version that storage has already applied | Mean store read 3.6, 8.4, 1.5 ms without; 2.7, 1.5, 1.4 ms with; p99 527, 167, 66 against 181, 73, 67 ms. The first two runs without it were disturbed, and the quiet pair shows nothing. | `experiments/aged-read-version.patch` |
| Three threads for each adapter, not four | Two of three runs fell behind 12,000/s, because one adapter had over half the load | Five threads |

**Wrong guesses.** That reads spent their time waiting for storage to apply the last commit; the quiet pair says that it was scheduling. That TLB misses explained the flat profile; the host may not back the guest with huge pages.

**What is left.** CPU for each transaction falls as the load rises, from 1.46 ms at 10,000/s to 0.84 ms at 18,500/s over all servers, because messages and wake-ups are shared. The cost is therefore mostly per message. The guess was that halving it would take commands that run to completion on the connection's goroutine, and a transport other than gRPC-Go. The first gave 6% ([inline-execution.md](inline-execution.md)); [fewer threads on their own cores](core-pinning.md) gave more. The second was not tried.

**Bulk work.** Two bulk slots of 1 MiB were not a small enough share: a 200 MB transaction committed in 1.8 s and raised the foreground's p99 at 12,000/s from 27 to 460 ms. The lane was then limited to 32 MiB/s while foreground groups hold eight or more commands.

| Bulk lane, beside 12,000/s on 1 million rows, alternating | Commit of 200 MB, s | Foreground p99, ms |
|---|---|---|
| No limit | 1.6, 1.5, 2.8 | 1,312, 386, 769 |
| 32 MiB/s | 7.0, 7.0, 7.5 | 114, 76, 411 |

The third pair had high host steal. Neither setting meets both goals, 5 s and 50 ms. A window has since replaced the limit; see [bulk-work.md](bulk-work.md).

## An idle cluster

A local cluster of twelve processes uses 0.76 cores when idle: 0.04 for each adapter, 0.05 to 0.09 for each placement member and storage node, and 0.06 to 0.13 for each log node (`/proc/PID/task/*/schedstat` over 10 s, at a load average of 65). The guess was one fast poller. Execution traces show none: the fastest timers run 20 to 40 times a second, and each process has about ten. Most are leases, heartbeats, Raft ticks and stall checks, whose periods set the failover times. They cause 1,100 to 2,700 thread wake-ups a second in each process, at about 35 µs each on this virtual machine. Nothing was changed: the few timers that could be stopped when idle are about a tenth of the total.
