# Slow requests, hot regions and releases

## Problem

An operator's trial of release 0.4.0 had transactions of 6 s, and each adapter's log held only its start-up lines. PD's `hotspot` and flow paths answered 404, and `status` printed "No problems." halfway through a rolling upgrade. The command path is the main job, so a fast command had to pay nothing for the remedy.

## Where the time went

| Option | Cost | Verdict |
|---|---|---|
| A timestamp at each stage of each command | Five or more clock reads, also for a cached get | Not built |
| Time each suspension in the scheduler | No hook outside it, but a suspension does not know its cause. A command that waits for 200 ms is detached and waits on a channel, and so does every unary call: it would miss the slow commands. | Not built |
| Sample one command in N | It misses the rare slow one. | Not built |
| **Time only the waits, where they happen** | A line at each of about 20 waits, and two monotonic clock reads for each wait that happens | Chosen |

The sums lie in the scheduler's pooled task, which is the command's context. A unary call allocates them together with its execution details, which it allocated before. The time before a command starts comes from the timestamp that overload control already takes in each iteration, so the earlier commands of that iteration count as `execution`.

Waits nest (a region lookup reads the store) and overlap (a detached command can start goroutines). Only the first of the concurrent waits counts. That keeps the stages within the total with one flag, and no stack.

`tables.Reader` already had a wait time for TiKV's execution details. It covers a whole read, with the decoding of cached blocks, so it would have blamed the store for a scan's CPU time. The log times the store call, the wait for its budget and its retries.

`total_ms` starts at decoding, as `kvbridge_server_command_seconds` does. The loop knows an earliest possible arrival too, but while a stream stays paused that bound can be far too early, and would make fast commands look slow. So the wait in the socket is in no stage.

### Measurements

`go run ./bench/commands --small --frontends 2 --sessions 160 --commands 8000 --rounds 12 --run '^(Get|Commit)$'` on an otherwise idle 32-core virtual machine, with the stand-in store. 73c6447c and f0331104 ran alternately, six times each. The figures are medians and ranges for one command in the adapter, with the log at its default.

| Command | CPU before, µs | CPU after, µs | Allocations before | After |
|---|---|---|--:|--:|
| Get | 13.3 (11.5 to 14.5) | 12.8 (11.8 to 14.5) | 12.6 | 12.5 |
| PessimisticLock | 47.6 (41.6 to 52.9) | 47.4 (43.0 to 51.7) | 29.6 | 29.2 |
| Prewrite, async commit | 42.1 (36.9 to 46.6) | 41.5 (38.4 to 42.4) | 26.4 | 26.2 |
| Commit | 50.9 (44.9 to 56.7) | 50.2 (46.8 to 55.3) | 29.3 | 29.2 |

The host drifted by about 10% either way, so this excludes only a cost of several percent. The bound from the code is lower. A cached get clears 72 bytes, compares one duration and makes one more atomic addition. A write adds two atomic additions and one wait, which takes 150 ns and no allocation in `BenchmarkWait` on a busy machine: 0.3% of a write.

## The bound on the log

A token bucket keeps the first slow commands of a second. With a hot row those are all its waiters, and a slow store read stays hidden. So the log groups a second's commands by command, table and longest stage, and writes the slowest of each of the eight slowest groups. A timer's goroutine writes them, because a full pipe on standard error would otherwise block an event loop.

The threshold is 100 ms, twice the p99 that a whole transaction should have. At 1 s the two pauses below would not have been logged.

A first key that starts with `t` is not always TiDB's: `tenant-alice` would put eight bytes of a row key into the log as its table ID. `tablekey.ParseIDs` accepts only IDs below 2^48, whose first byte is not text. Error texts can hold keys too, so a line has only the class of its result.

Tried on FoundationDB 7.4.11, under `freight,hot-account` at 500 transactions a second, on a machine with a load average above 100:

| Cause | Lines |
|---|---|
| 60 waiters for one row | About one a second, with `stage=lock` and counts of up to about 100 |
| All storage processes paused for 0.7 s | `stage=store_read`, as `store_read_ms=637.7` of 637.8 |
| One log process paused for 0.5 s | `stage=commit`, as `commit_ms=515.5` of 515.6, and `stage=latch` behind those writes |
| An adapter's restart | `stage=region` |

The three adapters wrote 99 lines in under a minute, and omitted 12 commands.

## Hot regions

Placement already had each region's requests and bytes, for balancing. The reports now also count write requests and keys. They are JSON, so release 0.4.0 ignores the new fields, and its own reports leave them 0. Read requests are sent and not derived, or an old adapter's writes would count as reads. A report has up to 2,048 regions, and its longer encoding was not measured at that size.

`hotspot/regions/*` uses the types of PD's HTTP client, and a test reads it through that client. That client has no call for `hotspot/stores` or the top regions. Their paths and field names, and the thresholds of a hot region, follow PD from memory: neither PD, pd-ctl nor TiDB was run.

`hotspot/regions/history` needs stored samples, and is not served. The slow log is the record of a past spike.

## Releases

A mixed cluster is a warning and not a problem, because a problem makes `status` exit with 1, and an upgrade script waits for 0 after each restart.

Each release is read from an answer that 0.4.0 gives too, with one more field. So a missing field means an earlier release, and no answer means unknown. A new path would have needed the same distinction between 404 and other failures. In the run above, six nodes were upgraded from 0.4.0 under load. `status` was right at each of four stages, and no transaction failed.
