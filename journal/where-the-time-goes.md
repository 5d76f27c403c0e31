# Where the time goes

Separate machines are in [300 million rows after the redesigns](full-size-after-the-redesigns.md).

## One machine

`freight` on FoundationDB with three copies: 5 million rows, two front ends, garbage collection, and one virtual machine with 32 Xeon cores that ran nothing else. An earlier version of [a patch](../experiments/transaction-trace.patch) records the critical path of every eighth transaction, with the adapter's waits in each response. Each column is one run of 6 s on cce4d223, with 0.3 to 5% of steal time. The code after [the other changes](write-latency.md) was not traced.

### The limit

A round trip takes 0.13 ms and a sync 0.47 ms here. A timestamp is two round trips, because the leader asks the other members. A store commit is two round trips and a sync.

| | Timestamps | Round trips to adapters | Witness rounds | Store commits | Least time, ms | Median at 5,000/s | At 16,000/s |
|---|--:|--:|--:|--:|--:|--:|--:|
| `bill` | 5 | 4 | 3 | 1 | 4.4 | 25.8 | 45.5 |
| `scan_event` | 4 | 3 | 2 | 1 | 3.4 | 18.3 | 35.4 |
| `track` | 1 | 3 | 0 | 0 | 0.7 | 3.6 | 7.4 |

A closed loop committed 18,800 a second on 21.8 cores: the front ends 9.0, the adapters 7.0, storage 3.5, logs and proxies 1.7, and placement 0.7. At that cost 32 cores allow 27,000 a second. In another closed loop the disk was 72% busy at 18,400 a second, which allows 25,000. Both are upper bounds: latency rises well before either.

### A `bill`, ms

The slowest 1% of all transactions are mostly `bill`s. "Median" is the mean of percentiles 40 to 60, and "slowest" that of the last 1%. In the last two columns the adapters also had 12 threads in place of 5, which alone changed nothing.

| Wait | 5,000/s: median | Slowest | 16,000/s: median | Slowest | 16,000/s, every lock witnessed: median | Slowest |
|---|--:|--:|--:|--:|--:|--:|
| Four timestamps | 2.3 | 4.9 | 4.9 | 14.8 | 3.9 | 8.3 |
| The client, and the fifth timestamp | 1.1 | 2.0 | 1.8 | 8.5 | 1.5 | 3.3 |
| From the client to the adapter's decoder | 1.7 | 2.0 | 3.7 | 12.9 | 2.7 | 7.6 |
| The loop's queues, before a command and after its commit | 1.4 | 2.1 | 5.1 | 26.6 | 3.1 | 6.2 |
| Latches and lock waits | 0.1 | 4.2 | 0.2 | 0.1 | 0.1 | 2.7 |
| Store reads | 0 | 0.1 | 0.2 | 0 | 0.4 | 2.3 |
| Three locks: the commit tick | 4.1 | 4.8 | 4.0 | 3.8 | 0 | 0.1 |
| Three locks: the store commit | 8.5 | 27.5 | 11.3 | 13.2 | 0.1 | 0.1 |
| Three locks: witnesses | 0.1 | 0 | 2.3 | 16.2 | 6.9 | 12.7 |
| Prewrite: the commit tick | 1.4 | 0.4 | 2.0 | 1.4 | 1.9 | 2.8 |
| Prewrite: the store commit | 3.2 | 6.4 | 5.2 | 9.6 | 4.8 | 7.8 |
| From the response to its caller | 2.0 | 2.8 | 4.7 | 17.1 | 3.0 | 9.2 |
| **Total** | **25.8** | **57.1** | **45.5** | **124.3** | **28.3** | **63.2** |
| p99 of all transactions | 43 | | 94 | | 46 | |

The store commit was not divided among FoundationDB's client, proxy, resolver and logs. A `scan_event` has the same shape with two locks, and 0.6 to 1.2 ms of store reads.

### Why the slowest are slow

- **At a low rate: slow store commits,** of which a `bill` had four in series. Witnesses now take three of them.
- **Near the limit: every step is two to three times slower at once,** also those that touch no disk. Lock waits and cache misses are under a tenth.
- **The host.** Equal settings gave a p99 of 94 and 166 ms at 16,000 a second, the second under a profiler. Each core's worth of steal time cost a closed loop 7 to 9% of its rate, and there were up to four.

At 16,000 a second the cores were computing for 60% of the time and idle for 37%. Yet runnable threads waited for 3 to 7 cores' worth of time. In a scheduler trace of a closed loop, with 13% of steal time, a wake-up took 85 µs on an idle core. One in six went to a busy core although 14 were idle, and took 154 µs on average and 1.8 ms at the p99.
