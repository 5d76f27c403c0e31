# The first run of `bench/breadth`

**Question.** After packed rows, which operations other than `freight` are still slower than on TiKV?

**Answer.** Few reads are. On a quiet machine, 42 cases on tables, wide rows and old snapshots have a geometric mean of 0.69 times TiKV's time. Raw writes, a query on many archived versions, splits and drops were the worst. Only scale 1 was run, and its data fits both engines' caches.

## Reads

One 32-core machine, FoundationDB 7.4.11 and TiKV v8.5.8 with three copies each, three alternated runs, in seconds. The ratio is that of the medians.

| Case | kvbridge | TiKV | Ratio |
|---|---|---|--:|
| `table/get-serial` | 0.479, 0.491, 0.318 | 0.533, 0.624, 0.614 | 0.78 |
| `table/get-concurrent` | 0.323, 0.229, 0.270 | 0.297, 0.414, 0.370 | 0.73 |
| `table/get-max-timestamp-serial` | 0.496, 0.393, 0.455 | 0.589, 0.647, 0.546 | 0.77 |
| `table/get-max-timestamp-concurrent` | 0.415, 0.286, 0.583 | 0.327, 0.545, 0.303 | 1.27 |
| `table/batch-get` | 0.263, 0.247, 0.288 | 0.249, 0.318, 0.259 | 1.02 |
| `table/index-lookup` | 0.108, 0.122, 0.143 | 0.262, 0.372, 0.253 | 0.47 |
| `table/short-range` | 0.098, 0.095, 0.119 | 0.254, 0.241, 0.180 | 0.41 |
| `table/count` | 0.046, 0.046, 0.066 | 0.092, 0.115, 0.109 | 0.42 |
| `table/filter` | 0.060, 0.077, 0.078 | 0.147, 0.148, 0.157 | 0.52 |
| `table/grouped-sum` | 0.061, 0.068, 0.070 | 0.147, 0.157, 0.160 | 0.43 |
| `table/top-n` | 0.057, 0.129, 0.052 | 0.137, 0.139, 0.135 | 0.42 |
| `table/index-count` | 0.151, 0.158, 0.196 | 0.420, 0.480, 0.458 | 0.34 |
| `table/select-all` | 0.291, 0.276, 0.285 | 0.382, 0.395, 0.410 | 0.72 |
| `table/scan-forward` | 0.568, 0.577, 0.661 | 1.258, 1.292, 1.069 | 0.46 |
| `table/scan-reverse` | 0.573, 0.590, 0.641 | 1.871, 1.603, 1.027 | 0.37 |
| `table/analyze` | 0.210, 0.212, 0.227 | 0.230, 0.247, 0.250 | 0.86 |
| `table/analyze-index` | 0.085, 0.086, 0.092 | 0.201, 0.224, 0.204 | 0.42 |
| `table/checksum` | 0.014, 0.034, 0.030 | 0.043, 0.049, 0.046 | 0.65 |
| `wide-6kb/get` | 0.345, 0.458, 0.367 | 0.410, 0.468, 0.389 | 0.90 |
| `wide-6kb/count` | 0.158, 0.175, 0.323 | 0.235, 0.238, 0.245 | 0.74 |
| `wide-6kb/filter` | 0.043, 0.048, 0.081 | 0.112, 0.098, 0.106 | 0.45 |
| `wide-6kb/scan` | 0.119, 0.131, 0.142 | 0.117, 0.120, 0.111 | 1.12 |
| `wide-6kb/insert` | 0.113, 0.111, 0.142 | 0.078, 0.079, 0.066 | 1.45 |
| `wide-27kb/get` | 0.143, 0.163, 0.175 | 0.132, 0.221, 0.163 | 1.00 |
| `wide-27kb/count` | 0.073, 0.161, 0.165 | 0.113, 0.123, 0.116 | 1.39 |
| `wide-27kb/filter` | 0.020, 0.036, 0.041 | 0.060, 0.064, 0.061 | 0.59 |
| `wide-27kb/scan` | 0.117, 0.127, 0.126 | 0.131, 0.137, 0.145 | 0.92 |
| `wide-27kb/insert` | 0.113, 0.096, 0.125 | 0.069, 0.074, 0.085 | 1.53 |
| `wide-200kb/get` | 0.082, 0.081, 0.073 | 0.048, 0.058, 0.054 | 1.50 |
| `wide-200kb/count` | 0.051, 0.110, 0.099 | 0.079, 0.083, 0.078 | 1.25 |
| `wide-200kb/filter` | 0.012, 0.021, 0.021 | 0.037, 0.041, 0.038 | 0.55 |
| `wide-200kb/scan` | 0.116, 0.110, 0.106 | 0.094, 0.099, 0.107 | 1.11 |
| `wide-200kb/insert` | 0.092, 0.107, 0.097 | 0.070, 0.091, 0.083 | 1.17 |
| `one-update/old-filter` | 0.200, 0.198, 0.200 | 0.107, 0.092, 0.093 | 2.15 |
| `one-update/old-scan` | 0.429, 0.453, 0.439 | 1.275, 0.797, 1.315 | 0.34 |
| `one-update/old-get` | 0.054, 0.066, 0.063 | 0.082, 0.067, 0.164 | 0.77 |
| `one-update/newest-filter` | 0.040, 0.039, 0.039 | 0.102, 0.084, 0.102 | 0.38 |
| `many-versions/old-select-all` | 0.557, 0.633, 0.631 | 1.624, 1.858, 1.728 | 0.37 |
| `many-versions/old-get` | 0.059, 0.103, 0.187 | 0.065, 0.123, 0.154 | 0.84 |
| `many-versions/old-batch-get` | 0.252, 0.240, 0.278 | 0.196, 0.211, 0.206 | 1.22 |
| `many-versions/newest-select-all` | 0.226, 0.216, 0.270 | 1.056, 1.468, 1.161 | 0.19 |
| `many-versions/newest-get` | 0.053, 0.156, 0.065 | 0.067, 0.235, 0.143 | 0.45 |

The cases on deleted rows ran once, at 0.2 to 0.6.

## The other groups

These are two runs each on a busy machine with the files in memory, and precede that day's changes to bulk work.

| Cases | Ratio |
|---|---|
| `drop/small-tables`, `regions/drop`, `regions/split` | 13, 11 and 7 |
| `raw/batch-put`, `raw/put` | 4.7 and 2.6 |
| `pipelined/update` | 0.7 and 2.7 in its two runs |
| Raw reads | 1.1 to 1.5 |
| All others | 0.4 to 1.4 |

## What stands in the way

- **`one-update/old-filter`.** A page takes at most 1,024 old versions, and reads the archive's manifests and plain keys from the store even if all blocks are cached. Caching that answer was rejected for now: a neighbour's collection removes a spanning segment without this region's knowledge, and a cached run could revive a Put whose Delete has been collected.
- **`raw/batch-put`** sent a query for each key while its region, just moved, was not yet known to be packed. Batches of 64 keys now probe their span first. It was not timed again.
- **`raw/put`** is 63 rounds of 32 concurrent puts, at 3.4 ms against 1.4. That is probably the store's commit latency.
- **Wide rows far above the caches.** In one run of `wide-rows` at 1,500 a second, on 810 MB with about a fifth of that in caches, the median read took 1.8 ms against TiKV's 1.05, and the median update 7.9 against 3.3. The machine was busy, the files were in memory, and FoundationDB was probably still moving the import. A miss is a round trip to a storage process, where TiKV reads a local file.
