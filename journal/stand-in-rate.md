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
