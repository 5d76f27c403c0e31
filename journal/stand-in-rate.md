# The stand-in's rate with the commit log

## Problem

[The commit log](commit-log.md) lowered the stand-in's peak. Pinned, with 5 million rows, in alternated runs:

| | 4bdd5e7 | With the log |
|---|---|---|
| p99 at 20,000 a second, ms | 36, 35, 43 | 80, 71, 81 |
| Closed loop, thousands a second | 24.8, 23.9, 24.3 | 21.0, 20.9, 21.9 |

`--commit-log-mib 0` gave 24.1, and the witnesses were not the cause. The log moves about 20 µs a transaction to the adapters, which `CORE_PLAN="3 2 3"` confines to three cores each. Turning it off is no fix: the witnesses need it, and the stand-in must exercise production's code.

Commit 2893e5a inserts into the overlay in batches of 256, and compares keys without following a pointer. No figure of its own gain was kept. The runs below include it.

Each section below had a fresh virtual machine with 32 AMD EPYC vCPUs that ran nothing else. Their speeds differ, so compare only within a section.

## Cheap remedies

Commit ebaa52d. Each run opened a copy of one import of 5 million rows with the functions of `bench/cluster.sh`, and then ran:

```sh
run_load --phase run --sessions 64 --warm-up 1s --duration 6s    # not measured
run_load --phase run --rate 20000 --warm-up 2s --duration 10s
run_load --phase run --sessions 256 --warm-up 1s --duration 4s
```

The variants were interleaved. A time limit ended the series in its third round, so it only screens them. No run had an error or a violation.

| Variant | `CORE_PLAN` | p99 at 20,000, ms | Adapter CPU there, ms | Closed loop | Highest steal % |
|---|---|---|---|---|---|
| 4bdd5e7 | 3 2 3 | 63, 49 | 0.335, 0.337 | 20,302, 22,710 | 3.8, 0.6 |
| 4bdd5e7 | 4 2 2 | 64 | 0.408 | 22,211 | 1.8 |
| Defaults | 3 2 3 | 279, 386 | 0.384, 0.373 | 18,478, 18,856 | 0.5, 0.2 |
| Defaults | 4 2 2 | 239, 110 | 0.450, 0.453 | 20,519, 20,152 | 0.3, 0.3 |
| Defaults | 4 1 3 | 74 | 0.459 | 21,074 | 0.4 |
| `--commit-log-mib 32` | 3 2 3 | 209, 316 | 0.365, 0.367 | 19,189, 19,534 | 0.8, 0.4 |
| `--commit-log-mib 8` | 3 2 3 | 190, 201 | 0.367, 0.366 | 20,590, 20,218 | 0.1, 0.5 |
| Adapter heap headroom of 768 MiB, not 256 | 3 2 3 | 343, 328, 176 | 0.371, 0.382, 0.367 | 19,321, 16,860, 19,779 | 0.1, 3.4, 0.1 |
| Overlay records packed into blocks | 3 2 3 | 114, 208 | 0.376, 0.374 | 20,228, 18,827 | 0.1, 0.8 |
| The last two together | 3 2 3 | 317, 236 | 0.355, 0.371 | 21,214, 18,411 | 0.1, 3.5 |

None restores the release's p99. The guess behind the last three rows was that the overlay lengthens the collector's mark phase. They save 1 to 4% of the adapters' CPU, which is about the spread between runs, and cost memory. No code was changed; the packing is `experiments/packed-overlay.patch`.

## Three versions

The first version (`bench/BASELINE`), 4bdd5e7 and 9d2ace5 alternated for three rounds, under the load generator of 9d2ace5. Each run opened a copy of that version's import of 5 million rows, without garbage collection:

```sh
run_load --phase run --sessions 64 --warm-up 1s --duration 4s    # not measured
run_load --phase run --sessions 256 --warm-up 1s --duration 5s
run_load --phase run --rate RATE --warm-up 2s --duration 30s     # twice
```

No run had an error or a violation. The closed loop, with 256 sessions on each of two front ends:

