# Reads at the maximum timestamp

## Problem

The lease covers [timestamps up to a bound](hidden-pause-stale-read.md). A get at the maximum timestamp, which is TiDB's autocommit point select, has no such timestamp. Nor does a raw read, a key error or a write that changes nothing. Each waited for a read version and then a read of the fence, and took 4 to 6 times TiKV's time.

## Options

Only the first and the chosen one were measured.

| Evidence | Serial round trips | Verdict |
|---|--:|---|
| The fence at a fresh version | 2, each through several store processes | Kept as the fallback |
| A read version, with a lease that ends at a version | 1, through the proxy and the logs | Rests on the store's clock, and stays as slow as the store |
| A fresh timestamp within the bound | 2, nested | Needs no new protocol. The chosen design is this one in parallel. |
| One chosen peer that must agree to a revocation | 1 | No failover if it dies with the adapter |
| The placement leader alone | 1 | Wrong: it can be paused and deposed together with the adapter. |
| Each successor announces its topology to one member, and readers ask all | 1 | Correct, but a new dependency of every failover, and it would not repair the bound below. |
| **All placement members report their term, and the leader its last timestamp** | 1 | Chosen |
| The clock alone (`adapter --trust-clock`) | 0 | TiKV's choice. Off by default. |

The adapter uses [the leader's rounds](confirmation-rounds.md). The commands of one iteration share a round, and a point read that misses the cache reads the store meanwhile. It needs three or more members, whose addresses are in the witnesses' registry, and format 3.

## Measurements

`bench/breadth --scale 0.4 --repeats 3` on FoundationDB with three copies, alternating with three TiKV nodes on an otherwise idle machine with 32 cores. Cells are the ratio of the median times. The rows are cached, and the later builds have other changes too, such as the adapter's event loop.

| Case | 2ffdb44 | With the members | 88a223b |
|---|--:|--:|--:|
| `timestamps/serial` | 1.94 | 1.25 | 1.27 |
| `timestamps/concurrent` | 2.01 | 1.21 | 1.34 |
| `table/get-serial` | 0.67 | 0.69 | 0.97 |
| `table/get-concurrent` | 0.88 | 0.96 | 0.80 |
| `table/get-max-timestamp-serial` | 3.84 | 1.04 | 0.86 |
| `table/get-max-timestamp-concurrent` | 3.65 | 1.33 | 1.12 |
| `small-writes/duplicate-key-serial` | not run | 1.15 | 1.14 |
| `small-writes/lock-serial` ([why](witness-server.md#serial-locks)) | not run | 2.59 | 2.71 |

One of 88a223b's three runs of `get-serial` took four times as long as the others, which is unexplained. A serial get at the maximum timestamp fell from 1.9 ms to 0.47. Of about 9,000 rounds in each series, 3 and 4 asked the store. The overlap with a cache miss was not timed.

## Why it is linearizable

Let B be the lease's bound: the newest timestamp known before a committed heartbeat, plus the lease duration. A round starts at t₀, after the command has arrived. It succeeds if every member reports the same term T, and T's holder reports a last timestamp of at most B.

1. **A fence is revoked only after placement has issued a timestamp above B.** The revoker reads the heartbeat, then takes a timestamp, which exceeds the one that the adapter knew. It waits for another that is greater by the lease duration. A later heartbeat makes its commit fail.
2. **A successor serves only after it has taken a timestamp**, to raise `max_ts`. By 1, that is above B.
3. **The report covers every timestamp from before t₀.** The member that issued it reports that term or a later one, so T is no earlier. A term starts above the stored bound of all earlier ones.
4. So after a successful round, no successor had taken its timestamp at t₀, and none had served.

The adapter's state is therefore the region's newest from the command's arrival until a successor's first write, which follows t₀. A read of that state takes effect in this interval, whether it ran before, during or after the round. The successor's `max_ts` also exceeds every timestamp that the client had. No step compares clocks or measures a duration.

A fence that its holder releases has no revoker. The adapter ends its lease first, and checks it after the reports. A move closes the region in memory first, as before. Step 3 needs [the roster](confirmation-rounds.md#replaced-members) if a member has two processes.

| Race | Test in `adapter/ownership` |
|---|---|
| A deposed adapter with a stopped clock, also with its leader paused, restarted or replaced | `TestMembersConfirmNoDeposedAdapterAfterHiddenPause` |
| Timestamps lag behind the revoker's clock | `TestFenceIsRevokedOnlyAboveTheLeasesTimestampBound` |
| A released fence | `TestReportConfirmsNoLeaseThatHasEnded` |
| A revoker of 955d00c | `TestMembersConfirmOnlyInFormat3AndOnceAllHaveStarted` |

## Step 1 was not true

I had planned to cite it, since ordinary reads rest on it. But a revoker only slept for 1.125 leases, and assumed that timestamps advanced meanwhile. A pause of under 1.25 s that is hidden from the leader deposes nobody, and leaves the timestamps behind by that time. An adapter that restarted at the address of a paused one could then commit below its predecessor's bound, and the predecessor would miss that commit in an ordinary read. It was found by writing the proof, and reproduced in virtual time only.

The leader now takes a timestamp in each round of its failure detector, 20 a second. A restarted adapter takes two, so it registers only while placement answers. It could not serve without placement before.
