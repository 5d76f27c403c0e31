# FoundationDB's normal failure states, and the import rate

FoundationDB 7.4.11, Redwood, three copies, on shared 8-core virtual machines. Identical runs on them differed up to fourfold in latency.

## A lost storage server

**Problem.** A log keeps a lost server's mutations: 1.5 GB in memory, and the rest on disk. Our log-queue bands were 500-1,100 MB
for bulk commits and 1,000-2,000 MB for others, copied from the ratekeeper's two priorities. So bulk work stopped at any load.

**Options.** Reading `status json` to learn that a server is down contacts every process. The queue's slope is zero both while
spilling and while throttled. Neither was built. Kept: bands above the spill threshold, where only a log that cannot write its
disk gets. The ratekeeper's target for batch priority is 1,400 MB, so simply passing a commit's priority to the library would
have brought the stall back, in the read version with which the library aborts a commit whose reply is lost. Batch priority is passed
only while our own throttle has stopped bulk commits. By reading: a new proxy reports zeros, including a rate limit of 0, which
stopped commits. That report is now ignored.

| Set-up | State | Commit of 200 MB when healthy, s | In the state, s |
|---|---|---|---|
| One machine, 500/s, 4bdd5e7 | down | 20.3, 12.6, 13.7 | 14.0, 18.4; the third had not ended after 480 s |
| The same with the new log bands | down | 14.0, 13.3, 12.1 | nine from 10.8 to 15.6; **then the disk was full** |
| The same, 240 s | down | 18.0, 30.5 | 26.3, 30.2, 31.1 |
| | backup | 24.1, 13.6, 13.3 | 23.4, 17.7, 20.4, 17.0, 14.8 |
| | excluded | 28.9, 29.6 | 28.6, 25.3, 28.3 |
| The same, 160 s, after `freight` had ended | lost | 28.4, 30.3 | 9.7, 10.0, 9.5, 9.5 |
| 13 machines, 2,000/s, commit log, 10 minutes | a machine down | 14.4, 13.5, 13.1 | fifteen from 10.2 to 14.0 |

The first ten-minute run failed: three logs of 5.5 GB each filled the machine's one disk, and FoundationDB stopped everything
with `log_server_min_free_space`. The ten minutes were repeated with a disk for each log, by `bench/machines/node.sh`. There the
log queue stayed near 1,505 MB, `freight`'s worst second had 1,856 commits, and the final check found nothing. The `lost` row
shows a bug of the script, since fixed: slow healthy transactions used up `freight`'s duration.

## Errors that need an operator

They are `kv.ErrRefused`: not applied, retried, and logged with a remedy. `permission_denied` on a commit is logged but stays an
unknown result. The library follows a lost reply with a second commit that aborts the first, and returns that one's error.
A locked database and required tenants are tested against a real server; the other codes only by their mapping.

## The import

The guess was that our throttle held the import at 12 MB/s, and that 200 MB/s was within reach. The throttle explains a factor of two.
3 million rows (1,378 MB) on one machine, one run each:

| Bulk storage band, MB | Rates, MB/s | Window, MB | Seconds |
|---|---|--:|--:|
| 200-650, with the old log bands (4bdd5e7) | 128 to 0.128 | 2 | 143 |
| 200-650 | 128 to 0.128 | 2; 16 | 97; 100 |
| 500-900 (**kept**, with 2 MB) | 64 to 1 | 2; 16 | 78; 73 |
| none | | 64 | 66 |

On separate machines, 2 million rows took 58 and 52 s with 6 storage processes, 55 s with a 16 MB window, and 62 s unthrottled
with 9. With 24 processes, 5 million rows took 92 s, and the rate rose only as shards spread.

The roofline, from FoundationDB's source: a storage queue holds 5 s of writes at about 1 KB a mutation, so its 1,000 MB target
allows about 120,000 keys a second for each team of three. At the import's 220 bytes a key that is 26 MB/s. 200 MB/s needs eight
teams that are busy from the start, and a new database has one. Splitting shards before an import was not tried.

## Latency with a machine down

The following ran on 13 shared virtual machines of 8 cores: 3 log, 4 storage with 6 processes each, 1 stateless, 3 adapters,
1 placement member and 1 load generator. It had the `stock` settings, 5 million rows and `freight` at 2,000 a second with
garbage collection. No run had an error or a violation.

| State | `freight` p50, p99 | Commit of a 200 MB transaction |
|---|---|---|
| Healthy, 2 minutes | 28, 148 ms | 13.1 to 14.4 s (3 transactions) |
| One storage machine killed in maintenance mode, 10 minutes | 30, 155 ms | 10.2 to 14.0 s (15 transactions) |

The import into that empty database ran at 25 MB/s. A new database is one shard on three storage processes, and FoundationDB
takes minutes to spread it.