| Servers | `CORE_PLAN` | Transactions a second | p99 ms | Server CPU ms | Steal % |
|---|---|---|---|---|---|
| First version | 4 3 5 | 5,367, 7,111, 8,956 | 212, 324, 212 | 2.00, 2.11, 1.75 | 24.7, 0.1, 0.0 |
| 4bdd5e7 | 3 2 3 | 19,296, 24,929, 24,954 | 74, 49, 51 | 0.61, 0.53, 0.53 | 8.4, 0.0, 0.0 |
| 9d2ace5 | 3 2 3 | 17,552, 18,694, 16,890 | 96, 100, 97 | 0.71, 0.66, 0.73 | 0.9, 0.1, 2.3 |
| 9d2ace5 | 4 1 3 | 17,876, 21,275, 22,167 | 88, 82, 79 | 0.78, 0.68, 0.65 | 2.7, 0.1, 0.0 |
| First version | none | 5,375, 5,569, 6,014 | 652, 171, 223 | 2.82, 2.81, 2.62 | 0.4, 0.1, 0.1 |
| 4bdd5e7 | none | 18,824, 20,863, 20,419 | 66, 59, 59 | 0.76, 0.70, 0.71 | 0.3, 0.1, 0.1 |
| 9d2ace5 | none | 17,029, 17,715, 17,543 | 80, 79, 77 | 0.86, 0.85, 0.84 | 1.0, 0.2, 0.7 |

`RATE` rose after a run with a p99 of 50 ms or less and fell after any other, across the rounds. 9d2ace5 with `3 2 3` ran only at each round's first rate of `4 1 3`. All runs, in order:

| Servers | `CORE_PLAN` | Thousands a second | p99 ms | Server CPU ms | Steal % |
|---|---|---|---|---|---|
| First version | 4 3 5 | 4.2, 3.6, 3.0, 3.3, 3.6, 3.9 | 151, 89, 28, 28, 26, 29 | 2.66, 3.04, 4.05, 3.60, 3.47, 3.41 | 22.5, 18.6, then at most 0.2 |
| 4bdd5e7 | 3 2 3 | 15, 13, 14, 15, 16, 17 | 66, 45, 26, 25, 28, 28 | 0.70, 0.83, 0.82, 0.76, 0.73, 0.70 | 13.3, 8.9, then at most 0.1 |
| 9d2ace5 | 3 2 3 | 14, 10, 12 | 54, 29, 38 | 0.87, 1.11, 0.98 | at most 0.5 |
| 9d2ace5 | 4 1 3 | 14, 12, 10, 11, 12, 13 | 4,358, 53, 27, 26, 29, 32 | 1.02, 1.02, 1.17, 1.08, 1.03, 0.96 | 3.8, 4.4, then at most 0.6 |
| First version | none | 4.2, 4.8, 4.5, 4.2, 3.9, 3.6 | 37, 554, 155, 226, 57, 34 | 3.72, 3.30, 3.50, 3.66, 3.92, 4.04 | at most 0.3 |
| 4bdd5e7 | none | 15, 17, 19, 21, 20, 19 | 37, 40, 48, 113, 479, 330 | 0.94, 0.83, 0.76, 0.69, 0.71, 0.73 | at most 0.2; the last two 1.5 |
| 9d2ace5 | none | 13.5, 15.5, 14.5, 13.5, 14.5, 13.5 | 46, 75, 57, 33, 51, 34 | 1.06, 0.93, 1.02, 1.06, 1.01, 1.05 | 1.6, 1.4, then at most 0.4 |

- **Without pinning, 9d2ace5 holds 50 ms at 13,500 a second.** That is 3.2 to 3.8 times the first version's 3,600 to 4,200, and 0.7 to 0.8 times 4bdd5e7's 17,000 to 19,000. The targets of 30,000 a second, 0.4 ms of CPU and four times the first version were all missed.
- **The pinned search found no limit.** Carrying the rate across rounds was a mistake: steal time in the first round lowered it, and the remaining steps were too small to recover. Those rows are lower bounds. The pinned closed loop's median is 2.5 times the first version's, or 3.0 times with `4 1 3`.
- **The default plan stays `3 2 3`.** `4 1 3` had the higher closed-loop rate in every round, but once committed only 12,150 of 14,000 a second. A storage node with one core is the suspected cause; it was not traced.

