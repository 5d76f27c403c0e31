# Trace replay

The promise: any command trace gives the model's results. The model is sequential and exact; a cluster has a real
clock, other data, other clients and faults. The problem was to compare the two strictly without false alarms.

## Timestamps

A store's `max_ts` follows PD, and async commit and 1PC derive their timestamps from it.

| Option | Result |
|---|---|
| Trace timestamps in the past | Not built. Every computed `min_commit_ts` would lie above the whole trace, so no read or commit would ever collide with one. |
| Trace timestamps ahead of PD | Exact and reproducible, but it pushes other clients' commit timestamps into the future. Kept as `--exact`. |
| Shift to just after now, and wait until PD has passed the section | Safe beside other traffic. The default. The model adopts a higher `max_ts` if a response implies one that PD allows: 0.7 to 1.0% of responses in the long run's non-exact variants. |

Wrong guesses, each found by a false mismatch:

- "A raised `max_ts` always shows in the prewrite's response." A fallback returns zeros, while the keys before it keep a
  computed timestamp. The replayer now reads the region's locks with `ScanLock` at the maximum timestamp, which changes nothing.
- "`max_ts` is one value for a request." Once in 800,000 commands the safe-timestamp update landed between two keys.
  TiKV also reads it per key, so the model takes a per-key value.
- "Only the trace moves leaders." The balancer moved regions under waiting requests, which nobody then wakes. A
  section is now abandoned if its routing changed during a wait, and the exact test variants turn scheduling off.

## Lost responses

The replayer keeps a set of model states: after a transport failure, each state with and without the lost attempt. The
first version let later steps prune the set, and gave up whenever a lock wait met an ambiguous state: 7 of about 66
sections with store faults. Probing the locks at once brought that to 1 of about 270.

## Is the generator strong enough?

Statement coverage of the model was 97.3% from the first version, and said little. A better measure: force each
condition of the model to true and to false, flip each boundary, and count the 1,091 mutants that 600 sections expose.
The first run showed gaps that coverage hid: a rollback that a running async commit overlaps, a forced lock repeated
below its own `for_update_ts`, repeated flashbacks, the status cache after a leader move, and every update of a waiter
after a hand-over. Injecting bugs into the adapter's rules found the first of these independently. Five short scripted
motifs closed them. 145 mutants still survive. Most are equivalent or sit in the guards that keep unspecified requests
out of traces. The rest mark what the generator does not reach: splits at raw keys, the exact 60 s limit for future
timestamps, and a flashback that meets a version at its own `commit_ts`.

## What the comparison found

The model and the adapter's rules were written separately from TiKV's source. All 1,981 commands restated from TiKV's
tests and bug reports passed on both at the first attempt. Generated traces found:

| Wrong side | Difference |
|---|---|
| model | It reported a deadlock for an edge that the detector already had. |
| model | It checked a flashback's region mark before the key scan, where TiKV checks it at the write. |
| adapter | A follower did not forward `RawChecksum` as a replica read. |
| adapter | A fair waiter that had queued behind a shared lock got no wait-for edge after a hand-over, so a deadlock went unseen. Once in 10 million commands. |
| adapter, kept | A follower's stale read in the far future gets another retryable error than in TiKV. A waiter queued across a flashback reports the current holder, where TiKV reports the old one. The model now calls both unspecified. |

## Long runs

`GOMAXPROCS=8 nice go test ./test/differential -run Generated -parallel 20 -timeout 2h -commands 10000000 -first-seed 100000`,
on a shared 32-core machine, with seeds 100000 to 149999 (up to 100 for each of 500 clusters).

| Commit | Commands | Mismatches | Skipped | Transport failures | Abandoned sections | Time |
|---|---|---|---|---|---|---|
| a3c1922bb6 | 10,089,034 | 5 | 4,578 | 1,993 | 267 | 16 min 30 s |
| 17c0ba0209 | 10,107,703 | 0 | 4,971 | 3,503 | 272 | 25 min 13 s |
| 7ebeb43b0b, only `-run Generated/shared` | 1,029,022 | 0 | 1,693 | 0 | 232 | 1 min 51 s |

The first run's five mismatches were all about lock waits: the missed deadlock and the flashback case above, and three
real cycles that the adapter reported and the model did not, all in the variant whose regions, and so whose detector,
move. TiKV's detection varies in the same way, so a non-exact replay now accepts a chain of waits that existed.

The second run, on the same seeds, had no mismatch but still ended in failure, through a bug in the replayer: after one
section it could not delete its keys. That variant merges regions after 100 ms and the replayer backed off for 200 ms,
so its split was undone before every reload. It now reloads at once, and the third row repeats that variant. The other
variants were not run at full length again.

Abandoned sections are not fully checked: 272 of about 33,500, nearly all in the variants with faults or moving regions.
The replayer abandons up to 7% of the sections in the variant whose regions merge constantly.

On FoundationDB 7.4.11, the scenarios passed, and a run with a quota of 100,000 generated commands showed only the
`RawChecksum` difference, which ended one of its six clusters early. It was not repeated after that fix.

## Several processes on one cluster

Each process counted its ranges of logical timestamps from 1, so two processes that started together used the same range at the same time. A random range would still collide in one of 64 overlaps. A lock in etcd would refuse the second process and outlive a killed one. The counter now is the version of one etcd key, which gives processes the same separation that replayers of one process had.

## Runs on real processes and on FoundationDB

On 6 cores of one machine, at commit `e7d9c69`:

| Run | Commands | Mismatches | Abandoned sections |
|---|---|---|---|
| `RunningCluster` on `kvbridge cluster --storage-nodes 5` | 210,468 | 0 | 44 of about 700 |
| `RunningCluster` on FoundationDB 7.4.11 | 105,319 | 0 | 22 of about 350 |
| `FoundationDB`: three adapter configurations | 20,541 | 0 | 1 |
