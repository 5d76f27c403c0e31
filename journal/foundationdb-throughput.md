# `freight` on FoundationDB

FoundationDB 7.4.11, Redwood, double redundancy, 12 processes, on one 32-core virtual machine with kvbridge and the load generator.
Except in the last section, other work kept the load average between 110 and 340 and took most of the cores. **These are not the limits of the hardware**, and no
run came near a p99 of 50 ms. The counts hold anywhere; the ratios are between runs under similar load.

## The direct mapping

```sh
flags="--rows 50000 --rate 500 --duration 8s --warm-up 2s"
FDB_BASE_PORT=7900 LOAD_FLAGS=$flags experiments/compare-settings.sh "" \
  "--commands-per-commit 1 --commits-in-flight 1024 --bulk-commits-in-flight 8 --cache-mib 0 --lock-table-mib 0 --ownership-check each-command"
```

Three alternating runs, each on a new cluster, with no error and no violation. Counts are per transaction.

| Store | Setting | Transactions/s | Store commits | Read versions | Store reads | Mutations | Adapter CPU, ms | p50, ms | p99, ms | Load average |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| FoundationDB | default | 510, 492, 500 | 1.67 | 0.01 | 2.07 | 11.0 | 3.16, 3.50, 3.39 | 49, 39, 51 | 188, 155, 178 | 224, 172, 226 |
| FoundationDB | direct | 506, 494, 496 | 5.17 | 6.68 | 6.68 | 14.5 | 5.80, 4.69, 5.17 | 100, 302, 164 | 297, 897, 461 | 179, 230, 194 |

The default's p50 is 0.49, 0.13 and 0.31 of the direct mapping's; the target is at most 0.7. The direct mapping's highest rate was
not searched for. Its additional mutations are the commit markers, one for each command.

## Ten minutes

The target is 80% of what the cluster's own key rate allows, with flat storage queues.

`bench/foundationdb.sh key-rate` wrote random keys with 100-byte values for 100 s. After the first 10 s, in which the queues fill, it
averaged 20,200 keys a second, in samples from 11,500 to 38,800, with the storage queue near 700 MB. That is one run, through
kvbridge's back-pressure. `freight` makes 9.9 mutations a transaction, so the cluster allows about 2,050 a second.

| Attempt | Rows | Rate | Storage queue | Result |
|---|--:|--:|---|---|
| 1 | 500,000 | 2,200 | 57-235 MB, falling | Lock wait timeouts from 185 s; collapsed as the load average passed 300. Stopped after 5 minutes with 13 GB on disk. |
| 2 | 500,000 | 1,700 | 81-123 MB | Held the rate, but 1,108 transactions failed in 430 s; those logged were lock wait timeouts in `bill`. Stopped. |
| 3 | 2,000,000 | 1,700 | 107-124 MB | 600 s, 1,699.6 a second, no error, no violation. p50 131 ms, p99 1,270 ms. Log queue 37-42 MB. |

Attempt 3 is 16,800 mutations a second, or **83%** of the key rate. The queues were nowhere near their limits in any attempt. The
comparison flatters `freight`: many of its mutations set and clear a lock before it reaches the disk, and its inserts are sequential.

The first two attempts used too few rows, to save disk. The busiest of 50,000 accounts is then locked about 3.6 times a second at
1,700. A command that commits took 40 ms on the starved machine, and `bill` holds its first lock across five or six of them, so
that one row was at its capacity; the adapters showed 500 waiters. With 200,000 accounts it is locked twice a second. The
workload's specified size is 5 million rows, which did not fit the time and the disk.

Attempt 1 also ran with Redwood's default cleanup window, where the key rate was 24,900 a second. Its storage files grew to 10 GB.
`bench/foundationdb-cluster.sh` now sets a window of 256 MiB, and the key rate above was measured again with it.

An adapter's CPU was 1.6 ms a transaction in attempt 3. In a profile from attempt 1, half of it was in FoundationDB's client
library, libc and cgo calls, and no Go function stood out.

## On an idle machine, at 0c77dec

The key rate was 22,800 a second after the first 10 s, in samples from 12,600 to 44,500. So the busy cores had hardly limited it before.
3,000 transactions a second on 5 million rows, the first rate tried, held for ten minutes: 29,700 mutations a second, for 0.53 store
commits and 2.3 ms of adapter CPU a transaction.

p50 in ms of three alternating runs of 10 to 12 s on 300,000 rows, none with an error or a violation:

| Rate | Default | Direct mapping |
|---|---|---|
| 500 | 9.1, 9.0, 9.5 | 22.2, 24.2, 26.9 |
| 1,000 | 10.8, 13.2, 11.6 | 985, 897, 306; it carried only 870 to 925 a second |
