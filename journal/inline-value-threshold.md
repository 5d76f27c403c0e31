# The inline-value threshold

## Problem

A value inside its lock and record is written three times over its life: in the lock, in the head at commit, and in the
history when it is replaced. A value in chunks is written once, but costs a second store read, and the record cache does
not hold it. TiKV draws the line at 255 bytes. `--inline-value-bytes` sets it here; readers need no setting.

## `freight`

```sh
experiments/compare-settings.sh "--inline-value-bytes 255" "--inline-value-bytes 1024" "" "--inline-value-bytes 16384"
```

`freight` with 50,000 rows, 8 s after 2 s of warm-up, at 1,000 transactions a second on the stand-in and 500 on
FoundationDB 7.4.11. Each run had a new cluster, the settings alternated, and no run had an error or a violation. Counts are
per transaction, as the mean of three runs. The 32-core machine was shared and badly overloaded, so **trust the counts; times
are only comparable within a table, and differences under 2× are noise** unless all three runs agree.

| Store | Threshold | Store reads | Bytes read | Mutations | Bytes written | Adapter CPU, ms | p50, ms | Load average |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Stand-in | 255 | 2.65 | 2,797 | 10.9 | 1,626 | 0.89, 1.02, 1.19 | 116, 64, 38 | 130, 201, 205 |
| Stand-in | 1,024 | 1.94 | 1,828 | 10.3 | 2,315 | 0.81, 0.94, 1.03 | 103, 53, 50 | 168, 203, 209 |
| Stand-in | 4,096 | 1.92 | 1,805 | 10.6 | 2,284 | 1.24, 1.08, 1.08 | 34, 51, 39 | 91, 187, 221 |
| Stand-in | 16,384 | 1.96 | 1,872 | 10.2 | 2,376 | 0.85, 1.00, 0.80 | 119, 51, 75 | 183, 210, 224 |
| FoundationDB | 255 | 2.76 | 2,777 | 11.3 | 1,607 | 3.57, 3.03, 3.72 | 67, 127, 55 | 228, 204, 204 |
| FoundationDB | 1,024 | 2.01 | 1,779 | 11.1 | 2,330 | 3.77, 3.10, 3.27 | 37, 73, 50 | 214, 201, 214 |
| FoundationDB | 4,096 | 2.07 | 1,870 | 11.0 | 2,235 | 3.16, 3.50, 3.39 | 49, 39, 51 | 224, 172, 226 |
| FoundationDB | 16,384 | 1.98 | 1,831 | 11.2 | 2,319 | 3.99, 3.20, 3.87 | 30, 52, 37 | 194, 203, 195 |

At 255, the 1 KB shipments and 300-byte invoice lines are chunked. That writes 29% fewer bytes, but adds a third to the store
reads and a half to the bytes read, and the added read is serial. From 1,024 up only documents are affected, which are 1% of
transactions, and the settings cannot be told apart.

## Rows of 27 KB

`wide-rows` with 2,000 rows, at 500 transactions a second for 6 s; one in four writes. All thresholds below 27,000 store these
rows identically, so 255 and 1,024 were not run, and the first two lines of each store show the noise.

| Store | Threshold | Store reads | Bytes read | Bytes written | Adapter CPU, ms | p50, ms | Load average |
|---|---|--:|--:|--:|--:|--:|--:|
| Stand-in | 4,096 | 1.05 | 27,097 | 6,828 | 0.83, 0.86, 0.87 | 5.4, 4.2, 4.2 | 250, 219, 177 |
| Stand-in | 16,384 | 1.04 | 27,080 | 6,707 | 1.06, 0.94, 0.97 | 4.2, 3.3, 4.9 | 231, 208, 177 |
| Stand-in | 65,536 | 0.05 | 901 | 13,359 | 0.79, 0.81, 0.76 | 4.2, 3.3, 4.0 | 228, 194, 172 |
| FoundationDB | 4,096 | 1.04 | 27,149 | 7,019 | 2.05, 2.14, 1.99 | 21.1, 14.5, 17.4 | 185, 202, 207 |
| FoundationDB | 16,384 | 1.04 | 27,064 | 6,686 | 2.17, 2.00, 1.77 | 20.1, 20.9, 25.6 | 187, 197, 230 |
| FoundationDB | 65,536 | 0.03 | 407 | 13,549 | 1.64, 1.43, 1.53 | 6.2, 4.8, 4.3 | 189, 207, 220 |

Inline, these rows fit the record cache and reads stop reaching the store, which on FoundationDB cuts p50 to a third. Writes
double. The guess was that they would triple, but these transactions use one-phase commit and write no value in a lock.

## Decision

The default stays 4,096. It keeps ordinary rows in the cache and at one store read, with room for rows somewhat above
`freight`'s. The gain at 65,536 needs the wide rows to fit in memory. When they do not, bytes written are the limit, and
doubling them is the worst possible trade. Raise the threshold for wide rows that are mostly read and fit the cache.

A cache of chunks would give that gain without the writes, since chunks never change. It was not built.
