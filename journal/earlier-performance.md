# Performance of 4bdd5e7 on the stand-in store

On one 32-core machine that also runs the clients, kvbridge commits **20,000 `freight`
transactions a second for 60 s at a p99 of 39 to 60 ms**, 11,000 of them writing, and 21,500 at 44 to 52 ms. The direct
mapping misses 50 ms at 5,300. These figures need a quiet host, and a 60 s run understates the stand-in's
storage nodes, whose cost [grows with the data](#thirty-minutes-with-garbage-collection).
[Sizing](../docs/operators/sizing.md) covers separate machines, and
[FoundationDB](../docs/operators/foundationdb.md) that back end.

## Method

- An AMD EPYC virtual machine with 32 vCPUs and one disk runs every server and two front
  ends with unchanged client-go. The stand-in store keeps three copies and syncs its log.
- Each process is [pinned to its own cores](core-pinning.md): 18 for the servers
  and 14 for the front ends. The baseline's servers have 26.
- The load is [`freight`](../docs/contributors/workloads.md) on 5 million rows. It is open-loop: latency counts
  from the intended start and includes retries. Every answer is checked.
- The baseline is the commit in `bench/BASELINE`, with one store transaction per command.
  It alternates with commit 0c77dec, under the same load generator. All figures are from that commit, unless another is named.

```sh
bench/freight.sh 20000    # the headline, 60 s; without a rate, it searches for the highest
BASELINE_RATES=5300 RATES="20000 21500 15000" bench/compare.sh
```

## Throughput and CPU

| Goal | Measured | Met |
|---|---|---|
| 20,000/s at p99 ≤ 50 ms | 40 and 39 ms, and 60 ms with 0.9% steal time | in two runs of three |
| 15,000/s at p99 ≤ 25 ms | 25.7, 28.6 and 23.9 ms | in one run of three |
| Server CPU ≤ 0.5 ms a transaction | 0.60 to 0.62 ms at 20,000/s | no |
| 4 times the baseline's rate | at 4.06 times the rate, p99 is 44 to 52 ms against 138 to 232 ms | marginally: under 50 ms in one run of three |

![p99 latency against throughput](latency-throughput.svg)

These are all the 60 s runs, in order of rounds. None had an error or a wrong answer.

| Servers | Rate | p50 ms | p99 ms | Server CPU ms | Steal % |
|---|---|---|---|---|---|
| kvbridge | 15,000 | 6.9, 7.4, 6.2 | 25.7, 28.6, 23.9 | 0.75, 0.77, 0.74 | 0.0, 0.1, 0.0 |
| kvbridge | 20,000 | 15.5, 11.0, 11.6 | 60.0, 40.2, 38.8 | 0.62, 0.62, 0.60 | 0.9, 0.1, 0.0 |
| kvbridge | 21,500 | 15.2, 14.7, 12.5 | 52.4, 50.5, 44.2 | 0.60, 0.59, 0.57 | 0.1, 0.1, 0.0 |
| baseline | 5,300 | 18.5, 21.6, 14.1 | 138, 232, 203 | 2.91, 2.91, 2.83 | 1.9, 0.4, 0.1 |

5,300 is the highest rate at which the baseline has ever held 50 ms, in [one run of six](baseline.md#two-series-of-60-s-runs).
Near these rates the machine is almost full, so a few percent of CPU speed decide whether a run meets its limit.

### Commit e7d9c69

This commit changes [the stand-in's choice of a log node and its Raft window](log-node-return.md); the window applies to all commits. It was measured on the slower machine of the scenarios below, while its
host was busy. **It met no latency goal there, and neither did 0c77dec.** No run of either had an error or a wrong answer.

| Commit | Rate and length | Committed a second | p50 ms | p99 ms | Steal % |
|---|---|---|---|---|---|
| e7d9c69 | 20,000 for 60 s | 18,500; 11,320 | 3,078; 17,187 | 5,321; 29,082 | 0.5; 18.9 |
| e7d9c69 | 15,000 for 60 s | 14,594; 13,821 | 17; 2,177 | 2,449; 5,239 | 4.2; 9.5 |
| 0c77dec | 15,000 for 60 s | 14,969; 15,016 | 14; 22 | 59; 114 | 0.2; 3.1 |
| e7d9c69 | 15,000 for 12 s, alternating | all | 16.3, 16.6, 17.2 | 68, 73, 229 | at most 0.1 |
| 0c77dec | the same | all | 14.6, 12.9, 13.5 | 65, 54, 61 | at most 0.1 |

e7d9c69 was slower in all three quiet pairs, at the same CPU cost. Two noisier series [did not repeat that](log-node-return.md#cost-without-faults), so a regression is neither shown nor excluded.
The baseline's one run, at 3,750 a second, fell 30 s behind and failed, so there is no ratio for this commit.

## Roofline

| Resource | A transaction | Machine's limit | Bound | Used at 21,500/s |
|---|---|---|---|---|
| CPU | 1.12 ms: front ends 0.54, servers 0.59 | 32 cores | 28,500/s | 75% |
| Disk writes | 11 to 12 KB, for 2.3 KB of keys and values | 276 MB/s from one synced writer | 24,000/s | 90% |
| Loopback traffic | 15 KB | 1.5 GB/s a connection | 97,000/s | 22% |

The disk and loopback figures are from commit 7c8d954, whose storage nodes compacted more. CPU is the
bottleneck, and the disk is close. Over half of the servers' share is the adapters', a quarter storage's, and
the rest the log's and placement's. An adapter's profile is flat and consists mostly of cache
misses and system calls; [the journal](inline-execution.md) lists what was tried.
Batches grow with load, so the cost falls as the rate rises.

Serial round trips set the latency floor. By count, `bill` makes about seven requests in
series, three of which commit to the store with two more round trips and a sync each. At
0.13 ms a round trip and 0.47 ms a sync, that is about 3 ms. Under load a store commit takes
about 2 ms, and a command also waits for its group to leave.

## Faults and stress

Each scenario ran beside `freight` at 15,000/s on 5 million rows, for 10 to 20 s or until it ended. p99 is
`freight`'s. No answer was wrong, and transactions failed only where stated. The first three rows are from the machine above. The others
are from a slower one, where `freight` alone has a p99 of 53 to 65 ms in such runs. Where a row has two
runs, the first had 3.6% steal time, as `hot-row` did, and the second 0.5%.

```sh
bench/targets.sh kills splits-and-moves large-transaction lock-storm hot-row hot-account overload
bench/many-regions.sh 15000 20000
bench/rolling-restart.sh
```

| Scenario | Goal | Measured | Met |
|---|---|---|---|
| `kills`: adapter, placement leader, log leader, storage node | 90% of the rate within 3 s | 1, 2, 1 and 0 s below 90% | yes |
| `splits-and-moves`: one of each a second | p99 ≤ 50 ms; pause ≤ 50 ms | p99 36 ms; pause 10 ms at the median, 26 ms at most | yes |
| `large-transaction`: 200 MB | commit ≤ 5 s; p99 ≤ 50 ms; flat memory | 2.7 s, and 2.7 s for secondary keys; p99 114 ms; adapter memory 677 to 795 MB, soon after a restart | not the p99 |
| Rolling restart of all 12 nodes | no failure | none; never below 89% of the rate; p99 119 ms; longest transaction 1.1 s | yes |
| `hot-row`: 2,000 waiters | 500/s; no starvation; p99 ≤ 50 ms | 152/s; none starved; p99 69 ms | no |
| `hot-account`: the same with `bill` | 300/s; otherwise the same | 24/s, p99 2.4 s and **258 lock wait timeouts**; 43/s, p99 64 ms and none | no |
| `lock-storm`: 1 million expired locks | resolved ≤ 10 s; p99 ≤ 50 ms | 15 s with a p99 of 0.9 s; 16 s with 2.7 s | no |
| 100,000 regions, with 2.5% steal time | rate at the p99 limit within 10% | p99 531 ms at 15,000/s, against 65 ms with few regions; 16,800/s of 20,000 offered, against 19,900 | no |
| Kills with 100,000 regions, in the same order | 90% of the rate within 3 s | 11.8, 1.3, 6.0 and 0 s; the run carried 14,000/s | no |
| `overload`: twice the closed loop's rate, for 20 s | 85% of peak; bounded memory; only retryable errors | 14,900/s against 13,100; 20,200/s against 19,900; adapter memory below 1,710 MB | yes, but [lasting overload](../docs/operators/sizing.md) ends in lock wait timeouts |

| Miss | Bottleneck |
|---|---|
| Hot row and account | A lock changes hands serially. One hand-over is 1.9 ms of store commit and 2.1 ms in the client, and `bill` holds its lock through four commits. Below 40 a second, 2,000 waiters exceed the 50 s timeout. See [lock waits](lock-waits.md). |
| Lock storm | It saturates the storage nodes' two cores, and nearly the adapters'. The compaction of its writes comes later, so a second storm is worse. See [bulk work](bulk-work.md). |
| Large transaction | It takes the adapter that owns its table from 2.2 to 2.8 of its 3 cores. |
| 100,000 regions | A region then holds 100 keys, so a transaction sends more commands, and servers and front ends use 7 to 8% more CPU. The slower machine does not have that reserve. See [many regions](many-regions.md). |

## Thirty minutes with garbage collection

`bench/endurance.sh` runs `freight` at 15,000/s with a collection every 30 s and a life time
of one minute. The goal is flat latency and memory, and disks that grow only with live data.
[On separate machines](../docs/operators/sizing.md) the rate, p99 and memory are flat.

This is one run on the slower machine, with 1.7% steal time. **It held the rate, with no failed
transaction and no wrong answer.** Memory is level after ten minutes, and p99 does not rise with time. But it is not flat:
the machine has little reserve. p99 exceeded 400 ms for 28 s in a minute with 5.8% steal time, and for three later seconds, which were not traced. The whole run's p50 is 17 ms and its p99 680 ms.

| Minute | Committed a second | Median of the seconds' p99, ms | Worst second's, ms | Largest adapter, MiB | Largest storage node, MiB | Storage disks, GiB |
|---|---|---|---|---|---|---|
| 5 | 15,006 | 45 | 98 | 1,575 | 2,396 | 11.0 |
| 10 | 15,001 | 47 | 168 | 1,581 | 2,498 | 20.1 |
| 15 | 14,985 | 68 | 1,466 | 1,591 | 2,529 | 23.7 |
| 20 | 15,014 | 67 | 1,925 | 1,587 | 2,612 | 29.8 |
| 25 | 15,002 | 54 | 138 | 1,574 | 2,599 | 35.8 |
| 30 | 15,012 | 51 | 309 | 1,593 | 2,541 | 40.7 |

Disks grow by 470 bytes a transaction and copy, which is about what the workload inserts. From the ninth minute on, a storage
node uses 1.4 to 1.75 of its two cores: 35% for reads, 22% for compactions and 15% for applying the log.
