# The FoundationDB back end

All figures: FoundationDB 7.4.11 built from source, Redwood, double redundancy, 12 processes, on a 32-core virtual machine
that other work kept at a load average of 30 to 80. Trust the ratios more than the values.

## Back-pressure

**Problem.** The ratekeeper delays only read versions. An adapter commits at its last commit version, so nothing slows it.
The test is `TestOverloadKeepsQueuesBounded`: 32 writers, 128 random keys of 100-byte values a commit, no read versions.

**Not built.** A read version for each commit costs a round trip, and the ratekeeper counts transactions, not bytes: it
allowed 10 to 300 a second here, so group commit would only make each one larger. `status json` contacts every process.
The special key `\xff\xff/metrics/health/aggregate` has the same queue figures from one proxy.

**First attempt: a byte rate that falls exponentially with the queues.** It needs no state and no client count, and it
settles in a simulation with a one-second signal delay. On the real cluster it failed:

| Seconds | Keys/s | Limiting storage queue | Log queue |
|---|---|---|---|
| 0-10 | 197,836 | 579 MB | 357 MB |
| 10-20 | 12,428 | 989 MB | 371 MB |
| 20-30 | 0 | 1,518 MB (the hard limit) | 364 MB |

The queue grew by 500 MB while nothing was committed. The wrong guess was that the storage queue is the backlog. It holds
only what a storage server has taken from the log, at several times its size in the log. The servers were far behind, and
the log queue was nowhere near its threshold. No health field shows this lag, and it is the one that matters most to an
adapter, whose reads at its last commit version wait for it.

**Second attempt, kept: also a window of unreadable bytes.** One mutation in every 128 KiB is read back at its commit
version, and its weight counts against a 4 MiB window until that read returns. Sampling by size makes the sum an unbiased
estimate even if only one shard lags. A window was chosen over a rate derived from the read latency because that signal
arrives as late as the lag that it measures; the rate variant was not built. With both limits, on a new cluster, one run:

| Seconds | Keys/s | Limiting storage queue | Worst storage queue |
|---|---|---|---|
| 0-10 | 66,854 | 658 MB | 659 MB |
| 10-80 | 11,000-43,000 | 652-701 MB | 677-845 MB |
| 80-150 | 9,000-48,000 | 694-728 MB | 1,042-1,249 MB |

59 commits were refused as throttled. The window alone was not measured. Nor was the rate compared with what the
ratekeeper sustains under the same machine load. The worst queue is not controlled, as in the ratekeeper, so that one
slow machine cannot stop the cluster; why one server stayed at 1.2 GB was not established.

**Durability lag as a third signal: removed.** The ratekeeper uses it, so the first attempt did too. It is counted in
versions, which jump by 100 million at a recovery. On an idle cluster, one recovery limited bulk commits to 4 MB/s, and
two in a row stopped them for 7 s and limited foreground commits to 19 MB/s.

## Client threads

Point reads, 32 a request (`BenchmarkRead`), alternating runs: one thread 46.8, 45.6 and 45.5 thousand keys/s; four threads
97.4, 79.6 and 107.8. The binding caches handles by cluster file, so the handles are opened from the connection string.
Those never rewrite the file, so one more, idle handle is opened from the file.

## Smaller decisions

- **Contexts.** A read is canceled when its context ends. A commit is not: the caller gets an unknown result and the
  commit continues, inside a byte budget. In the library's source, `Cancel` does nothing on a handle that has no compatible
  connection, so `Open` probes every handle with a timeout and sets `fail_incompatible_client`. Against a server with a
  future protocol version, the start fails in 0.3 s.
- **Transactions are pooled and reset**, because only a finalizer frees them and Go does not see their C memory.
- **Range reads** stop at 76,000 bytes: the binding's iterator requests the next 80,000-byte batch when the last pair of
  one is consumed, and does not reveal where a batch ends.
- **A commit of only empty ranges** is completed inside the library, unchecked. The contract suite has such a case, and
  the back end sends it again with a placeholder conflict range.
- **Sizes.** `Commit.Size` matches the library to the byte (`TestLimitsMatchLibrary`). The in-memory store needed no change.
- **Without FoundationDB's header**, cgo cannot compile the binding. A stub header would be a second copy of the C API.
  The type checker accepts the binding's Go declarations anyway, so a test type-checks the tagged files.

## Faults

`TestProcessFaults` ran twice, before and after the window was added, and passed both times. Commits stalled for 4.5 to 5.7 s
after SIGKILL of a log or the master, and 17.2 to 19.7 s after SIGSTOP. Of the 50 unknown results, 16 had been applied.

In the overload test, 90 s on 8 cores with three copies, the storage queue settles between 910 and 960 MB. With FoundationDB on one machine, a recovery took 4 to 6 s after a killed log or master process, and 17 to 20 s after a frozen one.