## Lock queues under faults

Commit fb2f49b and 4bdd5e7, each under its own fault suite, repeated [the scenarios that failed on e7d9c69](fault-testing.md#the-failures). Each ran once, alone, on the stand-in:

```sh
test/hot-account.sh kvbridge --data-dir hot --seed 1773523915
bench/build-with-commit-delay.sh delayed 5
test/hot-account.sh ./delayed --data-dir delayed-hot --seed 1773523915
suite="kvbridge fault-suite --rate 500 --rows 200000 --faults kill/adapter --fault-hold 1500ms"
$suite --data-dir normal --workload freight,hot-row --waiters 2000 --wake-up-mode normal --fault-duration 25s --seed 1322136513
$suite --data-dir large --workload freight,large-transaction --fault-gap 500ms --fault-duration 30s --seed 3833802889
$suite --data-dir storm --workload freight,lock-storm --fault-duration 25s --seed 1478327184
```

| Scenario | fb2f49b | Suite's seconds | Steal % | 4bdd5e7 | Suite's seconds | Steal % |
|---|---|---|---|---|---|---|
| Hot account | Passed | 53 | 0.0 | Passed | 51 | 0.0 |
| The same, 5 ms added to each commit | Passed | 67 | 0.1 | **Failed, status 1** | 122 | 3.1 |
| 2,000 normal waiters | Passed | 57 | 15.5 | Passed | 47 | 22.0 |
| 200 MB transaction | Passed, 11 kills | 39 | 23.7 | Passed, 12 kills | 37 | 14.6 |
| Lock storm | Passed | 62 | 35.6 | Passed | 41 | 21.4 |

The other runs had three kills. None of the ten had a failed transaction or a violation. A faulty output filter discarded the hand-over rates, the longest waits, and the name of the check that 4bdd5e7 failed. The runs were not repeated.

### The ways of answering a lock

On the same machine and commit. Steal time was not recorded here, and the first round was slower in every way.

```sh
STEPS="freight hot-account" STEP_SECONDS=5 bench/lock-witnesses.sh standin
STEPS=failover ROUNDS=1 bench/lock-witnesses.sh standin
```

| Way | Hand-overs a second, 20 waiters | `bill`'s p50 at 2,000 a second, ms | `freight`'s p99 there, ms | Server CPU there, ms | p99 with three adapter kills, ms |
|---|---|---|---|---|---|
| Store | 84, 135, 147 | 28, 20, 13 | 48, 31, 19 | 2.59, 2.71, 2.83 | 1,537 |
| Witnesses | 86, 156, 113 | 87, 13, 13 | 316, 21, 21 | 2.39, 3.01, 3.12 | 1,511 |
| `auto` | 90, 154, 144 | 52, 13, 14 | 457, 21, 21 | 2.46, 3.09, 3.11 | 1,596 |
| Before any sync | 126, 176, 169 | 15, 7, 9 | 36, 12, 23 | 2.72, 2.86, 2.96 | 1,517 |

No run had a failed transaction or a violation. Witnesses show no gain over the stand-in's own commit.

### 2,000 waiters beside `freight`

On the same machine, with `CORE_PLAN="3 2 3"` and 5 million rows. Only two pairs ran:

```sh
run_load --phase run --rate 12000 --duration 20s --workload freight,hot-account
```

| Servers | Hand-overs a second | Longest transaction on the account, s | `freight` a second | Its p99, ms | Steal % |
|---|---|---|---|---|---|
| 4bdd5e7 | 72 | 25.7 | 12,012 | 29 | 0.1 |
| fb2f49b | 17 | 43.2 | 9,026 | 5,145 | 15.0 |
| 4bdd5e7 | 41 | 36.4 | 11,965 | 279 | 7.4 |
| fb2f49b | 48 | 46.3 | 11,952 | 213 | 8.4 |

No run had an error or a violation. Only the second pair had similar steal time. It misses both targets: twice the release's hand-overs, and a p99 of 50 ms.

A last run of `freight` alone on fb2f49b had 37 to 39% steal time. It committed 2,680 a second in the closed loop, and 7,194 of 17,000 offered.
