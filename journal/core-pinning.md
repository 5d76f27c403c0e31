# Cores for each process on one machine

**Problem.** Offered 20,000 transactions a second, the one-machine cluster committed 17,000 with a backlog of seconds, while a quarter of the cores were idle and up to 44 threads were runnable. No process was at its thread limit. The virtual machine's kernel keeps woken threads on cores that are already busy.

`bench/cluster.sh` therefore pins each process. p99 in ms of 6 s runs on 5 million rows, on a host with little steal time:

| Cores | Rate | p99 | Note |
|---|---|---|---|
| Not pinned | 18,000 | 168 | With the key filter, before inline execution |
| Servers on 20, load on 12 | 18,000 | 37 | The same |
| Adapters share 11, other servers 10, load 11 | 18,000 | 49 | The same |
| 3 for each adapter, 3 for each storage node, 3 for log and placement, load 11 | 18,000 | 36 | The same |
| 3, 2 and 3, load 14 | 20,000 | 42, 48 | Later code. **Chosen** |
| 3, 3 and 2, load 12 | 20,000 | 63, 135 | The load generator is short of cores |
| 3, 2 and 2, load 15 | 20,000 | 53, 56 | |
| 4, 2 and 2, load 12 | 20,000 | 68, 206 | |

Fewer threads are cheaper, because fewer cache lines change core. At 19,000 to 20,000 a second an adapter transaction cost 0.35 ms with five threads, 0.34 with four, 0.32 with three, and 0.27 with two in each of four adapters, which left too little headroom.

With the commit log, 4, 1 and 3 cores give a higher closed-loop rate, but fell seconds behind in one run of six. The default is unchanged; see [stand-in-rate.md](stand-in-rate.md).

The baseline is pinned too, with the best division found for it; see [baseline.md](baseline.md).

**Transparent huge pages, second attempt.** They lower a miss in a 512 MB table from 385 to 271 ns. With 10 GB of the processes' memory collapsed into huge pages, the adapters went from 0.319 and 0.320 to 0.308 and 0.302 ms, and the front ends from 0.563 to 0.53 ms, in runs whose p99 the collapsing itself spoiled. That does not pay for code that advises the Go runtime's mappings. Setting the kernel's mode to `always` should give the same 4%, and was not measured.
