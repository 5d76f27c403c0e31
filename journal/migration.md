# Migration

**Problem.** There was no way to move 8 TB in, prove that it arrived, or return. A copy or a comparison of that size takes hours, so neither can be inside the write pause. All figures are from a shared 32-core machine at a load average of 80 to 240.

## What follow writes

| Option | Result |
|---|---|
| Replay transactions in commit order, as TiCDC does | Not built. It must match prewrites with commits and sort a day's backlog on disk. It gives a target that is always consistent, which nobody reads. |
| **Collect changed keys, and read their values from the source at the resolved timestamp** | Chosen. Repeats and reordering are harmless, memory is bounded by writing early, and a hot row is written once a round. It costs the source one batched read for each changed key. |

Each round stores a pair of timestamps at which the clusters are equal. `compare` reads such a pair beside the load, so the pause needs only `cut-over --reuse-compare`: 1.3 to 3.3 s, of which 1 s is the check that the source is quiet.

## What cut-over verifies

The first `cut-over` checked only that the source was quiet. `follow` does not see ingested files or range deletions, so an operator who skipped `compare`, or ran it before an `ADD INDEX`, was told to start the front ends on a target without that index. The manual warned of it; the command did not.

| Option | Result |
|---|---|
| Require a `compare` that passed earlier | Not enough for a default: a range deletion after it goes unnoticed. |
| The same, and TiDB's schema version must not have changed since | Kept as `--reuse-compare`. It covers `ADD INDEX`, `MODIFY COLUMN` and restores, which change the schema, but not an import into an existing table. No TiDB has run against this check. |
| Compare the first row of each region during the pause | Not built: it misses an import that starts inside a region. |
| Compare in full only when the earlier `compare` was quick | Not built: a rehearsal on little data would be checked more strictly than production. |
| **Compare in full during the pause** | The default. It is the only exact check. An operator who sees hours left interrupts it, which changes nothing, and chooses another way knowingly. |
| **Compare the cut-over's snapshot after the pause** | `--defer-compare`: see [the second design](migration-at-scale.md#a-pause-that-does-not-grow). |

## Changes from kvbridge

| Option | Result |
|---|---|
| Scan all keys for newer versions in each round | Not built: the pause would be one scan of all keys. |
| Read the commit log | Not built: it lasts seconds, and bulk writes bypass it. |
| Serve TiKV's change-data service in full | Not built: values, old values and prewrite events would have no user. |
| **TiKV's messages with keys only, under another service name** | Chosen. One client serves both sources, so CI covers it without TiKV. |

With 30,128 regions, subscribing took about 30 s, the lag was then 2.1 s and `cut-over` took 2.4 s.

## What compare reads

The first plan was the coprocessor's checksum, which moves no rows. It is an XOR of CRCs, and a CRC is linear: exchanged values of equal length, or the same missed update in two rows, cancel. Those are the errors that a replication bug makes. `compare` therefore reads both sides, or [one checksum for each long row](migration-at-scale.md#checksums). 495 MB took 5.3 s and 6 s of CPU, against 28.5 s for their copy.

## Where the state is

A key in the target's data would make the clusters differ, and a local file ties the job to one machine. It is in the target's etcd. A lease would make a restart wait, so a new process takes over at once. Each write [checks that it is still the writer](bugs/migration-replaced-writer.md) between its two phases.

## Copy rate

These are transactions, which [ingests have since replaced](migration-at-scale.md#ingest). 420,000 entries of 215 bytes, from an idle TiKV to FoundationDB on the same machine: 24.5, 19.1 and 18.1 s with 16 writes in flight, and 19.5 s with 64. The load generator's own import took 12.0 s, once; the gap is unexplained. The tool used 4.6 s of CPU. With 405 MB of 27 KB rows added, the copy took 28.5 s and 219 MiB of memory, so the cost follows keys more than bytes.

## Wrong guesses

- TiKV's change-data service treats every key that starts with `r` as a raw key, in any API version. Such keys arrived in two trials, so the reading of the source seemed wrong. They arrived only because decoding failed and the region was scanned again. A one-phase commit whose value ends in a zero byte decodes, and is dropped silently. `follow` now compares that range in each round.
- `status` first listed locks with a `ScanLock` on every region. That counts as load, so polling `status` kept every region from being idle, and a balancing test never finished. Adapters now report which regions have locks.
- Four of eight injected bugs survived the first tests. Each now has a test that fails on it.

## The whole procedure under faults

`test/migration`, when `cut-over` did not yet compare. These figures are from three runs on one shared 32-core machine at a load average of 80 to 240, so they say little about dedicated machines.

| Quantity | To kvbridge | Back to TiKV |
|---|---|---|
| Write pause, less a last `compare` that the test adds | 2.2 to 3.8 s | 1.9 to 2.3 s |
| Write pause with that `compare` | 3.2 to 8.6 s | 6.1 to 8.3 s |
| `copy` of 200-byte entries, under load | 2.6 to 6.2 MiB/s | not needed |

With the comparing `cut-over`, one run at a load average of 50 to 140 and about 560,000 keys: the write pause was 2.2 s to kvbridge with `--reuse-compare`, and 4.5 s back to TiKV with the default. No comparison found a difference.
